package org.nareva.site.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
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
import org.nareva.documents.ShareSealing;
import org.nareva.protocol.v1.Phase;
import org.nareva.site.TestFederation;

class ReleaseSecretsTest {
  private static RoundSpec spec;
  private static RoundSpec otherSpec;

  private final ReleaseSecrets.Generator generator = new ReleaseSecrets.Generator();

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
  void secretsFitTheSpec() {
    ReleaseSecrets secrets = generator.deriveSecrets(spec, createValues(0), null);

    assertThat(secrets.noise().getSigma()).isEqualTo(spec.getCalibration().sigma());
    assertThat(sealKey(secrets)).hasSameSizeAs(spec.getHolderKeys());
    int[] values = new int[spec.getPaddedLength()];
    secrets.mask().applyNext(values, values.length);
    spec.createMask().remove(values, secrets.key().getEntries());
    assertThat(values).containsOnly(0);
  }

  @Test
  void secretsServeOneRelease() {
    ReleaseSecrets first = generator.deriveSecrets(spec, createValues(0), null);
    int[] firstNoise = addNoise(first);
    sealKey(first);
    assertThatIllegalStateException().isThrownBy(() -> addNoise(first));
    assertThatIllegalStateException().isThrownBy(() -> sealKey(first));

    ReleaseSecrets second = generator.deriveSecrets(spec, createValues(0), null);
    assertThat(addNoise(second)).isNotEqualTo(firstNoise);
    assertThat(second.key().getEntries()).isNotEqualTo(first.key().getEntries());
  }

  /** Both generators get the same entropy, as two machines that resume from one snapshot can. */
  @ParameterizedTest
  @CsvSource({"0, 0, false, true", "1, 0, false, false", "0, 1, false, false", "0, 0, true, false"})
  void memorySnapshotDoesNotDetermineTheNextKey(
      int lastValue, int lastQuotient, boolean usesOtherSpec, boolean expectedEqual) {
    ReleaseSecrets first =
        new ReleaseSecrets.Generator(() -> new byte[32])
            .deriveSecrets(spec, createValues(0), createValues(0));
    ReleaseSecrets second =
        new ReleaseSecrets.Generator(() -> new byte[32])
            .deriveSecrets(
                usesOtherSpec ? otherSpec : spec,
                createValues(lastValue),
                createValues(lastQuotient));

    assertThat(
            List.of(
                Arrays.equals(first.key().getEntries(), second.key().getEntries()),
                Arrays.equals(addNoise(first), addNoise(second)),
                first.sealingRandom().nextLong() == second.sealingRandom().nextLong()))
        .containsOnly(expectedEqual);
  }

  private static int[] createValues(int lastValue) {
    int[] values = new int[spec.getPaddedLength()];
    values[values.length - 1] = lastValue;
    return values;
  }

  private static int[] addNoise(ReleaseSecrets secrets) {
    int[] values = new int[spec.getPaddedLength()];
    secrets.noise().addTo(values, spec.getCalibration());
    return values;
  }

  private static List<ByteString> sealKey(ReleaseSecrets secrets) {
    return ShareSealing.sealKey(
        spec, TestFederation.SITE_ID, secrets.key(), secrets.sealingRandom());
  }
}
