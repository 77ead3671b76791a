package org.nareva.model.patient;

import java.util.Arrays;
import org.nareva.model.copies.SparseCopy;
import org.nareva.records.EncodedRecord;
import org.nareva.records.Feature;
import org.nareva.records.FeatureMap;

/**
 * Converts between the optimizer's weights, of centered and scaled features, and a model's, of
 * codes and knots. A column's knot weights have a mean of 0 over its present numbers.
 */
final class ModelWeights {
  /** Most rare codes' weights are noise on an index that no code has. */
  private static final int MAX_RARE_WEIGHT_COUNT = 1 << 17;

  private ModelWeights() {}

  /** Sets all but the largest weights of rare codes to 0, so that the model stays small. */
  static void pruneRareWeights(FeatureEncoding encoding, NewtonState state) {
    int codeCount = encoding.layout.codeCount;
    float[] rare = Arrays.copyOfRange(state.values, state.weights, state.weights + 1 + codeCount);
    Arrays.stream(encoding.features)
        .filter(feature -> feature <= codeCount)
        .forEach(feature -> rare[feature] = 0);
    float threshold = SparseCopy.findThreshold(rare, 1, rare.length, MAX_RARE_WEIGHT_COUNT);
    for (int code = 1; code <= codeCount; code++) {
      if (rare[code] != 0 && Math.abs(rare[code]) < threshold) {
        state.values[state.weights + code] = 0;
      }
    }
  }

  static float[] createModel(FeatureEncoding encoding, NewtonState state) {
    RoundLayout layout = encoding.layout;
    float[] model = new float[layout.dimension];
    for (int code = 1; code <= layout.codeCount; code++) {
      model[code] = (float) (FeatureEncoding.RARE_SCALE * state.values[state.weights + code]);
    }
    double[] unscaled = new double[encoding.features.length];
    double intercept = state.values[state.weights];
    for (int position = 1; position < unscaled.length; position++) {
      int feature = encoding.features[position];
      double weight = state.values[state.weights + feature];
      unscaled[position] = encoding.scales[position] * weight;
      intercept -= encoding.means[position] * weight;
      if (feature <= layout.codeCount) {
        model[feature] = (float) unscaled[position];
      }
    }
    FeatureMap featureMap = encoding.createFeatureMap();
    for (int rank = 0; rank < layout.columnCount; rank++) {
      int position = encoding.getColumnPosition(rank);
      NumberBasis basis = encoding.bases[rank];
      intercept += unscaled[position];
      model[featureMap.getMissingIndex(rank)] = (float) -unscaled[position];
      double[] terms =
          basis.computeTerms(
              Arrays.copyOfRange(
                  unscaled, position + 1, position + RoundLayout.FEATURES_PER_COLUMN));
      for (int knot = 0; knot < terms.length; knot++) {
        model[featureMap.getKnotIndex(rank, knot)] = (float) terms[knot];
      }
    }
    model[0] = (float) (intercept / EncodedRecord.INTERCEPT_VALUE);
    return model;
  }

  /** Sets the weights of {@code state} to the closest match of {@code model}. */
  static void adoptModel(
      FeatureEncoding encoding, NewtonState state, float[] model, FeatureMap featureMap) {
    RoundLayout layout = encoding.layout;
    double[] unscaled = new double[layout.featureCount];
    int lastIndex = featureMap.hasKnots() ? layout.codeCount : layout.dimension - 1;
    for (int index = 1; index <= lastIndex; index++) {
      // Without knots, up to three indices share a code's. At most one is likely to be in use.
      int code = featureMap.hasKnots() ? index : FeatureMap.foldCodeIndex(index);
      if (Math.abs(model[index]) > Math.abs(unscaled[code])) {
        unscaled[code] = model[index];
        state.values[state.weights + code] = (float) (model[index] / FeatureEncoding.RARE_SCALE);
      }
    }
    double intercept = EncodedRecord.INTERCEPT_VALUE * model[0];
    for (int rank = 0; rank < layout.columnCount; rank++) {
      NumberBasis basis = encoding.bases[rank];
      double[] curve = new double[basis.knots.length];
      for (int knot = 0; knot < curve.length; knot++) {
        curve[knot] = computeTerm(model, featureMap, rank, basis.knots[knot]);
      }
      double missingTerm = computeTerm(model, featureMap, rank, Double.NaN);
      intercept += missingTerm;
      unscaled[layout.getNumberFeature(rank, 0)] =
          SymmetricMatrix.computeDotProduct(basis.masses, curve, curve.length) - missingTerm;
      for (int index = 0; index < basis.table.length; index++) {
        double[] polynomial = basis.table[index];
        unscaled[layout.getNumberFeature(rank, 1 + index)] =
            basis.computeMeanProduct(curve, polynomial)
                / basis.computeMeanProduct(polynomial, polynomial);
      }
    }
    for (int position = 1; position < encoding.features.length; position++) {
      int feature = encoding.features[position];
      double weight = unscaled[feature] / encoding.scales[position];
      state.values[state.weights + feature] = (float) weight;
      intercept += encoding.means[position] * weight;
    }
    state.values[state.weights] = (float) intercept;
  }

  private static double computeTerm(float[] model, FeatureMap featureMap, int rank, double number) {
    double term = 0;
    for (Feature feature : featureMap.encodeNumber("", rank, number)) {
      term += (double) feature.getWeight(model) * feature.value();
    }
    return term;
  }
}
