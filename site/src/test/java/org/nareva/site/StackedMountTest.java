package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.protocol.config.FileStamp;

class StackedMountTest {
  /** mqueue replaces a network file system: it is not listed as local, and needs no privilege. */
  @Test
  @Timeout(120)
  void lockIsIgnoredOnlyIfTheLastMountIsLocal(@TempDir Path shared, @TempDir Path local)
      throws Exception {
    assumeTrue(TrainerSandbox.findBubblewrap().isPresent(), "bwrap is not on PATH");
    List<Object> command =
        new ArrayList<>(List.of("bwrap", "--unshare-user", "--unshare-ipc", "--bind", "/", "/"));
    command.addAll(List.of("--tmpfs", shared, "--mqueue", shared));
    command.addAll(List.of("--mqueue", local, "--tmpfs", local));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(StackedMountTest.class.getName(), shared, local));

    Process process =
        new ProcessBuilder(command.stream().map(Object::toString).toList())
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader().readAllLines())
        .contains(shared + " changed: true", local + " changed: false");
    assertThat(process.waitFor()).isZero();
  }

  /** Prints for each directory whether a transient lock changes its stamp. */
  public static void main(String[] directories) throws IOException {
    for (String name : directories) {
      Path directory = Path.of(name);
      var records = new RecordsPath(directory);
      FileStamp initialStamp = records.readStamp();
      FileStamp initialAttributes = FileStamp.read(directory);
      while (FileStamp.read(directory).equals(initialAttributes)) {
        Files.delete(Files.createFile(directory.resolve("records.lock")));
      }
      System.out.println(name + " changed: " + !records.readStamp().equals(initialStamp));
    }
  }
}
