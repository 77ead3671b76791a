package org.nareva.model;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the rows of one pass over a CSV file, and decides whether the file is usable. */
public final class CsvSummary {
  private static final int MAX_EXAMPLE_COUNT = 10;

  // A file is rejected if it exceeds both limits.
  private static final int MAX_SKIPPED_ROW_COUNT = 5;
  private static final int MAX_SKIPPED_PERCENT = 10;

  private final List<SkippedRow> examples = new ArrayList<>();
  private final Map<String, String> warningsByColumn = new LinkedHashMap<>();
  private long recordCount;
  private long positiveCount;
  private long skippedRowCount;
  private long invalidRowCount;
  private boolean lastRowIncomplete;
  private @Nullable SkippedRow firstInvalidRow;
  private @Nullable SkippedRow firstInvalidLabel;
  private @Nullable String firstError;

  CsvSummary() {}

  public long getRecordCount() {
    return recordCount;
  }

  /** Returns the count of skipped rows, other than totals, units and notes. */
  public long getInvalidRowCount() {
    return invalidRowCount;
  }

  /** Returns the count of records with the less frequent label. */
  public long getMinorityClassCount() {
    return Math.min(positiveCount, recordCount - positiveCount);
  }

  public boolean isLastRowIncomplete() {
    return lastRowIncomplete;
  }

  /**
   * Describes each column's first doubtful cell and the first skipped rows, and counts the rest.
   */
  public List<String> listWarnings() {
    List<String> messages = new ArrayList<>(warningsByColumn.values());
    examples.forEach(row -> messages.add("skipped " + row));
    if (skippedRowCount > examples.size()) {
      messages.add("skipped " + (skippedRowCount - examples.size()) + " more rows");
    }
    return messages;
  }

  void addRecord(EncodedRecord record) {
    recordCount++;
    positiveCount += record.isPositive() ? 1 : 0;
    lastRowIncomplete = false;
  }

  void addWarning(long line, String column, String detail) {
    warningsByColumn.computeIfAbsent(column, _ -> describeCell(line, column, detail));
  }

  /** Makes {@link #requireUsable} fail. */
  void addError(long line, String column, String detail) {
    if (firstError == null) {
      firstError = describeCell(line, column, detail);
    }
  }

  private static String describeCell(long line, String column, String detail) {
    return "line %d, column \"%s\": %s".formatted(line, column, detail);
  }

  void addSkippedRow(SkippedRow row) {
    if (skippedRowCount++ < MAX_EXAMPLE_COUNT) {
      examples.add(row);
    }
    lastRowIncomplete = row.kind() == SkippedRow.Kind.INCOMPLETE;
    if (row.kind() != SkippedRow.Kind.ANNOTATION && invalidRowCount++ == 0) {
      firstInvalidRow = row;
    }
    if (row.kind() == SkippedRow.Kind.INVALID_LABEL && firstInvalidLabel == null) {
      firstInvalidLabel = row;
    }
  }

  /** Rejects a file whose errors are systematic, because its remaining rows would be biased. */
  void requireUsable(Path file) throws InvalidRecordsException {
    if (firstError != null) {
      throw new InvalidRecordsException(file, firstError);
    }
    if (skippedRowCount == 0) {
      if (recordCount == 0) {
        throw new InvalidRecordsException(file, "no records below the header");
      }
      return;
    }
    long rowCount = recordCount + skippedRowCount;
    if (recordCount == 0
        || (skippedRowCount > MAX_SKIPPED_ROW_COUNT
            && 100 * skippedRowCount > MAX_SKIPPED_PERCENT * rowCount)) {
      throw new InvalidRecordsException(
          file,
          "%d of %d rows cannot be read, and the limit is %d%%; for example %s"
              .formatted(
                  skippedRowCount,
                  rowCount,
                  MAX_SKIPPED_PERCENT,
                  firstInvalidRow == null ? examples.getFirst() : firstInvalidRow));
    }
    if (firstInvalidLabel != null && getMinorityClassCount() == 0) {
      throw new InvalidRecordsException(
          file, firstInvalidLabel + ", and all valid rows have the same outcome");
    }
  }
}
