package org.nareva.site.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.config.KeyMetadata;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.masking.Segment;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Query;
import org.nareva.privacy.Rotation;
import org.nareva.privacy.SizeClasses;
import org.nareva.privacy.SumRange;
import org.nareva.tensors.DoubleSource;
import org.nareva.tensors.FloatSource;

class ClippingTest {
  private static final long ALLOWANCE = new Budget(8, 1e-6, 5).getAllowance();
  private static final int DIMENSION = 2 * Segment.LENGTH + 5;

  @ParameterizedTest
  @ValueSource(ints = {1, Segment.LENGTH, DIMENSION})
  void clipsByTheNormOfAllSegments(int dimension) throws IOException {
    Calibration calibration = Calibration.compute(dimension, 48, 32, ALLOWANCE);
    float[] update = createUpdate(dimension);
    double scale = 0.5 * calibration.getGrid() / computeNorm(update);

    long[] rounded =
        readValues(Clipping.clipUpdate(FloatSource.wrap(update), 1e-3, 0.5), dimension);

    assertThat(IntStream.range(0, dimension).mapToDouble(i -> rounded[i] - scale * update[i]))
        .noneMatch(error -> Math.abs(error) >= 1);
    assertThat(Arrays.copyOfRange(rounded, dimension, rounded.length)).containsOnly(0);
  }

  /** Values near half-integers exceed the bound in about one rounding of seven. */
  @Test
  void roundsAgainUntilTheNormIsWithinTheBound() throws IOException {
    int dimension = 3000;
    Calibration calibration = Calibration.compute(dimension, 48, 32, ALLOWANCE);
    float[] update = new float[dimension];
    for (int index = 0; index < dimension; index++) {
      update[index] = index < 860 ? 75.5f : 74.5f;
    }
    for (int attempt = 0; attempt < 200; attempt++) {
      long[] rounded = readValues(Clipping.clipUpdate(FloatSource.wrap(update), 1, 1), dimension);
      assertThat(computeNorm(rounded)).isLessThanOrEqualTo(calibration.getBound());
    }
  }

  @Test
  void updateThatChangesAfterClippingCannotBeRead() throws IOException {
    float[] update = createUpdate(DIMENSION);
    RoundedUpdate rounded = Clipping.clipUpdate(FloatSource.wrap(update), 1, 1);
    update[DIMENSION - 1] = 1000;

    assertThatIllegalStateException().isThrownBy(() -> readValues(rounded, DIMENSION));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2047, 2048, 2049, Segment.LENGTH, DIMENSION})
  void failureUsesACoordinateOfItsOwnWithinTheSensitivityBound(int dimension) throws IOException {
    Calibration calibration = Calibration.compute(dimension, 48, 32, ALLOWANCE);
    float[] model = createUpdate(dimension);
    model[0] = Float.intBitsToFloat(-1); // An overrunning trainer may still write to the array.

    long[] rounded =
        readValues(Clipping.encodeFailure(FloatSource.wrap(model), calibration), dimension);

    assertThat(rounded[dimension]).isEqualTo(calibration.getGrid());
    assertThat(computeNorm(rounded))
        .isEqualTo(calibration.getGrid())
        .isLessThan(calibration.getBound());
  }

  @Test
  void projectsATrustedSumByTheNormOfAllSegmentsAndRejectsInfinity() throws IOException {
    Calibration calibration =
        Calibration.compute(
            Query.PATIENT_STATISTICS,
            SumRange.ROTATED,
            DIMENSION,
            SizeClasses.create(0, 0, 0, 0, 0, 0, 0, 1000),
            8,
            ALLOWANCE);
    ByteString key = ByteString.EMPTY;
    var site =
        new Member(
            "a", Role.SITE, "north", 1, 1000, null, null, key, List.of(), KeyMetadata.UNKNOWN);
    float[] sum = new float[DIMENSION];
    sum[0] = 3e20f;
    sum[DIMENSION - 1] = -4e20f;

    long[] rounded =
        RoundedUpdates.readValues(
            Clipping.projectTrustedSum(
                DoubleSource.widen(FloatSource.wrap(sum)), calibration, 1, site),
            DIMENSION,
            calibration.quantizationStep());

    double[] restored = Arrays.stream(rounded).asDoubleStream().toArray();
    var rotation = new Rotation(restored.length);
    rotation.listSpans().forEach(span -> rotation.restoreSpan(span, restored, span.start()));
    assertThat(restored[0] / calibration.getGrid()).isCloseTo(600, withinPercentage(0.01));
    assertThat(restored[DIMENSION - 1] / calibration.getGrid())
        .isCloseTo(-800, withinPercentage(0.01));
    sum[Segment.LENGTH] = Float.POSITIVE_INFINITY;
    assertThatIllegalStateException()
        .isThrownBy(
            () ->
                Clipping.projectTrustedSum(
                    DoubleSource.widen(FloatSource.wrap(sum)), calibration, 1, site));
  }

  private static long[] readValues(RoundedUpdate update, int dimension) throws IOException {
    return RoundedUpdates.readValues(update, dimension, 1);
  }

  private static float[] createUpdate(int dimension) {
    var random = new Random(1);
    float[] update = new float[dimension];
    for (int index = 0; index < dimension; index++) {
      update[index] = random.nextFloat(-1, 1);
    }
    return update;
  }

  private static double computeNorm(float[] values) {
    return Math.sqrt(
        IntStream.range(0, values.length).mapToDouble(i -> (double) values[i] * values[i]).sum());
  }

  private static double computeNorm(long[] values) {
    return Math.sqrt((double) Arrays.stream(values).map(value -> value * value).sum());
  }
}
