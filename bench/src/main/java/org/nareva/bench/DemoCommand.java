package org.nareva.bench;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import picocli.CommandLine.Command;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "demo",
    description = "Train the readmission model at 48 local sites, with dropouts and a failover.")
final class DemoCommand extends WorkloadCommand {
  /** With fewer cores, the demo's 23 JVMs can delay a live site's heartbeat by over 5 s. */
  private static final int MIN_CORES_FOR_DEFAULT_TIMEOUT = 8;

  private static final int EXTENDED_SITE_TIMEOUT_SECONDS = 30;

  @Override
  byte[] readWorkload() throws IOException {
    try (InputStream input = DemoCommand.class.getResourceAsStream("demo.json")) {
      var workload =
          (ObjectNode) JsonMapper.shared().readTree(Objects.requireNonNull(input, "demo.json"));
      if (Runtime.getRuntime().availableProcessors() < MIN_CORES_FOR_DEFAULT_TIMEOUT) {
        workload.put("site_timeout_s", EXTENDED_SITE_TIMEOUT_SECONDS);
      }
      return JsonMapper.shared().writeValueAsBytes(workload);
    }
  }
}
