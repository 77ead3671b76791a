package org.nareva.records;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.nareva.records.RecordTable.Column;

/**
 * The records of a CSV or Parquet file, or of a {@link Snapshot}'s directory. Every pass reads them
 * again, in bounded memory; {@link EncodedRecords} is for repeated passes. A row with an invalid
 * cell is skipped.
 */
public final class CsvRecords implements RecordSource {
  private final Path file;
  private final RecordSchema schema;
  private final FeatureMap featureMap;
  private final boolean labelled;
  private final Declaration declaration;

  /** Has the logarithmic features of the hospital unit. */
  public CsvRecords(Path file, RecordSchema schema, int dimension) {
    this(file, schema, FeatureMap.createLogarithmic(dimension, schema));
  }

  /** Does not open the file. */
  public CsvRecords(Path file, RecordSchema schema, FeatureMap featureMap) {
    this(file, schema, featureMap, /* labelled= */ true, Declaration.NONE);
  }

  private CsvRecords(
      Path file,
      RecordSchema schema,
      FeatureMap featureMap,
      boolean labelled,
      Declaration declaration) {
    this.declaration = declaration;
    this.file = file;
    this.schema = schema;
    this.featureMap = featureMap;
    this.labelled = labelled;
  }

  /** For prediction only: needs no label column, and reports every record as negative. */
  public static CsvRecords createUnlabelled(Path file, RecordSchema schema, FeatureMap featureMap) {
    return new CsvRecords(file, schema, featureMap, /* labelled= */ false, Declaration.NONE);
  }

  @Override
  public int getDimension() {
    return featureMap.getDimension();
  }

  public CsvRecords withDeclaration(Declaration newDeclaration) {
    return new CsvRecords(file, schema, featureMap, labelled, newDeclaration);
  }

  /** Returns the feature columns in the schema's order, and then the label. */
  static List<Column> listColumns(RecordSchema schema, boolean hasLabel) {
    List<Column> columns = new ArrayList<>();
    schema.categorical().forEach(name -> columns.add(new Column(name, ColumnType.CATEGORY)));
    schema.numeric().forEach(name -> columns.add(new Column(name, ColumnType.NUMBER)));
    schema.codeLists().forEach(name -> columns.add(new Column(name, ColumnType.CODE_LIST)));
    if (hasLabel) {
      columns.add(new Column(schema.label(), ColumnType.LABEL));
    }
    return columns;
  }

  public Path getFile() {
    return file;
  }

  @Override
  public void forEach(Consumer<EncodedRecord> consumer) throws IOException {
    readRecords(consumer, _ -> {});
  }

  /**
   * Passes each row, in order, to {@code records} or to {@code skippedRows}.
   *
   * @throws InvalidRecordsException at a row with a wrong structure, and after the last row if
   *     {@link CsvSummary#findProblem} finds one
   */
  public CsvSummary readRecords(Consumer<EncodedRecord> records, Consumer<SkippedRow> skippedRows)
      throws IOException {
    return readRows(
        List.of(), row -> records.accept(row.record()), (row, _) -> skippedRows.accept(row));
  }

  /** As {@link #readRecords} for a snapshot, but no row rejects it. */
  CsvSummary readUnattended(Consumer<EncodedRecord> records) throws IOException {
    return visitRows(
        ReadMode.UNATTENDED, List.of(), row -> records.accept(row.record()), (_, _) -> {});
  }

  /** As {@link #readRecords}, with the cells of {@code extraColumns}. */
  public CsvSummary readRows(
      List<String> extraColumns,
      Consumer<CsvRow> rows,
      BiConsumer<SkippedRow, List<String>> skippedRows)
      throws IOException {
    CsvSummary summary = visitRows(ReadMode.ATTENDED, extraColumns, rows::accept, skippedRows);
    Optional<String> problem = summary.findProblem();
    if (problem.isPresent()) {
      throw new InvalidRecordsException(file, problem.get());
    }
    return summary;
  }

  /**
   * Passes each valid row, in order, with its normalized patient id. Each result depends on that
   * row and the header only.
   *
   * @throws InvalidRecordsException only if the header is wrong
   */
  public CsvSummary readPatientRows(BiConsumer<EncodedRecord, String> rows) throws IOException {
    if (!schema.hasIndependentRows()) {
      throw new IllegalArgumentException("the patient unit needs encoding 3 or later");
    }
    List<String> extraColumns =
        new ArrayList<>(List.of(Objects.requireNonNull(schema.patientId())));
    EvaluationSettings evaluation = schema.evaluation();
    extraColumns.addAll(schema.listSubgroups().keySet());
    var groupMatcher = new SubgroupMatcher(schema);
    return visitRows(
        ReadMode.UNATTENDED,
        extraColumns,
        row -> {
          String id = PatientIds.normalizeId(row.extraCells().getFirst());
          if (evaluation != null && evaluation.isHeldOut(id)) {
            row.record()
                .setEvaluationGroups(
                    groupMatcher.findGroups(row.extraCells().subList(1, extraColumns.size())));
          }
          rows.accept(row.record(), id);
        },
        (_, _) -> {});
  }

  /** Throws if the first extra cell makes the row invalid. */
  private interface RowHandler {
    void handleRow(CsvRow row) throws InvalidCellException;
  }

  private CsvSummary visitRows(
      ReadMode mode,
      List<String> extraColumns,
      RowHandler rows,
      BiConsumer<SkippedRow, List<String>> skippedRows)
      throws IOException {
    List<Column> columns = listColumns(schema, labelled);
    int firstExtra = columns.size();
    extraColumns.forEach(name -> columns.add(new Column(name, ColumnType.TEXT)));
    var record = new EncodedRecord(getDimension());
    var summary = new CsvSummary();
    var encoder = new RowEncoder(schema, labelled, featureMap, summary);
    Consumer<SkippedRow> skipRow =
        row -> {
          summary.addSkippedRow(row);
          skippedRows.accept(
              row,
              row.cells().isEmpty()
                  ? Collections.nCopies(extraColumns.size(), "")
                  : row.cells().subList(firstExtra, columns.size()));
        };
    try (var table =
        RecordTable.open(new RecordsInput.File(file), declaration, schema, columns, mode)) {
      table.skipUnusedFields();
      table.visitRows(
          (line, cellArray, fields) -> {
            List<String> cells = Arrays.asList(cellArray);
            Optional<SkippedRow> skippedRow = encoder.encodeRow(line, cellArray, record);
            if (skippedRow.isPresent()) {
              skipRow.accept(skippedRow.get().withCells(cells));
              return;
            }
            try {
              List<List<Feature>> features = encoder.getRowFeatures();
              rows.handleRow(
                  new CsvRow(
                      record,
                      features,
                      cells.subList(0, features.size()),
                      column -> fields.get(table.getFieldIndex(column)),
                      cells.subList(firstExtra, cells.size())));
              summary.addRecord(record);
            } catch (InvalidCellException e) {
              skipRow.accept(
                  e.createSkippedRow(line, SkippedRow.Kind.INVALID, extraColumns.getFirst()));
            }
          },
          skipRow,
          summary);
    }
    return summary;
  }
}
