package org.nareva.model;

import static org.nareva.model.FeatureHash.combine;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.nareva.model.NumberParser.Measurement;
import org.nareva.model.SkippedRow.Kind;

/** Converts the rows of one table to hashed features. Not thread-safe. */
final class RowEncoder {
  /** Counts each cached cell and each of its features. */
  private static final int MAX_CACHE_SIZE = 200_000;

  private static final int MAX_CACHED_CELL_LENGTH = 32;

  private record Feature(long hash, float value) {}

  private final CsvTable table;
  private final NumberParser numbers;
  private final RecordSchema schema;
  private final List<String> columns;
  private final int firstNumeric;
  private final int firstCodeList;
  private final long[] columnHashes;
  private final List<CellEncoding> encodings;
  private final Set<String> positiveValues;
  private final Set<String> negativeValues;

  /** By column. Most cells repeat an earlier one, and normalizing them costs more than parsing. */
  private final List<Map<String, List<Feature>>> featuresByCell = new ArrayList<>();

  private final Map<String, Boolean> labelsByCell = new HashMap<>();
  private int cacheSize;

  RowEncoder(CsvTable table, RecordSchema schema) {
    this.table = table;
    this.schema = schema;
    columns = schema.listFeatureColumns();
    firstNumeric = schema.categorical().size();
    firstCodeList = firstNumeric + schema.numeric().size();
    numbers = new NumberParser(table, firstNumeric, firstCodeList);
    columnHashes = columns.stream().mapToLong(RowEncoder::hashColumn).toArray();
    encodings =
        columns.stream().map(column -> CellEncoding.createForColumn(schema, column)).toList();
    positiveValues = CellEncodingV1.normalizeValues(schema.positiveValues());
    negativeValues = CellEncodingV1.normalizeValues(schema.negativeValues());
    while (featuresByCell.size() < columnHashes.length) {
      featuresByCell.add(new HashMap<>());
    }
  }

  /** Fills {@code record}, or returns why the row has none. */
  Optional<SkippedRow> encodeRow(long line, String[] cells, EncodedRecord record)
      throws IOException {
    record.reset(line);
    for (int column = 0; column < columnHashes.length; column++) {
      try {
        for (Feature feature : getFeatures(cells[column], column)) {
          record.addFeature(feature.hash(), feature.value());
        }
      } catch (InvalidCellException e) {
        return Optional.of(e.createSkippedRow(line, Kind.INVALID, columns.get(column)));
      }
    }
    if (cells.length > columnHashes.length) {
      try {
        record.setPositive(parseLabel(cells[columnHashes.length]));
      } catch (InvalidCellException e) {
        return Optional.of(e.createSkippedRow(line, Kind.INVALID_LABEL, schema.label()));
      }
    }
    return Optional.empty();
  }

  private boolean parseLabel(String cell) throws InvalidCellException {
    Boolean positive = labelsByCell.get(cell);
    if (positive == null) {
      String label = CellEncodingV1.normalizeValue(cell);
      positive = positiveValues.contains(label);
      if (!positive && !negativeValues.contains(label)) {
        throw new InvalidCellException(
            "the label is in neither positive_values nor negative_values");
      }
      cacheCell(labelsByCell, cell, positive, 0);
    }
    return positive;
  }

  private <T> void cacheCell(Map<String, T> cache, String cell, T value, int featureCount) {
    if (cacheSize < MAX_CACHE_SIZE && cell.length() <= MAX_CACHED_CELL_LENGTH) {
      cache.put(cell, value);
      cacheSize += 1 + featureCount;
    }
  }

  private List<Feature> getFeatures(String cell, int column)
      throws IOException, InvalidCellException {
    List<Feature> features = featuresByCell.get(column).get(cell);
    if (features == null) {
      if (column < firstNumeric) {
        features = List.of(encodeCategory(encodings.get(column).normalizeCategory(cell), column));
      } else if (column < firstCodeList) {
        features = encodeNumber(cell, column);
      } else {
        features = encodeCodes(cell, column);
      }
      cacheCell(featuresByCell.get(column), cell, features, features.size());
    }
    return features;
  }

  /** Returns the prefix of a column's categories, and the feature of its logarithm. */
  static long hashColumn(String column) {
    return combine(0, CellText.normalizeColumnName(column));
  }

  private Feature encodeCategory(String category, int column) {
    return new Feature(combine(columnHashes[column], category), 1);
  }

  /**
   * Encodes the signed logarithm of the number, and its half-octave bin as a category. Neither
   * needs statistics of the records, which sites could not share. The comparator of a censored
   * number is a further category.
   */
  private List<Feature> encodeNumber(String cell, int column)
      throws IOException, InvalidCellException {
    Measurement measurement = numbers.parseCell(cell).orElse(null);
    if (measurement == null) {
      return List.of(encodeCategory("", column));
    }
    double value = measurement.value();
    Feature logarithm =
        new Feature(
            columnHashes[column], (float) Math.copySign(StrictMath.log1p(Math.abs(value)), value));
    Feature bin = encodeCategory((value < 0 ? "-" : "+") + Math.getExponent(value * value), column);
    return measurement.comparator().isEmpty()
        ? List.of(logarithm, bin)
        : List.of(logarithm, bin, encodeCategory(measurement.comparator(), column));
  }

  private List<Feature> encodeCodes(String cell, int column) throws InvalidCellException {
    if (table.getSeparator() != ','
        && CellEncodingV2.CODE_WITH_DECIMAL_COMMA.matcher(CellText.normalize(cell)).matches()) {
      throw new InvalidCellException(
          "a cell such as 250,01 may be one code or two; write a code with a point, and put a"
              + " space between codes");
    }
    return encodings.get(column).splitCodes(cell).stream()
        .distinct()
        .map(code -> encodeCategory(code, column))
        .toList();
  }
}
