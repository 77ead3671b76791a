package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each of the {@link FileFaultScenario}s in a JVM that has the {@link FileFault}s. */
@Timeout(900)
class FileFaultsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void faultLosesNothing(FileFaultScenario scenario) throws Exception {
    Path source = directory.resolve("file_faults.c");
    try (InputStream input = getClass().getResourceAsStream("/file_faults.c")) {
      Files.copy(Objects.requireNonNull(input), source);
    }
    String library = directory.resolve("file_faults.so").toString();
    runProcess(new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library, source.toString()));

    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-Xmx1g",
            "-cp",
            System.getProperty("java.class.path"),
            FileFaultScenario.class.getName(),
            scenario.name(),
            directory.toString()));
    var builder = new ProcessBuilder(command);
    builder.environment().put("LD_PRELOAD", library);
    runProcess(builder);
  }

  private void runProcess(ProcessBuilder builder) throws Exception {
    Path log = directory.resolve("process.log");
    Process process = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      int status = process.waitFor();
      String output = Files.readString(log);
      assertThat(status).as("%s", output.substring(Math.max(0, output.length() - 20_000))).isZero();
    } finally {
      process.destroyForcibly();
    }
  }
}
