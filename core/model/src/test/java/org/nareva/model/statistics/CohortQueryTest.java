package org.nareva.model.statistics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.model.analysis.NoisedTotal;
import org.nareva.records.Declaration;
import org.nareva.records.EncodedRecord;
import org.nareva.records.ReadMode;
import org.nareva.records.RecordsInput;
import org.nareva.records.Snapshot;
import org.nareva.records.TableImport;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class CohortQueryTest {
  private static final List<String> ROWS =
      List.of(
          "1,F,70,38.9;E11",
          "2,m,50,250.01",
          "001,F,80,",
          "3,,old,0389",
          "4,X,200,389",
          "1,M,NA,25000");

  private static final String ALL_STATISTICS =
      """
      'statistics': [{'type': 'count'}, {'type': 'mean', 'column': 'age', 'min': 0, 'max': 100},
        {'type': 'proportion', 'column': 'sex', 'values': 'F'},
        {'type': 'histogram', 'column': 'age', 'edges': [50, 80]},
        {'type': 'quantiles', 'column': 'age', 'min': 0, 'max': 100, 'probabilities': [0.1, 0.5]}]
      """;

  @TempDir Path directory;

  @Test
  void statisticsOfRecordsAreExactWithoutNoise() throws IOException {
    assertThat(computeEstimates("'max_records': 3, " + ALL_STATISTICS, true))
        .containsEntry("count", 6.0)
        .hasEntrySatisfying(
            "mean of age in [0, 100]", mean -> assertThat(mean).isCloseTo(75, within(1e-4)))
        .hasEntrySatisfying(
            "proportion with sex = F", mean -> assertThat(mean).isCloseTo(1.0 / 3, within(1e-6)))
        .containsEntry("count with age < 50", 0.0)
        .containsEntry("count with 50 <= age < 80", 2.0)
        .containsEntry("count with age >= 80", 2.0)
        .containsEntry("count with age missing", 2.0)
        .containsEntry("0.1 quantile of age, in steps of 1", 50.0);
  }

  @Test
  void patientOrSiteCountsAsAtMostMaxRecords() throws IOException {
    assertThat(computeEstimates(ALL_STATISTICS, true))
        .containsEntry("count", 4.0)
        .hasEntrySatisfying(
            "proportion with sex = F", mean -> assertThat(mean).isCloseTo(1.0 / 6, within(1e-6)));
    assertThat(computeEstimates("'max_records': 2, " + ALL_STATISTICS, true))
        .containsEntry("count", 5.0);
    assertThat(computeEstimates("'max_records': 4, " + ALL_STATISTICS, false))
        .containsEntry("count", 4.0);
    assertThat(computeEstimates("'max_records': 9, " + ALL_STATISTICS, false))
        .containsEntry("count", 6.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'column': 'Codes', 'values': '038.9'} | 2",
        "{'column': 'codes', 'values': ['38*']} | 1",
        "{'column': 'codes', 'values': ['38.9*']} | 2",
        "{'column': 'codes', 'values': ['38.*']} | 2",
        "{'column': 'sex', 'values': ['?', 'X']} | 2",
        "{'column': 'codes', 'values': 'NA', 'exclude': true} | 5",
        "{'column': 'codes', 'values': ['250.0*', 'e11']} | 3",
        "{'column': 'codes', 'values': '*', 'exclude': true} | 1",
        "{'column': 'age', 'min': 50, 'max': 70} | 2",
        "{'column': 'age', 'min': 50}, {'column': 'sex', 'values': ['M', 'X']} | 2"
      })
  void cohortHasTheRowsThatPassEveryCondition(String conditions, double expectedCount)
      throws IOException {
    String keys =
        """
        'max_records': 9, 'code_lists': ['codes'], 'code_systems': {'codes': 'icd9'},
        'statistics': [{'type': 'count'}], 'where': [%s]
        """
            .formatted(conditions);

    assertThat(computeEstimates(keys, true)).containsEntry("count", expectedCount);
    assertThat(computeEstimates(keys, false)).containsEntry("count", expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "ndc, 0002-8215*, 0002-8215-01, 0002-7510-01",
    "ndc, 0002-*, 00002821501, 00020-1234-01",
    "ndc, 50090-123-*, 50090-0123-01, 50090-1230-01",
    "icd9_procedure, 0.6*, 0066, 06.6",
    "icd9, V4.*, V4.5, 4.5",
    "icd10, E11.-*, E119, E12.9",
    "integer, 007*, 71, 17"
  })
  void prefixIsSpelledLikeItsCodes(String system, String prefix, String code, String otherCode)
      throws IOException {
    String keys =
        "'code_systems': {'codes': '%s'}, 'statistics': {'type': 'count'}, 'where': {'column': 'codes', 'values': '%s'}"
            .formatted(system, prefix);

    assertThat(
            computeEstimates(
                keys, true, List.of("1,F,1," + code, "2,F,1," + code, "3,F,1," + otherCode)))
        .containsEntry("count", 2.0);
  }

  @ParameterizedTest
  @CsvSource({"codes, E11 I50.1, I50*", "other, E11.9, E11.9"})
  void rowCountsInEveryBinAndGroupThatItMatches(String lists, String cell, String second)
      throws IOException {
    String partition = "'column': 'codes', 'values': ['E11*', '%s']".formatted(second);
    String keys =
        "'code_lists': '%s', 'group_by': {%s}, 'statistics': [{'type': 'count'}, {'type': 'histogram', %s}]"
            .formatted(lists, partition, partition);
    List<String> rows = List.of("1,F,1," + cell, "2,F,1,E11", "3,F,1,J44");

    Map<String, Double> estimates = computeEstimates(keys, true, rows);

    Map.of(
            "count: codes = E11*",
            2.0,
            "count: codes = " + second,
            1.0,
            "count: codes other",
            1.0,
            "count with codes = E11*: codes = E11*",
            2.0,
            "count with codes = %1$s: codes = %1$s".formatted(second),
            1.0)
        .forEach(
            (name, count) ->
                assertThat(estimates.get(name)).as(name).isCloseTo(count, within(1e-5)));
    // A stored query's result is derived again from its total.
    assertThat(Arrays.stream(computeSum(parseQuery(keys, true), rows)).sum())
        .isCloseTo(3 * Math.sqrt(2), within(1e-5));
  }

  @Test
  void rowInEveryBinAndGroupHasNormOneWithoutClipping() {
    String partition = "'column': 'codes', 'values': ['1', '2*', '21']";
    CohortQuery query =
        prepareQuery(
            "'code_lists': 'codes', 'group_by': {%1$s}, 'statistics': {'type': 'histogram', %1$s}"
                .formatted(partition),
            true);
    var record = new EncodedRecord(0);

    assertThat(query.createReader().encoder().test(new String[] {"1 21"}, record)).isTrue();

    assertThat(
            IntStream.range(0, record.getFeatureCount())
                .mapToDouble(index -> Math.pow(record.getValue(index), 2))
                .sum())
        .isCloseTo(1, within(1e-6));
  }

  @Test
  void limitSelectsOnlyARangeThatContainsAllItsValues() throws IOException {
    String keys =
        """
        'statistics': [{'type': 'histogram', 'column': 'age', 'edges': [0, 0.01, 60]},
          {'type': 'proportion', 'column': 'age', 'max': 60},
          {'type': 'proportion', 'column': 'age', 'min': 60}]
        """;
    List<String> rows = List.of("1,F,<0.01,", "2,F,>60,", "3,F,60+,", "4,F,60,", "5,F,<5,");

    assertThat(computeEstimates(keys, true, rows))
        .containsEntry("count with 0 <= age < 0.01", 1.0)
        .containsEntry("count with 0.01 <= age < 60", 0.0)
        .containsEntry("count with age >= 60", 3.0)
        .containsEntry("count with age missing", 1.0)
        .hasEntrySatisfying(
            "proportion with age <= 60", share -> assertThat(share).isCloseTo(0.6, within(1e-6)))
        .hasEntrySatisfying(
            "proportion with 60 <= age", share -> assertThat(share).isCloseTo(0.6, within(1e-6)));
  }

  @ParameterizedTest
  @CsvSource({
    "?, has its own bin",
    "0002*, is ambiguous",
    "50090-123*, is ambiguous",
    "1 2, several codes"
  })
  void newQueryIsRefusedIfAValueWouldSelectOtherRows(String value, String expected) {
    String keys =
        "'code_lists': 'codes', 'code_systems': {'codes': 'ndc'}, 'statistics': {'type': 'histogram', 'column': 'codes', 'values': '%s'}"
            .formatted(value);

    assertThatThrownBy(() -> computeEstimates(keys, true))
        .hasMessageContainingAll("codes", expected);
    assertThat(parseQuery(keys, true).getLength()).isEqualTo(3);
  }

  @Test
  void everyRowIsInOneGroup() throws IOException {
    String keys =
        "'max_records': 9, 'group_by': {'column': 'sex', 'values': ['F', 'M']}, 'statistics': [{'type': 'count'}]";

    for (boolean isByPatient : List.of(true, false)) {
      assertThat(computeEstimates(keys, isByPatient))
          .isEqualTo(
              Map.of(
                  "count: sex = F", 2.0,
                  "count: sex = M", 2.0,
                  "count: sex other", 1.0,
                  "count: sex missing", 1.0));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void patientWithAnyRowsChangesTheSumByAtMostOneNorm(int seed) throws IOException {
    var random = new Random(seed);
    double maxDistance = 0;
    for (int rowCount : new int[] {1, 2, 7, 150, 9000}) {
      String keys =
          "'max_records': %d, 'code_lists': ['codes'], 'group_by': {'column': 'codes', 'values': ['1', '2*']}, %s"
              .formatted(seed, ALL_STATISTICS);
      CohortQuery query = parseQuery(keys, true);
      List<String> rows = new ArrayList<>();
      IntStream.range(0, 40).forEach(index -> rows.add(drawRow(random, "" + (10 + index % 25))));
      double[] before = computeSum(query, rows);
      // Equal rows add up to the largest norm.
      boolean areEqual = rowCount == 150 || random.nextBoolean();
      for (int count = 0; count < rowCount; count++) {
        String id = List.of("7", "007", " 7", "7.0").get(count % 4);
        rows.add(areEqual ? id + ",F,100,1" : drawRow(random, id));
      }
      Collections.shuffle(rows, random);
      double[] after = computeSum(query, rows);

      double distance =
          Math.sqrt(
              IntStream.range(0, after.length)
                  .mapToDouble(index -> Math.pow(after[index] - before[index], 2))
                  .sum());
      assertThat(distance).as("%d rows", rowCount).isLessThan(1 + 1e-6);
      maxDistance = Math.max(maxDistance, distance);
    }
    assertThat(maxDistance).isGreaterThan(1 - 1e-6);
  }

  /** The noise of a count is about 1%, 11% and 110% of the cohort's size. */
  @ParameterizedTest
  @ValueSource(doubles = {2, 20, 200})
  void intervalsCoverTheExactValues(double deviation) throws IOException {
    var random = new Random(1);
    CohortQuery query = parseQuery(ALL_STATISTICS, true);
    List<String> rows =
        IntStream.rangeClosed(1, 401)
            .mapToObj(
                id ->
                    "%d,%s,%s,".formatted(id, id % 9 == 0 ? "F" : "M", random.nextGaussian(70, 20)))
            .toList();
    double[] sum = computeSum(query, rows);
    JsonNode exact = query.estimateResult(new NoisedTotal(sum, 1e-9, 8)).get("rows");
    int trialCount = 4000;
    int[] coveredCounts = new int[exact.size()];

    for (int trial = 0; trial < trialCount; trial++) {
      double[] noised =
          Arrays.stream(sum).map(each -> random.nextGaussian(each, deviation)).toArray();
      JsonNode result = query.estimateResult(new NoisedTotal(noised, deviation, 8)).get("rows");
      for (int index = 0; index < coveredCounts.length; index++) {
        double value = exact.get(index).get("estimate").asDouble();
        double lower = result.get(index).get("lower").asDouble();
        double upper = result.get(index).get("upper").asDouble();
        assertThat(result.get(index).get("estimate").asDouble(lower)).isBetween(lower, upper);
        coveredCounts[index] += lower <= value && value <= upper ? 1 : 0;
      }
    }

    // 3 standard errors are 0.01.
    for (int count : coveredCounts) {
      assertThat((double) count / trialCount).isGreaterThan(0.94);
    }
    if (deviation == 2) {
      assertThat(Arrays.stream(coveredCounts, 0, 3).max().orElseThrow())
          .as("the count, mean and proportion are not too wide")
          .isLessThan((int) (0.975 * trialCount));
    }
  }

  @Test
  void emptyCohortHasNoMeanOrQuantile() {
    CohortQuery query = parseQuery(ALL_STATISTICS, true);

    JsonNode rows =
        query.estimateResult(new NoisedTotal(new double[query.getLength()], 5, 8)).get("rows");

    assertThat(rows.valueStream().filter(row -> row.get("estimate").isNull())).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "| 1 to 16",
        "null | must not be null",
        "{'type': 'median'} | statistics[0]: type must be",
        "{'type': 'count'}, {'type': 'count', 'column': 'a'} | statistics[1].column: unknown key",
        "{'type': 'mean', 'column': 'a', 'min': 0} | 'max'",
        "{'type': 'mean', 'column': 'a', 'min': 1, 'max': 1} | min must be below max",
        "{'type': 'mean', 'column': 'a', 'min': 0, 'max': 'Infinity'} | min must be below max",
        "{'type': 'mean', 'column': 'nareva_patient', 'min': 0, 'max': 1} | not a column name",
        "{'type': 'proportion', 'column': 'a'} | give either",
        "{'type': 'histogram', 'column': 'a', 'edges': [2, 1]} | ascending",
        "{'type': 'quantiles', 'column': 'a', 'min': 0, 'max': 1, 'step': 0} | step must",
        "{'type': 'quantiles', 'column': 'a', 'min': 0, 'max': 1, 'probabilities': 50} | below 1",
        "{'type': 'histogram', 'column': 'a', 'edges': 1}, {'type': 'histogram', 'column': 'A', 'values': 1} | both a number"
      })
  void invalidStatisticIsRefused(String statistics, String expectedMessage) {
    String keys = "'statistics': [" + (statistics == null ? "" : statistics) + "]";

    assertThatThrownBy(() -> parseQuery(keys, true))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void queryCannotNameOrReadThePatientId() {
    assertThatThrownBy(() -> parseQuery("'patient_id': 'visit', " + ALL_STATISTICS, true))
        .hasMessage("patient_id: unknown key");
    assertThatThrownBy(
            () -> computeEstimates("'where': {'column': 'ID', 'min': 1}, " + ALL_STATISTICS, true))
        .hasMessageContaining("cannot read the patient id");
  }

  private static String drawRow(Random random, String id) {
    List<String> cells = List.of("", "F", "1", "1 2 21", "-1e300", "100", "<5", "\"", "age", "0");
    return id
        + IntStream.range(0, 3)
            .mapToObj(_ -> "," + cells.get(random.nextInt(cells.size())))
            .reduce("", String::concat);
  }

  private static CohortQuery parseQuery(String keys, boolean isByPatient) {
    return CohortQuery.parse(readKeys(keys), isByPatient);
  }

  private static ObjectNode readKeys(String keys) {
    return (ObjectNode) JsonMapper.shared().readTree("{" + keys.replace('\'', '"') + "}");
  }

  private static CohortQuery prepareQuery(String keys, boolean isByPatient) {
    return CohortQuery.parse(CohortQuery.prepareRequest(readKeys(keys), isByPatient), isByPatient);
  }

  private Map<String, Double> computeEstimates(String keys, boolean isByPatient)
      throws IOException {
    return computeEstimates(keys, isByPatient, ROWS);
  }

  private Map<String, Double> computeEstimates(String keys, boolean isByPatient, List<String> rows)
      throws IOException {
    CohortQuery query = prepareQuery(keys, isByPatient);
    Map<String, Double> estimates = new LinkedHashMap<>();
    for (JsonNode row :
        query.estimateResult(new NoisedTotal(computeSum(query, rows), 1e-9, 8)).get("rows")) {
      String group = row.get("group").asString();
      estimates.put(
          row.get("statistic").asString() + (group.equals("all") ? "" : ": " + group),
          row.get("estimate").asDouble(Double.NaN));
    }
    return estimates;
  }

  private double[] computeSum(CohortQuery query, List<String> rows) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("export.csv"), "id,sex,age,codes\n" + String.join("\n", rows));
    Snapshot snapshot =
        TableImport.importTable(
                new RecordsInput.File(file),
                Declaration.NONE,
                new TableImport.Target.Query(
                    query.createReader().columns(), query.isByPatient() ? "id" : null),
                ReadMode.UNATTENDED,
                Files.createTempDirectory(directory, "snapshot"),
                _ -> {})
            .snapshot();
    double[] values = new double[query.getLength()];
    StatisticsSum.compute(query, snapshot, directory).addTo(values);
    return values;
  }
}
