package org.nareva.site.release;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.nareva.config.NodeConfig;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.ShareSealing;
import org.nareva.documents.ShareSealing.MaskKey;
import org.nareva.documents.SiteHeader;
import org.nareva.masking.Fingerprint;
import org.nareva.masking.Mask;
import org.nareva.masking.Packing;
import org.nareva.masking.Segment;
import org.nareva.masking.SegmentMasker;
import org.nareva.privacy.NoiseStream;
import org.nareva.privacy.SumBounds;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SiteShares;
import org.nareva.protocol.v1.TaskSplit;
import org.nareva.tensors.SegmentPool;

/** Turns a release into a payload and its signed header. */
public final class ReleaseBuilder {
  private final NodeConfig config;
  private final Outbox outbox;

  public ReleaseBuilder(NodeConfig config, Outbox outbox) {
    this.config = config;
    this.outbox = outbox;
  }

  /** Sees a release while it is masked, on several threads at once. */
  @FunctionalInterface
  public interface Listener {
    /** {@code values[0, count)} are the site's contribution from index {@code start}. */
    void acceptGroup(int start, int[] values, int count);
  }

  /**
   * Adds noise to {@code update}, masks it, writes the payload to the outbox, and returns its
   * header.
   *
   * @throws DamagedReleaseException if the arithmetic fails its own checks
   */
  public Signed writePayload(
      RoundedUpdate update, RoundSpec spec, long totalSpent, Listener listener) throws IOException {
    return writePayload(
        update, spec, totalSpent, totalSpent, TaskSplit.getDefaultInstance(), listener);
  }

  /** {@code taskSpent} is the part of {@code totalSpent} that counts toward the spec's task. */
  public Signed writePayload(
      RoundedUpdate update,
      RoundSpec spec,
      long totalSpent,
      long taskSpent,
      TaskSplit otherTasks,
      Listener listener)
      throws IOException {
    var secrets = new ReleaseSecrets(spec, update, ReleaseSecrets.drawEntropy());
    String siteId = config.getSelf().id();
    Header.Builder header =
        Header.newBuilder()
            .setFederation(config.getRoster().getFederation())
            .setSpecHash(spec.getHash())
            .setSiteId(siteId)
            .setRound(spec.getRound())
            .setCost(spec.getCost())
            .setPatientUnit(spec.getCalibration().query().hasPatientUnit())
            .setTotalSpent(totalSpent)
            .setTaskId(spec.getRoster().getTaskId())
            .setTaskSpent(taskSpent == totalSpent ? 0 : taskSpent)
            .setOtherTasks(otherTasks)
            .setDelta(config.getPolicy().budget().delta());
    try (PayloadFile file = outbox.createPayload(spec.getRound())) {
      MaskKey key = secrets.createKey();
      int[] fingerprint = writeVector(file, update, spec, secrets, key, listener);
      // After the vector: sealing checks the key against its shares, and so covers every segment.
      List<ByteString> shares =
          ShareSealing.sealKey(spec, siteId, key, secrets.createSealingRandom());
      ShareBundle bundle =
          ShareBundle.newBuilder()
              .addSites(SiteShares.newBuilder().setSiteId(siteId).addAllSealedShares(shares))
              .build();
      header
          .setPayload(file.finishFile(bundle.toByteArray()))
          .addAllShareHashes(shares.stream().map(Hashes::compute).toList())
          .addAllFingerprint(Ints.asList(fingerprint));
    } catch (IllegalStateException failure) {
      throw discardPayload(spec, failure);
    }
    return SiteHeader.sign(config.getIdentity(), header.build());
  }

  /**
   * Reads the stored payload back, and checks its values, fingerprint and shares as its region
   * will. Its hash was taken from the stored bytes before.
   *
   * @throws DamagedReleaseException if a check fails
   */
  public void verifyPayload(Signed header, RoundSpec spec) throws IOException {
    try {
      Path file = outbox.getPath(spec.getRound());
      var _ = PayloadFormat.verify(file, spec, List.of(SiteHeader.parse(header)));
    } catch (RefusedException refusal) {
      throw discardPayload(spec, refusal);
    }
  }

  private DamagedReleaseException discardPayload(RoundSpec spec, RuntimeException cause) {
    var damage = new DamagedReleaseException(spec.getRound(), cause);
    try {
      outbox.discardDamagedPayload(spec.getRound());
    } catch (IOException failure) {
      damage.addSuppressed(failure);
    }
    return damage;
  }

  /** Returns the fingerprint. Each group passes through all steps while it is in the cache. */
  private static int[] writeVector(
      PayloadFile file,
      RoundedUpdate update,
      RoundSpec spec,
      ReleaseSecrets secrets,
      MaskKey key,
      Listener listener)
      throws IOException {
    Mask mask = spec.createMask();
    Packing packing = spec.createPacking(PayloadKind.SITE);
    Fingerprint fingerprint = spec.createFingerprint();
    List<int[]> fingerprints = new ArrayList<>();
    SegmentPool.mapInOrder(
        Segment.split(spec.getPaddedLength()),
        segment -> {
          NoiseStream noise = secrets.createNoise(segment);
          var masker = new SegmentMasker(mask, key.getEntries(), segment, packing, fingerprint);
          var writer = file.new RangeWriter(packing.getPackedSize(segment.start()));
          update.readSegment(
              segment,
              (start, count, values, quotients) -> {
                noise.addTo(values, count);
                if (update.hasQuotients()) {
                  SumBounds.addQuotients(values, quotients, count);
                }
                masker.maskNext(values, count, writer.getBuffer());
                listener.acceptGroup(start, values, count);
              });
          writer.flush();
          return masker.finishSegment();
        },
        (segment, segmentFingerprint) -> {
          fingerprints.add(segmentFingerprint);
          file.completePrefix(packing.getPackedSize(segment.end()));
        });
    return fingerprints.stream().reduce(fingerprint::add).orElseThrow();
  }
}
