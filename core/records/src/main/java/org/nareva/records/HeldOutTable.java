package org.nareva.records;

import java.io.IOException;
import java.io.UncheckedIOException;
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
 * with one value for each such row, in the table's order. Immutable.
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
    openLabelled(snapshot, schema)
        .readPatientRows(
            (record, id) -> {
              ByteBuffer key = PatientGrouper.hashId(id);
              var row = new Row(entries.size(), record.isPositive(), record.getEvaluationGroups());
              entries.add(new Entry(key.getLong(), key.getLong(), row));
              positions.add(record.getPosition());
            });
    lines = positions.build().toArray();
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

  /** Reads the table as the constructor does, so that both have the same rows. */
  static void writeUnlabelled(Snapshot snapshot, RecordSchema schema) throws IOException {
    List<String> names;
    try (RowSource source =
        RecordTable.openSource(
            new RecordsInput.File(snapshot.getRecordsPath()),
            Declaration.SNAPSHOT,
            List.of(Snapshot.PATIENT_COLUMN),
            ReadMode.UNATTENDED)) {
      names = source.getNames();
    }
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
    CsvSummary summary;
    try (Writer writer = TableImport.openWriter(directory.resolve(Snapshot.TABLE_NAME))) {
      writeFields(writer, names, labelIndex);
      summary =
          openLabelled(snapshot, schema)
              .visitPatientRows((row, _) -> writeFields(writer, row.fields(), labelIndex));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    Map<String, ColumnType> columns = new LinkedHashMap<>(snapshot.manifest().columns());
    columns.remove(names.get(labelIndex));
    var _ =
        Snapshot.write(
            directory, snapshot.manifest().describeSubset(columns, summary.getRecordCount()));
  }

  private static void writeFields(Writer writer, List<String> fields, int omittedIndex) {
    List<String> cells = new ArrayList<>(fields);
    cells.remove(omittedIndex);
    var text = new StringBuilder();
    TableImport.formatRow(text, cells.getFirst(), cells.subList(1, cells.size()));
    try {
      writer.append(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static CsvRecords openLabelled(Snapshot snapshot, RecordSchema schema) {
    RecordSchema labelled = schema.forHeldOutTable();
    return new CsvRecords(snapshot.directory(), labelled, FeatureMap.createRaw(1, labelled));
  }
}
