package org.nareva.model.statistics;

import static org.nareva.model.statistics.Checks.formatNumber;
import static org.nareva.model.statistics.Checks.require;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.nareva.records.QueryColumns;

/**
 * Assigns each row to exactly one bin: a listed value or any other, or an interval between
 * ascending edges. The last bin has the missing values. No bin's existence depends on a record.
 */
record Partition(
    @JsonProperty(required = true) String column,
    @Nullable List<String> values,
    @Nullable List<Double> edges) {
  Partition {
    require((values == null) != (edges == null), "give either values or edges");
    if (values != null) {
      require(
          !values.isEmpty() && Set.copyOf(values).size() == values.size(),
          "values must be distinct, and not empty");
    } else if (edges != null) {
      require(
          !edges.isEmpty()
              && edges.stream().allMatch(Checks::isModerate)
              && edges.equals(edges.stream().distinct().sorted().toList()),
          "edges must be ascending numbers within 1e15 of 0, and not empty");
    }
  }

  List<String> listBins() {
    List<String> bins = new ArrayList<>();
    if (edges == null) {
      Objects.requireNonNull(values).forEach(value -> bins.add(column + " = " + value));
      bins.add(column + " other");
    } else {
      bins.add(column + " < " + formatNumber(edges.getFirst()));
      for (int index = 1; index < edges.size(); index++) {
        bins.add(
            "%s <= %s < %s"
                .formatted(
                    formatNumber(edges.get(index - 1)), column, formatNumber(edges.get(index))));
      }
      bins.add(column + " >= " + formatNumber(edges.getLast()));
    }
    bins.add(column + " missing");
    return bins;
  }

  /** The reader returns an index into {@link #listBins}. */
  ToIntFunction<String[]> createReader(QueryColumns columns) {
    if (edges == null) {
      return columns.createCategoryReader(column, Objects.requireNonNull(values));
    }
    ToDoubleFunction<String[]> reader = columns.createNumberReader(column);
    // Adding 0.0 turns -0.0 into 0.0, which binarySearch would distinguish.
    double[] bounds = edges.stream().mapToDouble(edge -> edge + 0.0).toArray();
    return cells -> {
      double number = reader.applyAsDouble(cells);
      return Double.isNaN(number)
          ? bounds.length + 1
          : Math.abs(Arrays.binarySearch(bounds, number + 0.0) + 1);
    };
  }
}
