package org.nareva.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class CompilerWorkaroundTest {
  private static final List<String> TRIGGER_OPTIONS =
      List.of(
          "-Xbatch",
          "-XX:+UseSerialGC",
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=dontinline,*.*Block*");

  @Test
  void workaroundPreventsTheLostWrites() throws Exception {
    assertThat(runProcess(createReproduction())).isEqualTo("0 PASS");
  }

  /** Is skipped, with this reason, once a JDK has fixed the bug. */
  @Test
  void jdkStillNeedsTheWorkaround() throws Exception {
    String result = runProcess(removeWorkaround(createReproduction()));

    assumeThat(result).as("JDK %s no longer needs it", Runtime.version()).isNotEqualTo("0 PASS");
    assertThat(result).startsWith("1 FAIL: lost writes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"site", "aggregator", "keyholder"})
  void nodeRefusesToStartWithoutTheWorkaround(String command) throws Exception {
    List<String> commandLine =
        JvmCommand.createCommand(List.of(), Main.class, List.of(command, "node.toml"));

    assertThat(runProcess(removeWorkaround(commandLine)))
        .startsWith("2 ")
        .contains("DisableIntrinsic=_copyMemory", "corrupt the heap");
  }

  private static List<String> createReproduction() {
    return JvmCommand.createCommand(TRIGGER_OPTIONS, StaleCopyAddress.class, List.of());
  }

  private static List<String> removeWorkaround(List<String> command) {
    return command.stream().filter(word -> !CompilerWorkaround.JVM_OPTIONS.contains(word)).toList();
  }

  /** Returns the exit status and the output. */
  private static String runProcess(List<String> command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return process.waitFor() + " " + output.strip();
  }
}
