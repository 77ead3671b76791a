package org.nareva.site.release;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.nareva.client.Blobs;
import org.nareva.config.NodeConfig;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.ShareSealing;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SiteShares;
import org.nareva.storage.BlobId;

/** Turns a release into a payload and its signed header. */
public final class ReleaseBuilder {
  private final NodeConfig config;
  private final Outbox outbox;

  public ReleaseBuilder(NodeConfig config, Outbox outbox) {
    this.config = config;
    this.outbox = outbox;
  }

  /**
   * Masks {@code release}, which holds its noise, writes the payload to the outbox, and returns its
   * header. Adds the rounding errors of modulus switching to {@code release}.
   */
  public Signed writePayload(int[] release, ReleaseSecrets secrets, RoundSpec spec, long totalSpent)
      throws IOException {
    try {
      return maskAndSign(release, secrets, spec, totalSpent);
    } catch (RefusedException refusal) {
      throw refusal.getReason() == Reason.INTEGRITY_FAILURE
          ? discardPayload(spec, refusal)
          : refusal;
    }
  }

  /**
   * Reads the stored payload back, and makes every check that its region will make.
   *
   * @throws DamagedReleaseException if one fails
   */
  public void verifyPayload(Signed signedHeader, RoundSpec spec) throws IOException {
    Path file = outbox.getPath(spec.getRound());
    try {
      Header header = SiteHeader.parse(signedHeader);
      if (!BlobId.compute(file).equals(Blobs.toId(header.getPayload()))) {
        throw new RefusedException(Reason.HASH_MISMATCH, "the file lacks its header's hash");
      }
      var _ = PayloadFormat.verify(file, spec, List.of(header));
    } catch (RefusedException refusal) {
      throw discardPayload(spec, refusal);
    }
  }

  private DamagedReleaseException discardPayload(RoundSpec spec, RefusedException cause) {
    var damage = new DamagedReleaseException(spec.getRound(), cause);
    try {
      outbox.discardDamagedPayload(spec.getRound());
    } catch (IOException failure) {
      damage.addSuppressed(failure);
    }
    return damage;
  }

  private Signed maskAndSign(int[] release, ReleaseSecrets secrets, RoundSpec spec, long totalSpent)
      throws IOException {
    String siteId = config.getSelf().id();
    List<ByteString> shares =
        ShareSealing.sealKey(spec, siteId, secrets.key(), secrets.sealingRandom());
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
                    Ints.asList(
                        PayloadFormat.writeMasked(output, spec, release, secrets.mask(), bundle))));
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
            .setDelta(config.getPolicy().budget().delta())
            .addAllFingerprint(fingerprint)
            .build();
    return SiteHeader.sign(config.getIdentity(), header);
  }
}
