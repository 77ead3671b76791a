package org.nareva.records;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds a cell among one column's listed values. Without a code system, a cell's own spelling takes
 * precedence. Immutable.
 */
final class ValueIndex {
  private static final List<String> BOOLEAN_LETTERS = List.of("t", "f");

  private final CellEncoding literalEncoding;
  private final CellEncoding encoding;
  private final Map<String, Integer> indicesBySpelling = new HashMap<>();
  private final Map<String, Integer> indicesByCategory = new HashMap<>();

  ValueIndex(@Nullable CodeSystem system, List<String> values) {
    encoding = CellEncoding.create(RecordSchema.LATEST_ENCODING, system);
    literalEncoding =
        CellEncoding.create(
            RecordSchema.LATEST_ENCODING, Objects.requireNonNullElse(system, CodeSystem.TEXT));
    List<String> spellings = values.stream().map(this::normalizeSpelling).toList();
    for (int index = 0; index < values.size(); index++) {
      String spelling = spellings.get(index);
      indicesBySpelling.putIfAbsent(spelling, index);
      // F without T is a sex. A category of several listed values selects none of them.
      if (!BOOLEAN_LETTERS.contains(spelling) || spellings.containsAll(BOOLEAN_LETTERS)) {
        indicesByCategory.merge(normalizeCell(encoding, values.get(index)), index, (_, _) -> -1);
      }
    }
  }

  /** Returns the index of the first value that {@code cell} denotes, or -1. */
  int findIndex(String cell) {
    Integer index = indicesBySpelling.get(normalizeSpelling(cell));
    return index == null
        ? indicesByCategory.getOrDefault(normalizeCell(encoding, cell), -1)
        : index;
  }

  /** Returns the empty string for a missing value. */
  String normalizeSpelling(String cell) {
    return normalizeCell(literalEncoding, cell);
  }

  private static String normalizeCell(CellEncoding encoding, String cell) {
    try {
      return encoding.normalizeCategory(cell);
    } catch (InvalidCellException _) {
      return CellText.normalize(cell); // An ambiguous code equals only itself.
    }
  }
}
