package org.nareva.model;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.function.Consumer;

/**
 * Records in a CSV file. Every pass parses the file again, in bounded memory; {@link
 * EncodedRecords} is for repeated passes. An invalid row is skipped.
 */
public final class CsvRecords implements RecordSource {
  private final Path file;
  private final RecordSchema schema;
  private final int dimension;
  private final boolean labelled;

  /** Does not open the file. */
  public CsvRecords(Path file, RecordSchema schema, int dimension) {
    this(file, schema, dimension, /* labelled= */ true);
  }

  private CsvRecords(Path file, RecordSchema schema, int dimension, boolean labelled) {
    this.file = file;
    this.schema = schema;
    this.dimension = Dimensions.requirePositive(dimension);
    this.labelled = labelled;
  }

  /** For prediction only: needs no label column, and reports every record as negative. */
  public static CsvRecords createUnlabelled(Path file, RecordSchema schema, int dimension) {
    return new CsvRecords(file, schema, dimension, /* labelled= */ false);
  }

  @Override
  public int getDimension() {
    return dimension;
  }

  /** The file is opened several times, and a pipe would lose the rows of the earlier reads. */
  public static void requireRegularFile(Path file) throws IOException {
    if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
      throw new InvalidRecordsException(
          file, "expected a regular file, not a directory or a pipe; save the records to a file");
    }
  }

  Path getFile() {
    return file;
  }

  @Override
  public void forEach(Consumer<EncodedRecord> consumer) throws IOException {
    readRecords(consumer, _ -> {});
  }

  /**
   * Passes each row, in order, to {@code records} or to {@code skippedRows}.
   *
   * @throws InvalidRecordsException before the first row if the header is wrong, and after the last
   *     if {@link CsvSummary#requireUsable} fails
   */
  public CsvSummary readRecords(Consumer<EncodedRecord> records, Consumer<SkippedRow> skippedRows)
      throws IOException {
    CsvTable table = CsvTable.open(file, schema, labelled);
    var record = new EncodedRecord(dimension);
    var summary = new CsvSummary();
    var encoder = new RowEncoder(table, schema, summary);
    Consumer<SkippedRow> skipRow = skippedRows.andThen(summary::addSkippedRow);
    Consumer<EncodedRecord> addRecord = records.andThen(summary::addRecord);
    table.visitRows(
        (line, cells) ->
            encoder
                .encodeRow(line, cells, record)
                .ifPresentOrElse(skipRow, () -> addRecord.accept(record)),
        skipRow);
    summary.requireUsable(file);
    return summary;
  }
}
