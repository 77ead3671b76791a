package org.nareva.cli.common;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.Flushable;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.regex.Pattern;

/** Writes CSV rows whose text a spreadsheet cannot take as a formula. */
public final class CsvOutput implements Flushable {
  private static final Pattern FORMULA = Pattern.compile("\\s*+[=+@-]");
  private static final Pattern NEGATIVE_NUMBER = Pattern.compile("-[\\d.]++(?:E-?\\d++)?");

  private final CsvWriter writer;

  public CsvOutput(Writer output) {
    writer = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(output);
  }

  public void writeRow(List<String> cells) {
    writer.writeRecord(cells.stream().map(CsvOutput::escapeFormula).toList());
  }

  @Override
  public void flush() throws IOException {
    writer.flush();
  }

  private static String escapeFormula(String cell) {
    return FORMULA.matcher(cell).lookingAt() && !NEGATIVE_NUMBER.matcher(cell).matches()
        ? "'" + cell
        : cell;
  }
}
