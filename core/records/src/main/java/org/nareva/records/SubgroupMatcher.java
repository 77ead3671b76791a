package org.nareva.records;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Assigns a held-out row to the groups of {@link EvaluationSettings}, by that row alone. */
final class SubgroupMatcher {
  private static final List<String> BOOLEAN_LETTERS = List.of("t", "f");

  /** One column's listed values. Without a code system, a cell's own spelling takes precedence. */
  private static final class Column {
    final CellEncoding literalEncoding;
    final CellEncoding encoding;
    final Map<String, Integer> bitsBySpelling = new HashMap<>();
    final Map<String, Integer> bitsByCategory = new HashMap<>();

    Column(@Nullable CodeSystem system, List<String> values, int firstBit) {
      encoding = CellEncoding.create(RecordSchema.LATEST_ENCODING, system);
      literalEncoding =
          CellEncoding.create(
              RecordSchema.LATEST_ENCODING, Objects.requireNonNullElse(system, CodeSystem.TEXT));
      List<String> spellings =
          values.stream().map(value -> normalizeCell(literalEncoding, value)).toList();
      for (int index = 0; index < values.size(); index++) {
        String spelling = spellings.get(index);
        bitsBySpelling.merge(spelling, firstBit << index, Integer::sum);
        // F without T is a sex. A category of several listed values selects none of them.
        if (!BOOLEAN_LETTERS.contains(spelling) || spellings.containsAll(BOOLEAN_LETTERS)) {
          bitsByCategory.merge(
              normalizeCell(encoding, values.get(index)), firstBit << index, (_, _) -> 0);
        }
      }
    }

    int findGroups(String cell) {
      Integer bits = bitsBySpelling.get(normalizeCell(literalEncoding, cell));
      return bits == null ? bitsByCategory.getOrDefault(normalizeCell(encoding, cell), 0) : bits;
    }
  }

  private final List<Column> columns = new ArrayList<>();

  SubgroupMatcher(RecordSchema schema) {
    int firstBit = 2;
    for (Map.Entry<String, List<String>> entry : schema.listSubgroups().entrySet()) {
      CodeSystem system = schema.findCodeSystem(entry.getKey()).orElse(null);
      columns.add(new Column(system, entry.getValue(), firstBit));
      firstBit <<= entry.getValue().size();
    }
  }

  /** Returns a bit for each group of the row with {@code cells}, in the order of the subgroups. */
  int findGroups(List<String> cells) {
    int groups = 1;
    for (int index = 0; index < cells.size(); index++) {
      groups |= columns.get(index).findGroups(cells.get(index));
    }
    return groups;
  }

  private static String normalizeCell(CellEncoding encoding, String cell) {
    try {
      return encoding.normalizeCategory(cell);
    } catch (InvalidCellException _) {
      return CellText.normalize(cell); // An ambiguous code equals only itself.
    }
  }
}
