package org.nareva.model.hospital;

import static org.nareva.model.hospital.UpdateLayout.DEGREE_SCALES;
import static org.nareva.model.hospital.UpdateLayout.TABLE_COUNT;

import java.util.Arrays;
import java.util.Map;
import org.nareva.model.patient.NumberBasis;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;

/**
 * A numeric column's term in the log-odds, before the gain, as the sum of the updates gives it.
 * Immutable.
 */
final class NumberCurve {
  static final NumberCurve INITIAL =
      new NumberCurve(new NumberRange(0, 1), 0, new double[DEGREE_SCALES.length]);

  private static final String KEY_PREFIX = "curve_";
  private static final int SCALAR_COUNT = 3;

  /** By table: its prior variance, as a fraction of the square of the sum's largest norm. */
  private static final double[] SIGNAL_FRACTIONS = {0.15, 0.01};

  /** A wrong range shifts every prediction, so a less probable one is not used. */
  private static final double MIN_PROBABILITY = 0.3;

  /** Sites stop sending a weight that has converged, so such a range is remembered. */
  private static final double KNOWN_PROBABILITY = 0.98;

  /** The squared error of a range's mean in deviations, if the range is about right, and if not. */
  private static final double RANGE_VARIANCE = 0.2;

  private static final double WRONG_RANGE_VARIANCE = 5;

  /** A change in the mean log-odds. */
  record Shift(double mean, double variance) {}

  private final NumberRange range;
  private final double probability;
  private final double[] coefficients;
  private final NumberBasis basis;

  /** By knot. */
  final double[] terms;

  private NumberCurve(NumberRange range, double probability, double[] coefficients) {
    this.range = range;
    this.probability = probability;
    this.coefficients = coefficients;
    basis = range.createBasis();
    terms = basis.computeTerms(coefficients);
  }

  static NumberCurve readFrom(FloatTensors state, int rank) throws InvalidTensorFileException {
    double[] values = new double[SCALAR_COUNT + DEGREE_SCALES.length];
    MetadataNumbers.parseInto(values, state, KEY_PREFIX + rank);
    return new NumberCurve(
        new NumberRange(values[0], values[1]),
        values[2],
        Arrays.copyOfRange(values, SCALAR_COUNT, values.length));
  }

  Map<String, String> toMetadata(int rank) {
    double[] values =
        Arrays.copyOf(
            new double[] {range.mean(), range.deviation(), probability},
            SCALAR_COUNT + coefficients.length);
    System.arraycopy(coefficients, 0, values, SCALAR_COUNT, coefficients.length);
    return Map.of(KEY_PREFIX + rank, MetadataNumbers.formatArray(values));
  }

  /** Returns the curve that follows this one. {@code progress} has a positive path length. */
  NumberCurve estimateNext(
      UpdateLayout layout, RangeSearch search, int rank, float[] sums, FeatureProgress progress) {
    int[] starts = new int[TABLE_COUNT];
    double[] precisions = new double[TABLE_COUNT];
    for (int table = 0; table < TABLE_COUNT; table++) {
      double signal = SIGNAL_FRACTIONS[table] * progress.pathLength() * progress.pathLength();
      double noise = progress.noiseVariance() + Float.MIN_NORMAL;
      starts[table] = layout.getStart(rank, table);
      precisions[table] = signal / (noise * (signal + noise));
    }
    RangeSearch.Finding finding =
        search.findRange(sums, starts, precisions, probability >= KNOWN_PROBABILITY ? range : null);
    RangeGrid.Pulse pulse = layout.grid.encodeRange(finding.range());
    double factor = Math.max(0, finding.probability() - MIN_PROBABILITY) / (1 - MIN_PROBABILITY);
    double[] next = new double[coefficients.length];
    for (int index = 0; index < next.length; index++) {
      int start = layout.getStart(rank, index);
      double sum = index < TABLE_COUNT ? pulse.project(sums, start) : sums[start];
      next[index] = factor * DEGREE_SCALES[index] * progress.computeWeight(sum);
    }
    return new NumberCurve(finding.range(), finding.probability(), next);
  }

  float[] copyKnots() {
    return basis.copyKnots();
  }

  /** Returns the effect of replacing {@code previous}. A curve's mean over its own range is 0. */
  Shift computeShift(NumberCurve previous, RangeGrid grid) {
    if (!grid.encodeRange(range).resembles(grid.encodeRange(previous.range))) {
      return new Shift(
          0, computeShiftVariance(terms) + previous.computeShiftVariance(previous.terms));
    }
    float[] knots = copyKnots();
    double[] changes = new double[knots.length];
    Arrays.setAll(
        changes,
        knot ->
            terms[knot]
                - NumberBasis.interpolate(
                    previous.terms, previous.basis.locateNumber(knots[knot])));
    double[] ones = new double[knots.length];
    Arrays.fill(ones, 1);
    return new Shift(basis.computeMeanProduct(changes, ones), computeShiftVariance(changes));
  }

  private double computeShiftVariance(double[] changes) {
    return (RANGE_VARIANCE + (1 - probability) * WRONG_RANGE_VARIANCE)
        * basis.computeMeanProduct(changes, changes);
  }
}
