package org.nareva.site.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.client.Blobs;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.masking.Segment;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.TestFederation;
import org.nareva.storage.BlobId;
import org.nareva.tensors.FloatSource;

class ReleaseBuilderTest {
  private static final int DIMENSION = 2 * Segment.LENGTH + 5;

  private final float[] update = new float[DIMENSION];
  private RoundSpec spec;
  private Outbox outbox;
  private ReleaseBuilder builder;

  @BeforeEach
  void createBuilder(@TempDir Path directory) throws IOException {
    var federation =
        new TestFederation(directory.resolve("nodes"), DIMENSION, Duration.ofMinutes(5));
    spec =
        RoundSpec.verify(
            federation.createView(1, Phase.PHASE_COLLECTING).getSpec(), federation.roster);
    outbox = new Outbox(directory);
    builder = new ReleaseBuilder(federation.site, outbox);
  }

  @Test
  void segmentsReplaceALongerFileAndEachHasItsOwnNoise() throws IOException {
    Files.write(outbox.getPath(1), new byte[Integer.BYTES * DIMENSION]);
    int[] release = new int[spec.getPaddedLength()];

    Signed header =
        builder.writePayload(
            Clipping.clipUpdate(FloatSource.wrap(update), 1, 1),
            spec,
            /* totalSpent= */ 0,
            (start, values, count) -> System.arraycopy(values, 0, release, start, count));

    builder.verifyPayload(header, spec);
    assertThat(BlobId.compute(outbox.getPath(1)))
        .isEqualTo(Blobs.toId(SiteHeader.parse(header).getPayload()));
    double deviation = spec.getCalibration().getStandardDeviation(1);
    double squaredDifference = 0;
    for (int index = 0; index < Segment.LENGTH; index++) {
      squaredDifference += Math.pow(release[index] - release[Segment.LENGTH + index], 2);
    }
    assertThat(Math.sqrt(squaredDifference / (2.0 * Segment.LENGTH)))
        .isBetween(0.99 * deviation, 1.01 * deviation);
  }

  @Test
  void updateThatExceedsItsBoundAfterClippingLeavesNoPayload() throws IOException {
    Arrays.fill(update, 1);
    RoundedUpdate rounded = Clipping.clipUpdate(FloatSource.wrap(update), 1, 1);
    update[Segment.LENGTH] = 1e4f;

    assertThatThrownBy(() -> builder.writePayload(rounded, spec, 0, (_, _, _) -> {}))
        .isInstanceOf(DamagedReleaseException.class);
    assertThat(outbox.getPath(1)).doesNotExist();
  }
}
