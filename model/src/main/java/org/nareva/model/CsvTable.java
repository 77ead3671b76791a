package org.nareva.model;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.nareva.model.SkippedRow.Kind;

/** The data rows of a CSV file, restricted to the columns of a schema. */
final class CsvTable {
  private static final char[] SEPARATORS = {',', ';', '\t', '|'};
  private static final int MAX_HEADER_ROW = 100;
  private static final int MAX_ROW_LENGTH = 1 << 20;

  /** Bounds the memory of normalizing one cell, and the features of one record. */
  private static final int MAX_CELL_LENGTH = 1 << 16;

  /** Each costs a pass over the lines before it. */
  private static final int MAX_SYNTAX_ERROR_COUNT = 20;

  /**
   * The separator and the quote for reading whole lines. Decoded text has a low surrogate only
   * after a high one, so no field starts with that quote.
   */
  private static final char LINE_MODE_SEPARATOR = '\uDFFE';

  private static final char LINE_MODE_QUOTE = '\uDFFF';

  private static final String SYNTAX_ERROR =
      "malformed CSV: a quote is unbalanced, or the row has more than "
          + MAX_ROW_LENGTH
          + " characters";

  /**
   * Receives a row's feature columns in the schema's order, its label if any, and the extra
   * columns.
   */
  interface RowVisitor {
    void visitRow(long line, String[] cells) throws IOException;
  }

  /** Selects whether there is a label, and how the file is divided into rows. */
  enum Mode {
    UNLABELLED,
    LABELLED,
    /** Labelled. Each line is a row, so no quote affects another line. */
    BY_PATIENT
  }

  private final Mode mode;
  private final Path file;
  private final char separator;
  private final CsvRecord header;
  private final List<String> columns;
  private final int[] fieldIndices;
  private final AnnotationDetector annotations;

  /** The header's field count, without the empty fields that spreadsheets append. */
  private final int namedFieldCount;

  private CsvTable(
      Path file,
      char separator,
      CsvRecord header,
      RecordSchema schema,
      List<String> columns,
      Mode mode)
      throws InvalidRecordsException {
    this.mode = mode;
    this.file = file;
    this.separator = separator;
    this.header = header;
    this.columns = columns;
    namedFieldCount = countUsedFields(header);
    fieldIndices = new int[columns.size()];
    List<String> names = normalizeNames(header);
    for (int i = 0; i < fieldIndices.length; i++) {
      String name = CellText.normalizeColumnName(columns.get(i));
      fieldIndices[i] = names.indexOf(name);
      if (fieldIndices[i] != names.lastIndexOf(name)) {
        throw new InvalidRecordsException(
            file, header.getStartingLineNumber(), columns.get(i), "the header has it twice");
      }
    }
    Set<Integer> textFields = findFields(schema.categorical());
    textFields.addAll(findFields(schema.codeLists()));
    annotations =
        new AnnotationDetector(header.getFields(), textFields, findFields(schema.numeric()));
  }

  /** Finds the header: the first row that names all columns under some separator. */
  static CsvTable open(Path file, RecordSchema schema, Mode mode, List<String> extraColumns)
      throws IOException {
    CsvRecords.requireRegularFile(file);
    List<String> columns = new ArrayList<>(schema.listFeatureColumns());
    if (mode != Mode.UNLABELLED) {
      columns.add(schema.label());
    }
    columns.addAll(extraColumns);
    CsvRecord header = null;
    char headerSeparator = 0;
    List<String> fewestMissing = columns;
    long closestLine = 0;
    for (char separator : SEPARATORS) {
      try (CsvReader<CsvRecord> reader = openReader(file, separator)) {
        Iterator<CsvRecord> rows = reader.iterator();
        for (int rowCount = 0; rowCount < MAX_HEADER_ROW && hasNextRow(file, rows); ) {
          CsvRecord row = rows.next();
          rowCount += countUsedFields(row) == 0 ? 0 : 1;
          List<String> names = normalizeNames(row);
          List<String> missing =
              columns.stream()
                  .filter(column -> !names.contains(CellText.normalizeColumnName(column)))
                  .toList();
          if (header != null && row.getStartingLineNumber() >= header.getStartingLineNumber()) {
            break;
          }
          if (missing.isEmpty()) {
            header = row;
            headerSeparator = separator;
            break;
          }
          if (missing.size() < fewestMissing.size()) {
            fewestMissing = missing;
            closestLine = row.getStartingLineNumber();
          }
        }
      } catch (CsvParseException _) {
        // The rows above the header do not parse with this separator, so the next one is tried.
      }
    }
    if (header != null) {
      return new CsvTable(file, headerSeparator, header, schema, columns, mode);
    }
    if (closestLine > 0) {
      throw new InvalidRecordsException(
          file, closestLine, "the header lacks the columns " + fewestMissing);
    }
    throw new InvalidRecordsException(
        file,
        "no header in the first %d rows; expected UTF-8 text with the columns %s, separated by commas, semicolons, tabs or bars"
            .formatted(MAX_HEADER_ROW, columns));
  }

  boolean hasLabel() {
    return mode != Mode.UNLABELLED;
  }

  char getSeparator() {
    return separator;
  }

  /**
   * Passes each row below the header to {@code visitor} or to {@code skippedRows}, except empty
   * ones and repetitions of the header. After a syntax error, parsing resumes at the next line.
   */
  void visitRows(RowVisitor visitor, Consumer<SkippedRow> skippedRows) throws IOException {
    long errorLine = 0;
    for (int errorCount = 0;
        mode == Mode.BY_PATIENT || errorCount <= MAX_SYNTAX_ERROR_COUNT;
        errorCount++) {
      CsvRecord row = null;
      try (CsvReader<CsvRecord> reader =
          mode == Mode.BY_PATIENT ? openLineReader() : openReader(file, separator)) {
        skipLines(reader, errorLine);
        for (Iterator<CsvRecord> rows = reader.iterator(); hasNextRow(file, rows); ) {
          row = rows.next();
          if (mode == Mode.BY_PATIENT) {
            visitLine(row, visitor, skippedRows);
          } else {
            visitRow(row, row.getStartingLineNumber(), visitor, skippedRows);
          }
        }
        return;
      } catch (CsvParseException _) {
        errorLine = 1 + (row == null ? errorLine : computeLastLine(row));
        skippedRows.accept(new SkippedRow(errorLine, Kind.INCOMPLETE, null, SYNTAX_ERROR));
      }
    }
    throw new InvalidRecordsException(
        file,
        errorLine,
        SYNTAX_ERROR + "; more than " + MAX_SYNTAX_ERROR_COUNT + " rows have this error");
  }

  private void visitLine(CsvRecord parts, RowVisitor visitor, Consumer<SkippedRow> skippedRows)
      throws IOException {
    long line = parts.getStartingLineNumber();
    String text = String.join(String.valueOf(LINE_MODE_SEPARATOR), parts.getFields());
    if (text.isEmpty() || line <= header.getStartingLineNumber()) {
      return;
    }
    // Near the reader's own limit, its buffer's position, and so the other lines, could decide.
    if (text.length() > MAX_ROW_LENGTH / 2) {
      String detail = "the line has more than " + MAX_ROW_LENGTH / 2 + " characters";
      skippedRows.accept(new SkippedRow(line, Kind.INVALID, null, detail));
      return;
    }
    try (CsvReader<CsvRecord> reader = createBuilder(separator).build(createHandler(), text)) {
      for (CsvRecord row : reader) {
        visitRow(row, line, visitor, skippedRows);
      }
    } catch (CsvParseException _) {
      String detail = SYNTAX_ERROR + "; under the patient unit, no cell may hold a line break";
      skippedRows.accept(new SkippedRow(line, Kind.INCOMPLETE, null, detail));
    }
  }

  private void visitRow(
      CsvRecord row, long line, RowVisitor visitor, Consumer<SkippedRow> skippedRows)
      throws IOException {
    if (line <= header.getStartingLineNumber()
        || countUsedFields(row) == 0
        || row.getFields().equals(header.getFields())) {
      return;
    }
    Optional<SkippedRow> skippedRow = checkRow(row, line);
    if (skippedRow.isPresent()) {
      skippedRows.accept(skippedRow.get());
      return;
    }
    String[] cells = new String[fieldIndices.length];
    Arrays.setAll(cells, column -> row.getField(fieldIndices[column]));
    visitor.visitRow(line, cells);
  }

  private Optional<SkippedRow> checkRow(CsvRecord row, long line) {
    Optional<String> annotation = annotations.findAnnotation(row.getFields());
    if (annotation.isPresent()) {
      return Optional.of(new SkippedRow(line, Kind.ANNOTATION, null, annotation.get()));
    }
    if (row.getFieldCount() < namedFieldCount || countUsedFields(row) > header.getFieldCount()) {
      String detail =
          "the row has %d fields and the header has %d"
              .formatted(row.getFieldCount(), header.getFieldCount());
      Kind kind = row.getFieldCount() < namedFieldCount ? Kind.INCOMPLETE : Kind.INVALID;
      return Optional.of(new SkippedRow(line, kind, null, detail));
    }
    for (int column = 0; column < fieldIndices.length; column++) {
      String cell = row.getField(fieldIndices[column]);
      boolean isTooLong = cell.length() > MAX_CELL_LENGTH;
      if (isTooLong || cell.indexOf('\uFFFD') >= 0) {
        String detail =
            isTooLong
                ? "the cell has more than " + MAX_CELL_LENGTH + " characters"
                : "the text is not UTF-8; save the file as CSV UTF-8";
        return Optional.of(new SkippedRow(line, Kind.INVALID, columns.get(column), detail));
      }
    }
    return Optional.empty();
  }

  private Set<Integer> findFields(List<String> names) {
    Set<Integer> fields = new HashSet<>();
    names.forEach(name -> fields.add(fieldIndices[columns.indexOf(name)]));
    return fields;
  }

  private static long computeLastLine(CsvRecord row) {
    String text = String.join(",", row.getFields()) + ",";
    return row.getStartingLineNumber() + text.lines().count() - 1;
  }

  private void skipLines(CsvReader<CsvRecord> reader, long lineCount) throws IOException {
    try {
      reader.skipLines(Math.toIntExact(lineCount));
    } catch (CsvParseException _) {
      throw new InvalidRecordsException(file, lineCount, SYNTAX_ERROR);
    }
  }

  private static boolean hasNextRow(Path file, Iterator<CsvRecord> rows) throws IOException {
    try {
      return rows.hasNext();
    } catch (UncheckedIOException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  private CsvReader<CsvRecord> openLineReader() throws IOException {
    return createBuilder(LINE_MODE_SEPARATOR)
        .quoteCharacter(LINE_MODE_QUOTE)
        .build(createHandler(), file);
  }

  private static CsvReader<CsvRecord> openReader(Path file, char separator) throws IOException {
    return createBuilder(separator).build(createHandler(), file);
  }

  private static CsvReader.CsvReaderBuilder createBuilder(char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .detectBomHeader(true)
        .skipEmptyLines(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .trimWhitespacesAroundQuotes(true)
        .allowUnclosedQuote(false)
        .maxBufferSize(MAX_ROW_LENGTH);
  }

  private static CsvRecordHandler createHandler() {
    return CsvRecordHandler.builder()
        .maxFieldSize(MAX_ROW_LENGTH)
        .maxRecordSize(MAX_ROW_LENGTH)
        .build();
  }

  private static List<String> normalizeNames(CsvRecord row) {
    return row.getFields().stream().map(CellText::normalizeColumnName).toList();
  }

  private static int countUsedFields(CsvRecord row) {
    int count = row.getFieldCount();
    while (count > 0 && row.getField(count - 1).isBlank()) {
      count--;
    }
    return count;
  }
}
