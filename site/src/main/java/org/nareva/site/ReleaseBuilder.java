package org.nareva.site;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.nareva.masking.Keystream;
import org.nareva.masking.Mask;
import org.nareva.privacy.Release;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.PayloadFormat;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.ShareSealing;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SiteShares;

/** Turns an update into a release, and a release into a payload and its signed header. */
final class ReleaseBuilder {
  private final NodeConfig config;
  private final Outbox outbox;

  ReleaseBuilder(NodeConfig config, Outbox outbox) {
    this.config = config;
    this.outbox = outbox;
  }

  int[] drawRelease(float[] update, RoundSpec spec) {
    return Release.create(
        update,
        config.getRoster().getSettings().clipNorm(),
        config.getSelf().weight(),
        spec.getCalibration(),
        Keystream.createSecret());
  }

  /**
   * Masks {@code release} with a new key, writes the payload to the outbox, and returns its header.
   *
   * <p>One bad payload makes the whole round fail, so the site checks its own first: the shares
   * interpolate to the key, the key opens the masked values to the release, and the file has the
   * fingerprint of those values. The array is overwritten.
   */
  Signed writePayload(int[] release, RoundSpec spec, long totalSpent) throws IOException {
    String siteId = config.getSelf().id();
    Keystream random = Keystream.createSecret();
    Mask mask = spec.createMask();
    int[] key = mask.sampleKey(random);
    List<ByteString> shares = ShareSealing.createSealedShares(spec, siteId, key, random);
    ShareBundle bundle =
        ShareBundle.newBuilder()
            .addSites(SiteShares.newBuilder().setSiteId(siteId).addAllSealedShares(shares))
            .build();

    int releaseChecksum = Arrays.hashCode(release);
    mask.apply(release, key);
    BlobRef payload =
        outbox.writePayload(
            spec.getRound(), output -> PayloadFormat.write(output, spec, release, bundle));
    Header header =
        Header.newBuilder()
            .setFederation(config.getRoster().getFederation())
            .setSpecHash(spec.getHash())
            .setSiteId(siteId)
            .setRound(spec.getRound())
            .setPayload(payload)
            .addAllShareHashes(shares.stream().map(Hashes::compute).toList())
            .setCost(spec.getCost())
            .setTotalSpent(totalSpent)
            .addAllFingerprint(
                Arrays.stream(spec.createFingerprint().compute(release)).boxed().toList())
            .build();

    mask.remove(release, key);
    if (Arrays.hashCode(release) != releaseChecksum) {
      throw new RefusedException(
          Reason.INTEGRITY_FAILURE, "the masked values do not open to the release");
    }
    PayloadFormat.verify(outbox.getPath(spec.getRound()), spec, List.of(header));
    return SiteHeader.sign(config.getIdentity(), header);
  }
}
