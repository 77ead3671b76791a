package org.nareva.records;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.nareva.records.CsvScanner.Row;

/**
 * Distinguishes a row that ends with a separator from one with shifted cells and an empty last
 * cell. Both have one empty field more than the header, so the evidence is a label or a number that
 * is valid only without the shift.
 */
final class TrailingSeparators {
  private static final int MAX_FIRST_CELL_COUNT = 10_000;

  private final CsvHeader header;
  private final LabelParser labelParser;
  private final int labelField;
  private final Set<Integer> numericFields;

  /** The last used field. An earlier one cannot show a shift that starts after it. */
  private final int minEvidenceField;

  /** {@code labelField} is -1 if rows need no valid label. */
  TrailingSeparators(
      CsvHeader header,
      LabelParser labelParser,
      int labelField,
      Set<Integer> numericFields,
      Set<Integer> usedFields) {
    this.header = header;
    this.labelParser = labelParser;
    this.labelField = labelField;
    this.numericFields = numericFields;
    minEvidenceField = usedFields.stream().reduce(0, Math::max);
  }

  /** Decides from all rows of a file, which the patient unit must not do. Not thread-safe. */
  final class FileEvidence {
    private boolean hasUnterminatedRow;
    private long rowCount;
    private long alignedRowCount;

    // An empty field after the label may be the missing label of a row with a row name.
    private final Set<Long> firstCellHashes = new HashSet<>();
    private boolean hasRepeatedFirstCell;
    private long rowNameExclusionCount;

    /** Takes a row that is neither incomplete nor an annotation. */
    void addRow(Row row) {
      List<String> fields = row.fields();
      hasUnterminatedRow |= header.matchesFieldCount(fields.size()) || !fields.getLast().isBlank();
      if (!header.hasTrailingSeparator(row)) {
        return;
      }
      rowCount++;
      alignedRowCount +=
          hasAlignedLabel(fields) || hasAlignedNumber(fields, minEvidenceField) ? 1 : 0;
      boolean hasNextCell = labelField >= 0 && !fields.get(labelField + 1).isBlank();
      rowNameExclusionCount += hasNextCell || hasAlignedNumber(fields, /* minField= */ 0) ? 1 : 0;
      if (firstCellHashes.size() < MAX_FIRST_CELL_COUNT) {
        // Row names are unique.
        hasRepeatedFirstCell |= !firstCellHashes.add(FeatureHash.combine(0, fields.getFirst()));
      }
    }

    boolean isAligned() {
      return !hasUnterminatedRow
          && 2 * alignedRowCount > rowCount
          && (hasRepeatedFirstCell || 2 * rowNameExclusionCount > rowCount);
    }
  }

  private boolean hasAlignedLabel(List<String> fields) {
    return labelField >= minEvidenceField
        && labelParser.isLabel(fields.get(labelField))
        && !labelParser.isLabel(fields.get(labelField + 1));
  }

  private boolean hasAlignedNumber(List<String> fields, int minField) {
    return numericFields.stream()
        .filter(field -> field >= minField)
        .anyMatch(field -> isNumber(fields.get(field)) && !isNumber(fields.get(field + 1)));
  }

  /** A missing value counts as a number. */
  private static boolean isNumber(String cell) {
    try {
      NumberParser.parseCell(
          NumberParser.rewritePowerOfTen(cell),
          text -> Optional.of(NumberNotation.fromDecimalSeparator(text)));
      return true;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (InvalidCellException _) {
      return false;
    }
  }
}
