package org.nareva.model;

import static org.nareva.model.FeatureHash.combine;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Converts the rows of one table to hashed features. Not thread-safe. */
final class RowEncoder {
  private static final Pattern CODE_SEPARATORS = Pattern.compile("[\\s,;|]+");
  private static final Pattern CODE_WITH_DECIMAL_COMMA = Pattern.compile("\\d++,\\d{1,2}");
  private static final int MAX_CACHED_CELL_COUNT = 100_000;
  private static final int MAX_CACHED_CELL_LENGTH = 32;

  private record Feature(long hash, float value) {}

  private final CsvTable table;
  private final NumberParser numbers;
  private final int firstNumeric;
  private final int firstCodeList;
  private final long[] columnHashes;
  private final Set<String> positiveValues;
  private final Set<String> negativeValues;

  /** By column. Most cells repeat an earlier one, and normalizing them costs more than parsing. */
  private final List<Map<String, List<Feature>>> featuresByCell = new ArrayList<>();

  private final Map<String, Boolean> labelsByCell = new HashMap<>();
  private int cachedCellCount;

  /** The table's columns must be {@link #getFeatureColumns}, optionally followed by the label. */
  RowEncoder(CsvTable table, RecordSchema schema) {
    this.table = table;
    firstNumeric = schema.categorical().size();
    firstCodeList = firstNumeric + schema.numeric().size();
    numbers = new NumberParser(table, firstNumeric, firstCodeList);
    columnHashes =
        getFeatureColumns(schema).stream()
            .mapToLong(column -> combine(0, CellText.normalizeColumnName(column)))
            .toArray();
    positiveValues = CellText.normalizeCategories(schema.positiveValues());
    negativeValues = CellText.normalizeCategories(schema.negativeValues());
    while (featuresByCell.size() < columnHashes.length) {
      featuresByCell.add(new HashMap<>());
    }
  }

  static List<String> getFeatureColumns(RecordSchema schema) {
    return Stream.of(schema.categorical(), schema.numeric(), schema.codeLists())
        .flatMap(List::stream)
        .toList();
  }

  void encodeRow(long line, String[] cells, EncodedRecord record) throws IOException {
    record.reset(line);
    for (int column = 0; column < columnHashes.length; column++) {
      for (Feature feature : getFeatures(cells[column], line, column)) {
        record.addFeature(feature.hash(), feature.value());
      }
    }
    if (cells.length > columnHashes.length) {
      record.setPositive(parseLabel(cells[columnHashes.length], line));
    }
  }

  private boolean parseLabel(String cell, long line) throws IOException {
    Boolean positive = labelsByCell.get(cell);
    if (positive == null) {
      String label = CellText.normalizeCategory(cell);
      positive = positiveValues.contains(label);
      if (!positive && !negativeValues.contains(label)) {
        throw table.createError(
            line,
            columnHashes.length,
            "the label is in neither positive_values nor negative_values");
      }
      cacheCell(labelsByCell, cell, positive);
    }
    return positive;
  }

  private <T> void cacheCell(Map<String, T> cache, String cell, T value) {
    if (cachedCellCount < MAX_CACHED_CELL_COUNT && cell.length() <= MAX_CACHED_CELL_LENGTH) {
      cache.put(cell, value);
      cachedCellCount++;
    }
  }

  private List<Feature> getFeatures(String cell, long line, int column) throws IOException {
    List<Feature> features = featuresByCell.get(column).get(cell);
    if (features == null) {
      if (column < firstNumeric) {
        features = List.of(encodeCategory(CellText.normalizeCategory(cell), column));
      } else if (column < firstCodeList) {
        features = encodeNumber(CellText.normalize(cell), line, column);
      } else {
        features = encodeCodes(CellText.normalize(cell), line, column);
      }
      cacheCell(featuresByCell.get(column), cell, features);
    }
    return features;
  }

  private Feature encodeCategory(String category, int column) {
    return new Feature(combine(columnHashes[column], category), 1);
  }

  /**
   * Encodes the signed logarithm of the number, and its half-octave bin as a category. Neither
   * needs statistics of the records, which sites could not share.
   */
  private List<Feature> encodeNumber(String text, long line, int column) throws IOException {
    if (CellText.isMissing(text)) {
      return List.of(encodeCategory("", column));
    }
    double value = numbers.parseNumber(text, line, column);
    int halfOctave = Math.getExponent(value * value);
    return List.of(
        new Feature(
            columnHashes[column], (float) Math.copySign(StrictMath.log1p(Math.abs(value)), value)),
        encodeCategory((value < 0 ? "-" : "+") + halfOctave, column));
  }

  private List<Feature> encodeCodes(String text, long line, int column) throws IOException {
    if (table.getSeparator() != ',' && CODE_WITH_DECIMAL_COMMA.matcher(text).matches()) {
      throw table.createError(
          line,
          column,
          "a cell such as 250,01 may be one code or two; write a code with a point, and put a"
              + " space between codes");
    }
    return CODE_SEPARATORS
        .splitAsStream(text)
        .map(CellText::normalizeCategory)
        .filter(code -> !code.isEmpty())
        .distinct()
        .map(code -> encodeCategory(code, column))
        .toList();
  }
}
