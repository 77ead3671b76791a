package org.nareva.records.recipes;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the calendar day as it is written, whatever time and offset follow. */
final class Dates {
  private static final Pattern DATE =
      Pattern.compile("(\\d{4})([-/]?)(\\d\\d)\\2(\\d\\d)(?:[T ].*)?");

  private Dates() {}

  /** Returns null for empty {@code text}. */
  static @Nullable Integer parseOptionalDay(String text, String field) throws InvalidFactException {
    return text.isEmpty() ? null : parseDay(text, field);
  }

  static int parseDay(String text, String field) throws InvalidFactException {
    Matcher matcher = DATE.matcher(text);
    if (!matcher.matches()) {
      throw new InvalidFactException(field + " is not a date of the form YYYY-MM-DD");
    }
    try {
      return (int)
          LocalDate.of(
                  Integer.parseInt(matcher.group(1)),
                  Integer.parseInt(matcher.group(3)),
                  Integer.parseInt(matcher.group(4)))
              .toEpochDay();
    } catch (DateTimeException _) {
      throw new InvalidFactException(field + " is not a day of the calendar");
    }
  }

  /** Returns null for empty {@code text}. */
  static @Nullable Integer parseYear(String text, String field) throws InvalidFactException {
    if (text.isEmpty()) {
      return null;
    }
    if (!text.matches("\\d{4}(?:-.*)?")) {
      throw new InvalidFactException(field + " does not begin with a year of four digits");
    }
    return Integer.parseInt(text.substring(0, 4));
  }
}
