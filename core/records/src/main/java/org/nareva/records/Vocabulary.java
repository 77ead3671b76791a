package org.nareva.records;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The distinct features of some rows. Hashing loses their names, so an export needs them. */
public final class Vocabulary {
  /** The characters that normalization turns into spaces, and so into separators. */
  private static final Pattern OTHER_SPACE = Pattern.compile("[\\h\\p{Cc}\\p{Cf}]");

  private final SortedSet<Feature> features =
      new TreeSet<>(
          Comparator.comparing(Feature::column)
              .thenComparing(Feature::kind)
              .thenComparing(Feature::name));
  private final Map<String, SortedMap<String, Feature>> spellingsByColumn = new HashMap<>();

  /** By column and item: for the cells that have only that item, whether each is missing. */
  private final Map<String, Map<String, Set<Boolean>>> singleItemResults = new HashMap<>();

  /** By column: the items of the missing cells that have several, such as "not coded". */
  private final Map<String, Set<String>> missingPhraseItems = new HashMap<>();

  private final RecordSchema schema;
  private final FeatureMap featureMap;
  private final List<String> columns;

  public Vocabulary(RecordSchema schema, FeatureMap featureMap) {
    this.featureMap = featureMap;
    this.schema = schema;
    columns = schema.listFeatureColumns();
  }

  public void addRow(CsvRow row) {
    for (int column = 0; column < row.featureCells().size(); column++) {
      String cell = row.featureCells().get(column);
      for (Feature feature : row.featuresByColumn().get(column)) {
        if (feature.kind() != Feature.Kind.KNOT) {
          features.add(feature);
        }
        if (feature.kind() == Feature.Kind.CATEGORY) {
          getSpellings(feature.column()).put(row.rawCells().apply(column), feature);
        }
      }
      if (schema.codeLists().contains(columns.get(column))) {
        addCodes(
            columns.get(column),
            row.rawCells().apply(column),
            cell.isEmpty(),
            row.featuresByColumn().get(column));
      }
    }
  }

  /** Has no knots, since {@link FeatureMap} lists them. */
  public SortedSet<Feature> getFeatures() {
    return features;
  }

  /** Returns a column's categories or codes by the exact text that the rows have for them. */
  public SortedMap<String, Feature> getSpellings(String column) {
    return spellingsByColumn.computeIfAbsent(column, _ -> new TreeMap<>());
  }

  public boolean hasComparator(String column) {
    return features.stream()
        .anyMatch(each -> each.kind() == Feature.Kind.COMPARATOR && each.column().equals(column));
  }

  /**
   * Returns the spellings of codes that are a missing value as the only item of a list: a declared
   * one, and NA under encodings 2 and 3 unless the rows have it only with a separator or in
   * brackets.
   *
   * @throws IllegalArgumentException if a cell's items do not determine its features
   */
  public List<String> listSingleMissingValues(String column) {
    if (!schema.codeLists().contains(column)) {
      return List.of();
    }
    List<String> missingValues = new ArrayList<>();
    for (String spelling : getSpellings(column).keySet()) {
      Set<Boolean> results =
          singleItemResults.getOrDefault(column, Map.of()).getOrDefault(spelling, Set.of());
      if (results.size() > 1
          || missingPhraseItems.getOrDefault(column, Set.of()).contains(spelling)) {
        throw new IllegalArgumentException(
            "column \"%1$s\" has both %2$s in a missing value, and a list such as \"%2$s;\" or [%2$s] in which it is a code; they would be the same input, so replace the missing values by empty cells"
                .formatted(column, spelling));
      }
      if (results.isEmpty() ? isCodeOnlyInAList(column, spelling) : results.contains(true)) {
        missingValues.add(spelling);
      }
    }
    return missingValues;
  }

  /** Adds the spellings of {@code cellFeatures}, and none that scoring the cell would ignore. */
  private void addCodes(String column, String cell, boolean isMissing, List<Feature> cellFeatures) {
    Pattern separators =
        schema.encoding() == RecordSchema.FIRST_ENCODING
            ? CellEncodingV1.CODE_SEPARATORS
            : CellEncodingV2.CODE_SEPARATORS;
    Set<Feature> expected = Set.copyOf(cellFeatures);
    List<String> items =
        separators
            .splitAsStream(OTHER_SPACE.matcher(cell).replaceAll(" "))
            .filter(item -> !item.isEmpty())
            .toList();
    for (String spelling : isMissing ? List.<String>of() : items) {
      // Before encoding 4, NA is a code in a list and a missing value alone.
      for (String code : splitCodes(column, spelling + ";")) {
        Feature feature = featureMap.createFeature(column, Feature.Kind.CODE, code);
        if (expected.contains(feature)) {
          getSpellings(column).putIfAbsent(spelling, feature);
        }
      }
    }
    if (cellFeatures.size() == 1) {
      getSpellings(column).putIfAbsent(cell, cellFeatures.getFirst());
    }
    if (items.size() == 1) {
      singleItemResults
          .computeIfAbsent(column, _ -> new HashMap<>())
          .computeIfAbsent(items.getFirst(), _ -> new HashSet<>())
          .add(cellFeatures.isEmpty());
    } else if (isMissing) {
      missingPhraseItems.computeIfAbsent(column, _ -> new HashSet<>()).addAll(items);
    }
  }

  private boolean isCodeOnlyInAList(String column, String spelling) {
    return splitCodes(column, spelling).isEmpty() && !splitCodes(column, spelling + ";").isEmpty();
  }

  private List<String> splitCodes(String column, String text) {
    try {
      return CellEncoding.create(schema.encoding(), schema.findCodeSystem(column).orElse(null))
          .splitCodes(text);
    } catch (InvalidCellException e) {
      throw new IllegalStateException("a code of a valid cell is invalid", e);
    }
  }
}
