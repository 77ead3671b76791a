package org.nareva.records;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * An import's private copy of an export, with the declaration and the header of that import. Every
 * task reads the same names and rows from it, whichever columns it requests.
 *
 * @param firstSchema of the first task's built-in model. Its types, and never another task's,
 *     decide which rows the declared rules exclude, and which lines are headers.
 */
public record StoredExport(
    Path directory, Layout layout, Declaration declaration, @Nullable RecordSchema firstSchema)
    implements RecordsInput {
  private static final String LAYOUT_NAME = "layout.json";
  private static final String DATA_NAME = "data";
  private static final JsonMapper JSON = new JsonMapper();

  /** How a CSV file is divided. */
  public record Dialect(
      @JsonProperty("header_line") long headerLine, @JsonProperty("separator") char separator) {}

  /**
   * What the import fixed.
   *
   * @param source the original's name, for messages
   * @param path of the copy, relative to the directory
   * @param isJudged whether a command has verified the structure of every row
   * @param acceptedNumbers the first task's numeric columns, if a command has found no ambiguous
   *     number in them, in this export or in one of the same notation that it replaces
   * @param acceptedNumbersByTask likewise for other tasks. One row can decide a task's verdict, so
   *     that must not affect what another task reads.
   * @param omittedColumns the declared columns that belong to another export of the site
   * @param dialect null unless the copy is a CSV table
   * @param problem why the copy is no table, so that only an own trainer can read it
   */
  public record Layout(
      @JsonProperty("source") String source,
      @JsonProperty("path") String path,
      @JsonProperty("is_spooled") boolean isSpooled,
      @JsonProperty("is_judged") boolean isJudged,
      @JsonProperty("accepted_numbers") List<String> acceptedNumbers,
      @JsonProperty("accepted_numbers_by_task") Map<String, List<String>> acceptedNumbersByTask,
      @JsonProperty("omitted_columns") List<String> omittedColumns,
      @JsonProperty("patient_id") @Nullable String patientId,
      @JsonProperty("dialect") @Nullable Dialect dialect,
      @JsonProperty("problem") @Nullable String problem) {
    private Layout withAcceptedNumbers(
        List<String> columns, Map<String, List<String>> columnsByTask) {
      return new Layout(
          source,
          path,
          isSpooled,
          isJudged,
          columns,
          columnsByTask,
          omittedColumns,
          patientId,
          dialect,
          problem);
    }
  }

  /**
   * The circumstances of an import.
   *
   * @param patientId as the hospital or the roster names it
   * @param previous the export that an unattended import replaces
   * @param otherExports the site's other files, to which the declaration applies too
   */
  public record Request(
      Path declarationFile,
      @Nullable RecordSchema firstSchema,
      @Nullable String patientId,
      ReadMode mode,
      @Nullable StoredExport previous,
      List<RecordsInput> otherExports) {}

  /**
   * Copies a table into the empty {@code directory}. Its header is the first line that names all
   * columns of the first task's {@code target}. If the request is attended, the caller must verify
   * the rows with an attended {@link TableImport}.
   */
  public static StoredExport storeTable(
      RecordsInput input, TableImport.Target target, Request request, Path directory)
      throws IOException {
    Path file = directory.resolve(DATA_NAME);
    Declaration declaration = copyDeclaration(request.declarationFile(), directory);
    List<String> names = TableImport.listRequiredNames(target);
    Dialect dialect = null;
    List<String> header;
    if (input instanceof RecordsInput.File(Path path)) {
      dialect = findDialect(input, declaration, names, request);
      header = readNames(input, declaration, names);
      Files.copy(path, file);
    } else {
      try (RowSource source = RecordTable.openSource(input, declaration, names, request.mode())) {
        header = source.getNames();
        SpooledSource.writeRows(source, file);
      }
    }
    var layout =
        new Layout(
            input.getName(),
            DATA_NAME,
            /* isSpooled= */ !(input instanceof RecordsInput.File),
            /* isJudged= */ request.mode() == ReadMode.ATTENDED,
            request.mode() == ReadMode.ATTENDED
                ? listNumberColumns(target, declaration)
                : List.of(),
            /* acceptedNumbersByTask= */ Map.of(),
            listOmittedColumns(header, declaration, request),
            request.patientId(),
            dialect,
            /* problem= */ null);
    writeLayout(directory, inheritAcceptedNumbers(layout, declaration, request.previous()));
    return read(directory, request.firstSchema());
  }

  /**
   * Describes {@code copy}, a file or directory of any format, in {@code directory}. As a table,
   * its header is the first line that names the patient id, or else the first line.
   */
  public static void describeCopy(String source, Path copy, Request request, Path directory)
      throws IOException {
    Declaration declaration = copyDeclaration(request.declarationFile(), directory);
    var input = new RecordsInput.File(copy);
    Dialect dialect = null;
    List<String> omittedColumns = List.of();
    String problem = null;
    try {
      List<String> names = listPresentId(input, declaration, request.patientId());
      dialect = findDialect(input, declaration, names, request);
      omittedColumns =
          listOmittedColumns(readNames(input, declaration, names), declaration, request);
    } catch (InvalidRecordsException e) {
      problem = String.valueOf(e.getMessage()).replace(copy.toString(), source);
    }
    var layout =
        new Layout(
            source,
            directory.relativize(copy).toString(),
            /* isSpooled= */ false,
            /* isJudged= */ false,
            /* acceptedNumbers= */ List.of(),
            /* acceptedNumbersByTask= */ Map.of(),
            omittedColumns,
            request.patientId(),
            dialect,
            problem);
    writeLayout(directory, inheritAcceptedNumbers(layout, declaration, request.previous()));
  }

  public static StoredExport read(Path directory, @Nullable RecordSchema firstSchema)
      throws IOException {
    Path file = directory.resolve(LAYOUT_NAME);
    try {
      Layout layout = JSON.readValue(Files.readAllBytes(file), Layout.class);
      return new StoredExport(
          directory,
          layout,
          Declaration.read(directory.resolve(Declaration.FILE_NAME))
              .omitColumns(layout.omittedColumns()),
          firstSchema);
    } catch (JacksonException _) {
      throw new InvalidRecordsException(file, "the file is damaged; run 'nareva records import'");
    }
  }

  @Override
  public String getName() {
    return layout.source();
  }

  public Path getDataPath() {
    return directory.resolve(layout.path()).normalize();
  }

  /** Records that a command has accepted this export for that task's {@code target}. */
  public void writeAcceptedNumbers(String taskId, TableImport.Target target) throws IOException {
    Map<String, List<String>> columnsByTask = new HashMap<>(layout.acceptedNumbersByTask());
    columnsByTask.put(taskId, listNumberColumns(target, declaration));
    writeLayout(directory, layout.withAcceptedNumbers(layout.acceptedNumbers(), columnsByTask));
  }

  /** Returns this export with the numeric columns that a command has accepted for that task. */
  public StoredExport selectTask(String taskId) {
    List<String> columns = new ArrayList<>(layout.acceptedNumbers());
    columns.addAll(layout.acceptedNumbersByTask().getOrDefault(taskId, List.of()));
    return new StoredExport(
        directory, layout.withAcceptedNumbers(columns, Map.of()), declaration, firstSchema);
  }

  /** Returns whether a cell such as 1,234 has a value only in a column that a command accepted. */
  public boolean hasUndeclaredDecimalComma() {
    Dialect dialect = layout.dialect();
    return dialect != null && dialect.separator() == ';' && declaration.decimalSeparator() == null;
  }

  /** The separator and the declaration determine the notation. */
  private static Layout inheritAcceptedNumbers(
      Layout layout, Declaration declaration, @Nullable StoredExport previous) {
    Dialect dialect = layout.dialect();
    Dialect previousDialect = previous == null ? null : previous.layout().dialect();
    if (previous == null
        || dialect == null
        || previousDialect == null
        || dialect.separator() != previousDialect.separator()
        || !Objects.equals(
            declaration.decimalSeparator(), previous.declaration().decimalSeparator())) {
      return layout;
    }
    return layout.withAcceptedNumbers(
        previous.layout().acceptedNumbers(), previous.layout().acceptedNumbersByTask());
  }

  /**
   * Returns the declared columns that {@code header} lacks and another export has. One with {@code
   * values} may record consent, so every export needs it.
   */
  private static List<String> listOmittedColumns(
      List<String> header, Declaration declaration, Request request) throws IOException {
    List<String> candidates =
        declaration.columns().keySet().stream()
            .filter(name -> declaration.getRules(name).values().isEmpty())
            .sorted()
            .toList();
    List<String> absent = RowSource.listMissingColumns(header, candidates);
    if (request.previous() != null) {
      return absent.stream()
          .filter(request.previous().layout().omittedColumns()::contains)
          .toList();
    }
    List<String> otherNames = new ArrayList<>();
    for (RecordsInput other : absent.isEmpty() ? List.<RecordsInput>of() : request.otherExports()) {
      try {
        otherNames.addAll(
            readNames(other, declaration, listPresentId(other, declaration, request.patientId())));
      } catch (InvalidRecordsException _) {
        // It is no table, and so has no column.
      }
    }
    List<String> unknown = RowSource.listMissingColumns(otherNames, absent);
    return absent.stream().filter(name -> !unknown.contains(name)).toList();
  }

  private static List<String> readNames(
      RecordsInput input, Declaration declaration, List<String> names) throws IOException {
    try (RowSource source =
        RecordTable.openSource(input, declaration, names, ReadMode.UNATTENDED)) {
      return source.getNames();
    }
  }

  private static List<String> listNumberColumns(
      TableImport.Target target, Declaration declaration) {
    return switch (target) {
      case TableImport.Target.BuiltIn builtIn -> builtIn.schema().numeric();
      case TableImport.Target.OwnTrainer own ->
          Stream.concat(
                  own.numberColumns().stream(),
                  declaration.columns().keySet().stream()
                      .filter(
                          name -> declaration.getRules(name).resolveType() == ColumnType.NUMBER))
              .toList();
      default -> List.of();
    };
  }

  /** Returns null for a Parquet file. */
  private static @Nullable Dialect findDialect(
      RecordsInput input, Declaration declaration, List<String> names, Request request)
      throws IOException {
    try (RowSource source = RecordTable.openSource(input, declaration, names, request.mode())) {
      if (!(source instanceof CsvSource csv)) {
        return null;
      }
      var dialect = new Dialect(csv.getHeaderLine(), csv.getSeparator());
      if (request.mode() == ReadMode.ATTENDED) {
        if (declaration.multilineCells()) {
          csv.requireWellFormedRows();
        }
        return dialect;
      }
      if (declaration.multilineCells()) {
        throw new InvalidRecordsException(
            input.getName(),
            "with multiline_cells, one patient's stray quotes could hide other patients' rows, so only 'nareva records import' reads the file");
      }
      Dialect previous = request.previous() == null ? null : request.previous().layout().dialect();
      // Without its header, a patient's row could name the same columns.
      if (previous != null
          && csv.getHeaderLine() > Math.max(previous.headerLine(), declaration.headerLine())) {
        throw new InvalidRecordsException(
            input.getName(),
            "the header is no longer in line %d; run 'nareva records import'"
                .formatted(previous.headerLine()));
      }
      csv.requireMatchingRow();
      return dialect;
    }
  }

  private static List<String> listPresentId(
      RecordsInput input, Declaration declaration, @Nullable String patientId) throws IOException {
    if (patientId == null) {
      return List.of();
    }
    try (var _ =
        RecordTable.openSource(input, declaration, List.of(patientId), ReadMode.UNATTENDED)) {
      return List.of(patientId);
    } catch (InvalidRecordsException _) {
      return List.of();
    }
  }

  private static Declaration copyDeclaration(Path file, Path directory) throws IOException {
    Path copy = directory.resolve(Declaration.FILE_NAME);
    if (Files.notExists(file)) {
      Files.createFile(copy);
      return Declaration.NONE;
    }
    Files.copy(file, copy);
    return Declaration.read(file);
  }

  private static void writeLayout(Path directory, Layout layout) throws IOException {
    Files.write(directory.resolve(LAYOUT_NAME), JSON.writeValueAsBytes(layout));
  }
}
