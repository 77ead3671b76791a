package org.nareva.records;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import org.nareva.records.Declaration.ColumnRules;

/**
 * Finds a number of only nines, such as 999 or -99.9, that may stand for a missing value in one
 * column. A declared {@code max}, or {@code min} for a negative one, states that it is a real
 * value. Not thread-safe.
 */
final class SentinelChecker {
  private static final double MAX_SHARE = 0.01;

  /** Smaller nines, such as an age of 99, are ordinary values unless they stand out. */
  private static final double MIN_LARGE_MAGNITUDE = 999;

  /** Fewer cells cannot stand out from their neighbours. */
  private static final int MIN_OUTLIER_COUNT = 5;

  private static final int MAX_COUNT_RATIO = 3;
  private static final double[] NINES = listNines();

  /** The three largest distinct numbers, in descending order, and their counts. */
  private static final class Tail {
    final double[] values = {Double.NaN, Double.NaN, Double.NaN};
    final long[] counts = new long[values.length];

    void addValue(double value) {
      int index = values.length;
      while (index > 0 && !(value < values[index - 1])) {
        index--;
      }
      if (index == values.length) {
        return;
      }
      if (value != values[index]) {
        System.arraycopy(values, index, values, index + 1, values.length - index - 1);
        System.arraycopy(counts, index, counts, index + 1, values.length - index - 1);
        values[index] = value;
        counts[index] = 0;
      }
      counts[index]++;
    }

    /** Returns whether a gap precedes the extreme, or it is far more frequent than the next. */
    boolean isExtremeIsolated() {
      double step = values[1] - values[2];
      // A count that is capped at 9 has such a peak, too.
      boolean isPeak = values[0] > 9 && counts[0] > MAX_COUNT_RATIO * (counts[1] + 2);
      return counts[2] > 0 && (isPeak || values[0] - values[1] > 2 * step);
    }
  }

  private final String column;
  private final ColumnRules rules;
  private final Map<Double, Long> countsByNines = new TreeMap<>();
  private final Tail upperTail = new Tail();
  private final Tail lowerTail = new Tail();
  private long valueCount;

  SentinelChecker(String column, ColumnRules rules) {
    this.column = column;
    this.rules = rules;
  }

  /** Returns whether {@code value} is doubtful by itself, whatever the other rows hold. */
  boolean addValue(double value) {
    valueCount++;
    upperTail.addValue(value);
    lowerTail.addValue(-value);
    if ((value > 0 ? rules.max() : rules.min()) != null
        || Arrays.binarySearch(NINES, Math.abs(value)) < 0) {
      return false;
    }
    countsByNines.merge(value, 1L, Long::sum);
    return Math.abs(value) >= MIN_LARGE_MAGNITUDE;
  }

  /** Describes the first ambiguous number among those that were added. */
  Optional<String> findAmbiguity() {
    return countsByNines.entrySet().stream()
        .filter(entry -> isAmbiguous(entry.getKey(), entry.getValue()))
        .findFirst()
        .map(
            entry ->
                "%d of %d numbers are %s"
                    .formatted(entry.getValue(), valueCount, describeValue(entry.getKey())));
  }

  /** Names {@code value}, and the two ways to declare it. */
  String describeValue(double value) {
    String text = BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
    return "%s, which may stand for a missing value; declare %s = [%s], or if it is a real value %s%s"
        .formatted(
            text,
            Declaration.formatKey(column, "missing"),
            text,
            Declaration.formatKey(column, value > 0 ? "max" : "min"),
            isExtreme(value) ? " = " + text : "");
  }

  private boolean isExtreme(double value) {
    return (value > 0 ? upperTail : lowerTail).values[0] == Math.abs(value);
  }

  private boolean isAmbiguous(double value, long count) {
    if (count <= MAX_SHARE * valueCount) {
      return false;
    }
    // One larger outlier must not hide a frequent 999.
    return Math.abs(value) >= MIN_LARGE_MAGNITUDE
        ? isExtreme(value) || count >= MIN_OUTLIER_COUNT
        : isExtreme(value)
            && count >= MIN_OUTLIER_COUNT
            && (value > 0 ? upperTail : lowerTail).isExtremeIsolated();
  }

  private static double[] listNines() {
    DoubleStream.Builder nines = DoubleStream.builder();
    for (int integerLength = 1; integerLength <= 15; integerLength++) {
      for (int fractionLength = 0; fractionLength <= 4; fractionLength++) {
        nines.add(Double.parseDouble("9".repeat(integerLength) + "." + "9".repeat(fractionLength)));
      }
    }
    return nines.build().sorted().toArray();
  }
}
