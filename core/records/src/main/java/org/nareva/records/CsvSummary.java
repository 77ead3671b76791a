package org.nareva.records;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Counts the rows of one pass over an export, and decides whether the file is usable. */
public final class CsvSummary {
  private static final int MAX_EXAMPLE_COUNT = 10;

  // A file is rejected if it exceeds both limits.
  private static final int MAX_SKIPPED_ROW_COUNT = 5;
  private static final int MAX_SKIPPED_PERCENT = 10;

  private final List<SkippedRow> examples = new ArrayList<>();
  private final Map<String, String> warningsByColumn = new LinkedHashMap<>();
  private long recordCount;
  private long lastRecordLine;
  private long positiveCount;
  private long skippedRowCount;
  private long excludedRowCount;
  private @Nullable SkippedRow firstUnreadableRow;
  private long truncatedPatientCount;
  private @Nullable SkippedRow firstInvalidLabel;
  private @Nullable String firstError;
  private @Nullable String firstAlert;

  CsvSummary() {}

  public long getRecordCount() {
    return recordCount;
  }

  public long getInvalidRowCount() {
    return skippedRowCount;
  }

  /** Returns the count of records with the less frequent label. */
  public long getMinorityClassCount() {
    return Math.min(positiveCount, recordCount - positiveCount);
  }

  /**
   * Describes each column's first doubtful cell and the first skipped rows, and counts the rest.
   */
  public List<String> listWarnings() {
    List<String> messages = new ArrayList<>(warningsByColumn.values());
    findProblem()
        .ifPresent(
            problem ->
                messages.addFirst(
                    "the records are unusable, and releases on them waste budget: " + problem));
    if (firstAlert != null) {
      messages.add(firstAlert);
    }
    examples.forEach(row -> messages.add("skipped " + row));
    if (skippedRowCount > examples.size()) {
      messages.add("skipped " + (skippedRowCount - examples.size()) + " more rows");
    }
    describeTruncatedPatients().ifPresent(messages::add);
    return messages;
  }

  public Optional<String> describeTruncatedPatients() {
    return truncatedPatientCount == 0
        ? Optional.empty()
        : Optional.of(
            "omitted the last rows of %d patients who exceed %d features; check records.patient_id"
                .formatted(truncatedPatientCount, PatientGrouper.MAX_PATIENT_SIZE));
  }

  void addTruncatedPatient() {
    truncatedPatientCount++;
  }

  void addRecord(EncodedRecord record) {
    recordCount++;
    lastRecordLine = record.getPosition();
    positiveCount += record.isPositive() ? 1 : 0;
  }

  /** Returns 0 if there is no record. */
  long getLastRecordLine() {
    return lastRecordLine;
  }

  void addWarning(long line, String column, String detail) {
    warningsByColumn.computeIfAbsent(column, _ -> describeCell(line, column, detail));
  }

  /** Records a result for {@link #findProblem}. */
  void addError(long line, String column, String detail) {
    addError(describeCell(line, column, detail));
  }

  void addError(String message) {
    if (firstError == null) {
      firstError = message;
    }
  }

  /** Records a result for {@link #findAlert}. */
  void addAlert(String message) {
    if (firstAlert == null) {
      firstAlert = message;
    }
  }

  /** Returns {@link #findProblem}, or else a possible misreading that rejects no file. */
  Optional<String> findAlert() {
    return findProblem().or(() -> Optional.ofNullable(firstAlert));
  }

  private static String describeCell(long line, String column, String detail) {
    return "line %d, column \"%s\": %s".formatted(line, column, detail);
  }

  void addSkippedRow(SkippedRow row) {
    if (skippedRowCount++ < MAX_EXAMPLE_COUNT) {
      examples.add(row);
    }
    if (row.kind() == SkippedRow.Kind.EXCLUDED) {
      excludedRowCount++;
    } else if (firstUnreadableRow == null) {
      firstUnreadableRow = row;
    }
    if (row.kind() == SkippedRow.Kind.SECOND_HEADER) {
      addError(row.toString());
    }
    if (row.kind() == SkippedRow.Kind.INVALID_LABEL && firstInvalidLabel == null) {
      firstInvalidLabel = row;
    }
  }

  /** Describes the file's errors if they are systematic, so that its remaining rows are biased. */
  public Optional<String> findProblem() {
    if (firstError != null) {
      return Optional.of(firstError);
    }
    long unreadableCount = skippedRowCount - excludedRowCount;
    long rowCount = recordCount + unreadableCount;
    if (rowCount == 0) {
      return Optional.of(
          excludedRowCount == 0
              ? "no records below the header"
              : "the declaration excludes every row; for example " + examples.getFirst());
    }
    if (recordCount == 0
        || (unreadableCount > MAX_SKIPPED_ROW_COUNT
            && 100 * unreadableCount > MAX_SKIPPED_PERCENT * rowCount)) {
      return Optional.of(
          "%d of %d rows cannot be read, and the limit is %d%%; for example %s"
              .formatted(unreadableCount, rowCount, MAX_SKIPPED_PERCENT, firstUnreadableRow));
    }
    return firstInvalidLabel != null && getMinorityClassCount() == 0
        ? Optional.of(firstInvalidLabel + ", and all valid rows have the same outcome")
        : Optional.empty();
  }
}
