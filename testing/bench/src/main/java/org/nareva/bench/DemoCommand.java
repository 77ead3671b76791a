package org.nareva.bench;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import picocli.CommandLine.Command;

@Command(
    name = "demo",
    description = "Train the readmission model at 48 local sites, with dropouts and a failover.")
final class DemoCommand extends WorkloadCommand {
  @Override
  byte[] readWorkload() throws IOException {
    try (InputStream input = DemoCommand.class.getResourceAsStream("demo.json")) {
      return Objects.requireNonNull(input, "demo.json").readAllBytes();
    }
  }
}
