package org.nareva.records;

import static org.nareva.records.FeatureHash.combine;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.nareva.records.SkippedRow.Kind;

/**
 * Converts the cells of a {@link RecordTable} to features. A row's result depends on that row only.
 * Not thread-safe.
 */
public final class RowEncoder {
  /** Counts each cached cell and each of its features. */
  private static final int MAX_CACHE_SIZE = 200_000;

  private static final int MAX_CACHED_CELL_LENGTH = 32;

  private final boolean hasLabel;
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
  RowEncoder(RecordSchema schema, boolean hasLabel, FeatureMap featureMap, CsvSummary summary) {
    this.featureMap = featureMap;
    this.summary = summary;
    this.hasLabel = hasLabel;
    this.schema = schema;
    columns = schema.listFeatureColumns();
    firstNumeric = schema.categorical().size();
    firstCodeList = firstNumeric + schema.numeric().size();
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
    if (hasLabel) {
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

  private List<Feature> getFeatures(String[] cells, int column) throws InvalidCellException {
    String cell = cells[column];
    List<Feature> features = featuresByCell.get(column).get(cell);
    if (features != null) {
      return features;
    }
    if (column >= firstNumeric && column < firstCodeList) {
      features = encodeNumber(cell, column);
    } else {
      features = encodeText(cell, column);
      spellingCheckers
          .computeIfAbsent(columns.get(column), name -> new SpellingChecker(schema, name, summary))
          .checkCell(currentLine, cell);
    }
    cacheCell(featuresByCell.get(column), cell, features, features.size());
    return features;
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
  private List<Feature> encodeNumber(String cell, int column) {
    double number = cell.isEmpty() ? Double.NaN : NumberColumns.parseCanonical(cell);
    String comparator = NumberColumns.getComparator(cell);
    List<Feature> features = featureMap.encodeNumber(columns.get(column), ranks[column], number);
    if (comparator.isEmpty()) {
      return features;
    }
    List<Feature> extended = new ArrayList<>(features);
    extended.add(createFeature(Feature.Kind.COMPARATOR, comparator, column));
    return extended;
  }

  private List<Feature> encodeCodes(String cell, int column) throws InvalidCellException {
    return encodings.get(column).splitCodes(cell).stream()
        .distinct()
        .map(code -> createFeature(Feature.Kind.CODE, code, column))
        .toList();
  }
}
