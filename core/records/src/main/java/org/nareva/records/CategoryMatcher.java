package org.nareva.records;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a cell to the first of a query's patterns that it matches. A pattern is a value, or a
 * prefix and {@code *}. A list matches if any of its codes does. Not thread-safe.
 */
public final class CategoryMatcher {
  private static final int MAX_CACHED_CELL_COUNT = 4096;
  private static final int MAX_CACHED_CELL_LENGTH = 32;
  private static final CellEncoding LIST_ENCODING =
      CellEncoding.create(RecordSchema.LATEST_ENCODING, CodeSystem.TEXT);

  private final ValueIndex values;
  private final boolean isList;

  /** By pattern; null for a value. */
  private final @Nullable String[] prefixes;

  private final Map<String, Integer> indicesByCell = new HashMap<>();

  CategoryMatcher(List<String> patterns, @Nullable CodeSystem system, boolean isList) {
    this.isList = isList;
    values = new ValueIndex(system, patterns);
    prefixes = new String[patterns.size()];
    for (int index = 0; index < prefixes.length; index++) {
      String text = CellText.normalize(patterns.get(index));
      if (text.endsWith("*")) {
        // A code system would pad a prefix like a whole code.
        String prefix = text.substring(0, text.length() - 1);
        prefixes[index] =
            system == null || system == CodeSystem.TEXT ? prefix : prefix.replaceAll("[.-]", "");
      }
    }
  }

  /** Returns a pattern's index, the pattern count for any other value, or 1 more for none. */
  public int findIndex(String cell) {
    Integer index = indicesByCell.get(cell);
    if (index == null) {
      index = listCodes(cell).stream().mapToInt(this::matchCode).min().orElse(prefixes.length + 1);
      if (indicesByCell.size() < MAX_CACHED_CELL_COUNT && cell.length() <= MAX_CACHED_CELL_LENGTH) {
        indicesByCell.put(cell, index);
      }
    }
    return index;
  }

  private List<String> listCodes(String cell) {
    try {
      return isList ? LIST_ENCODING.splitCodes(cell) : List.of(cell);
    } catch (InvalidCellException _) {
      return List.of();
    }
  }

  private int matchCode(String code) {
    String spelling = values.normalizeSpelling(code);
    if (spelling.isEmpty()) {
      return prefixes.length + 1;
    }
    int valueIndex = values.findIndex(code);
    for (int index = 0; index < prefixes.length; index++) {
      String prefix = prefixes[index];
      if (prefix == null ? index == valueIndex : spelling.startsWith(prefix)) {
        return index;
      }
    }
    return prefixes.length;
  }
}
