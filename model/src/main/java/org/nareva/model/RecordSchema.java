package org.nareva.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a site's CSV file. Other columns are ignored.
 *
 * @param label the outcome column
 * @param positiveValues labels that mean a readmission
 * @param negativeValues labels that mean none; a label in neither list is an error
 * @param categorical columns with one category in a cell
 * @param numeric columns with a number in a cell
 * @param codeLists columns with any number of codes in a cell
 */
public record RecordSchema(
    @JsonProperty("label") String label,
    @JsonProperty("positive_values") List<String> positiveValues,
    @JsonProperty("negative_values") List<String> negativeValues,
    @JsonProperty("categorical") List<String> categorical,
    @JsonProperty("numeric") List<String> numeric,
    @JsonProperty("code_lists") List<String> codeLists) {

  public RecordSchema {
    positiveValues = List.copyOf(positiveValues);
    negativeValues = List.copyOf(negativeValues);
    categorical = List.copyOf(categorical);
    numeric = List.copyOf(numeric);
    codeLists = List.copyOf(codeLists);
    List<String> columns =
        Stream.of(List.of(label), categorical, numeric, codeLists).flatMap(List::stream).toList();
    Set<String> names = new HashSet<>();
    for (String column : columns) {
      String name = CellText.normalizeColumnName(column);
      if (name.isEmpty()) {
        throw new IllegalArgumentException("label and other column names must not be empty");
      }
      if (!names.add(name)) {
        throw new IllegalArgumentException("column \"" + column + "\" is listed more than once");
      }
    }
    if (columns.size() == 1) {
      throw new IllegalArgumentException("categorical, numeric and code_lists are all empty");
    }
    if (positiveValues.isEmpty() || negativeValues.isEmpty()) {
      throw new IllegalArgumentException("positive_values and negative_values must not be empty");
    }
    Set<String> negatives = CellText.normalizeCategories(negativeValues);
    for (String value : positiveValues) {
      if (negatives.contains(CellText.normalizeCategory(value))) {
        throw new IllegalArgumentException(
            "\"" + value + "\" is in both positive_values and negative_values");
      }
    }
  }

  /** Creates a schema with defaults for null lists: labels 1 and 0, and no columns of that kind. */
  @JsonCreator
  public static RecordSchema create(
      @JsonProperty(value = "label", required = true) String label,
      @JsonProperty("positive_values") @Nullable List<String> positiveValues,
      @JsonProperty("negative_values") @Nullable List<String> negativeValues,
      @JsonProperty("categorical") @Nullable List<String> categorical,
      @JsonProperty("numeric") @Nullable List<String> numeric,
      @JsonProperty("code_lists") @Nullable List<String> codeLists) {
    return new RecordSchema(
        label,
        Objects.requireNonNullElse(positiveValues, List.of("1")),
        Objects.requireNonNullElse(negativeValues, List.of("0")),
        Objects.requireNonNullElse(categorical, List.of()),
        Objects.requireNonNullElse(numeric, List.of()),
        Objects.requireNonNullElse(codeLists, List.of()));
  }
}
