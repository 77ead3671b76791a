package org.nareva.experiments.pairwise;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.experiments.pairwise.v1.KeyList;
import org.nareva.experiments.pairwise.v1.PublicKeys;
import org.nareva.experiments.pairwise.v1.SurvivorList;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

/**
 * The sites that advertised keys in one round, and the graph, floor and noise that follow from that
 * list. The server and each site derive it independently. Immutable.
 */
final class Cohort {
  static final String KEYS_DOMAIN = "pairwise-keys";
  static final String SURVIVORS_DOMAIN = "pairwise-survivors";

  private final TreeMap<Integer, PublicKeys> keysBySite = new TreeMap<>();
  private final ByteString hash;
  private final MaskGraph graph;
  private final Calibration calibration;

  Cohort(Roster roster, long round, KeyList list, int neighborCount) {
    MessageDigest digest = Hashes.createDigest();
    new TreeMap<>(list.getKeysMap())
        .forEach(
            (site, signed) -> {
              keysBySite.put(site, verifyKeys(roster, round, site, signed));
              digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(site).array());
              digest.update(Hashes.compute(signed.getBody()).toByteArray());
            });
    hash = ByteString.copyFrom(digest.digest());
    Settings settings = roster.getSettings();
    int floor =
        Calibration.computeFloor(settings.minSites(), settings.floorFraction(), keysBySite.size());
    requireCount(keysBySite.size(), floor, "advertised keys");
    graph = new MaskGraph(keysBySite.navigableKeySet(), neighborCount, hash);
    calibration =
        Calibration.compute(
                settings.dimension(),
                roster.getSites().size(),
                floor,
                settings.budget().getAllowance())
            .withoutModulusSwitch();
  }

  static PublicKeys verifyKeys(Roster roster, long round, int site, Signed signed) {
    verifySignature(roster, site, KEYS_DOMAIN, signed);
    try {
      PublicKeys keys = PublicKeys.parseFrom(signed.getBody());
      if (keys.getRound() != round || !keys.getRosterHash().equals(roster.getHash())) {
        throw new RefusedException(
            Reason.INVALID_HEADER, "keys of site " + site + " are for another round or roster");
      }
      return keys;
    } catch (InvalidProtocolBufferException _) {
      throw new RefusedException(Reason.MALFORMED, "keys of site " + site + " do not parse");
    }
  }

  static void verifySignature(Roster roster, int site, String domain, Signed signed) {
    var sites = roster.getSites();
    if (site < 0 || site >= sites.size() || !sites.get(site).verify(domain, signed)) {
      throw new RefusedException(
          Reason.INVALID_SIGNATURE, "site " + site + " did not sign this " + domain + " message");
    }
  }

  static void requireCount(int count, int minCount, String action) {
    if (count < minCount) {
      throw new RefusedException(
          Reason.BELOW_FLOOR, "%d sites %s; %d are required".formatted(count, action, minCount));
    }
  }

  /** Returns the sites of {@code list}, or refuses if their sum must not be unmasked. */
  Set<Integer> verifySurvivors(SurvivorList list) {
    Set<Integer> survivors = Set.copyOf(list.getSitesList());
    if (!list.getCohortHash().equals(hash) || !getSites().containsAll(survivors)) {
      throw new RefusedException(Reason.MALFORMED, "the survivor list is for another cohort");
    }
    requireCount(survivors.size(), Math.max(calibration.floor(), getQuorum()), "delivered");
    if (!graph.isConnected(survivors)) {
      throw new RefusedException(Reason.BELOW_FLOOR, "the graph of the survivors is disconnected");
    }
    return survivors;
  }

  /** Returns how many sites must sign one survivor list before any share is revealed. */
  int getQuorum() {
    return MaskGraph.computeQuorum(keysBySite.size());
  }

  Set<Integer> getSites() {
    return keysBySite.keySet();
  }

  PublicKeys getKeys(int site) {
    return Objects.requireNonNull(keysBySite.get(site));
  }

  ByteString getHash() {
    return hash;
  }

  MaskGraph getGraph() {
    return graph;
  }

  Calibration getCalibration() {
    return calibration;
  }
}
