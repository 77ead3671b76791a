package org.nareva.records;

import static org.nareva.records.FeatureHash.combine;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.records.NumberParser.Measurement;
import org.nareva.records.SkippedRow.Kind;

/**
 * Converts the rows of one table to hashed features. From encoding 3, a row's result depends on
 * that row and the header only. Not thread-safe.
 */
public final class RowEncoder {
  /** Counts each cached cell and each of its features. */
  private static final int MAX_CACHE_SIZE = 200_000;

  private static final int MAX_CACHED_CELL_LENGTH = 32;

  private static final String FRACTION_WARNING =
      "a number such as 1,234 or 1.234 is read as a decimal fraction, which the other rows do not"
          + " confirm; export without thousands separators, and with one decimal separator";
  private static final String CONFLICT_ERROR =
      "a number such as 1,234 or 1.234 is ambiguous, because other rows have another decimal"
          + " separator; export without thousands separators, and with one decimal separator";

  private final CsvTable table;
  private final MajorityNotation majorityNotation;
  private final CsvSummary summary;
  private final RecordSchema schema;
  private final FeatureMap featureMap;
  private final int[] ranks;
  private final List<String> columns;
  private final int firstNumeric;
  private final int firstCodeList;
  private final long[] columnHashes;
  private final List<CellEncoding> encodings;
  private final LabelParser labelParser;
  private final Map<String, SpellingChecker> spellingCheckers = new HashMap<>();

  /** By column. Most cells repeat an earlier one, and normalizing them costs more than parsing. */
  private final List<Map<String, List<Feature>>> featuresByCell = new ArrayList<>();

  private final Map<String, Boolean> labelsByCell = new HashMap<>();
  private final List<List<Feature>> rowFeatures = new ArrayList<>();
  private int cacheSize;
  private long currentLine;

  /** {@code summary} receives the warnings about cells that are valid. */
  RowEncoder(CsvTable table, RecordSchema schema, FeatureMap featureMap, CsvSummary summary) {
    this.featureMap = featureMap;
    this.summary = summary;
    this.table = table;
    this.schema = schema;
    columns = schema.listFeatureColumns();
    firstNumeric = schema.categorical().size();
    firstCodeList = firstNumeric + schema.numeric().size();
    majorityNotation = new MajorityNotation(table, firstNumeric, firstCodeList);
    columnHashes = columns.stream().mapToLong(RowEncoder::hashColumn).toArray();
    ranks = columns.stream().mapToInt(featureMap::getRank).toArray();
    encodings =
        columns.stream()
            .map(
                column ->
                    CellEncoding.create(
                        schema.encoding(), schema.findCodeSystem(column).orElse(null)))
            .toList();
    labelParser = new LabelParser(schema);
    while (featuresByCell.size() < columnHashes.length) {
      featuresByCell.add(new HashMap<>());
    }
  }

  /** Fills {@code record}, or returns why the row has none. */
  Optional<SkippedRow> encodeRow(long line, String[] cells, EncodedRecord record)
      throws IOException {
    record.reset(line);
    currentLine = line;
    rowFeatures.clear();
    for (int column = 0; column < columnHashes.length; column++) {
      try {
        rowFeatures.add(getFeatures(cells, column));
        for (Feature feature : rowFeatures.getLast()) {
          record.addIndexedFeature(feature.index(), feature.value());
        }
      } catch (InvalidCellException e) {
        return Optional.of(e.createSkippedRow(line, Kind.INVALID, columns.get(column)));
      }
    }
    if (table.hasLabel()) {
      try {
        record.setPositive(parseLabel(cells[columnHashes.length]));
      } catch (InvalidCellException e) {
        return Optional.of(e.createSkippedRow(line, Kind.INVALID_LABEL, schema.label()));
      }
    }
    return Optional.empty();
  }

  /** Returns each column's features in the last encoded row. The next row reuses the list. */
  List<List<Feature>> getRowFeatures() {
    return rowFeatures;
  }

  private boolean parseLabel(String cell) throws InvalidCellException {
    Boolean positive = labelsByCell.get(cell);
    if (positive == null) {
      positive = labelParser.parseLabel(cell);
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

  private List<Feature> getFeatures(String[] cells, int column)
      throws IOException, InvalidCellException {
    String cell = cells[column];
    List<Feature> features = featuresByCell.get(column).get(cell);
    if (features != null) {
      return features;
    }
    if (column >= firstNumeric && column < firstCodeList) {
      String number = schema.hasEncoding4Rules() ? NumberParser.rewritePowerOfTen(cell) : cell;
      Measurement measurement =
          NumberParser.parseCell(number, text -> findNotation(text, cells, column)).orElse(null);
      features = encodeNumber(measurement, column);
      if (measurement != null && measurement.isAmbiguous() && schema.hasIndependentRows()) {
        return features; // It depends on this row's other cells, so it must not be cached.
      }
    } else {
      features = encodeText(cell, column);
      spellingCheckers
          .computeIfAbsent(columns.get(column), name -> new SpellingChecker(schema, name, summary))
          .checkCell(currentLine, cell);
    }
    cacheCell(featuresByCell.get(column), cell, features, features.size());
    return features;
  }

  /**
   * Never reads 1.234 as 1234. From encoding 3, the other rows can only raise a warning or reject
   * the file.
   */
  private Optional<NumberNotation> findNotation(String text, String[] cells, int column)
      throws IOException {
    NumberNotation decimal = NumberNotation.fromDecimalSeparator(text);
    Optional<NumberNotation> majority = majorityNotation.findNotation(text);
    boolean isThousandsLikely = majority.isPresent() && majority.get() != decimal;
    if (!schema.hasIndependentRows()) {
      return isThousandsLikely ? Optional.empty() : majority;
    }
    if (!listRowNotations(cells).equals(Set.of(decimal))) {
      return Optional.empty();
    }
    if (isThousandsLikely) {
      summary.addError(currentLine, columns.get(column), CONFLICT_ERROR);
    } else if (majority.isEmpty()) {
      summary.addWarning(currentLine, columns.get(column), FRACTION_WARNING);
    }
    return Optional.of(decimal);
  }

  /** Returns the notations that a row's numbers and the field separator indicate. */
  private Set<NumberNotation> listRowNotations(String[] cells) {
    Set<NumberNotation> notations =
        NumberNotation.findNotations(Arrays.asList(cells).subList(firstNumeric, firstCodeList));
    if (table.getSeparator() == ';') {
      notations.add(NumberNotation.DECIMAL_COMMA);
    } else if (table.getSeparator() == ',' || notations.isEmpty()) {
      notations.add(NumberNotation.DECIMAL_POINT);
    }
    return notations;
  }

  private List<Feature> encodeText(String cell, int column) throws InvalidCellException {
    return column < firstNumeric
        ? List.of(
            createFeature(
                Feature.Kind.CATEGORY, encodings.get(column).normalizeCategory(cell), column))
        : encodeCodes(cell, column);
  }

  /** Returns the prefix of a column's categories, and the feature of its logarithm. */
  public static long hashColumn(String column) {
    return combine(0, CellText.normalizeColumnName(column));
  }

  private Feature createFeature(Feature.Kind kind, String name, int column) {
    return featureMap.createFeature(columns.get(column), columnHashes[column], kind, name);
  }

  /** The comparator of a censored number is a further category. */
  private List<Feature> encodeNumber(@Nullable Measurement measurement, int column) {
    double number = measurement == null ? Double.NaN : measurement.value();
    List<Feature> features = featureMap.encodeNumber(columns.get(column), ranks[column], number);
    if (measurement == null || measurement.comparator().isEmpty()) {
      return features;
    }
    List<Feature> extended = new ArrayList<>(features);
    extended.add(createFeature(Feature.Kind.COMPARATOR, measurement.comparator(), column));
    return extended;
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
        .map(code -> createFeature(Feature.Kind.CODE, code, column))
        .toList();
  }
}
