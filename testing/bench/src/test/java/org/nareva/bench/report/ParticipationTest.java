package org.nareva.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.workload.WorkloadParser;

class ParticipationTest {
  @Test
  void listedReleaseWhoseTrainingFailedIsNotIncluded() {
    List<HeaderInfo> headers =
        Stream.of("a", "b", "c").map(site -> new HeaderInfo("", site, 1, "", "", 1, 1)).toList();
    var spec = new HistoryEvent.SpecInfo("", 1, 1, 8, 8, 1, 12289, 11, false);
    List<HistoryEntry> history =
        Stream.of(
                new HistoryEvent.TrainingFailed("a", 1),
                new HistoryEvent.TrainingFailed("b", 2),
                new HistoryEvent.VersionAudited(
                    1, 1, "", "", 3, "", spec, Map.of("region-0", headers), 0))
            .map(event -> new HistoryEntry("process", 1, 0, event))
            .toList();

    var participation =
        new Participation(WorkloadParser.parse("{\"regions\": [8]}".getBytes(UTF_8)), history);

    assertThat(participation.countIncludedSites(1)).isEqualTo(2);
  }
}
