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
  /** Returns an extra cell's category, or its distinct codes; one empty text if it is missing. */
  public List<String> listExtraValues(int index, CodeSystem system, boolean isList) {
    CellEncoding encoding = CellEncoding.create(RecordSchema.LATEST_ENCODING, system);
    String cell = extraCells.get(index);
    try {
      List<String> values =
          isList ? encoding.splitCodes(cell) : List.of(encoding.normalizeCategory(cell));
      return values.isEmpty() ? List.of("") : values.stream().distinct().toList();
    } catch (InvalidCellException _) {
      return List.of("");
    }
  }
}
