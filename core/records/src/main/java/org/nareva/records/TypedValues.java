package org.nareva.records;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts the values of Parquet and JDBC to the cells that a CSV export would have. */
final class TypedValues {
  private TypedValues() {}

  static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case Double number when Double.isFinite(number) -> formatFloat(number);
      case Float number when Float.isFinite(number) -> formatFloat(number);
      case BigDecimal number -> number.toPlainString();
      case byte[] bytes -> new String(bytes, StandardCharsets.UTF_8);
      case List<?> items ->
          items.stream().map(TypedValues::formatValue).collect(Collectors.joining(" "));
      default -> value.toString();
    };
  }

  /** A data frame stores a column of integers in floating point if one is missing. */
  private static String formatFloat(Number number) {
    return new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
  }
}
