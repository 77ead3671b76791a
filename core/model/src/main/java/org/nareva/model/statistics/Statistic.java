package org.nareva.model.statistics;

import static org.nareva.model.statistics.Checks.formatNumber;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.records.QueryColumns;

/**
 * One statistic of one group. A row adds at most {@link #countMaxMatches} to its counters' squared
 * norm.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Statistic.Count.class, name = "count"),
  @JsonSubTypes.Type(value = Statistic.Mean.class, name = "mean"),
  @JsonSubTypes.Type(value = Statistic.Proportion.class, name = "proportion"),
  @JsonSubTypes.Type(value = Statistic.Histogram.class, name = "histogram"),
  @JsonSubTypes.Type(value = Quantiles.class, name = "quantiles")
})
interface Statistic {
  interface Counters {
    void addValue(int index, double value);
  }

  interface Encoder {
    void encodeRow(String[] cells, Counters counters);
  }

  int countCounters();

  /** Returns the name of each result. */
  List<String> listLabels();

  /** Returns the most bins that one row can be in. */
  default int countMaxMatches(QueryColumns columns) {
    return 1;
  }

  /** The encoder adds a row to at most {@code maxMatchCount} bins. */
  Encoder createEncoder(QueryColumns columns, int maxMatchCount);

  /** Returns one interval for each label. {@code deviation} is that of each counter's noise. */
  List<Interval> estimateIntervals(double[] counters, double deviation);

  String formatName();

  /** Describes the widest margin of an interval, in a group of {@code groupSize}. */
  String forecastMargin(double deviation, int groupSize);

  static String formatMargin(double margin) {
    return "+/- "
        + formatNumber(
            BigDecimal.valueOf(margin).round(new MathContext(2, RoundingMode.UP)).doubleValue());
  }

  /** Returns the margin of a mean in [0, 1], to first order. */
  private static double forecastFraction(double deviation, int groupSize) {
    return Math.min(1, Interval.computeMargin(deviation) / groupSize);
  }

  record Count() implements Statistic {
    @Override
    public int countCounters() {
      return 1;
    }

    @Override
    public List<String> listLabels() {
      return List.of(formatName());
    }

    @Override
    public Encoder createEncoder(QueryColumns columns, int maxMatchCount) {
      return (_, counters) -> counters.addValue(0, 1);
    }

    @Override
    public List<Interval> estimateIntervals(double[] counters, double deviation) {
      return List.of(Interval.estimateCount(counters[0], deviation));
    }

    @Override
    public String formatName() {
      return "count";
    }

    @Override
    public String forecastMargin(double deviation, int groupSize) {
      return formatMargin(Interval.computeMargin(deviation));
    }
  }

  /** Of the values that are not missing, each clamped to [min, max]. */
  record Mean(
      @JsonProperty(required = true) String column,
      @JsonProperty(required = true) double min,
      @JsonProperty(required = true) double max)
      implements Statistic {
    public Mean {
      Checks.requireRange(min, max);
    }

    @Override
    public int countCounters() {
      return 2;
    }

    @Override
    public List<String> listLabels() {
      return List.of(formatName());
    }

    @Override
    public Encoder createEncoder(QueryColumns columns, int maxMatchCount) {
      ToDoubleFunction<String[]> reader = columns.createNumberReader(column);
      return (cells, counters) -> {
        double number = reader.applyAsDouble(cells);
        if (!Double.isNaN(number)) {
          double fraction = (Math.clamp(number, min, max) - min) / (max - min);
          counters.addValue(0, 1 - fraction);
          counters.addValue(1, fraction);
        }
      };
    }

    @Override
    public List<Interval> estimateIntervals(double[] counters, double deviation) {
      return List.of(Interval.estimateMean(counters[0], counters[1], deviation, min, max));
    }

    @Override
    public String formatName() {
      return "mean of %s in [%s, %s]".formatted(column, formatNumber(min), formatNumber(max));
    }

    @Override
    public String forecastMargin(double deviation, int groupSize) {
      return formatMargin((max - min) * forecastFraction(deviation, groupSize));
    }
  }

  /** Of the rows that pass a {@link Condition} with these keys. */
  record Proportion(
      @JsonProperty(required = true) String column,
      @Nullable List<String> values,
      @Nullable Double min,
      @Nullable Double max,
      @Nullable Boolean exclude)
      implements Statistic {
    public Proportion {
      var _ = new Condition(column, values, min, max, exclude);
    }

    private Condition toCondition() {
      return new Condition(column, values, min, max, exclude);
    }

    @Override
    public int countCounters() {
      return 2;
    }

    @Override
    public List<String> listLabels() {
      return List.of(formatName());
    }

    @Override
    public Encoder createEncoder(QueryColumns columns, int maxMatchCount) {
      Predicate<String[]> test = toCondition().createTest(columns);
      return (cells, counters) -> counters.addValue(test.test(cells) ? 1 : 0, 1);
    }

    @Override
    public List<Interval> estimateIntervals(double[] counters, double deviation) {
      return List.of(Interval.estimateMean(counters[0], counters[1], deviation, 0, 1));
    }

    @Override
    public String formatName() {
      return "proportion with " + toCondition().formatTest();
    }

    @Override
    public String forecastMargin(double deviation, int groupSize) {
      return formatMargin(forecastFraction(deviation, groupSize));
    }
  }

  /** The counts of a {@link Partition} with these keys. */
  record Histogram(
      @JsonProperty(required = true) String column,
      @Nullable List<String> values,
      @Nullable List<Double> edges)
      implements Statistic {
    public Histogram {
      var _ = new Partition(column, values, edges);
    }

    private Partition toPartition() {
      return new Partition(column, values, edges);
    }

    @Override
    public int countCounters() {
      return toPartition().listBins().size();
    }

    @Override
    public List<String> listLabels() {
      return toPartition().listBins().stream().map(bin -> "count with " + bin).toList();
    }

    @Override
    public Encoder createEncoder(QueryColumns columns, int maxMatchCount) {
      Function<String[], List<Integer>> reader = toPartition().createReader(columns, maxMatchCount);
      return (cells, counters) -> reader.apply(cells).forEach(index -> counters.addValue(index, 1));
    }

    @Override
    public int countMaxMatches(QueryColumns columns) {
      return toPartition().countMaxMatches(columns);
    }

    @Override
    public List<Interval> estimateIntervals(double[] counters, double deviation) {
      return IntStream.range(0, counters.length)
          .mapToObj(index -> Interval.estimateCount(counters[index], deviation))
          .toList();
    }

    @Override
    public String formatName() {
      return "histogram of " + column;
    }

    @Override
    public String forecastMargin(double deviation, int groupSize) {
      return formatMargin(Interval.computeMargin(deviation));
    }
  }
}
