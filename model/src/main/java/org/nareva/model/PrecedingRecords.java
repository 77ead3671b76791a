package org.nareva.model;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.nareva.model.CsvScanner.Row;

/**
 * Recognizes a header or a row of totals that only the records above it distinguish from a record.
 * The patient unit must not use it. Not thread-safe.
 */
final class PrecedingRecords {
  private static final int MAX_SAMPLED_CELL_COUNT = 50_000;
  private static final int MAX_INTEGER_LENGTH = 18;

  private final AnnotationDetector annotations;
  private final Map<Long, Set<Integer>> fieldsByCellHash = new HashMap<>();
  private final BitSet fieldsWithDigits = new BitSet();
  private final BitSet fieldsWithoutDigits = new BitSet();
  private long sampledCellCount;
  private long lastLine = -1;
  private long recordCount;
  private long groupRecordCount;
  private final int[] idFields;
  private final long[] minIds;

  PrecedingRecords(AnnotationDetector annotations) {
    this.annotations = annotations;
    idFields = annotations.getIdentifierFields().stream().mapToInt(Integer::intValue).toArray();
    minIds = new long[idFields.length];
    Arrays.fill(minIds, Long.MAX_VALUE);
  }

  void addRecord(Row row) {
    groupRecordCount = followsRecord(row) ? groupRecordCount + 1 : 1;
    recordCount++;
    lastLine = row.lastLine();
    for (int index = 0; index < idFields.length; index++) {
      minIds[index] = Math.min(minIds[index], parseId(row, idFields[index]));
    }
    if (sampledCellCount < MAX_SAMPLED_CELL_COUNT) {
      sampledCellCount += row.fieldCount();
      for (int field = 0; field < row.fields().size(); field++) {
        String cell = row.fields().get(field);
        if (!AnnotationDetector.isPlaceholder(cell)) {
          fieldsByCellHash
              .computeIfAbsent(FeatureHash.combine(0, cell), _ -> new HashSet<>())
              .add(field);
          (hasDigit(cell) ? fieldsWithDigits : fieldsWithoutDigits).set(field);
        }
      }
    }
  }

  /**
   * Returns whether {@code row} follows a record, and its {@code namedFields} hold distinct words
   * that are new to their columns. Two must lack the digits that those columns have had.
   */
  boolean resemblesHeader(Row row, int[] namedFields) {
    if (!followsRecord(row)) {
      return false;
    }
    Set<String> names = new HashSet<>();
    int changedFieldCount = 0;
    for (int field : namedFields) {
      String cell = row.fields().get(field);
      if (AnnotationDetector.isNumber(cell)
          || AnnotationDetector.isPlaceholder(cell)
          || findFields(cell).contains(field)
          || (annotations.getIdentifierFields().contains(field) && hasDigit(cell))
          || !names.add(cell)) {
        return false;
      }
      if (fieldsWithDigits.get(field) && !fieldsWithoutDigits.get(field) && !hasDigit(cell)) {
        changedFieldCount++;
      }
    }
    return changedFieldCount >= 2;
  }

  /**
   * Returns whether {@code row} may be totals, and its id is the count of all records above it or
   * of their last group. That count must be far below every id, which excludes serial numbers.
   */
  boolean hasCountAsId(Row row) {
    for (int index = 0; index < idFields.length; index++) {
      long id = parseId(row, idFields[index]);
      if (id > 0 && (id == recordCount || id == groupRecordCount) && 10 * id < minIds[index]) {
        return annotations.mayBeTotals(row.fields());
      }
    }
    return false;
  }

  /**
   * Returns whether two words of {@code row} were seen only in other columns, unlike a footer's.
   */
  boolean hasMovedValues(Row row) {
    return IntStream.range(0, row.fields().size())
            .filter(
                field -> {
                  String cell = row.fields().get(field);
                  Set<Integer> fields = findFields(cell);
                  return !AnnotationDetector.isNumber(cell)
                      && !fields.isEmpty()
                      && !fields.contains(field);
                })
            .count()
        >= 2;
  }

  private Set<Integer> findFields(String cell) {
    return fieldsByCellHash.getOrDefault(FeatureHash.combine(0, cell), Set.of());
  }

  private static boolean hasDigit(String cell) {
    return cell.chars().anyMatch(Character::isDigit);
  }

  private boolean followsRecord(Row row) {
    return row.line() == lastLine + 1;
  }

  /** Returns {@link Long#MAX_VALUE} unless the cell is an integer without leading zeros. */
  private static long parseId(Row row, int field) {
    String cell = field < row.fields().size() ? row.fields().get(field).strip() : "";
    boolean isInteger =
        !cell.isEmpty()
            && cell.length() <= MAX_INTEGER_LENGTH
            && (cell.length() == 1 || cell.charAt(0) != '0')
            && cell.chars().allMatch(character -> character >= '0' && character <= '9');
    return isInteger ? Long.parseLong(cell) : Long.MAX_VALUE;
  }
}
