package org.nareva.model;

import org.jspecify.annotations.Nullable;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;

/** Carries a built-in model over to other columns. */
public final class SchemaChange {
  private SchemaChange() {}

  /**
   * Returns a model for {@code next} that gives each record the same score, apart from the terms of
   * removed columns. Codes are hashed with their column's name, so only the knots move. A new
   * numeric column gets one knot, of weight 0.
   */
  public static FloatTensors convertModel(
      FloatTensors model, @Nullable RecordSchema previous, @Nullable RecordSchema next)
      throws InvalidTensorFileException {
    FeatureMap source = FeatureMap.fromModel(model, previous);
    if (!source.hasKnots() || next == null) {
      return ModelFile.createTensors(model.values());
    }
    int dimension = source.getDimension();
    float[][] knots = new float[next.numeric().size()][];
    FeatureMap target = FeatureMap.createWithKnots(dimension, next, knots);
    if (target.getMissingIndex(knots.length - 1) >= dimension) {
      throw new InvalidTensorFileException(
          "the model's dimension is too small for " + knots.length + " numeric columns");
    }
    float[] weights = new float[dimension];
    System.arraycopy(model.values(), 0, weights, 0, target.getKnotIndex(0, 0));
    for (String column : next.numeric()) {
      int rank = target.getRank(column);
      int sourceRank = source.getRank(column);
      knots[rank] = sourceRank < 0 ? new float[1] : source.getKnots(sourceRank);
      if (sourceRank >= 0) {
        System.arraycopy(
            model.values(),
            source.getKnotIndex(sourceRank, 0),
            weights,
            target.getKnotIndex(rank, 0),
            FeatureMap.MAX_KNOT_COUNT + 1);
      }
    }
    return new FloatTensors(
        model.layout(), weights, FeatureMap.createWithKnots(dimension, next, knots).toMetadata());
  }
}
