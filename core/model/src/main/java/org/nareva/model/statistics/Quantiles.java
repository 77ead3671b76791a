package org.nareva.model.statistics;

import static org.nareva.model.statistics.Checks.formatNumber;
import static org.nareva.model.statistics.Checks.require;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.records.QueryColumns;

/**
 * Quantiles of the values that are not missing. Each value is clamped to [min, max], and rounded to
 * {@code min} plus a multiple of {@code step}. Each such point has a counter.
 */
record Quantiles(String column, double min, double max, double step, List<Double> probabilities)
    implements Statistic {
  private static final int MAX_DEFAULT_STEP_COUNT = 128;
  private static final int MAX_STEP_COUNT = 4096;

  @JsonCreator
  static Quantiles fromJson(
      @JsonProperty(value = "column", required = true) String column,
      @JsonProperty(value = "min", required = true) double min,
      @JsonProperty(value = "max", required = true) double max,
      @JsonProperty("step") @Nullable Double step,
      @JsonProperty("probabilities") @Nullable List<Double> probabilities) {
    Checks.requireRange(min, max);
    require(
        step == null || (step <= max - min && step * MAX_STEP_COUNT >= max - min),
        "step must divide max - min into 1 to " + MAX_STEP_COUNT + " parts");
    require(
        probabilities == null
            || (!probabilities.isEmpty()
                && probabilities.stream().allMatch(value -> value > 0 && value < 1)),
        "probabilities must be above 0 and below 1, and not empty");
    return new Quantiles(
        column,
        min,
        max,
        step == null ? selectStep(max - min) : step,
        Objects.requireNonNullElse(probabilities, List.of(0.25, 0.5, 0.75)));
  }

  /** Returns 1, 2 or 5 times a power of 10. */
  private static double selectStep(double range) {
    BigDecimal minStep = BigDecimal.valueOf(range / MAX_DEFAULT_STEP_COUNT);
    int scale = minStep.scale() - minStep.precision() + 1;
    return IntStream.of(1, 2, 5, 10)
        .mapToObj(digit -> BigDecimal.valueOf(digit, scale))
        .filter(candidate -> candidate.compareTo(minStep) >= 0)
        .findFirst()
        .orElseThrow()
        .doubleValue();
  }

  @Override
  public int countCounters() {
    BigDecimal range = BigDecimal.valueOf(max).subtract(BigDecimal.valueOf(min));
    return 1 + range.divide(BigDecimal.valueOf(step), 0, RoundingMode.HALF_UP).intValue();
  }

  @Override
  public List<String> listLabels() {
    return probabilities.stream()
        .map(
            probability ->
                "%s quantile of %s, in steps of %s"
                    .formatted(formatNumber(probability), column, formatNumber(step)))
        .toList();
  }

  @Override
  public Encoder createEncoder(QueryColumns columns, int maxMatchCount) {
    ToDoubleFunction<String[]> reader = columns.createNumberReader(column);
    int lastIndex = countCounters() - 1;
    return (cells, counters) -> {
      double number = reader.applyAsDouble(cells);
      if (!Double.isNaN(number)) {
        counters.addValue(Math.clamp(Math.round((number - min) / step), 0, lastIndex), 1);
      }
    };
  }

  @Override
  public List<Interval> estimateIntervals(double[] counters, double deviation) {
    double[] points = IntStream.range(0, counters.length).mapToDouble(this::getPoint).toArray();
    return probabilities.stream()
        .map(probability -> Interval.estimateQuantile(counters, deviation, probability, points))
        .toList();
  }

  private double getPoint(int index) {
    return BigDecimal.valueOf(step)
        .multiply(BigDecimal.valueOf(index))
        .add(BigDecimal.valueOf(min))
        .doubleValue();
  }

  @Override
  public String formatName() {
    return "quantiles of " + column;
  }

  @Override
  public String forecastMargin(double deviation, int groupSize) {
    double extreme =
        probabilities.stream().mapToDouble(value -> Math.max(value, 1 - value)).max().orElseThrow();
    double margin = Interval.computeRankMargin(deviation, extreme, 0, countCounters());
    return Statistic.formatMargin(100 * Math.min(1, margin / groupSize)) + " percentiles";
  }
}
