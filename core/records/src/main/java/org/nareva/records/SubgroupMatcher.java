package org.nareva.records;

import java.util.ArrayList;
import java.util.List;

/** Assigns a held-out row to the groups of {@link EvaluationSettings}, by that row alone. */
final class SubgroupMatcher {
  private record Column(CategoryMatcher matcher, int valueCount, int firstBit) {}

  private final List<Column> columns = new ArrayList<>();

  SubgroupMatcher(RecordSchema schema) {
    int firstBit = 2;
    for (var entry : schema.listSubgroups().entrySet()) {
      String name = entry.getKey();
      var matcher =
          new CategoryMatcher(
              entry.getValue(), schema.findCodeSystem(name).orElse(null), schema.isCodeList(name));
      columns.add(new Column(matcher, entry.getValue().size(), firstBit));
      firstBit <<= entry.getValue().size();
    }
  }

  /** Returns how many subgroups one row can be in, less one for each column. */
  int countOverlaps() {
    return columns.stream().mapToInt(column -> column.matcher().countMaxMatches() - 1).sum();
  }

  /**
   * Throws {@link IllegalArgumentException} for a value that would select other rows than it names.
   */
  void requireValidPatterns() {
    for (Column column : columns) {
      column
          .matcher()
          .findInvalidPattern()
          .ifPresent(
              problem -> {
                throw new IllegalArgumentException("the subgroup " + problem);
              });
    }
  }

  /** Returns a bit for each group of the row with {@code cells}, in the order of the subgroups. */
  int findGroups(List<String> cells) {
    int groups = 1;
    for (int position = 0; position < cells.size(); position++) {
      Column column = columns.get(position);
      for (int index : column.matcher().findIndices(cells.get(position))) {
        groups |= index < column.valueCount() ? column.firstBit() << index : 0;
      }
    }
    return groups;
  }
}
