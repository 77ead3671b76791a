package org.nareva.records;

import java.io.IOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/**
 * The labels, groups and patients of the valid rows in an evaluation's snapshot. Scores are arrays
 * with one value for each row, valid or not, in the table's order. Immutable.
 */
public final class HeldOutTable {
  private static final String UNLABELLED_NAME = "unlabelled";

  /** One held-out record, whose scores are at {@code index}. */
  public record Row(int index, boolean isPositive, int groups) {}

  /** {@code high} and {@code low} are a hash of the patient id. */
  private record Entry(long high, long low, Row row) {}

  private static final Comparator<Entry> PATIENT_ORDER =
      Comparator.comparingLong(Entry::high).thenComparingLong(Entry::low);

  private final Snapshot snapshot;
  private final long[] lines;

  /** By patient, and then in the table's order. */
  private final List<Entry> entries = new ArrayList<>();

  /** Reads a snapshot of {@link TableImport.Target.Evaluation}, whose schema is {@code schema}. */
  public HeldOutTable(Snapshot snapshot, RecordSchema schema) throws IOException {
    this.snapshot = snapshot;
    LongStream.Builder positions = LongStream.builder();
    try (RecordTable table = openTable(snapshot)) {
      table.visitRows((line, _, _) -> positions.add(line), _ -> {}, new CsvSummary());
    }
    lines = positions.build().toArray();
    RecordSchema labelled = schema.forHeldOutTable();
    new CsvRecords(snapshot.directory(), labelled, FeatureMap.createRaw(1, labelled))
        .readPatientRows(
            (record, id) -> {
              int index = Arrays.binarySearch(lines, record.getPosition());
              if (index >= 0) {
                ByteBuffer key = PatientGrouper.hashId(id);
                var row = new Row(index, record.isPositive(), record.getEvaluationGroups());
                entries.add(new Entry(key.getLong(), key.getLong(), row));
              }
            });
    entries.sort(PATIENT_ORDER);
  }

  public int getRowCount() {
    return lines.length;
  }

  /** Returns the snapshot that an own model reads: the same rows, without the label's column. */
  public Snapshot readUnlabelled() throws IOException {
    return Snapshot.read(snapshot.directory().resolve(UNLABELLED_NAME));
  }

  /** Returns each row's score under a built-in model's {@code schema}, or NaN if it is invalid. */
  public double[] scoreRows(
      RecordSchema schema, FeatureMap featureMap, ToDoubleFunction<EncodedRecord> score)
      throws IOException {
    double[] scores = new double[lines.length];
    Arrays.fill(scores, Double.NaN);
    CsvRecords.createUnlabelled(snapshot.directory(), schema.forHeldOutTable(), featureMap)
        .readPatientRows(
            (record, _) -> {
              int index = Arrays.binarySearch(lines, record.getPosition());
              if (index >= 0) {
                scores[index] = score.applyAsDouble(record);
              }
            });
    return scores;
  }

  /** Passes on each patient's rows, and runs {@code patientEnd} after the last of them. */
  public void forEachPatient(Consumer<Row> consumer, Runnable patientEnd) {
    for (int position = 0; position < entries.size(); position++) {
      Entry entry = entries.get(position);
      consumer.accept(entry.row());
      if (position + 1 == entries.size()
          || PATIENT_ORDER.compare(entry, entries.get(position + 1)) != 0) {
        patientEnd.run();
      }
    }
  }

  /**
   * Keeps the rows with an invalid label too. The operator chooses the label's column and values,
   * so a command that needs that column would otherwise fail only if a row has such a value.
   */
  static void writeUnlabelled(Snapshot snapshot, RecordSchema schema) throws IOException {
    try (RecordTable table = openTable(snapshot)) {
      writeUnlabelled(snapshot, schema, table);
    }
  }

  private static void writeUnlabelled(Snapshot snapshot, RecordSchema schema, RecordTable table)
      throws IOException {
    List<String> names = table.getNames();
    int labelIndex =
        names.stream()
            .map(CellText::normalizeColumnName)
            .toList()
            .indexOf(CellText.normalizeColumnName(schema.label()));
    if (labelIndex < 0) {
      throw new InvalidRecordsException(
          snapshot.manifest().source(), "the header lacks the label \"" + schema.label() + "\"");
    }
    Path directory = Files.createDirectory(snapshot.directory().resolve(UNLABELLED_NAME));
    long[] rowCount = {0};
    try (Writer writer = TableImport.openWriter(directory.resolve(Snapshot.TABLE_NAME))) {
      writeFields(writer, names, labelIndex);
      table.visitRows(
          (_, _, fields) -> {
            writeFields(writer, fields, labelIndex);
            rowCount[0]++;
          },
          _ -> {},
          new CsvSummary());
    }
    Map<String, ColumnType> columns = new LinkedHashMap<>(snapshot.manifest().columns());
    columns.remove(names.get(labelIndex));
    var _ = Snapshot.write(directory, snapshot.manifest().describeSubset(columns, rowCount[0]));
  }

  private static void writeFields(Writer writer, List<String> fields, int omittedIndex)
      throws IOException {
    List<String> cells = new ArrayList<>(fields);
    cells.remove(omittedIndex);
    var text = new StringBuilder();
    TableImport.formatRow(text, cells.getFirst(), cells.subList(1, cells.size()));
    writer.append(text);
  }

  private static RecordTable openTable(Snapshot snapshot) throws IOException {
    return RecordTable.open(
        new RecordsInput.File(snapshot.directory()),
        Declaration.SNAPSHOT,
        null,
        List.of(new RecordTable.Column(Snapshot.PATIENT_COLUMN, ColumnType.TEXT)),
        ReadMode.UNATTENDED);
  }
}
