package org.nareva.model.patient;

import java.util.Arrays;
import org.nareva.privacy.CurvatureSum;
import org.nareva.privacy.PatientSum;
import org.nareva.privacy.SiteSum;
import org.nareva.records.EncodedRecord;
import org.nareva.records.FeatureMap;
import org.nareva.records.FeatureSlots;

/**
 * A site's gradient and Hessian of the logistic loss, on centered and scaled features. Its slots
 * are the encoding's known features, followed by the site's rare codes. Used once.
 */
final class NewtonQuery implements PatientQuery {
  /**
   * The Hessian takes only the norm that a row's gradient leaves: for each residual r in [0, 1],
   * r^2 + (3.3 r (1 - r))^2 is at most 1.
   */
  static final double HESSIAN_SCALE = 3.3;

  private final FeatureEncoding encoding;
  private final RoundLayout layout;
  private final FeatureMap featureMap;
  private final float[] weights;
  private final int[] rawIndices;

  /** By the records' slot: a code's slot here. */
  private final int[] codeSlots;

  private final int[] features;
  private final PatientSum gradient;
  private final CurvatureSum hessian;

  /** The log-odds of a row with no code, in which every number is missing. */
  private final double baseLogit;

  NewtonQuery(FeatureEncoding encoding, float[] weights, int[] rawIndices) {
    this.encoding = encoding;
    this.weights = weights;
    this.rawIndices = rawIndices;
    layout = encoding.layout;
    featureMap = encoding.createFeatureMap();
    var slots = new FeatureSlots();
    Arrays.stream(encoding.features).skip(1).forEach(slots::assignSlot);
    codeSlots =
        Arrays.stream(rawIndices)
            .map(
                index ->
                    index == 0 || index >= layout.dimension
                        ? 0
                        : slots.assignSlot(FeatureMap.foldCodeIndex(index)))
            .toArray();
    features = slots.copyIndices();
    gradient =
        new PatientSum(
            Arrays.stream(features).map(layout::getGradientIndex).toArray(),
            Arrays.stream(encoding.features).map(layout::getGradientIndex).toArray(),
            encoding.means);
    hessian = new CurvatureSum(Arrays.copyOf(encoding.means, features.length), encoding.block);
    double logit = EncodedRecord.INTERCEPT_VALUE * weights[0];
    for (int rank = 0; rank < layout.columnCount; rank++) {
      logit += weights[featureMap.getMissingIndex(rank)];
    }
    baseLogit = logit;
  }

  @Override
  public void addRecord(EncodedRecord record) {
    double logit = baseLogit;
    for (int feature = 0; feature < record.getFeatureCount(); feature++) {
      int rawSlot = record.getIndex(feature);
      float value = record.getValue(feature);
      int rank = rawIndices[rawSlot] - layout.dimension;
      logit += rank < 0 ? addCode(codeSlots[rawSlot], value) : addNumber(rank, value);
    }
    // Unlike clipping the gradient, this weight ignores the label, so it does not bias the risks.
    double rowWeight = Math.min(1, encoding.rowNorm / hessian.closeRow()) / encoding.clipNorm;
    double risk = EvaluationQuery.computeProbability(logit);
    hessian.commitRow(
        rowWeight * risk * (1 - risk) * HESSIAN_SCALE / encoding.clipNorm,
        rowWeight * (risk - (record.isPositive() ? 1 : 0)),
        gradient);
  }

  @Override
  public void commitPatient() {
    hessian.commitPatient(gradient);
  }

  @Override
  public SiteSum computeTotal() {
    int[] diagonalIndices = Arrays.stream(features).map(layout::getCurvatureIndex).toArray();
    return gradient
        .computeTotal()
        .concatenate(hessian.computeTotal(layout.triangleStart, diagonalIndices));
  }

  /** Returns the code's term in the log-odds. */
  private double addCode(int slot, float value) {
    double scale =
        slot < encoding.scales.length ? encoding.scales[slot] : FeatureEncoding.RARE_SCALE;
    hessian.addValue(slot, scale * value);
    return (double) weights[features[slot]] * value;
  }

  /** Returns how much the number's term in the log-odds exceeds that of a missing one. */
  private double addNumber(int rank, float value) {
    NumberBasis basis = encoding.bases[rank];
    double position = FeatureMap.locateValue(basis.knots, value);
    int lower = (int) position;
    int upper = Math.min(lower + 1, basis.knots.length - 1);
    double share = position - lower;
    int slot = encoding.getColumnPosition(rank);
    hessian.addValue(slot, encoding.scales[slot]);
    for (double[] polynomial : basis.table) {
      slot++;
      hessian.addValue(
          slot,
          encoding.scales[slot] * ((1 - share) * polynomial[lower] + share * polynomial[upper]));
    }
    return (1 - share) * weights[featureMap.getKnotIndex(rank, lower)]
        + share * weights[featureMap.getKnotIndex(rank, upper)]
        - weights[featureMap.getMissingIndex(rank)];
  }
}
