package org.nareva.cli.node;

import com.google.common.collect.Streams;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.nareva.cli.JvmCommand;
import org.nareva.cli.Main;
import org.nareva.config.FederationDirectory;
import org.nareva.config.Member;
import org.nareva.config.Role;

/** The child processes of {@code up}. Each also ends by itself when this process does. */
final class NodeProcesses implements AutoCloseable {
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

  record Child(String name, Role role, Process process, Path logFile) {
    String readLastLogLine() throws IOException {
      try (var reader =
          new BufferedReader(
              new InputStreamReader(Files.newInputStream(logFile), StandardCharsets.UTF_8))) {
        return Streams.findLast(reader.lines()).orElse("");
      }
    }
  }

  private final FederationDirectory federation;
  private final List<Child> children = new ArrayList<>();
  private boolean closed;

  NodeProcesses(FederationDirectory federation) {
    this.federation = federation;
  }

  Path getLogDirectory() {
    return federation.path().resolve("logs");
  }

  /** Starts one process for {@code members}, which have one role. Does nothing once closed. */
  synchronized void startProcess(String name, List<Member> members) throws IOException {
    if (closed) {
      return;
    }
    Role role = members.getFirst().role();
    List<String> arguments =
        new ArrayList<>(List.of(NodeCommand.getCommandName(role), NodeCommand.EXIT_WITH_PARENT));
    if (role == Role.SITE) {
      arguments.add(SiteCommand.SHARED_CORES);
    }
    members.forEach(member -> arguments.add(federation.getNodeFile(member.id()).toString()));
    Path logFile = Files.createDirectories(getLogDirectory()).resolve(name + ".log");
    Process process =
        new ProcessBuilder(
                JvmCommand.createCommand(
                    JvmCommand.findOptions(arguments.toArray(String[]::new)),
                    Main.class,
                    arguments))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    children.add(new Child(name, role, process, logFile));
  }

  synchronized int getProcessCount() {
    return children.size();
  }

  /** Returns each child that has ended since the last call, unless {@link #close} ended it. */
  synchronized List<Child> removeEndedChildren() {
    List<Child> ended =
        children.stream().filter(child -> !closed && !child.process().isAlive()).toList();
    children.removeAll(ended);
    return ended;
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    // After SIGTERM, a key holder would wait for a round that nobody is left to finish.
    children.stream()
        .filter(child -> child.role() == Role.KEY_HOLDER)
        .forEach(child -> child.process().destroyForcibly());
    for (Process process :
        stopProcesses(children.stream().map(Child::process).toList(), SHUTDOWN_TIMEOUT)) {
      System.err.printf("nareva: process %d has not exited after SIGKILL%n", process.pid());
    }
  }

  /**
   * Sends SIGTERM and then SIGKILL, and waits at most {@code timeout} after each. Returns the
   * processes that are still alive, as one on a hung disk can be.
   */
  static List<Process> stopProcesses(List<Process> processes, Duration timeout) {
    processes.forEach(Process::destroy);
    List<Process> remaining = awaitExit(processes, timeout);
    remaining.forEach(Process::destroyForcibly);
    return awaitExit(remaining, timeout);
  }

  private static List<Process> awaitExit(List<Process> processes, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      for (Process process : processes) {
        process.waitFor(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return processes.stream().filter(Process::isAlive).toList();
  }
}
