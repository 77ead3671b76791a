package org.nareva.records;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.records.RowSource.Row;

/** Recognizes the further headers of concatenated CSV files, from one row and the first header. */
final class HeaderDetector {
  enum Verdict {
    RECORD,
    /** The first header's names, in any order. */
    SAME_NAMES,
    /**
     * Two of its cells are names, or cannot be values of their columns. It may be a patient's row,
     * even without a valid id, so it must not change how another row is read.
     */
    HEADER_OR_RECORD
  }

  private final List<String> names;
  private final List<TypedColumn> columns;
  private final int idField;
  private final PatientIds ids;
  private final @Nullable LabelParser labels;

  /** {@code names} are normalized, and {@code idField} is -1 if none is the patient id. */
  HeaderDetector(
      List<String> names,
      List<TypedColumn> columns,
      int idField,
      PatientIds ids,
      @Nullable RecordSchema schema) {
    this.names = names;
    this.columns = columns;
    this.idField = idField;
    this.ids = ids;
    labels = schema == null ? null : new LabelParser(schema);
  }

  static boolean hasNumber(List<String> fields) {
    for (String field : fields) {
      if (NumberColumns.countPlainDecimals(field) >= 0) {
        return true;
      }
    }
    return false;
  }

  static boolean isMissing(String cell) {
    return CellEncodingV2.isMissing(CellEncodingV2.foldCase(cell.strip()));
  }

  Verdict classifyRow(Row row) {
    if (hasNumber(row.fields())) {
      return Verdict.RECORD;
    }
    List<String> cells = normalizeNames(row);
    Set<String> distinct = Set.copyOf(cells);
    if (cells.equals(names) || (distinct.size() == names.size() && names.containsAll(distinct))) {
      return Verdict.SAME_NAMES;
    }
    long nameCount = 0;
    for (int index = 0; index < cells.size(); index++) {
      String cell = cells.get(index);
      if (!cell.isEmpty() && (names.contains(cell) || isWordInTypedField(row, index))) {
        nameCount++;
      }
    }
    if (nameCount < 2
        || (idField >= 0 && cells.get(idField).isEmpty())
        || columns.stream().anyMatch(column -> cells.get(column.fieldIndex).isEmpty())) {
      return Verdict.RECORD;
    }
    return Verdict.HEADER_OR_RECORD;
  }

  /** Returns each name's field in a {@link Verdict#SAME_NAMES} row, or null if none has moved. */
  @Nullable List<Integer> findFieldOrder(Row row) {
    List<String> cells = normalizeNames(row);
    return cells.equals(names) ? null : names.stream().map(cells::indexOf).toList();
  }

  /** A concatenated file's byte order mark precedes the quote of its first name. */
  private static List<String> normalizeNames(Row row) {
    return row.fields().stream()
        .map(field -> CellText.normalizeColumnName(field.replace("\"", "")))
        .toList();
  }

  private boolean isWordInTypedField(Row row, int fieldIndex) {
    String field = row.fields().get(fieldIndex);
    try {
      if (fieldIndex == idField) {
        ids.requirePattern(field);
      }
      for (TypedColumn column : columns) {
        if (column.fieldIndex == fieldIndex
            && column.type == ColumnType.NUMBER
            && Character.isLetter(field.strip().charAt(0))) {
          column.normalizeCell(field);
        } else if (column.fieldIndex == fieldIndex
            && column.type == ColumnType.LABEL
            && labels != null) {
          labels.parseLabel(field);
        }
      }
      return false;
    } catch (InvalidCellException _) {
      return !isMissing(field);
    }
  }
}
