package org.nareva.site.release;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.nareva.config.NodeConfig;
import org.nareva.documents.RoundSpec;
import org.nareva.masking.Keystream;
import org.nareva.masking.Vectors;
import org.nareva.model.Checkpoint;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Release;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Signed;
import org.nareva.tensors.FloatSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds and discards small releases of zeros at start-up, so that the JIT compiles that code
 * before the first round. It reads no record, and sends and records nothing.
 *
 * <p>Unoptimized code updates shared profiling counters, and is many times slower when several
 * sites run it at once: journal/performance/site-warm-up.md.
 */
public final class ReleaseWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReleaseWarmUp.class);

  private static final int MAX_DIMENSION = 250_000;
  private static final int MAX_RELEASE_COUNT = 16;

  /** A verification under the wrong domain runs the same code as one that succeeds. */
  private static final String SIGNATURE_DOMAIN = "nareva.warm-up";

  private ReleaseWarmUp() {}

  /**
   * The {@code siteCount} sites of a process together process about one release, or 4 million
   * values.
   */
  public static void runAtStartUp(NodeConfig config, Outbox outbox, int siteCount) {
    var _ = RoundView.getDescriptor(); // Its map field would build the descriptors in a round.
    try {
      buildReleases(config, outbox, siteCount);
    } catch (IOException | RuntimeException failure) {
      // The warm-up only saves time, so a full or corrupting disk must not stop the site.
      LOGGER.warn("{} skipped its warm-up: {}", config.getSelf().id(), failure.toString());
    }
  }

  static void buildReleases(NodeConfig config, Outbox outbox, int siteCount) throws IOException {
    int dimension = config.getRoster().getSettings().dimension();
    int releaseCount =
        Math.ceilDiv(
            Math.min(MAX_RELEASE_COUNT, Math.ceilDiv(dimension, MAX_DIMENSION)), siteCount);
    RoundSpec spec =
        RoundSpec.createForWarmUp(config.getRoster(), Math.min(dimension, MAX_DIMENSION));
    var builder = new ReleaseBuilder(config, outbox);
    var zeros = FloatSource.wrap(new float[spec.getCalibration().dimension()]);
    Path file = outbox.getPath(spec.getRound());
    try {
      int[] noise = new int[spec.getPaddedLength()];
      Release.addNoise(noise, spec.getCalibration(), Keystream.createSecret());
      decodeTrainingCopies(file, noise, spec.getCalibration(), releaseCount);
      for (int index = 0; index < releaseCount; index++) {
        RoundedUpdate update = Clipping.clipUpdate(zeros, /* clipNorm= */ 1, /* weight= */ 1);
        Signed header = builder.writePayload(update, spec, /* totalSpent= */ 0, (_, _, _) -> {});
        builder.verifyPayload(header, spec);
        var _ = config.getSelf().verifyWithAnyKey(SIGNATURE_DOMAIN, header);
      }
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /** Reads the training copy of a model of {@code noise}, {@code readCount} times. */
  private static void decodeTrainingCopies(
      Path file, int[] noise, Calibration calibration, int readCount) throws IOException {
    int dimension = calibration.dimension();
    var step =
        new ServerOptimizer.Step(noise, dimension, 1, 1, calibration.getStandardDeviation(1));
    Checkpoint checkpoint =
        new ServerOptimizer(1)
            .applyStep(ServerOptimizer.createInitial(dimension).optimizerState(), step);
    Files.write(file, TrainingCopy.encodeWithStep(checkpoint, null, /* stepDeviations= */ 0.25));
    float[] weights = new float[dimension];
    for (int index = 0; index < readCount; index++) {
      var _ = Vectors.isFinite(TrainingCopy.read(file, weights).values());
    }
    Files.delete(file);
  }
}
