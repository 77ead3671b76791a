package org.nareva.records;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Splits a file into the rows and fields of RFC 4180. White space may surround a quoted field, and
 * a quote inside an unquoted field is text. Unlike a CSV library, it finds the end of a row of any
 * length in bounded memory, and can return to an earlier line; the patient unit needs both. Not
 * thread-safe.
 */
final class CsvScanner implements Closeable {
  static final int MAX_ROW_LENGTH = 1 << 20;

  /** No encoding has more than 4 bytes for a character. */
  private static final int MAX_ROW_SIZE = 4 * MAX_ROW_LENGTH;

  /** The start of a line, as a byte offset and a line number. */
  record Position(long offset, long line) {}

  /**
   * A row without a syntax error.
   *
   * @param fields empty if the row exceeds {@link #MAX_ROW_LENGTH}
   */
  record Row(
      long line, long lastLine, long fieldCount, List<String> fields, boolean hasQuotedField) {
    boolean isTooLong() {
      return fields.isEmpty();
    }

    boolean isBlank() {
      return !isTooLong() && countUsedFields() == 0;
    }

    /** Returns the field count without the empty fields that spreadsheets append. */
    int countUsedFields() {
      int count = fields.size();
      while (count > 0 && fields.get(count - 1).isBlank()) {
        count--;
      }
      return count;
    }
  }

  private final TextFile text;
  private final char separator;
  private long line = 1;

  CsvScanner(Path file, char separator) throws IOException {
    text = TextFile.open(file);
    this.separator = separator;
  }

  boolean hasNextLine() throws IOException {
    return text.peekUnit() != TextFile.END_OF_FILE;
  }

  Position getPosition() {
    return new Position(text.getOffset(), line);
  }

  void setPosition(Position position) {
    text.setOffset(position.offset());
    line = position.line();
  }

  /**
   * Consumes a row. After a syntax error it returns nothing, and the caller must set the position.
   *
   * @param multilineFieldCount how many leading fields may hold a line break. It bounds how often
   *     syntax errors cause a line to be read again.
   */
  Optional<Row> readRow(int multilineFieldCount) throws IOException {
    Position start = getPosition();
    List<String> fields = new ArrayList<>();
    boolean hasQuotedField = false;
    long fieldCount = 0;
    long length = -1;
    do {
      long fieldStart = text.getOffset();
      skipPadding();
      boolean isQuoted = consumeUnit('"');
      if (isQuoted) {
        fieldStart = text.getOffset();
      }
      long fieldEnd = isQuoted ? skipQuotedText(fieldCount < multilineFieldCount) : skipPlainText();
      if (fieldEnd < 0) {
        return Optional.empty();
      }
      fieldCount++;
      hasQuotedField |= isQuoted;
      if (fieldEnd - start.offset() > MAX_ROW_SIZE) {
        length = Long.MAX_VALUE;
      } else if (length <= MAX_ROW_LENGTH) {
        String field = text.decodeText(fieldStart, fieldEnd);
        fields.add(isQuoted ? field.replace("\"\"", "\"") : field);
        length += 1 + field.length();
      }
    } while (consumeUnit(separator));
    var row =
        new Row(
            start.line(),
            line,
            fieldCount,
            length > MAX_ROW_LENGTH ? List.of() : fields,
            hasQuotedField);
    consumeLineBreak();
    return Optional.of(row);
  }

  /**
   * Consumes a line, and returns its field count if a quote is text unless that line closes it. An
   * empty line has 0.
   */
  long skipLine() throws IOException {
    long start = text.getOffset();
    long fieldCount = 0;
    long end;
    do {
      Position fieldStart = getPosition();
      skipPadding();
      if (consumeUnit('"') && skipQuotedText(/* allowsLineBreaks= */ false) < 0) {
        setPosition(fieldStart);
      }
      end = skipPlainText();
      fieldCount++;
    } while (consumeUnit(separator));
    consumeLineBreak();
    return end == start ? 0 : fieldCount;
  }

  /** Returns whether the next line would close a quoted field that an earlier line had opened. */
  boolean canCloseQuotedField() throws IOException {
    Position start = getPosition();
    boolean isClosed = skipQuotedText(/* allowsLineBreaks= */ false) >= 0;
    setPosition(start);
    return isClosed;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  /** Returns the offset of the field's end. */
  private long skipPlainText() throws IOException {
    while (!isFieldEnd(text.peekUnit())) {
      text.skipUnit();
    }
    return text.getOffset();
  }

  /** Returns the offset of the closing quote, or -1 if there is none at the end of a field. */
  private long skipQuotedText(boolean allowsLineBreaks) throws IOException {
    while (text.peekUnit() != TextFile.END_OF_FILE) {
      long offset = text.getOffset();
      if (consumeUnit('"')) {
        if (!consumeUnit('"')) {
          skipPadding();
          return isFieldEnd(text.peekUnit()) ? offset : -1;
        }
      } else if (!consumeLineBreak()) {
        text.skipUnit();
      } else if (!allowsLineBreaks) {
        break;
      }
    }
    return -1;
  }

  private void skipPadding() throws IOException {
    while (text.peekUnit() <= ' ' && !isFieldEnd(text.peekUnit())) {
      text.skipUnit();
    }
  }

  private boolean isFieldEnd(int unit) {
    return unit == separator || unit == '\n' || unit == '\r' || unit == TextFile.END_OF_FILE;
  }

  private boolean consumeLineBreak() throws IOException {
    boolean hasCarriageReturn = consumeUnit('\r');
    boolean hasLineBreak = consumeUnit('\n') || hasCarriageReturn;
    line += hasLineBreak ? 1 : 0;
    return hasLineBreak;
  }

  private boolean consumeUnit(char expected) throws IOException {
    boolean matches = text.peekUnit() == expected;
    if (matches) {
      text.skipUnit();
    }
    return matches;
  }
}
