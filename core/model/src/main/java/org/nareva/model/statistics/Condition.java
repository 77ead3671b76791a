package org.nareva.model.statistics;

import static org.nareva.model.statistics.Checks.formatNumber;
import static org.nareva.model.statistics.Checks.require;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.nareva.records.QueryColumns;

/**
 * A test of one cell: against listed {@code values}, or an inclusive range. A missing value fails.
 *
 * @param exclude inverts the result
 */
record Condition(
    @JsonProperty(required = true) String column,
    @Nullable List<String> values,
    @Nullable Double min,
    @Nullable Double max,
    @Nullable Boolean exclude) {
  Condition {
    require(
        values == null ? min != null || max != null : min == null && max == null,
        "give either values, or min and/or max");
    require(values == null || !values.isEmpty(), "values must not be empty");
    require(
        (min == null || Checks.isModerate(min)) && (max == null || Checks.isModerate(max)),
        "min and max must be within 1e15 of 0");
    require(min == null || max == null || min <= max, "min must not exceed max");
  }

  Predicate<String[]> createTest(QueryColumns columns) {
    Predicate<String[]> test;
    if (values != null) {
      ToIntFunction<String[]> reader = columns.createCategoryReader(column, values);
      int valueCount = values.size();
      test = cells -> reader.applyAsInt(cells) < valueCount;
    } else {
      ToDoubleFunction<String[]> reader = columns.createNumberReader(column);
      double lower = Objects.requireNonNullElse(min, Double.NEGATIVE_INFINITY);
      double upper = Objects.requireNonNullElse(max, Double.POSITIVE_INFINITY);
      test =
          cells -> {
            double number = reader.applyAsDouble(cells);
            return number >= lower && number <= upper;
          };
    }
    return Boolean.TRUE.equals(exclude) ? test.negate() : test;
  }

  String formatTest() {
    String text =
        values != null
            ? column + " = " + String.join(" or ", values)
            : (min == null ? "" : formatNumber(min) + " <= ")
                + column
                + (max == null ? "" : " <= " + formatNumber(max));
    return Boolean.TRUE.equals(exclude) ? "not (" + text + ")" : text;
  }
}
