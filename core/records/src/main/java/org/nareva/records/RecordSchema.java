package org.nareva.records;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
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
 * @param codeSystems by column, for any of {@code categorical}, {@code codeLists} and the subgroups
 * @param patientId the column that identifies a patient, which only training under the patient unit
 *     reads
 * @param encoding the version of the rules that map cells to features, which weights depend on
 */
public record RecordSchema(
    @JsonProperty("label") String label,
    @JsonProperty("positive_values") List<String> positiveValues,
    @JsonProperty("negative_values") List<String> negativeValues,
    @JsonProperty("categorical") List<String> categorical,
    @JsonProperty("numeric") List<String> numeric,
    @JsonProperty("code_lists") List<String> codeLists,
    @JsonProperty("code_systems") Map<String, CodeSystem> codeSystems,
    @JsonProperty("encoding") int encoding,
    @JsonProperty("patient_id") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable String patientId,
    @JsonProperty("evaluation") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable EvaluationSettings evaluation) {
  /** The encoding of format-1 rosters and models, which compares numeric codes by value. */
  public static final int FIRST_ENCODING = 1;

  public static final int LATEST_ENCODING = 5;

  public RecordSchema {
    positiveValues = List.copyOf(positiveValues);
    negativeValues = List.copyOf(negativeValues);
    categorical = List.copyOf(categorical);
    numeric = List.copyOf(numeric);
    codeLists = List.copyOf(codeLists);
    codeSystems = Collections.unmodifiableMap(new TreeMap<>(codeSystems));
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
    if (patientId != null
        && (patientId.isBlank() || names.contains(CellText.normalizeColumnName(patientId)))) {
      throw new IllegalArgumentException(
          "patient_id must name a column that is neither the label nor a feature");
    }
    // An own model's evaluation needs only the label.
    if (columns.size() == 1 && evaluation == null) {
      throw new IllegalArgumentException("categorical, numeric and code_lists are all empty");
    }
    if (positiveValues.isEmpty() || negativeValues.isEmpty()) {
      throw new IllegalArgumentException("positive_values and negative_values must not be empty");
    }
    Set<String> negatives = LabelParser.normalizeLabels(negativeValues);
    for (String value : positiveValues) {
      if (negatives.contains(LabelParser.normalizeLabel(value))) {
        throw new IllegalArgumentException(
            "\"" + value + "\" is in both positive_values and negative_values");
      }
    }
    if (encoding < FIRST_ENCODING || encoding > LATEST_ENCODING) {
      throw new IllegalArgumentException(
          "encoding must be 1 to %d, got %d".formatted(LATEST_ENCODING, encoding));
    }
    if (encoding == FIRST_ENCODING && !codeSystems.isEmpty()) {
      throw new IllegalArgumentException(
          "code_systems needs encoding 2, but this federation's model has encoding 1");
    }
    Set<String> undeclared = normalizeNames(categorical);
    undeclared.addAll(normalizeNames(codeLists));
    if (evaluation != null) {
      undeclared.addAll(normalizeNames(List.copyOf(evaluation.subgroups().keySet())));
    }
    for (String column : codeSystems.keySet()) {
      if (!undeclared.remove(CellText.normalizeColumnName(column))) {
        throw new IllegalArgumentException(
            "code_systems column \"%s\" is repeated, or is in neither categorical nor code_lists nor evaluation.subgroups"
                .formatted(column));
      }
    }
  }

  /** As {@link #fromJson}, with the latest encoding and no code systems. */
  public static RecordSchema create(
      String label,
      @Nullable List<String> positiveValues,
      @Nullable List<String> negativeValues,
      @Nullable List<String> categorical,
      @Nullable List<String> numeric,
      @Nullable List<String> codeLists) {
    return fromJson(
        label,
        positiveValues,
        negativeValues,
        categorical,
        numeric,
        codeLists,
        Map.of(),
        LATEST_ENCODING,
        /* patientId= */ null,
        /* evaluation= */ null);
  }

  /**
   * Creates a schema with defaults for null parameters: labels 1 and 0, no columns of that kind,
   * and the encoding of a format-1 roster, which states none.
   */
  @JsonCreator
  public static RecordSchema fromJson(
      @JsonProperty(value = "label", required = true) String label,
      @JsonProperty("positive_values") @Nullable List<String> positiveValues,
      @JsonProperty("negative_values") @Nullable List<String> negativeValues,
      @JsonProperty("categorical") @Nullable List<String> categorical,
      @JsonProperty("numeric") @Nullable List<String> numeric,
      @JsonProperty("code_lists") @Nullable List<String> codeLists,
      @JsonProperty("code_systems") @Nullable Map<String, CodeSystem> codeSystems,
      @JsonProperty("encoding") @Nullable Integer encoding,
      @JsonProperty("patient_id") @Nullable String patientId,
      @JsonProperty("evaluation") @Nullable EvaluationSettings evaluation) {
    return new RecordSchema(
        label,
        Objects.requireNonNullElse(positiveValues, List.of("1")),
        Objects.requireNonNullElse(negativeValues, List.of("0")),
        Objects.requireNonNullElse(categorical, List.of()),
        Objects.requireNonNullElse(numeric, List.of()),
        Objects.requireNonNullElse(codeLists, List.of()),
        Objects.requireNonNullElse(codeSystems, Map.of()),
        Objects.requireNonNullElse(encoding, FIRST_ENCODING),
        patientId,
        evaluation);
  }

  /**
   * Returns this label and patient id with {@code settings}, and with exactly the features of
   * {@code models}. If there is none, it keeps the numbers, which an own trainer got normalized.
   *
   * @throws IllegalArgumentException if two of them read one column in different ways
   */
  public RecordSchema selectFeatures(List<RecordSchema> models, EvaluationSettings settings) {
    Map<String, CodeSystem> systems = new TreeMap<>();
    for (String column : settings.subgroups().keySet()) {
      findCodeSystem(column)
          .ifPresent(system -> systems.put(CellText.normalizeColumnName(column), system));
    }
    for (RecordSchema model : models.reversed()) {
      for (String column : model.listFeatureColumns()) {
        model
            .findCodeSystem(column)
            .ifPresent(system -> systems.put(CellText.normalizeColumnName(column), system));
      }
    }
    // A subgroup's column stays a list even if no model reads it.
    List<String> lists = new ArrayList<>(mergeColumns(models, RecordSchema::codeLists));
    List<String> features = mergeColumns(models, RecordSchema::listFeatureColumns);
    settings.subgroups().keySet().stream()
        .filter(
            column ->
                isCodeList(column) && findUnlistedColumn(List.of(column), features).isPresent())
        .forEach(lists::add);
    var selected =
        new RecordSchema(
            label,
            positiveValues,
            negativeValues,
            mergeColumns(models, RecordSchema::categorical),
            models.isEmpty() ? numeric : mergeColumns(models, RecordSchema::numeric),
            lists,
            systems,
            encoding,
            patientId,
            settings);
    var matcher = new SubgroupMatcher(selected);
    matcher.requireValidPatterns();
    int overlapCount = matcher.countOverlaps();
    return overlapCount == 0
        ? selected
        : selected.withEvaluation(
            new EvaluationSettings(settings.heldOutFraction(), settings.subgroups(), overlapCount));
  }

  private static List<String> mergeColumns(
      List<RecordSchema> models, Function<RecordSchema, List<String>> kind) {
    Set<String> names = new HashSet<>();
    return models.stream()
        .flatMap(model -> kind.apply(model).stream())
        .filter(column -> names.add(CellText.normalizeColumnName(column)))
        .toList();
  }

  public RecordSchema withEvaluation(@Nullable EvaluationSettings settings) {
    return new RecordSchema(
        label,
        positiveValues,
        negativeValues,
        categorical,
        numeric,
        codeLists,
        codeSystems,
        encoding,
        patientId,
        settings);
  }

  /** Returns this schema for the table of a snapshot that has only held-out patients. */
  RecordSchema forHeldOutTable() {
    return new RecordSchema(
        label,
        positiveValues,
        negativeValues,
        categorical,
        numeric,
        codeLists,
        codeSystems,
        encoding,
        Snapshot.PATIENT_COLUMN,
        new EvaluationSettings(1, listSubgroups()));
  }

  /** Returns whether no row affects how another row's cells are read. */
  public boolean hasIndependentRows() {
    return encoding >= 3;
  }

  /**
   * Returns whether NA in a list is missing, a superscript is an exponent, and a column that merges
   * two values is an error.
   */
  boolean hasEncoding4Rules() {
    return encoding >= 4;
  }

  Map<String, List<String>> listSubgroups() {
    return evaluation == null ? Map.of() : evaluation.subgroups();
  }

  public List<String> listFeatureColumns() {
    return Stream.of(categorical, numeric, codeLists).flatMap(List::stream).toList();
  }

  /** Returns the label, the features and the subgroups' columns. */
  public List<String> listColumns() {
    return Stream.of(List.of(label), listFeatureColumns(), listSubgroups().keySet())
        .flatMap(Collection::stream)
        .toList();
  }

  /** Returns one of {@code columns} that no name in {@code listed} denotes. */
  public static Optional<String> findUnlistedColumn(List<String> columns, List<String> listed) {
    Set<String> names = normalizeNames(listed);
    return columns.stream()
        .filter(column -> !names.contains(CellText.normalizeColumnName(column)))
        .findFirst();
  }

  /** Returns the index of each numeric column's weight in a model of {@code dimension}. */
  public List<Integer> computeNumericIndices(int dimension) {
    return numeric.stream()
        .map(column -> EncodedRecord.computeIndex(RowEncoder.hashColumn(column), dimension))
        .toList();
  }

  public boolean isCodeList(String column) {
    return findUnlistedColumn(List.of(column), codeLists).isEmpty();
  }

  public Optional<CodeSystem> findCodeSystem(String column) {
    return Optional.ofNullable(normalizeCodeSystems().get(CellText.normalizeColumnName(column)));
  }

  /** Describes the first key that gives other labels or features than in {@code expected}. */
  public Optional<String> findDifference(RecordSchema expected) {
    Map<String, Object> expectedValues = expected.normalizeValues();
    return normalizeValues().entrySet().stream()
        .filter(entry -> !entry.getValue().equals(expectedValues.get(entry.getKey())))
        .map(
            entry ->
                "its records.%s is %s, expected %s"
                    .formatted(
                        entry.getKey(), entry.getValue(), expectedValues.get(entry.getKey())))
        .findFirst();
  }

  public boolean hasSameLabel(RecordSchema other) {
    return Stream.of("label", "positive_values", "negative_values")
        .allMatch(
            key -> Objects.equals(normalizeValues().get(key), other.normalizeValues().get(key)));
  }

  private Map<String, Object> normalizeValues() {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("label", CellText.normalizeColumnName(label));
    values.put("positive_values", LabelParser.normalizeLabels(positiveValues));
    values.put("negative_values", LabelParser.normalizeLabels(negativeValues));
    values.put("categorical", normalizeNames(categorical));
    values.put("numeric", normalizeNames(numeric));
    values.put("code_lists", normalizeNames(codeLists));
    values.put("encoding", encoding);
    values.put("code_systems", normalizeCodeSystems());
    return values;
  }

  private Map<String, CodeSystem> normalizeCodeSystems() {
    Map<String, CodeSystem> systems = new TreeMap<>();
    codeSystems.forEach((name, system) -> systems.put(CellText.normalizeColumnName(name), system));
    return systems;
  }

  private static Set<String> normalizeNames(List<String> columns) {
    return columns.stream()
        .map(CellText::normalizeColumnName)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
