package org.nareva.bench.host;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.nareva.bench.control.Command;
import org.nareva.bench.control.ControlChannel;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.control.ProcessUsage;

/** One operating system process, from its start to its death, and its control channel. */
final class ChildProcess {
  private final String name;
  private final BiConsumer<NodeEvent, Runnable> listener;
  private final Process process;
  private final ControlChannel channel;

  /** A stopped child does not drain its pipe, so writes get their own thread. */
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());

  private volatile boolean started;
  private volatile boolean killed;
  private volatile Duration excludedCpuTime = Duration.ZERO;

  /**
   * {@code listener} gets each event with the action that releases the node, and must not block.
   */
  ChildProcess(
      String name,
      List<String> command,
      Path logFile,
      BiConsumer<NodeEvent, Runnable> listener,
      Consumer<ChildProcess> exitHandler)
      throws IOException {
    this.name = name;
    this.listener = listener;
    process =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    channel = new ControlChannel(process.getInputStream(), process.getOutputStream());
    Thread.ofPlatform().daemon().start(() -> receiveEvents(logFile, exitHandler));
  }

  long getPid() {
    return process.pid();
  }

  boolean hasStarted() {
    return started;
  }

  synchronized void send(Command command) {
    if (!killed) {
      writer.execute(() -> channel.send(command));
    }
  }

  void resetCpuTime() {
    excludedCpuTime = ProcessUsage.measure(process.toHandle()).cpuTime();
  }

  /** Returns the usage, without the CPU time of start-up. */
  ProcessUsage measureUsage() {
    ProcessUsage total = ProcessUsage.measure(process.toHandle());
    Duration cpuTime = total.cpuTime().minus(excludedCpuTime);
    return new ProcessUsage(
        started && cpuTime.isPositive() ? cpuTime : Duration.ZERO, total.peakResidentBytes());
  }

  synchronized void sendKillSignal() {
    killed = true;
    process.toHandle().destroyForcibly();
    writer.shutdown();
  }

  void awaitExit() {
    process.onExit().join();
  }

  private void receiveEvents(Path logFile, Consumer<ChildProcess> exitHandler) {
    String cause;
    try {
      channel.receiveAll(NodeEvent.class, this::handleEvent);
      cause = "exited with status " + process.onExit().join().exitValue();
    } catch (IOException | RuntimeException e) {
      cause = "lost its control channel: " + e;
    }
    if (!killed) {
      reportProcessEvent(NodeEvent.Kind.EXITED, name + " " + cause + "; see " + logFile);
      exitHandler.accept(this);
    }
  }

  private void reportProcessEvent(NodeEvent.Kind kind, String detail) {
    listener.accept(new NodeEvent(0, kind, name, "", 0, 0, detail), () -> {});
  }

  private void handleEvent(NodeEvent event) {
    if (event.kind() == NodeEvent.Kind.STARTED) {
      resetCpuTime();
      started = true;
      reportProcessEvent(NodeEvent.Kind.STARTED, "");
      return;
    }
    listener.accept(
        event,
        () -> {
          if (event.releaseId() != 0) {
            send(new Command(Command.Kind.RELEASE, event.releaseId()));
          }
        });
  }
}
