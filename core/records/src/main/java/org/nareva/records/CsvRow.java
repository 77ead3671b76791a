package org.nareva.records;

import java.util.List;
import java.util.function.IntFunction;

/**
 * A valid row of a CSV file. Its record and features are reused for the next row.
 *
 * @param featureCells in the order of {@code featuresByColumn}
 * @param rawCells gives the same cells as the file has them, before its declaration applies
 * @param extraCells of the further columns that the reader asked for
 */
public record CsvRow(
    EncodedRecord record,
    List<List<Feature>> featuresByColumn,
    List<String> featureCells,
    IntFunction<String> rawCells,
    List<String> extraCells) {
  /** Returns an extra cell as a category of the latest encoding; empty if it is missing. */
  public String normalizeExtraCell(int index, CodeSystem system) {
    try {
      return CellEncoding.create(RecordSchema.LATEST_ENCODING, system)
          .normalizeCategory(extraCells.get(index));
    } catch (InvalidCellException _) {
      return "";
    }
  }
}
