package org.nareva.bench.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Holds a process in SIGSTOP until closed.
 *
 * <p>A shell sends both signals, the second when its standard input closes. So even if the host is
 * killed, the process continues, notices that, and exits.
 */
final class Suspension implements AutoCloseable {
  private static final String SCRIPT =
      "trap '' INT TERM HUP PIPE; kill -STOP \"$0\"; echo; read -r line; kill -CONT \"$0\"";
  private static final int MAX_STOP_POLLS = 5000;

  private final Process shell;

  /** Returns once every thread of the process has stopped. */
  Suspension(long pid) throws IOException, InterruptedException {
    shell =
        new ProcessBuilder("sh", "-c", SCRIPT, Long.toString(pid))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    if (shell.getInputStream().read() < 0) {
      throw new IOException("cannot send SIGSTOP to process " + pid);
    }
    for (int poll = 0; poll < MAX_STOP_POLLS && hasRunningThread(pid); poll++) {
      Thread.sleep(1);
    }
  }

  @Override
  public void close() throws IOException {
    shell.getOutputStream().close();
    shell.onExit().join();
  }

  private static boolean hasRunningThread(long pid) throws IOException {
    try (Stream<Path> tasks = Files.list(Path.of("/proc/" + pid + "/task"))) {
      return tasks.anyMatch(Suspension::isRunning);
    }
  }

  private static boolean isRunning(Path task) {
    try {
      String stat = Files.readString(task.resolve("stat"));
      return "RSD".indexOf(stat.charAt(stat.lastIndexOf(')') + 2)) >= 0;
    } catch (IOException _) {
      return false; // The thread has exited.
    }
  }
}
