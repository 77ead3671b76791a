package org.nareva.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits a line into the fields of RFC 4180. White space may surround a quoted field. A quote is
 * text unless it opens a field and another closes it. A CSV library would search the following
 * lines for that one, so that one patient's cell could consume other patients' rows.
 */
final class FieldSplitter {
  /** Supplies the next line of a quoted field, or null if the field must end in this one. */
  interface Continuation {
    @Nullable String readLine() throws IOException;
  }

  /**
   * The result of a split.
   *
   * @param strayQuoteIndices the fields whose opening quote is text
   * @param hasOpenQuote whether such a field had no further quote, so that it may continue below
   * @param endsQuotedSentence whether a field starts with a space and ends with an unpaired quote,
   *     as the text after a comma does in the last line of a multi-line cell
   */
  record Fields(
      List<String> values,
      List<Integer> strayQuoteIndices,
      boolean hasOpenQuote,
      boolean endsQuotedSentence) {}

  private final char separator;
  private final boolean hasQuoting;

  FieldSplitter(char separator, boolean hasQuoting) {
    this.separator = separator;
    this.hasQuoting = hasQuoting;
  }

  Fields splitLine(String firstLine, Continuation continuation) throws IOException {
    var text = new StringBuilder(firstLine);
    List<String> values = new ArrayList<>();
    List<Integer> strayQuoteIndices = new ArrayList<>();
    boolean hasOpenQuote = false;
    boolean endsQuotedSentence = false;
    int end = -1;
    do {
      int start = end + 1;
      int opening = skipPadding(text, start);
      if (hasQuoting && opening < text.length() && text.charAt(opening) == '"') {
        int closing = findClosingQuote(text, opening + 1, continuation);
        end = closing < 0 ? -1 : skipPadding(text, closing + 1);
        if (closing >= 0 && isFieldEnd(text, end)) {
          values.add(text.substring(opening + 1, closing).replace("\"\"", "\""));
          continue;
        }
        hasOpenQuote |= closing < 0 || text.length() > firstLine.length();
        strayQuoteIndices.add(values.size());
      }
      end = start;
      while (!isFieldEnd(text, end)) {
        end++;
      }
      values.add(text.substring(start, end));
      endsQuotedSentence |= hasQuoting && isEndOfQuotedSentence(values.getLast());
    } while (end < text.length());
    return new Fields(values, strayQuoteIndices, hasOpenQuote, endsQuotedSentence);
  }

  private static boolean isEndOfQuotedSentence(String field) {
    return field.startsWith(" ")
        && field.stripTrailing().endsWith("\"")
        && field.chars().filter(c -> c == '"').count() % 2 == 1;
  }

  /** Returns the index of the first quote from {@code start} that is not doubled, or -1. */
  private static int findClosingQuote(StringBuilder text, int start, Continuation continuation)
      throws IOException {
    for (int index = start; ; index++) {
      if (index == text.length()) {
        String line = text.length() > LineReader.MAX_LINE_LENGTH ? null : continuation.readLine();
        if (line == null) {
          return -1;
        }
        text.append('\n').append(line);
      } else if (text.charAt(index) == '"') {
        if (index + 1 == text.length() || text.charAt(index + 1) != '"') {
          return index;
        }
        index++;
      }
    }
  }

  private int skipPadding(StringBuilder text, int start) {
    int index = start;
    while (!isFieldEnd(text, index) && text.charAt(index) <= ' ') {
      index++;
    }
    return index;
  }

  private boolean isFieldEnd(StringBuilder text, int index) {
    return index == text.length() || text.charAt(index) == separator;
  }
}
