package org.nareva.site.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.documents.RoundSpec;
import org.nareva.masking.Keystream;
import org.nareva.masking.Ring;
import org.nareva.masking.Segment;
import org.nareva.protocol.v1.Phase;
import org.nareva.site.TestFederation;

class ReleaseSecretsTest {
  private static final List<Segment> SEGMENTS = Segment.split(Segment.LENGTH + Ring.DEGREE);

  private static RoundSpec spec;
  private static RoundSpec otherSpec;

  @BeforeAll
  static void createSpec(@TempDir Path directory) {
    var federation = new TestFederation(directory.resolve("nodes"), 3000, Duration.ofMinutes(5));
    spec =
        RoundSpec.verify(
            federation.createView(1, Phase.PHASE_COLLECTING).getSpec(), federation.roster);
    otherSpec =
        RoundSpec.verify(
            federation.createView(2, Phase.PHASE_COLLECTING).getSpec(), federation.roster);
  }

  @Test
  void eachReleaseAndSegmentHasItsOwnNoise() throws IOException {
    RoundedUpdate update = createUpdate(0, 0);
    var first = new ReleaseSecrets(spec, update, ReleaseSecrets.drawEntropy());
    var second = new ReleaseSecrets(spec, update, ReleaseSecrets.drawEntropy());

    assertThat(drawNoise(first, 0))
        .isNotEqualTo(drawNoise(first, 1))
        .isNotEqualTo(drawNoise(second, 0));
    assertThat(second.createKey().getEntries()).isNotEqualTo(first.createKey().getEntries());
  }

  /** Both get the same entropy, as two machines that resume from one snapshot can. */
  @ParameterizedTest
  @CsvSource({"0, 0, false, true", "1, 0, false, false", "0, 1, false, false", "0, 0, true, false"})
  void memorySnapshotDoesNotDetermineTheNextKey(
      int lastValue, int lastQuotient, boolean usesOtherSpec, boolean expectedEqual)
      throws IOException {
    var first = new ReleaseSecrets(spec, createUpdate(0, 0), new byte[32]);
    var second =
        new ReleaseSecrets(
            usesOtherSpec ? otherSpec : spec, createUpdate(lastValue, lastQuotient), new byte[32]);

    assertThat(
            List.of(
                Arrays.equals(first.createKey().getEntries(), second.createKey().getEntries()),
                Arrays.equals(drawNoise(first, 0), drawNoise(second, 0)),
                first.createSealingRandom().nextLong() == second.createSealingRandom().nextLong()))
        .containsOnly(expectedEqual);
  }

  /** Has zeros up to the end of its second segment. */
  private static RoundedUpdate createUpdate(int lastValue, int lastQuotient) throws IOException {
    RoundedUpdate.Source source =
        segment ->
            (_, count, values, quotients) -> {
              values[count - 1] = segment.index() * lastValue;
              quotients[count - 1] = segment.index() * lastQuotient;
            };
    return RoundedUpdate.scanSource(
        source, Segment.LENGTH, /* hasQuotients= */ true, Keystream.fromSeed(new byte[0], "test"));
  }

  private static int[] drawNoise(ReleaseSecrets secrets, int segmentIndex) {
    int[] values = new int[Ring.DEGREE];
    secrets.createNoise(SEGMENTS.get(segmentIndex)).addTo(values, values.length);
    return values;
  }
}
