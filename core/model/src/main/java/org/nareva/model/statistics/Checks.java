package org.nareva.model.statistics;

import java.math.BigDecimal;

/** Validation and formatting of a query's parameters. */
final class Checks {
  /** Keeps differences of bounds finite, and their decimal text short. */
  private static final double MAX_MAGNITUDE = 1e15;

  private Checks() {}

  static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  static void requireRange(double min, double max) {
    require(
        min < max && max - min >= 1 / MAX_MAGNITUDE && isModerate(min) && isModerate(max),
        "min must be below max, and both within 1e15 of 0");
  }

  static boolean isModerate(double number) {
    return Math.abs(number) <= MAX_MAGNITUDE;
  }

  static String formatNumber(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }
}
