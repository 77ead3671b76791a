package org.nareva.experiments.pairwise;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.crypto.spec.SecretKeySpec;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/**
 * The server's reconstruction of the masks that do not cancel: each survivor's self mask, and each
 * mask between a survivor and a site that shared its keys but delivered no vector.
 */
final class Recovery {
  private final Cohort cohort;
  private final MaskGraph graph;
  private final Set<Integer> survivors;

  /** The sites of which a secret is required. */
  private final List<Integer> owners;

  Recovery(Cohort cohort, Set<Integer> sharingSites, Set<Integer> survivors) {
    this.cohort = cohort;
    this.survivors = survivors;
    graph = cohort.getGraph();
    owners = sharingSites.stream().filter(site -> countHolders(site, survivors) > 0).toList();
  }

  /** Returns whether {@code responders} hold enough shares of every required secret. */
  boolean isSufficient(Set<Integer> responders) {
    return owners.stream().allMatch(site -> countHolders(site, responders) >= graph.getThreshold());
  }

  void requireSufficient(Set<Integer> responders) {
    if (!isSufficient(responders)) {
      throw new RefusedException(
          Reason.MISSING_SHARES,
          "a secret has fewer than " + graph.getThreshold() + " responding holders");
    }
  }

  /** Returns the masks that, added to the survivors' vectors, leave the sum of their releases. */
  MaskSum recoverMasks(Map<Integer, Map<Integer, ByteString>> sharesByHolder) {
    requireSufficient(sharesByHolder.keySet());
    MaskSum masks = new MaskSum();
    for (int owner : owners) {
      byte[] secret = recoverSecret(owner, sharesByHolder);
      if (survivors.contains(owner)) {
        requireMatch(owner, Hashes.compute(secret), cohort.getKeys(owner).getSelfSeedHash());
        masks.addTerm(new SecretKeySpec(secret, "AES"), false);
        continue;
      }
      AgreementKey key = new AgreementKey(secret);
      requireMatch(owner, key.computePublicKey(), cohort.getKeys(owner).getMaskingKey());
      for (int neighbor : Sets.intersection(graph.getNeighbors(owner), survivors)) {
        masks.addTerm(
            key.deriveSharedKey(cohort.getKeys(neighbor).getMaskingKey()), owner < neighbor);
      }
    }
    return masks;
  }

  private byte[] recoverSecret(int owner, Map<Integer, Map<Integer, ByteString>> sharesByHolder) {
    Map<Integer, ByteString> shares = new HashMap<>();
    sharesByHolder.forEach(
        (holder, sharesByOwner) -> {
          ByteString share = sharesByOwner.get(owner);
          if (share != null && shares.size() < graph.getThreshold()) {
            shares.put(holder, share);
          }
        });
    return SecretSharing.combineShares(shares);
  }

  private int countHolders(int owner, Set<Integer> sites) {
    return Sets.intersection(graph.listHolders(owner), sites).size();
  }

  private static void requireMatch(int owner, ByteString actual, ByteString expected) {
    if (!actual.equals(expected)) {
      throw new RefusedException(
          Reason.INVALID_SHARES, "shares of site " + owner + " do not match its advertised keys");
    }
  }
}
