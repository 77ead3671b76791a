package org.nareva.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.privacy.Budget;

class WorkloadParserTest {
  private static Workload parse(String json) {
    return WorkloadParser.parse(json.replace('\'', '"').getBytes(UTF_8));
  }

  private static Workload parseFaults(String faults) {
    return parse("{'regions': [10, 8], 'faults': [" + faults + "]}");
  }

  private static String formatFault(int round, String when, String action, String target) {
    return "{'round': %d, 'when': {%s}, 'action': '%s', 'target': '%s', 'duration_s': 1}"
        .formatted(round, when, action, target);
  }

  @Test
  void appliesDefaults() {
    Workload workload = parse("{'regions': [12, 7], 'rounds': 4}");
    assertThat(workload.dimension()).isEqualTo(4_000_000);
    assertThat(workload.budget()).isEqualTo(new Budget(8, 1e-6, 4));
    assertThat(workload.deadline()).isEqualTo(Duration.ofMinutes(2));
    assertThat(workload.minSites()).isEqualTo(8);
    assertThat(workload.readers()).isEqualTo(2);
  }

  @Test
  void acceptsEveryShippedWorkload() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("../../workloads"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".json")))
          .isNotEmpty()
          .allSatisfy(file -> WorkloadParser.parse(WorkloadParser.readFile(file)));
    }
  }

  @Test
  void acceptsByteOrderMarksAndIntegralDecimals() {
    String json = "\uFEFF{\"regions\": [8.0],\r\n \"dimension\": 4e3, \"trainer\": \"Random\"}";
    for (var charset : List.of(UTF_8, StandardCharsets.UTF_16LE)) {
      assertThat(WorkloadParser.parse(json.getBytes(charset)).dimension()).isEqualTo(4000);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                                                     | must be an object
          {'regions': [8]} {}                                    | not valid JSON
          {'regions': [8], 'regions': [9]}                       | not valid JSON
          {}                                                     | regions is required
          {'regions': []}                                        | regions must have
          {'regions': [8.5]}                                     | regions[0] must be an integer
          {'regions': [8], 'round': 2}                           | unknown field round
          {'regions': [8], 'expect': {'auc': 1}}                 | unknown field expect.auc
          {'regions': [8], 'expect': {'min_auc': 0.6}}           | requires "trainer"
          {'regions': [8], 'dimension': 0}                       | dimension must be from 1
          {'regions': [8], 'train_s': [3, 1]}                    | train_s[1] must be from 3
          {'regions': [8], 'stragglers': {}}                     | requires link_mbit_s
          {'regions': [8], 'dropouts': [{'phase': 'late'}]}      | either fraction or count
          """)
  void namesTheDefect(String json, String expectedMessage) {
    assertThatThrownBy(() -> parse(json))
        .isInstanceOf(InvalidWorkloadException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1 | 'after_s': 0        | kill     | region:2:leader | region 2 does not exist
          1 | 'after_s': 0        | kill     | site:*:8        | site 8 does not exist
          1 | 'after_s': 0        | kill     | keyholder:7     | key holder 7 does not exist
          1 | 'after_s': 0        | kill     | national        | must be region:R:SELECTOR
          1 | 'after_s': 0        | wipe     | sites:0.5       | this target requires kill
          1 | 'after_s': 0        | kill     | sites:0.01      | selects no site
          1 | 'after_s': 0        | kill     | sites:1.5       | sites:FRACTION
          4 | 'after_s': 0        | kill     | national:all    | round must be from 1 to 3
          1 | 'phase': 'recorded' | kill     | national:all    | requires a site target
          1 | 'accepted': 3       | kill     | national:leader | can never fire
          1 | 'after_s': 0        | wipe     | region:0:all    | loses a majority
          2 | 'after_s': 0        | rollback | national:all    | loses a majority
          """)
  void rejectsFault(int round, String when, String action, String target, String expected) {
    assertThatThrownBy(() -> parseFaults(formatFault(round, when, action, target)))
        .isInstanceOf(InvalidWorkloadException.class)
        .hasMessageContaining(expected);
  }

  @Test
  void rejectsTwoDiskLossesInOneGroupOnlyIfTheyOverlap() {
    String first = formatFault(1, "'after_s': 0", "wipe", "national:leader") + ",";
    String overlapping = formatFault(1, "'after_s': 0.5", "wipe", "national:follower");
    assertThatThrownBy(() -> parseFaults(first + overlapping))
        .hasMessageContaining("loses a majority");
    for (String second :
        List.of(
            formatFault(1, "'after_s': 9", "wipe", "national:follower"),
            formatFault(2, "'after_s': 0", "wipe", "national:follower"),
            formatFault(1, "'after_s': 0", "wipe", "region:0:follower"))) {
      assertThat(parseFaults(first + second).faults()).hasSize(2);
    }
  }

  @Test
  void repeatsOnlyFaultsThatEndAndKeepTheDisk() {
    String fault =
        "{'round': 1, 'when': {'after_s': 0}, 'target': 'national:leader',"
            + " 'repeat': {'count': 3, 'interval_s': 2}, %s}";

    assertThat(parseFaults(fault.formatted("'action': 'pause', 'duration_s': 1")).faults())
        .extracting(Fault::repetition)
        .containsExactly(new Fault.Repetition(3, Duration.ofSeconds(2)));
    for (String fields : List.of("'action': 'pause'", "'action': 'wipe', 'duration_s': 1")) {
      assertThatThrownBy(() -> parseFaults(fault.formatted(fields)))
          .hasMessageContaining("repeat requires duration_s");
    }
  }

  @Test
  void expandsWildcardRegion() {
    assertThat(parseFaults(formatFault(1, "'accepted': 2", "pause", "region:*:leader")).faults())
        .extracting(fault -> fault.target().format())
        .containsExactly("region:0:leader", "region:1:leader");
  }

  @Test
  void selectsDisjointDropoutsAgainInEachRound() {
    Workload workload =
        parse(
            "{'regions': [25, 8], 'dropouts': [{'fraction': 0.1, 'phase': 'offline'},"
                + " {'count': 4, 'phase': 'late', 'regions': [0], 'rounds': [2]}]}");
    assertThat(listDropouts(workload, 0, 1).values())
        .hasSize(3)
        .containsOnly(Dropout.Phase.OFFLINE);
    assertThat(listDropouts(workload, 0, 2)).hasSize(7).isEqualTo(listDropouts(workload, 0, 2));
    assertThat(listDropouts(workload, 1, 2)).hasSize(1);
    assertThat(listDropouts(workload, 0, 3)).isNotEqualTo(listDropouts(workload, 0, 1));
  }

  private static Map<SiteIndex, Dropout.Phase> listDropouts(
      Workload workload, int region, long round) {
    var plan = new SitePlan(workload);
    return workload.listSites(region).stream()
        .map(site -> plan.findDropout(site, round).map(phase -> Map.entry(site, phase)))
        .flatMap(Optional::stream)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
