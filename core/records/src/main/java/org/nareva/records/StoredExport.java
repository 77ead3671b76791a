package org.nareva.records;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  /**
   * How a CSV file is divided.
   *
   * @param quotesCells whether a command has seen that the exporter quotes cells, so that a quoted
   *     cell can span lines
   */
  public record Dialect(
      @JsonProperty("header_line") long headerLine,
      @JsonProperty("separator") char separator,
      @JsonProperty("quotes_cells") boolean quotesCells) {}

  /**
   * What the import fixed.
   *
   * @param source the original's name, for messages
   * @param path of the copy, relative to the directory
   * @param isJudged whether a command has verified the structure of every row
   * @param acceptedNumbers the numeric columns in which a command has found no ambiguous number
   * @param dialect null unless the copy is a CSV table
   * @param problem why the copy is no table, so that only an own trainer can read it
   */
  public record Layout(
      @JsonProperty("source") String source,
      @JsonProperty("path") String path,
      @JsonProperty("is_spooled") boolean isSpooled,
      @JsonProperty("is_judged") boolean isJudged,
      @JsonProperty("accepted_numbers") List<String> acceptedNumbers,
      @JsonProperty("patient_id") @Nullable String patientId,
      @JsonProperty("dialect") @Nullable Dialect dialect,
      @JsonProperty("problem") @Nullable String problem) {}

  /**
   * The circumstances of an import.
   *
   * @param patientId as the hospital or the roster names it
   * @param previous the dialect of the export that an unattended import replaces
   */
  public record Request(
      Path declarationFile,
      @Nullable RecordSchema firstSchema,
      @Nullable String patientId,
      ReadMode mode,
      @Nullable Dialect previous) {}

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
    if (input instanceof RecordsInput.File(Path path)) {
      dialect = findDialect(input, declaration, names, request);
      Files.copy(path, file);
    } else {
      try (RowSource source = RecordTable.openSource(input, declaration, names, request.mode())) {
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
            request.patientId(),
            dialect,
            /* problem= */ null);
    writeLayout(directory, layout);
    return new StoredExport(directory, layout, declaration, request.firstSchema());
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
    String problem = null;
    try {
      List<String> names = listPresentId(input, declaration, request.patientId());
      dialect = findDialect(input, declaration, names, request);
    } catch (InvalidRecordsException e) {
      problem = String.valueOf(e.getMessage()).replace(copy.toString(), source);
    }
    writeLayout(
        directory,
        new Layout(
            source,
            directory.relativize(copy).toString(),
            /* isSpooled= */ false,
            /* isJudged= */ false,
            /* acceptedNumbers= */ List.of(),
            request.patientId(),
            dialect,
            problem));
  }

  public static StoredExport read(Path directory, @Nullable RecordSchema firstSchema)
      throws IOException {
    Path file = directory.resolve(LAYOUT_NAME);
    try {
      return new StoredExport(
          directory,
          JSON.readValue(Files.readAllBytes(file), Layout.class),
          Declaration.read(directory.resolve(Declaration.FILE_NAME)),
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
      if (request.mode() == ReadMode.ATTENDED) {
        return new Dialect(csv.getHeaderLine(), csv.getSeparator(), csv.findQuotedCell());
      }
      Dialect previous = request.previous();
      // Without its header, a patient's row could name the same columns.
      if (previous != null
          && csv.getHeaderLine() > Math.max(previous.headerLine(), declaration.headerLine())) {
        throw new InvalidRecordsException(
            input.getName(),
            "the header is no longer in line %d; run 'nareva records import'"
                .formatted(previous.headerLine()));
      }
      csv.requireMatchingRow();
      return new Dialect(
          csv.getHeaderLine(), csv.getSeparator(), previous != null && previous.quotesCells());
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
