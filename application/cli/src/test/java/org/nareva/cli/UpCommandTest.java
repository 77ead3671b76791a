package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.model.ModelFile;
import org.nareva.privacy.Budget;
import tools.jackson.databind.JsonNode;

/** Drives a federation of real processes through the commands alone. */
class UpCommandTest {
  private static final int DIMENSION = 5000;

  @TempDir Path directory;
  private FederationDirectory federation;

  @BeforeEach
  void provisionFederation() {
    Duration timeout = Duration.ofMinutes(3);
    Schedule schedule = new Schedule(Duration.ZERO, timeout, timeout, timeout, timeout, 1, true);
    Settings settings = Settings.create(DIMENSION, new Budget(8, 1e-6, 5), 8, schedule);
    federation =
        Provisioner.create(
            FederationFile.createLocal(settings, List.of(8), 1, 1),
            directory.resolve("federation"));
  }

  private static String readUntil(BufferedReader output, String prefix) {
    return output.lines().filter(line -> line.startsWith(prefix)).findFirst().orElseThrow();
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void trainsRoundAndLeavesNoProcessWhenKilled() throws IOException {
    Path path = federation.path();
    Process up =
        new ProcessBuilder(
                JvmCommand.create(
                    Role.OPERATOR, DIMENSION, 1, Main.class, List.of("up", path.toString())))
            .redirectErrorStream(true)
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(up::destroyForcibly));
    List<ProcessHandle> children;
    try {
      readUntil(up.inputReader(), "Paused");
      children = up.children().toList();
      assertThat(runCommand("resume", path).status()).isZero();
      assertThat(readUntil(up.inputReader(), "Round 1")).endsWith("saved version 1 with 8 sites");
      assertThat(readUntil(up.inputReader(), "Training has finished")).contains("max_rounds");
      assertThat(runCommand("readmit", path, "region-0-site-0").status()).isZero();
      assertThat(runCommand("pause", path).status()).isZero();

      JsonNode status = runCommand("status", path, "--json").parseJson();
      assertThat(status.get("latest_version").intValue()).isEqualTo(1);
      assertThat(status.get("paused").booleanValue()).isTrue();
      assertThat(status.at("/groups/0/leader").stringValue()).isEqualTo("national-0");

      Path model = directory.resolve("model");

      assertThat(runCommand("model", "get", path, "-o", model).out()).contains("version 1");
      assertThat(runCommand("model", "get", path, "-o", model, "--version", 9).err())
          .contains("NOT_FOUND");
      float[] weights = ModelFile.read(model);
      assertThat(IntStream.range(0, DIMENSION)).anyMatch(index -> weights[index] != 0);

      assertThat(runCommand("model", "republish", path, 0).out()).startsWith("Saved version 2");
      assertThat(runCommand("model", "publish", path, model).out()).startsWith("Saved version 3");
      Path published = directory.resolve("published");
      assertThat(runCommand("model", "get", path, "-o", published).out()).contains("version 3");
      assertThat(ModelFile.read(published)).isEqualTo(weights);
    } finally {
      up.destroyForcibly();
    }

    assertThat(children)
        .hasSize(10)
        .allSatisfy(child -> assertThat(child.onExit()).succeedsWithin(Duration.ofMinutes(1)));
    assertThat(runCommand("status", path).status()).isEqualTo(1);
  }

  @Test
  void refusesPortInUseBeforeStartingAnyNode() throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(federation.loadNode("keyholder-3").getApiListenAddress().toSocketAddress());
      CommandResult result = runCommand("up", federation.path());

      assertThat(result.err()).contains("keyholder-3 cannot listen on");
      assertThat(result.status()).isEqualTo(2);
      assertThat(federation.path().resolve("logs")).doesNotExist();
    }
  }
}
