package org.nareva.model.statistics;

import static org.nareva.model.statistics.Checks.require;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.model.analysis.Analysis;
import org.nareva.model.analysis.NoisedTotal;
import org.nareva.records.CodeSystem;
import org.nareva.records.EncodedRecord;
import org.nareva.records.QueryColumns;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.InvalidTypeIdException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The statistics of a cohort, by group. The vector has each group's counters in turn. Each
 * statistic has an equal part of a row's squared norm of at most 1, so one whose row can add to
 * several bins or groups is scaled down by the root of their number.
 */
public final class CohortQuery implements Analysis {
  /** A shorter release would spread a large site's sum less, and need a coarser, noisier grid. */
  public static final int DIMENSION = (1 << 15) - 1;

  private static final int MAX_STATISTIC_COUNT = 16;
  private static final int MAX_ROW_COUNT = 2000;
  private static final int MAX_PATIENT_RECORDS = 100;
  private static final List<Integer> FORECAST_SIZES = List.of(1000, 10_000, 100_000);

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  /**
   * The keys of a query's file.
   *
   * @param overlappingBins set by {@link #prepareRequest}. Without it, a row is in its first bin
   *     only, on which the results of queries from release 0.5 depend.
   */
  record Parameters(
      @Nullable Integer maxRecords,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Condition> where,
      @Nullable Partition groupBy,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Statistic> statistics,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, CodeSystem> codeSystems,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> codeLists,
      @Nullable Boolean overlappingBins) {}

  /** A query's reader of rows. Not thread-safe. */
  public record Reader(QueryColumns columns, BiPredicate<String[], EncodedRecord> encoder) {}

  private final Parameters parameters;
  private final boolean isByPatient;
  private final int maxRecords;
  private final List<String> groups;
  private final int groupLength;
  private final List<String> columns;
  private final int groupMatchCount;

  /** By statistic: the most bins of one group that a row adds to. */
  private final int[] matchCounts;

  private CohortQuery(Parameters parameters, boolean isByPatient) {
    this.parameters = parameters;
    this.isByPatient = isByPatient;
    List<Statistic> statistics = parameters.statistics();
    require(
        !statistics.isEmpty() && statistics.size() <= MAX_STATISTIC_COUNT,
        "a query needs 1 to " + MAX_STATISTIC_COUNT + " [[statistics]] tables");
    require(
        isByPatient || parameters.maxRecords() != null,
        "max_records is required under the hospital unit: the most records of the cohort that one site counts as");
    maxRecords = Objects.requireNonNullElse(parameters.maxRecords(), 1);
    require(
        maxRecords >= 1 && (!isByPatient || maxRecords <= MAX_PATIENT_RECORDS),
        "max_records must be at least 1, and under the patient unit at most "
            + MAX_PATIENT_RECORDS);
    groups = parameters.groupBy() == null ? List.of("all") : parameters.groupBy().listBins();
    groupLength = statistics.stream().mapToInt(Statistic::countCounters).sum();
    long rowCount =
        groups.size() * statistics.stream().mapToLong(each -> each.listLabels().size()).sum();
    require(
        rowCount <= MAX_ROW_COUNT && (long) groups.size() * groupLength <= DIMENSION,
        "the limits are %s results and %s counters; use fewer groups or bins, or a larger step"
            .formatted(MAX_ROW_COUNT, DIMENSION));
    boolean overlaps = Boolean.TRUE.equals(parameters.overlappingBins());
    QueryColumns table = createColumns();
    groupMatchCount =
        overlaps && parameters.groupBy() != null ? parameters.groupBy().countMaxMatches(table) : 1;
    matchCounts =
        statistics.stream().mapToInt(each -> overlaps ? each.countMaxMatches(table) : 1).toArray();
    columns = createReader().columns().listNames();
    // A site finds the header and the separator by the columns.
    require(
        isByPatient || !columns.isEmpty(), "under the hospital unit, a query must name a column");
  }

  /**
   * Parses untrusted {@code parameters}, for the patient unit or else the hospital unit.
   *
   * @throws IllegalArgumentException with the key that is invalid
   */
  public static CohortQuery parse(JsonNode parameters, boolean isByPatient) {
    require(!containsNull(parameters), "a query's values must not be null");
    try {
      return new CohortQuery(JSON.treeToValue(parameters, Parameters.class), isByPatient);
    } catch (JacksonException e) {
      String key =
          e.getPath().stream()
              .map(
                  part ->
                      part.getIndex() >= 0
                          ? "[" + part.getIndex() + "]"
                          : "." + part.getPropertyName())
              .collect(Collectors.joining());
      throw new IllegalArgumentException(key.replaceFirst("^\\.", "") + ": " + describeError(e), e);
    }
  }

  /**
   * Returns the parameters of a new query's task.
   *
   * @throws IllegalArgumentException as {@link #parse}, and for a value that would not select the
   *     rows that it names
   */
  public static ObjectNode prepareRequest(ObjectNode parameters, boolean isByPatient) {
    ObjectNode overlapping = parameters.deepCopy().put("overlapping_bins", true);
    CohortQuery query = parse(overlapping, isByPatient);
    List<String> problems = query.createReader().columns().listProblems();
    require(problems.isEmpty(), String.join("; ", problems));
    // Any other query keeps its text, and so the id of its stored result.
    return query.groupMatchCount > 1
            || Arrays.stream(query.matchCounts).anyMatch(count -> count > 1)
        ? overlapping
        : parameters;
  }

  private static boolean containsNull(JsonNode node) {
    return node.isNull() || node.valueStream().anyMatch(CohortQuery::containsNull);
  }

  private static String describeError(JacksonException error) {
    return switch (error) {
      case UnrecognizedPropertyException _ -> "unknown key";
      case InvalidTypeIdException _ ->
          "type must be count, mean, proportion, histogram or quantiles";
      default ->
          error.getCause() instanceof IllegalArgumentException cause
              ? String.valueOf(cause.getMessage())
              : error.getOriginalMessage();
    };
  }

  /** Returns whether a patient, and not a site, is what {@link #getMaxRecords} bounds. */
  public boolean isByPatient() {
    return isByPatient;
  }

  int getMaxRecords() {
    return maxRecords;
  }

  /** A record's feature i + 1 is coordinate i. The encoder returns false outside the cohort. */
  public Reader createReader() {
    QueryColumns table = createColumns();
    Predicate<String[]> cohort =
        parameters.where().stream()
            .map(condition -> condition.createTest(table))
            .reduce(_ -> true, Predicate::and);
    Function<String[], List<Integer>> groupReader =
        parameters.groupBy() == null
            ? _ -> List.of(0)
            : parameters.groupBy().createReader(table, groupMatchCount);
    List<Statistic.Encoder> encoders =
        IntStream.range(0, matchCounts.length)
            .mapToObj(
                position ->
                    parameters
                        .statistics()
                        .get(position)
                        .createEncoder(table, matchCounts[position]))
            .toList();
    int[] lengths = parameters.statistics().stream().mapToInt(Statistic::countCounters).toArray();
    return new Reader(
        table,
        (cells, record) -> {
          if (!cohort.test(cells)) {
            return false;
          }
          for (int group : groupReader.apply(cells)) {
            int nextIndex = 1 + groupLength * group;
            for (int position = 0; position < lengths.length; position++) {
              int start = nextIndex;
              double scale = getScale(position);
              encoders
                  .get(position)
                  .encodeRow(
                      cells,
                      (index, value) ->
                          record.addIndexedFeature(start + index, (float) (value / scale)));
              nextIndex += lengths[position];
            }
          }
          return true;
        });
  }

  private QueryColumns createColumns() {
    return new QueryColumns(parameters.codeSystems(), parameters.codeLists());
  }

  /** Returns the divisor of the counters of the statistic at {@code position}. */
  private double getScale(int position) {
    return Math.sqrt((double) groupMatchCount * matchCounts[position]);
  }

  /** Returns the count that one clip norm stands for. */
  double getCountsPerNorm() {
    return maxRecords * Math.sqrt(parameters.statistics().size());
  }

  @Override
  public int getLength() {
    return groups.size() * groupLength;
  }

  @Override
  public List<String> listColumns() {
    return columns;
  }

  @Override
  public List<List<String>> forecastIntervals(double deviation) {
    List<List<String>> rows = new ArrayList<>();
    List<String> header = new ArrayList<>(List.of("STATISTIC"));
    FORECAST_SIZES.forEach(size -> header.add("GROUP OF " + size));
    rows.add(header);
    for (int position = 0; position < matchCounts.length; position++) {
      Statistic statistic = parameters.statistics().get(position);
      double countDeviation = deviation * getCountsPerNorm() * getScale(position);
      List<String> row = new ArrayList<>(List.of(statistic.formatName()));
      FORECAST_SIZES.forEach(size -> row.add(statistic.forecastMargin(countDeviation, size)));
      rows.add(row);
    }
    return rows;
  }

  @Override
  public ObjectNode estimateResult(NoisedTotal total) {
    ObjectNode result = JSON.createObjectNode();
    ArrayNode rows = result.putArray("rows");
    double[] counts =
        Arrays.stream(total.values()).map(each -> each * getCountsPerNorm()).toArray();
    double deviation = total.deviation() * getCountsPerNorm();
    int offset = 0;
    for (int position = 0; position < matchCounts.length; position++) {
      Statistic statistic = parameters.statistics().get(position);
      double scale = getScale(position);
      List<String> labels = statistic.listLabels();
      int length = statistic.countCounters();
      for (int group = 0; group < groups.size(); group++) {
        int start = group * groupLength + offset;
        List<Interval> intervals =
            statistic.estimateIntervals(
                Arrays.stream(counts, start, start + length).map(count -> count * scale).toArray(),
                deviation * scale);
        for (int index = 0; index < labels.size(); index++) {
          rows.addObject()
              .put("statistic", labels.get(index))
              .put("group", groups.get(group))
              .put("estimate", intervals.get(index).estimate())
              .put("lower", intervals.get(index).lower())
              .put("upper", intervals.get(index).upper());
        }
      }
      offset += length;
    }
    listNotes().forEach(result.putArray("notes")::add);
    if (Boolean.TRUE.equals(parameters.overlappingBins())) {
      result
          .withArrayProperty("notes")
          .add("A record counts in every bin and group that it matches.");
    }
    return result;
  }

  private List<String> listNotes() {
    String cohort =
        parameters.where().stream().map(Condition::formatTest).collect(Collectors.joining("; "));
    return List.of(
        "Cohort: " + (cohort.isEmpty() ? "all records" : "records with " + cohort) + ".",
        isByPatient && maxRecords == 1
            ? "Figures are of patients: each counts once, divided equally among their records in the cohort."
            : "Figures are of records: a %s with more than %s in the cohort counts as %s."
                .formatted(isByPatient ? "patient" : "site", maxRecords, maxRecords),
        "The intervals cover the privacy noise, not sampling.");
  }
}
