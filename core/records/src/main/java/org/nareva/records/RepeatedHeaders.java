package org.nareva.records;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Recognizes the header of a further export in a file. Each decision uses one row and the first
 * header.
 */
final class RepeatedHeaders {
  private final List<String> headerNames;
  private final Set<String> nameSet;
  private final char separator;
  private final LabelParser labelParser;
  private final int labelField;
  private final Set<Integer> typedFields;
  private final Set<Integer> identifierFields;

  /**
   * {@code labelField} is -1 if the header has no label. {@code typedFields} are numbers and
   * declared ids, whose own name cannot be a value.
   */
  RepeatedHeaders(
      CsvHeader header,
      LabelParser labelParser,
      int labelField,
      Set<Integer> typedFields,
      Set<Integer> identifierFields) {
    headerNames = header.normalizeNames();
    nameSet = collectNames(headerNames);
    separator = header.separator();
    this.labelParser = labelParser;
    this.labelField = labelField;
    this.typedFields = new HashSet<>(typedFields);
    if (labelField >= 0 && !labelParser.isLabel(header.row().fields().get(labelField))) {
      this.typedFields.add(labelField);
    }
    this.identifierFields = identifierFields;
  }

  /** Returns the normalized names in {@code rowFields}, unless they can be a record. */
  Optional<List<String>> parseHeader(List<String> rowFields) {
    List<String> fields = unquoteAfterByteOrderMark(rowFields);
    for (String field : fields) {
      if (AnnotationDetector.isNumber(field)
          && !nameSet.contains(CellText.normalizeColumnName(field))) {
        return Optional.empty();
      }
    }
    List<String> names = fields.stream().map(CellText::normalizeColumnName).toList();
    return hasSameNames(names) || resemblesHeader(fields, names)
        ? Optional.of(names)
        : Optional.empty();
  }

  /** Returns the names that follow a row's last cell, if its export had no final line break. */
  Optional<List<String>> parseAppendedHeader(List<String> fields) {
    if (fields.size() <= headerNames.size()) {
      return Optional.empty();
    }
    List<String> names = new ArrayList<>();
    fields.stream()
        .skip(headerNames.size() - 1L)
        .forEach(field -> names.add(CellText.normalizeColumnName(field.replace("\"", ""))));
    String joinedCell = names.getFirst();
    names.set(
        0,
        nameSet.stream()
            .filter(joinedCell::endsWith)
            .max(Comparator.comparingInt(String::length))
            .orElse(""));
    return names.containsAll(nameSet) ? Optional.of(names) : Optional.empty();
  }

  /** Returns whether the first cell that is not blank is a column's name, as in a legend. */
  boolean startsWithName(List<String> fields) {
    return fields.stream()
        .filter(field -> !field.isBlank())
        .limit(1)
        .map(CellText::normalizeColumnName)
        .anyMatch(nameSet::contains);
  }

  boolean hasSameNames(List<String> names) {
    return collectNames(names).equals(nameSet);
  }

  /** Returns whether a name of the first header has another index in {@code names}. */
  boolean hasMovedName(List<String> names) {
    return IntStream.range(0, names.size())
        .anyMatch(index -> nameSet.contains(names.get(index)) && !keepsName(names, index));
  }

  boolean keepsName(List<String> names, int index) {
    return index < Math.min(names.size(), headerNames.size())
        && names.get(index).equals(headerNames.get(index));
  }

  /** A category can be its column's name, as in smoker or non-smoker, so that is no evidence. */
  private boolean resemblesHeader(List<String> fields, List<String> names) {
    int nameCount = 0;
    int matchCount = 0;
    for (int index = 0; index < names.size(); index++) {
      if (!names.get(index).isEmpty()) {
        if (!keepsName(names, index) && isRecordValue(fields.get(index), index)) {
          return false;
        }
        nameCount++;
        matchCount += nameSet.contains(names.get(index)) ? 1 : 0;
      }
    }
    return typedFields.stream().anyMatch(index -> keepsName(names, index))
        || (matchCount > 1
            && 2 * matchCount > nameCount
            && collectNames(names).size() == nameCount
            && (hasMovedName(names)
                || identifierFields.stream().anyMatch(index -> keepsName(names, index))));
  }

  private boolean isRecordValue(String field, int index) {
    return !nameSet.contains(CellText.normalizeColumnName(field))
        && (AnnotationDetector.isPlaceholder(field)
            || (index == labelField && labelParser.isLabel(field))
            || (identifierFields.contains(index) && field.chars().anyMatch(Character::isDigit)));
  }

  /** After a byte order mark, the scanner takes quotes for text, and splits a name between them. */
  private List<String> unquoteAfterByteOrderMark(List<String> fields) {
    if (fields.isEmpty() || !fields.getFirst().startsWith("\uFEFF\"")) {
      return fields;
    }
    int end = 1;
    while (end < fields.size() && !fields.get(end - 1).endsWith("\"")) {
      end++;
    }
    List<String> result = new ArrayList<>(fields.subList(end, fields.size()));
    result.addFirst(
        String.join(String.valueOf(separator), fields.subList(0, end)).replace("\"", ""));
    return result;
  }

  /** Omits the empty name of a row number or a trailing separator. */
  private static Set<String> collectNames(List<String> names) {
    Set<String> result = new HashSet<>(names);
    result.remove("");
    return result;
  }
}
