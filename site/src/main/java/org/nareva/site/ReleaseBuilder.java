package org.nareva.site;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.nareva.masking.Keystream;
import org.nareva.privacy.Release;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.PayloadFormat;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.ShareSealing;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SiteShares;

/** Turns a rounded update into a release, and a release into a payload and its signed header. */
final class ReleaseBuilder {
  private final NodeConfig config;
  private final Outbox outbox;

  ReleaseBuilder(NodeConfig config, Outbox outbox) {
    this.config = config;
    this.outbox = outbox;
  }

  /** Turns {@code rounded} into a release, in place. */
  void addNoise(int[] rounded, RoundSpec spec) {
    Release.addNoise(rounded, spec.getCalibration(), Keystream.createSecret());
  }

  /**
   * Masks {@code release} with a new key, writes the payload to the outbox, and returns its header.
   * Adds the rounding errors of modulus switching to {@code release}.
   *
   * <p>One bad payload makes the whole round fail, so the site checks its own first: the shares
   * interpolate to the key, each rounding error is within its bound, and the file has the header's
   * fingerprint and opens to exactly the release plus those errors.
   */
  Signed writePayload(int[] release, RoundSpec spec, long totalSpent) throws IOException {
    String siteId = config.getSelf().id();
    var sharedKey = ShareSealing.createSharedKey(spec, siteId, Keystream.createSecret());
    int[] key = sharedKey.key();
    List<ByteString> shares = sharedKey.sealedShares();
    ShareBundle bundle =
        ShareBundle.newBuilder()
            .addSites(SiteShares.newBuilder().setSiteId(siteId).addAllSealedShares(shares))
            .build();

    var fingerprint = new ArrayList<Integer>();
    BlobRef payload =
        outbox.writePayload(
            spec.getRound(),
            output ->
                fingerprint.addAll(
                    Ints.asList(PayloadFormat.writeMasked(output, spec, release, key, bundle))));
    Header header =
        Header.newBuilder()
            .setFederation(config.getRoster().getFederation())
            .setSpecHash(spec.getHash())
            .setSiteId(siteId)
            .setRound(spec.getRound())
            .setPayload(payload)
            .addAllShareHashes(shares.stream().map(Hashes::compute).toList())
            .setCost(spec.getCost())
            .setPatientUnit(spec.getCalibration().query().hasPatientUnit())
            .setTotalSpent(totalSpent)
            .addAllFingerprint(fingerprint)
            .build();
    PayloadFormat.verifyMasked(outbox.getPath(spec.getRound()), spec, header, release, key);
    return SiteHeader.sign(config.getIdentity(), header);
  }
}
