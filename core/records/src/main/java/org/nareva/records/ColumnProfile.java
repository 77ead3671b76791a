package org.nareva.records;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Statistics of a column's imported cells, in which a person can see a wrong unit or code. */
public final class ColumnProfile {
  private static final int MAX_DISTINCT_COUNT = 10_000;

  private final String name;
  private final ColumnType type;
  private final Set<String> distinctValues = new HashSet<>();
  private long cellCount;
  private long missingCount;
  private long positiveCount;
  private double sum;
  private double min = Double.POSITIVE_INFINITY;
  private double max = Double.NEGATIVE_INFINITY;
  private long minCount;
  private long maxCount;

  ColumnProfile(RecordTable.Column column) {
    name = column.name();
    type = column.type();
  }

  public String getName() {
    return name;
  }

  public ColumnType getType() {
    return type;
  }

  public long getMissingCount() {
    return missingCount;
  }

  /** A missing-value code such as 999 shows as an extreme that many rows have. */
  public String describeValues() {
    if (missingCount == cellCount) {
      return "none";
    }
    return switch (type) {
      case NUMBER ->
          "min %s (%d rows), mean %s, max %s (%d rows)"
              .formatted(
                  formatNumber(min),
                  minCount,
                  formatNumber(sum / (cellCount - missingCount)),
                  formatNumber(max),
                  maxCount);
      case LABEL -> "%d positive, %d negative".formatted(positiveCount, cellCount - positiveCount);
      default ->
          (distinctValues.size() > MAX_DISTINCT_COUNT
                  ? "over " + MAX_DISTINCT_COUNT
                  : distinctValues.size())
              + " distinct";
    };
  }

  /** {@code cell} is canonical if the column holds numbers. */
  void addCell(String cell) {
    cellCount++;
    if (cell.isEmpty()) {
      missingCount++;
    } else if (type == ColumnType.NUMBER) {
      addNumber(NumberColumns.parseCanonical(cell));
    } else {
      addDistinctValue(cell);
    }
  }

  void addCodes(List<Feature> features) {
    cellCount++;
    if (features.isEmpty() || features.getFirst().name().isEmpty()) {
      missingCount++;
    } else {
      features.forEach(feature -> addDistinctValue(feature.name()));
    }
  }

  void addLabel(boolean isPositive) {
    cellCount++;
    positiveCount += isPositive ? 1 : 0;
  }

  private void addDistinctValue(String value) {
    if (distinctValues.size() <= MAX_DISTINCT_COUNT) {
      distinctValues.add(value.length() > 64 ? Integer.toString(value.hashCode()) : value);
    }
  }

  private void addNumber(double number) {
    sum += number;
    minCount = number < min ? 1 : minCount + (number == min ? 1 : 0);
    maxCount = number > max ? 1 : maxCount + (number == max ? 1 : 0);
    min = Math.min(min, number);
    max = Math.max(max, number);
  }

  private static String formatNumber(double number) {
    return Double.isFinite(number)
        ? new BigDecimal(number, new MathContext(6)).stripTrailingZeros().toPlainString()
        : Double.toString(number);
  }
}
