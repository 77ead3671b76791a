package org.nareva.model.statistics;

import static org.nareva.model.statistics.Checks.formatNumber;
import static org.nareva.model.statistics.Checks.require;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nareva.records.QueryColumns;
import org.nareva.records.QueryColumns.NumberBounds;

/**
 * Assigns each row to its bins: each listed value that it matches or else the other values, or one
 * interval between ascending edges. The last bin has the missing values. No bin's existence depends
 * on a record.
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

  /** Returns the most bins that one row can match. */
  int countMaxMatches(QueryColumns columns) {
    return values == null
        ? 1
        : columns.createCategoryReader(column, values).matcher().countMaxMatches();
  }

  /** The reader returns the first {@code maxCount} of a row's indices into {@link #listBins}. */
  Function<String[], List<Integer>> createReader(QueryColumns columns, int maxCount) {
    if (edges == null) {
      var reader = columns.createCategoryReader(column, Objects.requireNonNull(values));
      reader
          .matcher()
          .findMissingValue()
          .ifPresent(
              value ->
                  columns.addProblem(
                      column,
                      "\"%s\" is a missing value, which has its own bin; omit it"
                          .formatted(value)));
      return cells -> {
        List<Integer> indices = reader.findIndices(cells);
        return indices.subList(0, Math.min(maxCount, indices.size()));
      };
    }
    Function<String[], NumberBounds> reader = columns.createBoundsReader(column);
    // Adding 0.0 turns -0.0 into 0.0, which binarySearch would distinguish.
    double[] limits = edges.stream().mapToDouble(edge -> edge + 0.0).toArray();
    return cells -> {
      NumberBounds bounds = reader.apply(cells);
      int index = findInterval(limits, bounds.lower());
      // A number such as >60 is in no known bin if an edge is above 60.
      boolean isKnown =
          !Double.isNaN(bounds.lower()) && index == findInterval(limits, bounds.upper());
      return List.of(isKnown ? index : limits.length + 1);
    };
  }

  private static int findInterval(double[] limits, double number) {
    return Math.abs(Arrays.binarySearch(limits, number + 0.0) + 1);
  }
}
