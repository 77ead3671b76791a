package org.nareva.model.hospital;

import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a {@link NumberRange} as a unit vector, so that a column's weight and its range share one
 * part of the clip norm: a site sends their product, and the position of the pulse in the sum gives
 * the range. Similar ranges have similar vectors. Immutable.
 *
 * <p>Each level of cells has one deviation, and means at intervals proportional to it. A vector has
 * the two nearest cells of the two nearest levels.
 */
final class RangeGrid {
  private static final double MAX_DEVIATION = 4;
  private static final double LEVEL_RATIO = 3;
  private static final double LEVEL_STEP = StrictMath.log(LEVEL_RATIO);

  /** In deviations. */
  private static final double CELL_WIDTH = 2;

  /** The lowest deviation is 1e-12. */
  private static final int MAX_LEVEL_COUNT = 1 + (int) (29 / LEVEL_STEP);

  /** Below this deviation, a mean must be within {@link #ZERO_CELL_COUNT} cells of 0. */
  private static final double MIN_RELATIVE_DEVIATION = 1e-3;

  private static final int ZERO_CELL_COUNT = 16;
  static final double MIN_MEAN = -6;
  static final double MAX_MEAN = 22;

  /** The ranges that the search tries for each interval between cells, and between levels. */
  private static final int OVERSAMPLING = 2;

  /** Ranges whose vectors have at least this inner product count as the same finding. */
  private static final double MIN_OVERLAP = 0.3;

  /** A sparse vector. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared; the arrays are not modified.
  record Pulse(int[] cells, double[] values) {
    double project(float[] sums, int start) {
      double sum = 0;
      for (int tap = 0; tap < cells.length; tap++) {
        sum += values[tap] * sums[start + cells[tap]];
      }
      return sum;
    }

    boolean resembles(Pulse other) {
      return computeOverlap(other) >= MIN_OVERLAP;
    }

    double computeOverlap(Pulse other) {
      double sum = 0;
      for (int tap = 0; tap < cells.length; tap++) {
        for (int otherTap = 0; otherTap < other.cells.length; otherTap++) {
          sum += cells[tap] == other.cells[otherTap] ? values[tap] * other.values[otherTap] : 0;
        }
      }
      return sum;
    }
  }

  private record Level(double deviation, int firstCell, int minPosition, int maxPosition) {
    double getCellWidth() {
      return CELL_WIDTH * deviation;
    }

    int getEndCell() {
      return firstCell + maxPosition - minPosition + 1;
    }
  }

  private final List<Level> levels = new ArrayList<>();

  /** Omits the lowest deviations until at most {@code maxCellCount} cells remain. */
  RangeGrid(int maxCellCount) {
    while (levels.size() < MAX_LEVEL_COUNT) {
      double deviation = computeDeviation(levels.size());
      double width = CELL_WIDTH * deviation;
      var level =
          deviation < MIN_RELATIVE_DEVIATION
              ? new Level(deviation, getCellCount(), -ZERO_CELL_COUNT, ZERO_CELL_COUNT)
              : new Level(
                  deviation,
                  getCellCount(),
                  (int) Math.floor(MIN_MEAN / width),
                  (int) Math.ceil(MAX_MEAN / width));
      if (level.getEndCell() > maxCellCount) {
        break;
      }
      levels.add(level);
    }
  }

  int getCellCount() {
    return levels.isEmpty() ? 0 : levels.getLast().getEndCell();
  }

  /** Returns whether the grid resolves a deviation of a tenth. */
  boolean isUsable() {
    return !levels.isEmpty() && levels.getLast().deviation < 0.1;
  }

  /** Returns {@code range} with the nearest deviation whose levels have cells for its mean. */
  NumberRange limitRange(NumberRange range) {
    double mean = Math.clamp(range.mean(), MIN_MEAN, MAX_MEAN);
    double minDeviation = MAX_DEVIATION;
    for (Level level : levels) {
      if (Math.abs(mean) <= level.maxPosition * level.getCellWidth()) {
        minDeviation = level.deviation;
      }
    }
    return new NumberRange(mean, Math.clamp(range.deviation(), minDeviation, MAX_DEVIATION));
  }

  /** {@code range} is a result of {@link #limitRange}. */
  Pulse encodeRange(NumberRange range) {
    double position = StrictMath.log(MAX_DEVIATION / range.deviation()) / LEVEL_STEP;
    int upperLevel = Math.clamp((int) position, 0, levels.size() - 2);
    double[] levelValues = splitUnit(position - upperLevel);
    var pulse = new Pulse(new int[4], new double[4]);
    for (int step = 0; step < 2; step++) {
      Level level = levels.get(upperLevel + step);
      double cellPosition = range.mean() / level.getCellWidth();
      int lower =
          Math.clamp((long) Math.floor(cellPosition), level.minPosition, level.maxPosition - 1);
      double[] cellValues = splitUnit(cellPosition - lower);
      for (int side = 0; side < 2; side++) {
        pulse.cells[2 * step + side] = level.firstCell + lower + side - level.minPosition;
        pulse.values[2 * step + side] = levelValues[step] * cellValues[side];
      }
    }
    return pulse;
  }

  /** Returns the ranges that a search tries: those of the cells, and those between them. */
  List<NumberRange> listRanges() {
    List<NumberRange> ranges = new ArrayList<>();
    for (int step = 0; step <= OVERSAMPLING * (levels.size() - 1); step++) {
      double deviation = computeDeviation((double) step / OVERSAMPLING);
      Level level = levels.get(Math.ceilDiv(step, OVERSAMPLING));
      double interval = CELL_WIDTH * deviation / OVERSAMPLING;
      double limit = level.maxPosition * level.getCellWidth();
      int first = (int) Math.ceil(Math.max(MIN_MEAN, -limit) / interval);
      for (int position = first; position * interval <= Math.min(MAX_MEAN, limit); position++) {
        ranges.add(new NumberRange(position * interval, deviation));
      }
    }
    return ranges;
  }

  private static double computeDeviation(double level) {
    return MAX_DEVIATION * StrictMath.exp(-LEVEL_STEP * level);
  }

  /** Returns a unit vector that turns from its first value to its second as the fraction grows. */
  private static double[] splitUnit(double fraction) {
    double angle = Math.clamp(fraction, 0, 1) * Math.PI / 2;
    return new double[] {StrictMath.cos(angle), StrictMath.sin(angle)};
  }
}
