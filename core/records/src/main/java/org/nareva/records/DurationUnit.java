package org.nareva.records;

import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The unit in which a numeric column counts its durations. */
public enum DurationUnit {
  DAYS(86_400),
  HOURS(3600),
  MINUTES(60),
  SECONDS(1);

  /** As pandas, Python, R and PostgreSQL print a duration: "3 days 04:00:00", or either part. */
  private static final Pattern PRINTED_DURATION =
      Pattern.compile(
          "(?:(?<days>-?\\d{1,9}) days?(?:,? |$))?"
              + "(?:(?<sign>[+-]?)(?<hours>\\d{1,9}):(?<minutes>\\d\\d):(?<seconds>\\d\\d(?:\\.\\d{1,9})?))?");

  private final int secondCount;

  DurationUnit(int secondCount) {
    this.secondCount = secondCount;
  }

  /** Returns nothing unless {@code cell} is a duration of a fixed length, which a month lacks. */
  static Optional<Duration> parseDuration(String cell) {
    String text = cell.strip();
    Matcher matcher = PRINTED_DURATION.matcher(text);
    if (!text.isEmpty() && matcher.matches()) {
      text = "P" + Objects.requireNonNullElse(matcher.group("days"), "0") + "D";
      if (matcher.group("hours") != null) {
        text += matcher.replaceFirst("T${sign}${hours}H${sign}${minutes}M${sign}${seconds}S");
      }
    }
    try {
      return text.startsWith("P") ? Optional.of(Duration.parse(text)) : Optional.empty();
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  double convertDuration(Duration duration) {
    return (duration.getSeconds() + duration.getNano() / 1e9) / secondCount;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
