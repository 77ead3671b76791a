package org.nareva.records;

import java.math.BigDecimal;

/**
 * One feature of a row.
 *
 * @param name the canonical category or code, a bin's sign and exponent, or a comparator; empty for
 *     any other kind
 * @param index of its weight; 0 if the model has only an intercept
 */
public record Feature(String column, Kind kind, String name, int index, float value) {
  public enum Kind {
    CATEGORY,
    CODE,
    LOGARITHM,
    BIN,
    COMPARATOR,
    MISSING_NUMBER,
    /** Its value is the knot's share in the interpolation. */
    KNOT,
    /** Its value is the number. */
    NUMBER
  }

  /** Returns the name of the half-octave bin of {@code number}. */
  public static String formatBinName(double number) {
    return (number < 0 ? "-" : "+") + Math.getExponent(number * number);
  }

  /** Returns the binary exponent of the squares of the numbers in this bin. */
  public int getBinExponent() {
    return Integer.parseInt(name.substring(1));
  }

  /** Returns this feature's coefficient in the log-odds. */
  public float getWeight(float[] weights) {
    return index == 0 ? 0 : weights[index];
  }

  /** Returns a label such as "ward = north" or "stay in [1, 1.4142135623730951)". */
  public String formatLabel() {
    if (kind == Kind.LOGARITHM) {
      return "log " + column;
    }
    if (name.isEmpty()) {
      return column + " missing";
    }
    return switch (kind) {
      case BIN -> column + formatBin();
      case COMPARATOR -> column + " " + name + " limit";
      case CODE -> column + " has " + name;
      default -> column + " = " + name;
    };
  }

  private String formatBin() {
    int exponent = getBinExponent();
    if (exponent < Double.MIN_EXPONENT) {
      return " = 0";
    }
    return name.startsWith("-")
        ? " in (-%s, -%s]".formatted(formatBound(exponent + 1), formatBound(exponent))
        : " in [%s, %s)".formatted(formatBound(exponent), formatBound(exponent + 1));
  }

  /** Formats the smallest double of a bin. A rounded bound would put 181 in [181, 256). */
  private static String formatBound(int exponent) {
    double bound = Math.scalb(exponent % 2 == 0 ? 1 : Math.sqrt(2), Math.floorDiv(exponent, 2));
    return BigDecimal.valueOf(bound).stripTrailingZeros().toPlainString();
  }
}
