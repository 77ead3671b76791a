package org.nareva.records.recipes;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the calendar day as it is written, or in the hospital's time zone. Not thread-safe. */
final class Dates {
  private static final Pattern DATE =
      Pattern.compile("(\\d{4})([-/]?)(\\d\\d)\\2(\\d\\d)(?:[T ](.*))?");
  private static final Pattern ZONED_TIME =
      Pattern.compile("(\\d\\d:\\d\\d)(?::[\\d.]+)? ?(?:Z|UTC|([+-]\\d\\d(?::?\\d\\d)?))");
  private static final Pattern YEAR_OR_MONTH = Pattern.compile("(\\d{4})(?:-(0[1-9]|1[0-2]))?");
  private static final Pattern YEAR = Pattern.compile("\\d{4}(?:-.*)?");

  /** From this day on, a date of death is a placeholder, such as 2099-12-31 or 9999-12-31. */
  private static final long FIRST_PLACEHOLDER_DAY = LocalDate.of(2099, 1, 1).toEpochDay();

  private final @Nullable ZoneId timeZone;

  /** A field with a time in UTC other than midnight, if there is no {@code timeZone}. */
  private @Nullable String utcField;

  Dates(@Nullable ZoneId timeZone) {
    this.timeZone = timeZone;
  }

  /** Returns null for empty {@code text}. */
  @Nullable Integer parseOptionalDay(String text, String field) throws InvalidFactException {
    return text.isEmpty() ? null : parseDay(text, field);
  }

  int parseDay(String text, String field) throws InvalidFactException {
    Matcher matcher = DATE.matcher(text);
    if (!matcher.matches()) {
      throw new InvalidFactException(field + " is not a date of the form YYYY-MM-DD");
    }
    try {
      LocalDate date =
          LocalDate.of(
              Integer.parseInt(matcher.group(1)),
              Integer.parseInt(matcher.group(3)),
              Integer.parseInt(matcher.group(4)));
      String time = matcher.group(5);
      return (int) (time == null ? date : convertZone(date, time, field)).toEpochDay();
    } catch (DateTimeException _) {
      throw new InvalidFactException(field + " is not a day of the calendar");
    }
  }

  /** Accepts a day, a month, a year, or empty text for a death without a date. */
  Death parseDeath(String text, String field) throws InvalidFactException {
    if (text.isEmpty()) {
      return Death.UNDATED;
    }
    Death death = parseDeathDate(text, field);
    if (death.earliestDay() >= FIRST_PLACEHOLDER_DAY) {
      throw new InvalidFactException(
          field + " is a placeholder, which does not say whether the patient died");
    }
    return death;
  }

  private Death parseDeathDate(String text, String field) throws InvalidFactException {
    Matcher matcher = YEAR_OR_MONTH.matcher(text);
    if (!matcher.matches()) {
      return Death.createOnDay(parseDay(text, field));
    }
    String month = matcher.group(2);
    LocalDate first =
        LocalDate.of(
            Integer.parseInt(matcher.group(1)), month == null ? 1 : Integer.parseInt(month), 1);
    return new Death(
        (int) first.toEpochDay(), (int) first.plusMonths(month == null ? 12 : 1).toEpochDay() - 1);
  }

  /** For a format whose fields are dates: an instant in UTC does not say on which local day. */
  List<String> listProblems() {
    return utcField == null
        ? List.of()
        : List.of(
            utcField
                + " has times in UTC, whose day may not be the hospital's;"
                + " add --time-zone ZONE, such as Europe/Berlin or UTC");
  }

  /** Returns null for empty {@code text}. */
  static @Nullable Integer parseYear(String text, String field) throws InvalidFactException {
    if (text.isEmpty()) {
      return null;
    }
    if (!YEAR.matcher(text).matches()) {
      throw new InvalidFactException(field + " does not begin with a year of four digits");
    }
    return Integer.parseInt(text.substring(0, 4));
  }

  private LocalDate convertZone(LocalDate date, String text, String field) {
    Matcher matcher = ZONED_TIME.matcher(text);
    if (!matcher.matches()) {
      return date;
    }
    ZoneOffset offset = matcher.group(2) == null ? ZoneOffset.UTC : ZoneOffset.of(matcher.group(2));
    if (timeZone != null) {
      return date.atTime(LocalTime.parse(matcher.group(1)))
          .atOffset(offset)
          .atZoneSameInstant(timeZone)
          .toLocalDate();
    }
    if (offset.equals(ZoneOffset.UTC) && !text.startsWith("00:00")) {
      utcField = field;
    }
    return date;
  }
}
