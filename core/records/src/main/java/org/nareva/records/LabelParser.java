package org.nareva.records;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Maps a label to its outcome. No weight depends on its spelling, so all encodings share this. */
final class LabelParser {
  private final Map<String, Boolean> outcomesByLabel = new HashMap<>();

  LabelParser(RecordSchema schema) {
    Set<String> positives = normalizeLabels(schema.positiveValues());
    Set<String> negatives = normalizeLabels(schema.negativeValues());
    positives.forEach(label -> outcomesByLabel.put(label, true));
    negatives.forEach(label -> outcomesByLabel.put(label, false));
    // A listed word is Boolean only beside its opposite: F against S may mean fatal.
    boolean isTruePositive = hasBoolean(positives, "1") && hasBoolean(negatives, "0");
    boolean isTrueNegative = hasBoolean(positives, "0") && hasBoolean(negatives, "1");
    if (isTruePositive != isTrueNegative) {
      outcomesByLabel.putIfAbsent("1", isTruePositive);
      outcomesByLabel.putIfAbsent("0", isTrueNegative);
    }
  }

  /** Returns the empty string for a missing value. A minus sign is a result, the opposite of +. */
  static String normalizeLabel(String cell) {
    boolean isMinus = CellText.removeFinalPeriod(CellText.normalize(cell)).equals("-");
    return isMinus ? "-" : CellEncodingV1.normalizeValue(cell);
  }

  static Set<String> normalizeLabels(List<String> values) {
    return values.stream()
        .map(LabelParser::normalizeLabel)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns whether {@code cell} is a positive label. */
  boolean parseLabel(String cell) throws InvalidCellException {
    String unwrapped = CellText.unwrapText(cell);
    for (String label :
        List.of(
            normalizeLabel(cell),
            normalizeLabel(unwrapped),
            CellEncodingV3.normalizeBoolean(CellEncodingV1.normalizeValue(unwrapped)))) {
      Boolean isPositive = outcomesByLabel.get(label);
      if (isPositive != null) {
        return isPositive;
      }
    }
    throw new InvalidCellException("the label is in neither positive_values nor negative_values");
  }

  private static boolean hasBoolean(Set<String> labels, String digit) {
    return labels.stream().map(CellEncodingV3::normalizeBoolean).anyMatch(digit::equals);
  }
}
