package org.nareva.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations as they are written in configuration files and on the command line. */
public final class Durations {
  private static final Pattern DURATION =
      Pattern.compile(
          "(\\d{1,6}(?:\\.\\d{1,3})?) *(ms|s|secs?|seconds?|m|mins?|minutes?|h|hours?|d|days?)");

  private Durations() {}

  /** Parses a number with a unit, such as "90s" or "1.5 hours". Returns empty for other text. */
  public static Optional<Duration> parse(String text) {
    Matcher matcher = DURATION.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      return Optional.empty();
    }
    String unit = matcher.group(2);
    long unitMillis =
        switch (unit.charAt(0)) {
          case 's' -> 1000;
          case 'm' -> unit.equals("ms") ? 1 : 60_000;
          case 'h' -> 3_600_000;
          default -> 86_400_000;
        };
    return Optional.of(
        Duration.ofMillis(
            new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unitMillis)).longValue()));
  }
}
