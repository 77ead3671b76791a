package org.nareva.model;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The distinct features of some rows. Hashing loses their names, so an export needs them. */
public final class Vocabulary {
  private final SortedSet<Feature> features =
      new TreeSet<>(
          Comparator.comparing(Feature::column)
              .thenComparing(Feature::kind)
              .thenComparing(Feature::name));
  private final Map<String, SortedMap<String, Feature>> spellingsByColumn = new HashMap<>();

  private final RecordSchema schema;
  private final List<String> columns;

  public Vocabulary(RecordSchema schema) {
    this.schema = schema;
    columns = schema.listFeatureColumns();
  }

  public void addRow(CsvRow row) {
    for (int column = 0; column < row.featureCells().size(); column++) {
      String cell = row.featureCells().get(column);
      for (Feature feature : row.featuresByColumn().get(column)) {
        features.add(feature);
        if (feature.kind() == Feature.Kind.CATEGORY) {
          getSpellings(feature.column()).put(cell, feature);
        }
      }
      if (schema.codeLists().contains(columns.get(column))) {
        addCodes(columns.get(column), cell);
      }
    }
  }

  public SortedSet<Feature> getFeatures() {
    return features;
  }

  /** Returns a column's categories or codes by the exact text that the rows have for them. */
  public SortedMap<String, Feature> getSpellings(String column) {
    return spellingsByColumn.computeIfAbsent(column, _ -> new TreeMap<>());
  }

  private void addCodes(String column, String cell) {
    CellEncoding encoding =
        CellEncoding.create(schema.encoding(), schema.findCodeSystem(column).orElse(null));
    for (String spelling : CellEncodingV2.CODE_SEPARATORS.split(cell, -1)) {
      try {
        for (String code : encoding.splitCodes(spelling)) {
          getSpellings(column)
              .computeIfAbsent(spelling, _ -> Feature.create(column, Feature.Kind.CODE, code));
        }
      } catch (InvalidCellException e) {
        throw new IllegalStateException("a code of a valid cell is invalid", e);
      }
    }
  }
}
