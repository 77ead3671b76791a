package org.nareva.model;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Records in a CSV file. Every pass streams the file again, so memory is bounded and a replaced
 * file takes effect at the next round.
 */
public final class CsvRecords implements RecordSource {
  private final Path file;
  private final RecordSchema schema;
  private final int dimension;
  private final List<String> columns;

  /** Does not open the file; {@link #countRecords} checks it. */
  public CsvRecords(Path file, RecordSchema schema, int dimension) {
    this(file, schema, dimension, /* labelled= */ true);
  }

  private CsvRecords(Path file, RecordSchema schema, int dimension, boolean labelled) {
    this.file = file;
    this.schema = schema;
    this.dimension = Dimensions.requirePositive(dimension);
    columns = new ArrayList<>(RowEncoder.getFeatureColumns(schema));
    if (labelled) {
      columns.add(schema.label());
    }
  }

  /** For prediction only: needs no label column, and reports every record as negative. */
  public static CsvRecords createUnlabelled(Path file, RecordSchema schema, int dimension) {
    return new CsvRecords(file, schema, dimension, /* labelled= */ false);
  }

  @Override
  public int getDimension() {
    return dimension;
  }

  /**
   * Validates the whole file and returns its record count.
   *
   * @throws InvalidRecordsException at the first error, or if there is no record
   */
  public long countRecords() throws IOException {
    long[] count = {0};
    forEach(_ -> count[0]++);
    return count[0];
  }

  @Override
  public void forEach(Consumer<EncodedRecord> consumer) throws IOException {
    CsvTable table = CsvTable.open(file, columns);
    RowEncoder encoder = new RowEncoder(table, schema);
    EncodedRecord record = new EncodedRecord(dimension);
    table.visitRows(
        (line, cells) -> {
          encoder.encodeRow(line, cells, record);
          consumer.accept(record);
          return true;
        });
    if (record.getPosition() == 0) {
      throw new InvalidRecordsException(file, "no records below the header");
    }
  }
}
