package org.nareva.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.records.FieldSplitter.Fields;
import org.nareva.records.StoredExport.Dialect;

/**
 * The rows of a CSV file. The declaration and the header alone determine the dialect. Each line is
 * a row, unless {@code multiline_cells} is declared.
 */
final class CsvSource implements RowSource {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final int MAX_HEADER_ROW = 100;

  static final String OPEN_QUOTE =
      "a quote is not closed; declare multiline_cells = true if cells have line breaks, or"
          + " quoting = false if quotes are text";
  private static final String TRAILING_SEPARATOR_ADVICE =
      "declare trailing_separators = true if lines end with empty fields";

  private record Header(List<String> fields, char separator) {}

  private final String name;
  private final LineReader lines;
  private final Declaration declaration;
  private final boolean isStrict;
  private final char separator;
  private final long headerLine;
  private final List<String> names;
  private final FieldSplitter splitter;

  /**
   * Reads up to the header: that of {@code dialect}, or without one the first line that names all
   * {@code columns}. A task must not choose those, since a patient's row can name them too.
   *
   * @param isStrict whether an open quote makes its row malformed, instead of being text
   */
  CsvSource(
      String name,
      LineReader lines,
      Declaration declaration,
      List<String> columns,
      boolean isStrict,
      @Nullable Dialect dialect)
      throws IOException {
    this.name = name;
    this.lines = lines;
    this.declaration = declaration;
    this.isStrict = isStrict;
    Header header = dialect == null ? findHeader(columns) : readHeader(dialect);
    separator = header.separator();
    headerLine = lines.getLineNumber();
    names = header.fields().subList(0, countUsedFields(header.fields()));
    splitter = createSplitter(separator);
    // A spreadsheet pads the header to the widest row, which hides that row's excess field.
    if (names.size() < header.fields().size() && !declaration.trailingSeparators()) {
      throw new InvalidRecordsException(
          name,
          headerLine,
          "field %d of the header has no name, so a row may be shifted; name or delete that column, or %s"
              .formatted(names.size() + 1, TRAILING_SEPARATOR_ADVICE));
    }
  }

  @Override
  public List<String> getNames() {
    return names;
  }

  @Override
  public char getSeparator() {
    return separator;
  }

  @Override
  public boolean isTyped() {
    return false;
  }

  @Override
  public String describeDialect() {
    return "CSV, %s, separator \"%s\", header in line %d, %s"
        .formatted(
            lines.getCharset(),
            separator == '\t' ? "\\t" : separator,
            headerLine,
            declaration.multilineCells() ? "multi-line cells" : "one line for each row");
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    for (String text = lines.readLine(); text != null; text = lines.readLine()) {
      long line = lines.getLineNumber();
      Fields fields =
          splitter.splitLine(text, declaration.multilineCells() ? lines::readLine : () -> null);
      if (lines.wasLineTooLong()) {
        return Row.createMalformed(
            line, "the row is longer than %d characters".formatted(LineReader.MAX_LINE_LENGTH));
      }
      if (countUsedFields(fields.values()) > 0) {
        return createRow(line, fields);
      }
    }
    return null;
  }

  long getHeaderLine() {
    return headerLine;
  }

  /** Rejects a file with a malformed row, which may have consumed other rows' lines. */
  void requireWellFormedRows() throws IOException {
    for (Row row = readRow(); row != null; row = readRow()) {
      if (row.error() != null) {
        throw new InvalidRecordsException(name, row.line(), row.error());
      }
    }
  }

  /** Rejects a file with rows, if none of them has the header's structure. */
  void requireMatchingRow() throws IOException {
    Row first = readRow();
    for (Row row = first; row != null; row = readRow()) {
      if (row.error() == null) {
        return;
      }
    }
    if (first != null) {
      throw new InvalidRecordsException(
          name, first.line(), first.error() + "; no row matches the header");
    }
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  private boolean hasEmptyExcess(List<String> values) {
    return values.size() > names.size() && countUsedFields(values) <= names.size();
  }

  private boolean matchesHeader(List<String> values) {
    return values.size() == names.size()
        || (hasEmptyExcess(values) && declaration.trailingSeparators());
  }

  private Row createRow(long line, Fields fields) {
    List<String> values = fields.values();
    boolean matchesHeader = matchesHeader(values);
    boolean reportsOpenQuotes = isStrict || declaration.multilineCells();
    if (fields.hasOpenQuote() && (reportsOpenQuotes || !matchesHeader)) {
      return Row.createMalformed(
          line, declaration.multilineCells() ? "a quote is not closed" : OPEN_QUOTE);
    }
    // A note's commas can give its last line the header's field count, and any id.
    if (fields.endsQuotedSentence() && !reportsOpenQuotes) {
      return Row.createMalformed(line, OPEN_QUOTE);
    }
    if (matchesHeader) {
      return new Row(
          line,
          values.subList(0, names.size()),
          null,
          fields.strayQuoteIndices(),
          fields.hasOpenQuote());
    }
    return Row.createMalformed(
        line,
        "the row has %d fields and the header has %d; %s"
            .formatted(
                values.size(),
                names.size(),
                hasEmptyExcess(values)
                    ? "name every column, including row names, or " + TRAILING_SEPARATOR_ADVICE
                    : "correct the row, or delete it if it is no record"));
  }

  private Header readHeader(Dialect dialect) throws IOException {
    for (String text = lines.readLine(); text != null; text = lines.readLine()) {
      if (lines.getLineNumber() == dialect.headerLine()) {
        return splitHeader(text, dialect.separator());
      }
    }
    throw new InvalidRecordsException(name, "no header in line " + dialect.headerLine());
  }

  /** Without a known column, the separator is the one that gives the most fields. */
  private Header selectWidestHeader(String text, List<Character> separators) throws IOException {
    List<Header> candidates = new ArrayList<>();
    for (char candidate : separators) {
      candidates.add(splitHeader(text, candidate));
    }
    Header header =
        Collections.max(candidates, Comparator.comparingInt(each -> each.fields().size()));
    if (declaration.headerLine() == 0 && HeaderDetector.hasNumber(header.fields())) {
      throw new InvalidRecordsException(
          name,
          lines.getLineNumber(),
          "the first line has a number, so it may be a record; add a header, or declare header_line");
    }
    return header;
  }

  private Header splitHeader(String text, char candidate) throws IOException {
    return new Header(createSplitter(candidate).splitLine(text, () -> null).values(), candidate);
  }

  private Header findHeader(List<String> columns) throws IOException {
    List<Character> separators =
        declaration.separator() == null ? SEPARATORS : List.of(declaration.separator());
    List<String> fewestMissing = columns;
    long closestLine = 0;
    int rowCount = 0;
    for (String text = lines.readLine(); text != null; text = lines.readLine()) {
      if (text.isBlank() || lines.getLineNumber() < declaration.headerLine()) {
        continue;
      }
      if (columns.isEmpty()) {
        return selectWidestHeader(text, separators);
      }
      for (char candidate : separators) {
        Header header = splitHeader(text, candidate);
        List<String> missing = RowSource.listMissingColumns(header.fields(), columns);
        if (missing.isEmpty()) {
          return header;
        }
        if (missing.size() < fewestMissing.size()) {
          fewestMissing = missing;
          closestLine = lines.getLineNumber();
        }
      }
      if (declaration.headerLine() > 0 || ++rowCount == MAX_HEADER_ROW) {
        break;
      }
    }
    if (closestLine > 0) {
      throw new InvalidRecordsException(
          name, closestLine, "the header lacks the columns " + fewestMissing);
    }
    throw new InvalidRecordsException(
        name,
        "no header in %s; expected UTF-8 text with the columns %s in one line, separated by commas, semicolons, tabs or bars"
            .formatted(
                declaration.headerLine() > 0
                    ? "line " + declaration.headerLine()
                    : "the first " + MAX_HEADER_ROW + " rows",
                columns));
  }

  private FieldSplitter createSplitter(char candidate) {
    return new FieldSplitter(candidate, !Boolean.FALSE.equals(declaration.quoting()));
  }

  private static int countUsedFields(List<String> fields) {
    int count = fields.size();
    while (count > 0 && fields.get(count - 1).isBlank()) {
      count--;
    }
    return count;
  }
}
