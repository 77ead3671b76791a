package org.nareva.bench.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FsyncAgentTest {
  @Test
  void hungDiskBlocksFileOperationsInDataDirectoryOnly(@TempDir Path directory) throws Exception {
    Path jar = directory.resolve("agent.jar");
    FsyncAgent.writeJar(jar);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-javaagent:" + jar,
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  static final class Child {
    private Child() {}

    public static void main(String[] arguments) throws Exception {
      Path dataDirectory = Files.createDirectory(Path.of(arguments[0], "data"));
      Path file = Files.createFile(dataDirectory.resolve("file"));
      Path renamedFile = dataDirectory.resolve("renamed");
      FsyncAgent.setDataDirectory(dataDirectory);
      try (var channel =
          FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        assertThat(isBlocked(() -> channel.write(ByteBuffer.allocate(1)))).isTrue();
        assertThat(isBlocked(() -> channel.read(ByteBuffer.allocate(1), 0))).isTrue();
        assertThat(
                isBlocked(
                    () -> {
                      channel.force(true);
                      return true;
                    }))
            .isTrue();
      }
      assertThat(isBlocked(() -> Files.readAllBytes(file))).isTrue();
      assertThat(isBlocked(() -> Files.move(file, renamedFile))).isTrue();
      assertThat(isBlocked(() -> Files.deleteIfExists(renamedFile))).isTrue();
      assertThat(isBlocked(() -> Files.writeString(Path.of(arguments[0], "log"), "x"))).isFalse();
    }

    private static boolean isBlocked(Callable<Object> operation) throws Exception {
      FsyncAgent.setDelay(FsyncAgent.HANG_MILLIS);
      var task = new FutureTask<>(operation);
      Thread thread = Thread.ofPlatform().daemon().start(task);
      while (!task.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      boolean blocked = !task.isDone();
      FsyncAgent.setDelay(0);
      task.get();
      return blocked;
    }
  }
}
