package org.nareva.records;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nareva.records.RecordTable.Column;
import org.nareva.records.SkippedRow.Kind;

/** Writes the valid rows of an export to a new {@link Snapshot}, in one pass. */
public final class TableImport {
  private static final int ROWS_PER_PROGRESS_REPORT = 1 << 16;

  /** Which columns the snapshot gets. */
  public sealed interface Target {
    /** Those that the built-in trainer reads. */
    record BuiltIn(RecordSchema schema, boolean isByPatient) implements Target {}

    /**
     * All. Only the id, {@code numberColumns} and the declared columns are checked.
     *
     * @param evaluation unless null, {@link Snapshot#selectTrainerView} omits its held-out patients
     */
    record OwnTrainer(
        String patientId, List<String> numberColumns, @Nullable EvaluationSettings evaluation)
        implements Target {}

    /**
     * For a {@link HeldOutTable}, which has only the held-out patients of {@code schema}.
     *
     * @param ownPatientId the id of an own model's records, or null if all models are built in
     */
    record Evaluation(RecordSchema schema, @Nullable String ownPatientId) implements Target {}

    /** Those of a query. {@code patientId} is null under the hospital unit. */
    record Query(QueryColumns columns, @Nullable String patientId) implements Target {}
  }

  public record Result(Snapshot snapshot, List<ColumnProfile> profiles) {}

  private final RecordsInput input;
  private final Declaration declaration;
  private final ReadMode mode;
  private final LongConsumer progress;
  private final Writer tableWriter;
  private final Writer skippedWriter;
  private final Writer trainingWriter;
  private final StringBuilder rowText = new StringBuilder();
  private final CsvSummary summary = new CsvSummary();
  private final Map<String, ColumnType> typesByName = new LinkedHashMap<>();
  private final List<ColumnProfile> profiles = new ArrayList<>();
  private long rowCount;

  /** The valid rows of any other patient are counted, but not written. */
  private Predicate<String> patientFilter = _ -> true;

  private Predicate<String> trainingFilter = _ -> false;
  private long trainingRowCount;

  private TableImport(
      RecordsInput input,
      Declaration declaration,
      ReadMode mode,
      LongConsumer progress,
      Writer tableWriter,
      Writer skippedWriter,
      Writer trainingWriter) {
    this.input = input;
    this.declaration = declaration;
    this.mode = mode;
    this.progress = progress;
    this.tableWriter = tableWriter;
    this.skippedWriter = skippedWriter;
    this.trainingWriter = trainingWriter;
  }

  /**
   * Fills the empty {@code directory}, and passes the row count to {@code progress} meanwhile.
   *
   * @throws InvalidRecordsException if the export is rejected. An unattended import is rejected for
   *     no row's content.
   */
  public static Result importTable(
      RecordsInput input,
      Declaration declaration,
      Target target,
      ReadMode mode,
      Path directory,
      LongConsumer progress)
      throws IOException {
    Result result;
    try (Writer tableWriter = openWriter(directory.resolve(Snapshot.TABLE_NAME));
        Writer skippedWriter = openWriter(directory.resolve(Snapshot.SKIPPED_ROWS_NAME));
        Writer trainingWriter =
            holdsOutPatients(target)
                ? openWriter(
                    Files.createDirectory(directory.resolve(Snapshot.TRAINING_NAME))
                        .resolve(Snapshot.TABLE_NAME))
                : Writer.nullWriter()) {
      result =
          new TableImport(
                  input, declaration, mode, progress, tableWriter, skippedWriter, trainingWriter)
              .writeSnapshot(target, directory);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (target instanceof Target.Evaluation evaluation && evaluation.ownPatientId() != null) {
      HeldOutTable.writeUnlabelled(result.snapshot(), evaluation.schema());
    }
    return result;
  }

  /** Returns the names that identify the header of the first task's export. */
  static List<String> listRequiredNames(Target target) {
    return switch (target) {
      case Target.BuiltIn(RecordSchema schema, boolean isByPatient) ->
          listModelColumns(schema, isByPatient).stream().map(Column::name).toList();
      case Target.OwnTrainer own -> List.of(own.patientId());
      default -> throw new IllegalArgumentException("the first task trains a model: " + target);
    };
  }

  private static boolean holdsOutPatients(Target target) {
    return target instanceof Target.OwnTrainer own && own.evaluation() != null;
  }

  /** Unlike {@code Files.newBufferedWriter}, replaces an unpaired surrogate. */
  static Writer openWriter(Path file) throws IOException {
    return new BufferedWriter(
        new OutputStreamWriter(Files.newOutputStream(file), StandardCharsets.UTF_8), 1 << 16);
  }

  private Result writeSnapshot(Target target, Path directory) throws IOException {
    String dialect =
        switch (target) {
          case Target.BuiltIn(RecordSchema schema, boolean isByPatient) ->
              copyModelColumns(schema, isByPatient);
          case Target.OwnTrainer(
                  String patientId,
                  List<String> numberColumns,
                  EvaluationSettings evaluation) -> {
            trainingFilter = id -> evaluation != null && !evaluation.isHeldOut(id);
            yield copyAllColumns(patientId, numberColumns, /* isLenient= */ false);
          }
          case Target.Evaluation(RecordSchema schema, String ownPatientId) -> {
            patientFilter = Objects.requireNonNull(schema.evaluation())::isHeldOut;
            yield ownPatientId == null
                ? copyModelColumns(schema, /* isByPatient= */ true)
                : copyAllColumns(ownPatientId, schema.numeric(), /* isLenient= */ true);
          }
          case Target.Query query -> copyQueryColumns(query);
        };
    String problem = summary.findProblem().orElse(null);
    if (problem != null && mode == ReadMode.ATTENDED) {
      throw new InvalidRecordsException(input.getName(), problem);
    }
    var manifest =
        new Snapshot.Manifest(
            Snapshot.FORMAT,
            input.getName(),
            dialect,
            Snapshot.TABLE_NAME,
            typesByName,
            summary.getRecordCount(),
            summary.getInvalidRowCount(),
            summary.listWarnings(),
            summary.findAlert().orElse(null));
    if (holdsOutPatients(target)) {
      var _ =
          Snapshot.write(
              directory.resolve(Snapshot.TRAINING_NAME),
              manifest.describeSubset(typesByName, trainingRowCount));
    }
    return new Result(Snapshot.write(directory, manifest), profiles);
  }

  private static List<Column> listModelColumns(RecordSchema schema, boolean isByPatient) {
    List<Column> columns = CsvRecords.listColumns(schema, /* hasLabel= */ true);
    if (isByPatient) {
      columns.add(new Column(Objects.requireNonNull(schema.patientId()), ColumnType.PATIENT_ID));
      RowSource.listMissingColumns(
              columns.stream().map(Column::name).toList(),
              List.copyOf(schema.listSubgroups().keySet()))
          .forEach(name -> columns.add(new Column(name, ColumnType.CATEGORY)));
    }
    return columns;
  }

  /** Returns the dialect. */
  private String copyModelColumns(RecordSchema schema, boolean isByPatient) throws IOException {
    List<Column> columns = listModelColumns(schema, isByPatient);
    int labelIndex = schema.listFeatureColumns().size();
    columns.forEach(column -> profiles.add(new ColumnProfile(column)));
    try (var table = RecordTable.open(input, declaration, schema, columns, mode)) {
      table.skipUnusedFields();
      writeHeader(columns);
      var encoder =
          new RowEncoder(schema, /* hasLabel= */ true, FeatureMap.createRaw(1, schema), summary);
      var record = new EncodedRecord(1);
      table.visitRows(
          (line, cells, _) -> {
            SkippedRow skippedRow = encoder.encodeRow(line, cells, record).orElse(null);
            if (skippedRow != null) {
              skipRow(skippedRow);
            } else if (writeRow(line, List.of(cells), columns, isByPatient ? labelIndex + 1 : -1)) {
              summary.addRecord(record);
              for (int index = 0; index < cells.length; index++) {
                ColumnProfile profile = profiles.get(index);
                if (index == labelIndex) {
                  profile.addLabel(record.isPositive());
                } else if (index < labelIndex && profile.getType() != ColumnType.NUMBER) {
                  profile.addCodes(encoder.getRowFeatures().get(index));
                } else {
                  profile.addCell(cells[index]);
                }
              }
            }
          },
          this::skipRow,
          summary);
      return table.describeDialect();
    }
  }

  /**
   * Returns the dialect. {@code numberColumns} are numbers whatever their declared type.
   *
   * @param isLenient keeps a row with an invalid number. The operator chooses an evaluation's
   *     number columns, and could otherwise test any cell of a row that fails the scorer.
   */
  private String copyAllColumns(String patientId, List<String> numberColumns, boolean isLenient)
      throws IOException {
    List<Column> checked = new ArrayList<>(List.of(new Column(patientId, ColumnType.PATIENT_ID)));
    numberColumns.forEach(name -> checked.add(new Column(name, ColumnType.NUMBER, isLenient)));
    RowSource.listMissingColumns(
            checked.stream().map(Column::name).toList(),
            List.copyOf(new TreeSet<>(declaration.columns().keySet())))
        .forEach(name -> checked.add(new Column(name, declaration.getRules(name).resolveType())));
    try (var table = RecordTable.open(input, declaration, null, checked, mode)) {
      List<Column> columns = new ArrayList<>();
      table.getNames().forEach(name -> columns.add(new Column(name, ColumnType.TEXT)));
      for (int index = 0; index < checked.size(); index++) {
        int field = table.getFieldIndex(index);
        columns.set(field, new Column(columns.get(field).name(), checked.get(index).type()));
      }
      // In descending order, so that removing one leaves the others' indices.
      List<Integer> omittedFields = new ArrayList<>();
      for (int field = columns.size() - 1; field >= 0; field--) {
        Column column = columns.get(field);
        FieldType type = table.getFieldType(field);
        boolean isUnreadable = column.type() == ColumnType.TEXT && !type.isReadable();
        if (isUnreadable) {
          summary.addWarning(1, column.name(), "the snapshot omits it, because " + type.error);
        }
        // The input may be another snapshot, whose first column is written again.
        if (isUnreadable
            || (field == 0
                && column.name().equals(Snapshot.PATIENT_COLUMN)
                && table.getFieldIndex(0) > 0)) {
          omittedFields.add(field);
          columns.remove(field);
        }
      }
      int idIndex =
          table.getFieldIndex(0)
              - (int)
                  omittedFields.stream().filter(field -> field < table.getFieldIndex(0)).count();
      columns.forEach(column -> profiles.add(new ColumnProfile(column)));
      writeHeader(columns);
      var record = new EncodedRecord(1);
      table.visitRows(
          (line, cells, fields) -> {
            record.reset(line);
            List<String> values = new ArrayList<>(fields);
            for (int index = 0; index < cells.length; index++) {
              values.set(table.getFieldIndex(index), cells[index]);
            }
            for (int field : omittedFields) {
              values.remove(field);
            }
            if (writeRow(line, values, columns, idIndex)) {
              summary.addRecord(record);
              for (int index = 0; index < values.size(); index++) {
                profiles.get(index).addCell(values.get(index));
              }
            }
          },
          this::skipRow,
          summary);
      return table.describeDialect();
    }
  }

  /** Returns the dialect. */
  private String copyQueryColumns(Target.Query query) throws IOException {
    List<Column> columns = query.columns().listColumns();
    String patientId = query.patientId();
    if (patientId != null) {
      if (RecordSchema.findUnlistedColumn(List.of(patientId), query.columns().listNames())
          .isEmpty()) {
        throw new InvalidRecordsException(input.getName(), "a query cannot read the patient id");
      }
      columns.add(new Column(patientId, ColumnType.PATIENT_ID));
    }
    try (var table = RecordTable.open(input, declaration, null, columns, mode)) {
      table.skipUnusedFields();
      writeHeader(columns);
      var record = new EncodedRecord(1);
      table.visitRows(
          (line, cells, _) -> {
            record.reset(line);
            if (writeRow(
                line, List.of(cells), columns, patientId == null ? -1 : cells.length - 1)) {
              summary.addRecord(record);
            }
          },
          this::skipRow,
          summary);
      return table.describeDialect();
    }
  }

  private void writeHeader(List<Column> columns) throws IOException {
    columns.forEach(column -> typesByName.put(column.name(), column.type()));
    formatRow(rowText, Snapshot.PATIENT_COLUMN, columns.stream().map(Column::name).toList());
    tableWriter.append(rowText);
    trainingWriter.append(rowText);
  }

  /** Returns false if the row is skipped. With an {@code idIndex} of -1, rows have no patient. */
  private boolean writeRow(long line, List<String> cells, List<Column> columns, int idIndex)
      throws IOException {
    @Nullable String idColumn = idIndex < 0 ? null : columns.get(idIndex).name();
    String patient;
    try {
      // A reader ignores an empty row.
      String noPatient = cells.stream().allMatch(String::isBlank) ? "0" : "";
      patient = idIndex < 0 ? noPatient : PatientIds.normalizeId(cells.get(idIndex));
    } catch (InvalidCellException e) {
      skipRow(new SkippedRow(line, Kind.INVALID, idColumn, String.valueOf(e.getMessage())));
      return false;
    }
    formatRow(rowText, patient, cells);
    // A character has at most 3 bytes, and the snapshot's reader must accept every row.
    if (rowText.length() > LineReader.MAX_LINE_LENGTH / 3
        && rowText.toString().getBytes(StandardCharsets.UTF_8).length
            > LineReader.MAX_LINE_LENGTH) {
      skipRow(new SkippedRow(line, Kind.INVALID, null, "the row is longer than 1 MiB"));
      return false;
    }
    if (patientFilter.test(patient)) {
      tableWriter.append(rowText);
    }
    if (trainingFilter.test(patient)) {
      trainingWriter.append(rowText);
      trainingRowCount++;
    }
    countRow();
    return true;
  }

  /** Replaces the content of {@code rowText}. */
  static void formatRow(StringBuilder rowText, String patient, List<String> cells) {
    rowText.setLength(0);
    appendCell(rowText, patient);
    for (String cell : cells) {
      rowText.append(',');
      appendCell(rowText, cell);
    }
    rowText.append('\n');
  }

  private static void appendCell(StringBuilder rowText, String cell) {
    for (int index = 0; index < cell.length(); index++) {
      char character = cell.charAt(index);
      if (character == ',' || character == '"' || character < ' ') {
        rowText.append('"').append(cell.replace("\"", "\"\"")).append('"');
        return;
      }
    }
    rowText.append(cell);
  }

  private void skipRow(SkippedRow row) {
    summary.addSkippedRow(row);
    countRow();
    try {
      skippedWriter.append(row.toString()).append('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void countRow() {
    if (++rowCount % ROWS_PER_PROGRESS_REPORT == 0) {
      progress.accept(rowCount);
    }
  }
}
