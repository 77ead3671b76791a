package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.nareva.site.training.TrainerSandbox;

/** A child JVM in its own user namespace, for tests that need other mounts or capabilities. */
public final class BubblewrapJvm {
  private BubblewrapJvm() {}

  /** Requires that {@code mainClass} exits with status 0, and returns its output lines. */
  public static List<String> runMain(
      List<?> bubblewrapOptions, Class<?> mainClass, Path... arguments) throws Exception {
    assumeTrue(TrainerSandbox.findBubblewrap().isPresent(), "bwrap is not on PATH");
    List<Object> command =
        new ArrayList<>(
            List.of("bwrap", "--unshare-user", "--unshare-ipc", "--dev-bind", "/", "/"));
    command.addAll(bubblewrapOptions);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java"));
    command.add("--add-modules=jdk.incubator.vector");
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command.stream().map(Object::toString).toList())
            .redirectErrorStream(true)
            .start();
    List<String> lines = process.inputReader().readAllLines();
    assertThat(process.waitFor()).as("%s", lines).isZero();
    return lines;
  }
}
