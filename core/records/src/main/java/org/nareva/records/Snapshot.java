package org.nareva.records;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The result of an import: a directory that is never changed. docs/reference/records.md describes
 * its files.
 */
public record Snapshot(Path directory, Manifest manifest) {
  public static final int FORMAT = 1;
  public static final String MANIFEST_NAME = "manifest.json";
  public static final String TABLE_NAME = "records.csv";
  public static final String SKIPPED_ROWS_NAME = "skipped.txt";

  static final String TRAINING_NAME = "training";

  /** The table's first column. Rows with the same text there are one patient's. */
  static final String PATIENT_COLUMN = "nareva_patient";

  private static final JsonMapper JSON = new JsonMapper();

  /**
   * What an import found.
   *
   * @param path of the table, or of an own trainer's copied records, relative to the directory
   * @param columns the table's; empty for a copy
   * @param problem why the rows are unusable or may be misread. Only an unattended import accepts
   *     such rows.
   */
  public record Manifest(
      @JsonProperty("format") int format,
      @JsonProperty("source") String source,
      @JsonProperty("dialect") String dialect,
      @JsonProperty("path") String path,
      @JsonProperty("columns") Map<String, ColumnType> columns,
      @JsonProperty("record_count") long recordCount,
      @JsonProperty("skipped_row_count") long skippedRowCount,
      @JsonProperty("warnings") List<String> warnings,
      @JsonProperty("problem") @Nullable String problem) {
    /** Returns the manifest of a table for an own trainer, which reveals no other row. */
    Manifest describeSubset(Map<String, ColumnType> keptColumns, long rowCount) {
      return new Manifest(
          format,
          source,
          dialect,
          path,
          keptColumns,
          rowCount,
          /* skippedRowCount= */ 0,
          List.of(),
          /* problem= */ null);
    }
  }

  public static Snapshot read(Path directory) throws IOException {
    Path file = directory.resolve(MANIFEST_NAME);
    try {
      Manifest manifest = JSON.readValue(Files.readAllBytes(file), Manifest.class);
      if (manifest.format() == FORMAT) {
        return new Snapshot(directory, manifest);
      }
    } catch (JacksonException _) {
      // Reported below.
    }
    throw new InvalidRecordsException(
        file, "not a manifest of format %d; run 'nareva records import'".formatted(FORMAT));
  }

  /** Completes the snapshot in {@code directory}. */
  public static Snapshot write(Path directory, Manifest manifest) throws IOException {
    Files.write(
        directory.resolve(MANIFEST_NAME),
        JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(manifest));
    return new Snapshot(directory, manifest);
  }

  static boolean isTable(Path directory) {
    return Files.isRegularFile(directory.resolve(MANIFEST_NAME))
        && Files.isRegularFile(directory.resolve(TABLE_NAME));
  }

  /** Returns what an own trainer may read: this snapshot, without any held-out patients. */
  public Snapshot selectTrainerView() throws IOException {
    Path subset = directory.resolve(TRAINING_NAME);
    return Files.notExists(subset) ? this : read(subset);
  }

  public Path getRecordsPath() {
    return directory.resolve(manifest.path());
  }
}
