package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.masking.Keystream;
import org.nareva.masking.Modulus;
import org.nareva.protocol.MaskTerms;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.ShareSealing;
import org.nareva.protocol.v1.Phase;
import org.opentest4j.MultipleFailuresError;

class ReleaseSecretsTest {
  private static RoundSpec spec;

  private final ReleaseSecrets.Generator generator = new ReleaseSecrets.Generator();

  @BeforeAll
  static void createSpec(@TempDir Path directory) {
    var federation = new TestFederation(directory.resolve("nodes"), 3000, Duration.ofMinutes(5));
    spec =
        RoundSpec.verify(
            federation.createView(1, Phase.PHASE_COLLECTING).getSpec(), federation.roster);
  }

  static Stream<MaskTerms> listPredictions() {
    MaskTerms exact = spec.getMaskTerms();
    ByteString hash = exact.rosterHash();
    return Stream.of(
        exact,
        exact.withRound(2),
        new MaskTerms(ByteString.EMPTY, 1, exact.modulus(), exact.length(), exact.holderPoints()),
        new MaskTerms(hash, 1, Modulus.of(786433), exact.length(), exact.holderPoints()),
        new MaskTerms(hash, 1, exact.modulus(), 2048, exact.holderPoints()),
        new MaskTerms(hash, 1, exact.modulus(), exact.length(), List.of(2, 3, 4, 5, 6)));
  }

  @ParameterizedTest
  @MethodSource("listPredictions")
  void secretsFitTheSpecWhateverWasPredicted(MaskTerms prediction) {
    generator.prepareSecrets(prediction, spec.getCalibration().sigma() - 1);
    ReleaseSecrets secrets = generator.takeSecrets(spec);

    assertThat(secrets.noise().getSigma()).isEqualTo(spec.getCalibration().sigma());
    assertThat(sealKey(secrets)).hasSameSizeAs(spec.getHolderKeys());
    int[] values = new int[spec.getPaddedLength()];
    secrets.mask().applyNext(values, values.length);
    spec.createMask().remove(values, secrets.key().getEntries());
    assertThat(values).containsOnly(0);
  }

  @Test
  void preparedSecretsServeOneRelease() {
    generator.prepareSecrets(spec.getMaskTerms(), spec.getCalibration().sigma());
    ReleaseSecrets first = generator.takeSecrets(spec);
    int[] firstNoise = addNoise(first);
    sealKey(first);
    assertThatIllegalStateException().isThrownBy(() -> addNoise(first));
    assertThatIllegalStateException().isThrownBy(() -> sealKey(first));

    ReleaseSecrets second = generator.takeSecrets(spec);
    assertThat(addNoise(second)).isNotEqualTo(firstNoise);
    assertThat(second.key().getEntries()).isNotEqualTo(first.key().getEntries());
  }

  @ParameterizedTest
  @CsvSource({"0, true", "60, false", "-60, false"})
  void keepsPreparedSecretsUnlessTheWallClockSteps(long stepSeconds, boolean expectedKept) {
    var offsetSeconds = new AtomicLong();
    var resumable =
        new ReleaseSecrets.Generator(() -> Instant.now().plusSeconds(offsetSeconds.get()));
    ReleaseSecrets prepared =
        resumable.prepareSecrets(spec.getMaskTerms(), spec.getCalibration().sigma());
    offsetSeconds.set(stepSeconds);

    ReleaseSecrets taken = resumable.takeSecrets(spec);
    assertThat(taken.noise() == prepared.noise()).isEqualTo(expectedKept);
    assertThat(taken.key() == prepared.key()).isEqualTo(expectedKept);
  }

  /** Every machine that resumes from the snapshot continues like this until its clock is set. */
  @Test
  @ExpectedToFail(
      value = "only a step of the wall clock reveals a resumed snapshot",
      withExceptions = MultipleFailuresError.class)
  void memorySnapshotDoesNotDetermineTheNextKey() {
    int[] snapshotKey =
        generator
            .prepareSecrets(spec.getMaskTerms(), spec.getCalibration().sigma())
            .key()
            .getEntries()
            .clone();

    int[] usedKey = generator.takeSecrets(spec).key().getEntries();

    assertSoftly(
        softly -> softly.assertThat(Arrays.equals(usedKey, snapshotKey)).as("key reuse").isFalse());
  }

  private static int[] addNoise(ReleaseSecrets secrets) {
    int[] values = new int[spec.getPaddedLength()];
    secrets.noise().addTo(values, spec.getCalibration());
    return values;
  }

  private static List<ByteString> sealKey(ReleaseSecrets secrets) {
    return ShareSealing.sealKey(
        spec, TestFederation.SITE_ID, secrets.key(), Keystream.createSecret());
  }
}
