package org.nareva.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.File;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.JvmCommand;
import org.nareva.cli.Main;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;

@EnabledOnOs(OS.LINUX)
class DescriptorLimitTest {
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void idleReadersLeaveDescriptorsForRounds(@TempDir Path directory) throws Exception {
    Settings settings = Settings.create(10, Settings.DEFAULT_BUDGET, 8, Schedule.DEFAULT);
    FederationDirectory federation =
        Provisioner.create(
            FederationFile.createLocal(settings, List.of(8), 1, 1), directory.resolve("nodes"));
    List<String> command = new ArrayList<>(List.of("sh", "-c", "ulimit -n 1024; exec \"$@\"", "-"));
    List<String> arguments =
        List.of(
            "aggregator",
            NodeCommand.EXIT_WITH_PARENT,
            federation.getNodeFile("national-0").toString());
    command.addAll(JvmCommand.create(Role.NATIONAL, 10, 1, Main.class, arguments));
    URI roster = URI.create(federation.loadNode("national-0").getHttp().getUrl() + "v1/roster");
    Process replica = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (Closer sockets = Closer.create();
        HttpClient client = HttpClient.newHttpClient()) {
      assertThat(replica.inputReader().lines().anyMatch(line -> line.contains("(HTTP)"))).isTrue();
      for (int count = 0; count < 1100; count++) {
        sockets.register(new Socket(roster.getHost(), roster.getPort()));
      }

      // The timeout is below the 30 s after which the server closes an idle connection.
      HttpRequest request = HttpRequest.newBuilder(roster).timeout(Duration.ofSeconds(20)).build();
      assertThat(client.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
      assertThat(new File("/proc/" + replica.pid() + "/fd").list()).hasSizeLessThan(512);
    } finally {
      replica.destroyForcibly().waitFor();
    }
  }
}
