package org.nareva.records;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts the values of Parquet and JDBC to the cells that a CSV export would have. */
final class TypedValues {
  private TypedValues() {}

  /** {@code value} is of a {@linkplain FieldType#isReadable readable} field. */
  static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case Double number when Double.isFinite(number) ->
          formatFloat(number, RoundedNumbers.DOUBLE_LIMIT);
      case Float number when Float.isFinite(number) ->
          formatFloat(number, RoundedNumbers.FLOAT_LIMIT);
      case BigDecimal number -> number.toPlainString();
      case byte[] bytes -> new String(bytes, StandardCharsets.UTF_8);
      case Object[] items -> formatValue(Arrays.asList(items));
      case List<?> items ->
          items.stream().map(TypedValues::formatValue).collect(Collectors.joining(" "));
      default -> value.toString();
    };
  }

  /**
   * A data frame stores a column of integers in floating point if one is missing. From {@code
   * limit} on, the text has an exponent, by which {@link RoundedNumbers} recognizes it.
   */
  private static String formatFloat(Number number, double limit) {
    BigDecimal decimal = new BigDecimal(number.toString()).stripTrailingZeros();
    if (Math.abs(number.doubleValue()) < limit) {
      return decimal.toPlainString();
    }
    int exponent = decimal.precision() - decimal.scale() - 1;
    return decimal.movePointLeft(exponent).stripTrailingZeros().toPlainString() + "E+" + exponent;
  }
}
