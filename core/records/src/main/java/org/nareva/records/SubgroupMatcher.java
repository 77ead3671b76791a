package org.nareva.records;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Assigns a held-out row to the groups of {@link EvaluationSettings}, by that row alone. */
final class SubgroupMatcher {
  private record Column(ValueIndex values, int firstBit) {}

  private final List<Column> columns = new ArrayList<>();

  SubgroupMatcher(RecordSchema schema) {
    int firstBit = 2;
    for (Map.Entry<String, List<String>> entry : schema.listSubgroups().entrySet()) {
      CodeSystem system = schema.findCodeSystem(entry.getKey()).orElse(null);
      columns.add(new Column(new ValueIndex(system, entry.getValue()), firstBit));
      firstBit <<= entry.getValue().size();
    }
  }

  /** Returns a bit for each group of the row with {@code cells}, in the order of the subgroups. */
  int findGroups(List<String> cells) {
    int groups = 1;
    for (int position = 0; position < cells.size(); position++) {
      Column column = columns.get(position);
      int index = column.values().findIndex(cells.get(position));
      groups |= index < 0 ? 0 : column.firstBit() << index;
    }
    return groups;
  }
}
