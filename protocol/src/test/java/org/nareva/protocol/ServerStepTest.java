package org.nareva.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.model.Safetensors;
import org.nareva.model.ServerOptimizer;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Release;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.testing.TestFederation;

class ServerStepTest {
  private static final int DIMENSION = 4096;
  private static final int SITE_COUNT = 8;

  @Test
  void scalesQuantizedReleasesAndTheirNoiseToModelUnits(@TempDir Path directory)
      throws IOException {
    Roster roster =
        new TestFederation(
                directory.resolve("federation"), DIMENSION, SITE_COUNT, List.of(SITE_COUNT))
            .getRoster();
    var calibration = new Calibration(DIMENSION, SITE_COUNT, SITE_COUNT, 77, 9, 12_289);
    double clipNorm = roster.getSettings().clipNorm();
    float[] update = new float[DIMENSION];
    update[0] = (float) clipNorm;
    int[] aggregate = new int[DIMENSION];
    var random = TestFederation.createRandom("releases");
    for (int site = 0; site < SITE_COUNT; site++) {
      int[] release = Release.create(update, clipNorm, 1, calibration, random);
      Arrays.setAll(aggregate, i -> aggregate[i] + release[i]);
    }
    Path state = directory.resolve("state");
    try (var output = Files.newOutputStream(state)) {
      Safetensors.writeFloats(output, ServerOptimizer.createInitial(DIMENSION).optimizerState());
    }

    float[] weights =
        ServerStep.createUnweighted(roster.getSettings(), calibration, aggregate, SITE_COUNT, 0)
            .apply(state)
            .weights()
            .values();

    assertThat(weights[0] / (roster.getSettings().serverRate() * clipNorm))
        .isCloseTo(1, within(0.04));
    // The threshold is one standard deviation, which 68.3% of the noise is within.
    double zeroCount = (double) IntStream.range(0, DIMENSION).filter(i -> weights[i] == 0).count();
    assertThat(zeroCount / DIMENSION).isCloseTo(0.683, within(0.03));
  }
}
