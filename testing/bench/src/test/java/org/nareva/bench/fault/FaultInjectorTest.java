package org.nareva.bench.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.control.NodeEvent.Kind;
import org.nareva.bench.workload.WorkloadParser;

class FaultInjectorTest {
  private static final String WORKLOAD =
      """
      {"regions": [8], "faults": [
        {"round": 1, "when": {"uploading": 2}, "action": "kill", "target": "region:0:leader"}]}
      """;

  @Test
  @SuppressWarnings("NullAway") // No fault fires, so the cluster and the recorder are unused.
  void noNodeStaysBlockedAtATriggerAfterTheFaultsEnd() throws Exception {
    List<Kind> releasedKinds = new CopyOnWriteArrayList<>();
    List<String> failures = new CopyOnWriteArrayList<>();
    var workload = WorkloadParser.parse(WORKLOAD.getBytes(UTF_8));
    try (var injector = new FaultInjector(workload, null, null, _ -> {}, failures::add)) {
      injector.handleEvent(createEvent(Kind.UPLOADING), () -> releasedKinds.add(Kind.UPLOADING));
      assertThat(releasedKinds).isEmpty();

      injector.endFaults();
      injector.handleEvent(createEvent(Kind.REFUSED), () -> releasedKinds.add(Kind.REFUSED));

      assertThat(releasedKinds).containsExactly(Kind.UPLOADING, Kind.REFUSED);
      assertThat(failures).isEmpty();
    }
  }

  private static NodeEvent createEvent(Kind kind) {
    return new NodeEvent(1, kind, "region0-replica-0", "region0", 1, 0, "");
  }
}
