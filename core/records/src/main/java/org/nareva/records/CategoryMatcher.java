package org.nareva.records;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the patterns of a query or of subgroups that a cell matches. A pattern is a value, or a
 * prefix and {@code *}. A list matches if any of its codes does. Not thread-safe.
 */
public final class CategoryMatcher {
  private static final int MAX_CACHED_CELL_COUNT = 4096;
  private static final int MAX_CACHED_CELL_LENGTH = 32;
  private static final CellEncoding LIST_ENCODING =
      CellEncoding.create(RecordSchema.LATEST_ENCODING, CodeSystem.TEXT);

  private final List<String> patterns;
  private final @Nullable CodeSystem system;
  private final ValueIndex values;
  private final boolean isList;

  /** By pattern: a prefix's canonical text, or a value's spelling. */
  private final List<String> texts = new ArrayList<>();

  private final BitSet prefixIndices = new BitSet();
  private final Map<String, List<Integer>> indicesByCell = new HashMap<>();

  CategoryMatcher(List<String> patterns, @Nullable CodeSystem system, boolean isList) {
    this.patterns = patterns;
    this.system = system;
    this.isList = isList;
    values = new ValueIndex(system, patterns);
    for (String pattern : patterns) {
      String prefix = findPrefix(pattern).orElse(null);
      prefixIndices.set(texts.size(), prefix != null);
      texts.add(
          prefix == null
              ? values.normalizeSpelling(pattern)
              : system == null ? prefix : system.normalizePrefix(prefix));
    }
  }

  /**
   * Returns the matching patterns' indices in ascending order. If there is none, returns the
   * pattern count for any other value, or 1 more for a missing one.
   */
  public List<Integer> findIndices(String cell) {
    List<Integer> indices = indicesByCell.get(cell);
    if (indices == null) {
      indices = matchCell(cell);
      if (indicesByCell.size() < MAX_CACHED_CELL_COUNT && cell.length() <= MAX_CACHED_CELL_LENGTH) {
        indicesByCell.put(cell, indices);
      }
    }
    return indices;
  }

  /** Returns how many patterns one cell can match. It is at least 1, and depends on no record. */
  public int countMaxMatches() {
    int maxCount = isList ? patterns.size() : 1;
    for (int index = 0; index < patterns.size() && !isList; index++) {
      var matches = new BitSet();
      matchCode(texts.get(index), prefixIndices.get(index) ? -1 : index, matches);
      maxCount = Math.max(maxCount, matches.cardinality());
    }
    return Math.max(1, maxCount);
  }

  /** Returns a pattern, such as "?", that denotes a missing value. */
  public Optional<String> findMissingValue() {
    return IntStream.range(0, patterns.size())
        .filter(this::isMissingValue)
        .mapToObj(patterns::get)
        .findFirst();
  }

  /** Describes a pattern that has two meanings, or that no cell can match. */
  public Optional<String> findInvalidPattern() {
    for (String pattern : patterns) {
      String prefix = findPrefix(pattern).orElse(null);
      if (prefix != null && system != null && system.isAmbiguousPrefix(prefix)) {
        return Optional.of(
            "\"%s\" is ambiguous; give its last segment its leading zero, or list each next digit"
                .formatted(pattern));
      }
      if (isList && listCodes(pattern).size() > 1) {
        return Optional.of("\"%s\" is several codes; list each as a value".formatted(pattern));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findPrefix(String pattern) {
    String text = CellText.normalize(pattern);
    return text.endsWith("*")
        ? Optional.of(text.substring(0, text.length() - 1))
        : Optional.empty();
  }

  private boolean isMissingValue(int index) {
    return !prefixIndices.get(index) && texts.get(index).isEmpty();
  }

  private List<Integer> matchCell(String cell) {
    var matches = new BitSet();
    boolean isMissing = true;
    for (String code : listCodes(cell)) {
      String spelling = values.normalizeSpelling(code);
      if (!spelling.isEmpty()) {
        isMissing = false;
        matchCode(spelling, values.findIndex(code), matches);
      }
    }
    if (isMissing) {
      IntStream.range(0, patterns.size()).filter(this::isMissingValue).forEach(matches::set);
    }
    return matches.isEmpty()
        ? List.of(patterns.size() + (isMissing ? 1 : 0))
        : matches.stream().boxed().toList();
  }

  private List<String> listCodes(String cell) {
    try {
      return isList ? LIST_ENCODING.splitCodes(cell) : List.of(cell);
    } catch (InvalidCellException _) {
      return List.of();
    }
  }

  /** {@code valueIndex} is the first value that the code denotes, or -1. */
  private void matchCode(String spelling, int valueIndex, BitSet matches) {
    for (int index = 0; index < texts.size(); index++) {
      String text = texts.get(index);
      if (prefixIndices.get(index)
          ? spelling.startsWith(text)
          : valueIndex >= 0 && text.equals(texts.get(valueIndex))) {
        matches.set(index);
      }
    }
  }
}
