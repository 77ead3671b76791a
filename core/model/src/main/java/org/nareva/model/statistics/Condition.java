package org.nareva.model.statistics;

import static org.nareva.model.statistics.Checks.formatNumber;
import static org.nareva.model.statistics.Checks.require;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nareva.records.QueryColumns;
import org.nareva.records.QueryColumns.NumberBounds;

/**
 * A test of one cell: against listed {@code values}, or an inclusive range. A missing value fails
 * unless it is listed, and so does a number such as &gt;60 that may be outside the range.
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
      QueryColumns.CategoryReader reader = columns.createCategoryReader(column, values);
      int valueCount = values.size();
      test = cells -> reader.findIndices(cells).getFirst() < valueCount;
    } else {
      Function<String[], NumberBounds> reader = columns.createBoundsReader(column);
      double lower = Objects.requireNonNullElse(min, Double.NEGATIVE_INFINITY);
      double upper = Objects.requireNonNullElse(max, Double.POSITIVE_INFINITY);
      test =
          cells -> {
            NumberBounds bounds = reader.apply(cells);
            return bounds.lower() >= lower && bounds.upper() <= upper;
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
