package org.nareva.model;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/** The data rows of a CSV file, restricted to the requested columns. */
final class CsvTable {
  private static final char[] SEPARATORS = {',', ';', '\t', '|'};
  private static final int MAX_HEADER_ROW = 100;
  private static final int MAX_ROW_LENGTH = 1 << 20;

  /** Receives a row's cells in the order of the requested columns; returns false to stop. */
  interface RowVisitor {
    boolean visitRow(long line, String[] cells) throws IOException;
  }

  private final Path file;
  private final char separator;
  private final CsvRecord header;
  private final List<String> columns;
  private final int[] fieldIndices;

  /** The header's field count, without the empty fields that spreadsheets append. */
  private final int namedFieldCount;

  private CsvTable(Path file, char separator, CsvRecord header, List<String> columns)
      throws InvalidRecordsException {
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
  }

  /** Finds the header: the first row that names all {@code columns} under some separator. */
  static CsvTable open(Path file, List<String> columns) throws IOException {
    // The file is opened several times, and a pipe would lose the rows of the earlier reads.
    if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
      throw new InvalidRecordsException(
          file, "expected a regular file, not a directory or a pipe; save the records to a file");
    }
    List<String> fewestMissing = columns;
    long closestLine = 0;
    for (char separator : SEPARATORS) {
      for (CsvRecord row : readLeadingRows(file, separator)) {
        List<String> names = normalizeNames(row);
        List<String> missing =
            columns.stream()
                .filter(column -> !names.contains(CellText.normalizeColumnName(column)))
                .toList();
        if (missing.isEmpty()) {
          return new CsvTable(file, separator, row, columns);
        }
        if (missing.size() < fewestMissing.size()) {
          fewestMissing = missing;
          closestLine = row.getStartingLineNumber();
        }
      }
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

  char getSeparator() {
    return separator;
  }

  /** Visits the rows below the header, except empty ones and repetitions of the header. */
  void visitRows(RowVisitor visitor) throws IOException {
    String[] cells = new String[fieldIndices.length];
    try (CsvReader<CsvRecord> reader = openReader(file, separator)) {
      for (CsvRecord row : reader) {
        long line = row.getStartingLineNumber();
        int usedFieldCount = countUsedFields(row);
        if (line <= header.getStartingLineNumber()
            || usedFieldCount == 0
            || row.getFields().equals(header.getFields())) {
          continue;
        }
        if (row.getFieldCount() < namedFieldCount || usedFieldCount > header.getFieldCount()) {
          throw new InvalidRecordsException(
              file,
              line,
              "the row has %d fields and the header has %d"
                  .formatted(row.getFieldCount(), header.getFieldCount()));
        }
        for (int i = 0; i < cells.length; i++) {
          cells[i] = row.getField(fieldIndices[i]);
          if (cells[i].indexOf('\uFFFD') >= 0) {
            throw createError(line, i, "the text is not UTF-8; save the file as CSV UTF-8");
          }
        }
        if (!visitor.visitRow(line, cells)) {
          return;
        }
      }
    } catch (CsvParseException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new InvalidRecordsException(
          file, "malformed CSV: " + e.getMessage() + ": " + cause.getMessage());
    } catch (UncheckedIOException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  InvalidRecordsException createError(long line, int columnIndex, String detail) {
    return new InvalidRecordsException(file, line, columns.get(columnIndex), detail);
  }

  /** Returns the rows that may be the header, up to the first that {@code separator} misparses. */
  private static List<CsvRecord> readLeadingRows(Path file, char separator) throws IOException {
    List<CsvRecord> rows = new ArrayList<>();
    try (CsvReader<CsvRecord> reader = openReader(file, separator)) {
      Iterator<CsvRecord> iterator = reader.iterator();
      while (rows.size() < MAX_HEADER_ROW && iterator.hasNext()) {
        rows.add(iterator.next());
      }
      return rows;
    } catch (CsvParseException e) {
      return rows; // If the separator is the right one, visitRows reports the error.
    } catch (UncheckedIOException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  private static CsvReader<CsvRecord> openReader(Path file, char separator) throws IOException {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .detectBomHeader(true)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .trimWhitespacesAroundQuotes(true)
        .allowUnclosedQuote(false)
        .maxBufferSize(MAX_ROW_LENGTH)
        .build(
            CsvRecordHandler.builder()
                .maxFieldSize(MAX_ROW_LENGTH)
                .maxRecordSize(MAX_ROW_LENGTH)
                .build(),
            file);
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
