package org.nareva.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.cli.JvmCommand;
import org.nareva.cli.Main;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.storage.TaskFailures;

class UncaughtExceptionTest {
  private static final String CAUSE = "an injected failure";

  /** Runs a node, and throws where the first byte of standard input says. */
  static final class FailingNode {
    public static void main(String[] arguments) throws IOException {
      Thread.ofPlatform().start(() -> Main.main(arguments));
      Runnable task =
          () -> {
            throw new IllegalStateException(CAUSE);
          };
      switch (System.in.read()) {
        case 'v' -> Thread.startVirtualThread(task);
        case 's' -> {
          var _ =
              Executors.newSingleThreadScheduledExecutor()
                  .scheduleWithFixedDelay(TaskFailures.reportFailures(task), 0, 1, TimeUnit.DAYS);
        }
        default -> {
          ProcessExit.recordShutdown();
          Thread thread = Thread.ofPlatform().start(task);
          Uninterruptibles.joinUninterruptibly(thread);
          System.exit(0);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"virtual thread,1", "scheduled task,1", "during a shutdown,0"})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void exceptionIsLoggedAndEndsARunningNode(
      String location, int expectedStatus, @TempDir Path directory) throws Exception {
    Settings settings = Settings.create(10, Settings.DEFAULT_BUDGET, 8, Schedule.DEFAULT);
    FederationDirectory federation =
        Provisioner.create(
            FederationFile.createLocal(settings, List.of(8), 1, 1), directory.resolve("nodes"));
    List<String> arguments = List.of("aggregator", federation.getNodeFile("national-0").toString());
    Process node =
        new ProcessBuilder(JvmCommand.create(Role.NATIONAL, 10, 1, FailingNode.class, arguments))
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(node.inputReader().lines().anyMatch(line -> line.contains("(HTTP)"))).isTrue();
      node.outputWriter().append(location).flush();

      assertThat(node.waitFor(60, TimeUnit.SECONDS)).as("the node has exited").isTrue();
      assertThat(node.exitValue()).isEqualTo(expectedStatus);
      assertThat(node.inputReader().lines().collect(Collectors.joining("\n"))).contains(CAUSE);
    } finally {
      node.destroyForcibly().waitFor();
    }
  }
}
