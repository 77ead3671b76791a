package org.nareva.cli.common;

import com.google.common.base.Strings;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.nareva.monitoring.EventLogs;
import org.nareva.site.ledger.BudgetStatus;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Formats tables, JSON and text from other nodes. */
public final class Output {
  private Output() {}

  public static void printJson(PrintWriter out, Object value) {
    out.println(
        JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .build()
            .writeValueAsString(value));
  }

  /** Prints rows of equal length in left-aligned columns. */
  public static void printTable(PrintWriter out, List<List<String>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(Strings.padEnd(row.get(column), widths[column] + 2, ' '));
      }
      out.println(toSingleLine(line.toString()).stripTrailing());
    }
  }

  /** Rounds up to three decimals, so that a printed spend or bound is never too low. */
  public static String formatEpsilon(double epsilon) {
    return formatNumber(
        BigDecimal.valueOf(epsilon).setScale(3, RoundingMode.CEILING).doubleValue());
  }

  public static String formatSpend(BudgetStatus budget) {
    return "epsilon %s of %s at delta %s"
        .formatted(
            formatEpsilon(budget.epsilonSpent()),
            formatNumber(budget.epsilonCap()),
            formatNumber(budget.delta()));
  }

  public static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }

  public static String toSingleLine(String text) {
    return EventLogs.toSingleLine(text);
  }
}
