package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.Main;
import org.nareva.storage.DurableFiles;

class InterruptedDownloadTest {
  @TempDir Path directory;
  @TempDir Path outputDirectory;

  @Test
  void terminatedCommandLeavesOnlyThePreviousFile() throws Exception {
    Path output = Files.writeString(outputDirectory.resolve("model"), "previous");
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.startNodes();
      assertThat(federation.getLatestVersion().getNumber()).isZero();
      federation.isMethodBlocked = "Download"::equals;
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "--add-modules=jdk.incubator.vector",
                  "--class-path=" + System.getProperty("java.class.path"),
                  Main.class.getName(),
                  "model",
                  "get",
                  federation.directory.path().toString(),
                  "--timeout=120",
                  "--output=" + output)
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("command.log").toFile())
              .start();
      try {
        waitUntil(() -> DurableFiles.listNames(outputDirectory).size() > 1);
      } finally {
        process.destroy();
        process.waitFor();
      }
    }

    assertThat(DurableFiles.listNames(outputDirectory)).containsExactly("model");
    assertThat(output).hasContent("previous");
  }
}
