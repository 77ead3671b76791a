package org.nareva.records;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Records in a CSV file. Every pass parses the file again, in bounded memory; {@link
 * EncodedRecords} is for repeated passes. An invalid row is skipped.
 */
public final class CsvRecords implements RecordSource {
  private final Path file;
  private final RecordSchema schema;
  private final FeatureMap featureMap;
  private final boolean labelled;

  /** Has the logarithmic features of the hospital unit. */
  public CsvRecords(Path file, RecordSchema schema, int dimension) {
    this(file, schema, FeatureMap.createLogarithmic(dimension, schema));
  }

  /** Does not open the file. */
  public CsvRecords(Path file, RecordSchema schema, FeatureMap featureMap) {
    this(file, schema, featureMap, /* labelled= */ true);
  }

  private CsvRecords(Path file, RecordSchema schema, FeatureMap featureMap, boolean labelled) {
    this.file = file;
    this.schema = schema;
    this.featureMap = featureMap;
    this.labelled = labelled;
  }

  /** For prediction only: needs no label column, and reports every record as negative. */
  public static CsvRecords createUnlabelled(Path file, RecordSchema schema, FeatureMap featureMap) {
    return new CsvRecords(file, schema, featureMap, /* labelled= */ false);
  }

  @Override
  public int getDimension() {
    return featureMap.getDimension();
  }

  /** The file is opened several times, and a pipe would lose the rows of the earlier reads. */
  public static void requireRegularFile(Path file) throws IOException {
    if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
      throw new InvalidRecordsException(
          file, "expected a regular file, not a directory or a pipe; save the records to a file");
    }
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
   * @throws InvalidRecordsException before the first row if the header is wrong, and after the last
   *     if {@link CsvSummary#findProblem} finds one
   */
  public CsvSummary readRecords(Consumer<EncodedRecord> records, Consumer<SkippedRow> skippedRows)
      throws IOException {
    return readRows(
        List.of(), row -> records.accept(row.record()), (row, _) -> skippedRows.accept(row));
  }

  /**
   * As {@link #readRecords}, with the cells of {@code extraColumns}. A skipped row has empty ones
   * unless its only error is a cell's value.
   */
  public CsvSummary readRows(
      List<String> extraColumns,
      Consumer<CsvRow> rows,
      BiConsumer<SkippedRow, List<String>> skippedRows)
      throws IOException {
    CsvSummary summary =
        visitRows(
            labelled ? CsvTable.Mode.LABELLED : CsvTable.Mode.UNLABELLED,
            extraColumns,
            rows::accept,
            skippedRows);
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
        CsvTable.Mode.BY_PATIENT,
        extraColumns,
        row -> {
          String id = PatientGrouper.normalizeId(row.extraCells().getFirst());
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
      CsvTable.Mode mode,
      List<String> extraColumns,
      RowHandler rows,
      BiConsumer<SkippedRow, List<String>> skippedRows)
      throws IOException {
    CsvTable table = CsvTable.open(file, schema, mode, extraColumns);
    var record = new EncodedRecord(getDimension());
    var summary = new CsvSummary();
    var encoder = new RowEncoder(table, schema, featureMap, summary);
    BiConsumer<SkippedRow, List<String>> skipRow =
        skippedRows.andThen((row, _) -> summary.addSkippedRow(row));
    table.visitRows(
        (line, cells) -> {
          List<String> extraCells =
              Arrays.asList(cells).subList(cells.length - extraColumns.size(), cells.length);
          Optional<SkippedRow> skippedRow = encoder.encodeRow(line, cells, record);
          if (skippedRow.isPresent()) {
            skipRow.accept(skippedRow.get(), extraCells);
            return;
          }
          try {
            List<List<Feature>> features = encoder.getRowFeatures();
            rows.handleRow(
                new CsvRow(
                    record,
                    features,
                    Arrays.asList(cells).subList(0, features.size()),
                    extraCells));
            summary.addRecord(record);
          } catch (InvalidCellException e) {
            skipRow.accept(
                e.createSkippedRow(line, SkippedRow.Kind.INVALID, extraColumns.getFirst()),
                extraCells);
          }
        },
        row -> skipRow.accept(row, Collections.nCopies(extraColumns.size(), "")));
    return summary;
  }
}
