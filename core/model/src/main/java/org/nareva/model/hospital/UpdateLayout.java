package org.nareva.model.hospital;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;

/**
 * Where a hospital's update has the changes of its numeric columns. The weights of codes and of
 * missing numbers keep the indices that they have in a model with knots. Immutable.
 *
 * <pre>
 * intercept | codes | by column: tables of degrees 1, 2 | by column: degrees 3, 4, missing | slope
 * </pre>
 */
public final class UpdateLayout {
  /** A feature is its polynomial times this, so higher degrees get less of the clip norm. */
  static final double[] DEGREE_SCALES = {0.45, 0.16, 0.06, 0.025};

  /** The lowest degrees are sent as pulses of the {@link RangeGrid}. */
  static final int TABLE_COUNT = 2;

  final RangeGrid grid;
  final FeatureMap featureMap;
  final int codeCount;

  private UpdateLayout(FeatureMap featureMap) {
    this.featureMap = featureMap;
    codeCount = FeatureMap.countCodeWeights(featureMap.getDimension());
    grid = new RangeGrid(codeCount / (TABLE_COUNT * featureMap.getColumnCount()));
  }

  /** Returns nothing if there is no numeric column, or the dimension is too small for them. */
  static Optional<UpdateLayout> find(int dimension, @Nullable RecordSchema schema) {
    FeatureMap featureMap = FeatureMap.createRaw(dimension, schema);
    return featureMap.getColumnCount() == 0
        ? Optional.empty()
        : Optional.of(new UpdateLayout(featureMap)).filter(layout -> layout.grid.isUsable());
  }

  /** Returns a dimension at which the grid has all its levels. */
  public static int computeFullDimension(@Nullable RecordSchema schema) {
    int columnCount = schema == null ? 0 : schema.numeric().size();
    return 1 + 3 * TABLE_COUNT * columnCount * new RangeGrid(Integer.MAX_VALUE).getCellCount();
  }

  int getColumnCount() {
    return featureMap.getColumnCount();
  }

  /** Returns the start of the table, or the only coordinate, of degree {@code degreeIndex + 1}. */
  int getStart(int rank, int degreeIndex) {
    return degreeIndex < TABLE_COUNT
        ? 1 + codeCount + (TABLE_COUNT * rank + degreeIndex) * grid.getCellCount()
        : featureMap.getKnotIndex(rank, degreeIndex);
  }
}
