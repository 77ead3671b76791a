package org.nareva.model.heldout;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.nareva.records.FeatureMap;
import org.nareva.records.HeldOutTable;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatSource;

/** Scores held-out rows with a built-in model. It reads only the weights that those rows use. */
public final class BuiltInScorer {
  private final FloatSource weights;
  private final Map<Integer, Float> weightsByIndex = new HashMap<>();

  private BuiltInScorer(FloatSource weights) {
    this.weights = weights;
  }

  /** Returns each row's log-odds. */
  public static double[] scoreRows(
      HeldOutTable table, RecordSchema schema, ModelBundle.Member model) throws IOException {
    var scorer = new BuiltInScorer(model.values());
    try {
      return table.scoreRows(
          schema,
          FeatureMap.fromModel(model.info(), schema),
          record -> record.computeLogit(scorer::getWeight));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private double getWeight(int index) {
    return weightsByIndex.computeIfAbsent(index, this::readWeight);
  }

  private float readWeight(int index) {
    float[] weight = new float[1];
    try {
      weights.read(index, weight, 0, 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return weight[0];
  }
}
