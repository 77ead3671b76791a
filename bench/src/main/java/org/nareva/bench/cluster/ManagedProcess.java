package org.nareva.bench.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.control.Command;

/**
 * A planned process across its restarts. Kills and pauses nest: the process runs again once each
 * has been undone. Thread-safe.
 */
public final class ManagedProcess {
  /** File operations that need the process to be stopped or dead. */
  public interface DiskOperation {
    void run() throws IOException;
  }

  private final ProcessPlan plan;
  private final List<String> command;
  private final Path logFile;
  private @Nullable ClusterListener listener;
  private volatile @Nullable ChildProcess child;
  private volatile long endedRound;
  private final AtomicInteger pauseCount = new AtomicInteger();
  private @Nullable Suspension suspension;
  private ProcessUsage killedUsage = ProcessUsage.ZERO;
  private int killCount = 1;
  private boolean stopped;

  ManagedProcess(ProcessPlan plan, List<String> command, Path logFile) {
    this.plan = plan;
    this.command = command;
    this.logFile = logFile;
  }

  public ProcessPlan getPlan() {
    return plan;
  }

  /** Returns whether the process has started its nodes and is neither killed nor paused. */
  public boolean isRunning() {
    ChildProcess current = child;
    return current != null && current.hasStarted() && pauseCount.get() == 0;
  }

  synchronized void start(ClusterListener listener) throws IOException, InterruptedException {
    this.listener = listener;
    restart();
  }

  /** Undoes one {@link #kill}. */
  public synchronized void restart() throws IOException, InterruptedException {
    if (--killCount > 0 || stopped) {
      return;
    }
    child = new ChildProcess(command, logFile, Objects.requireNonNull(listener));
    announceRoundEnd(endedRound);
    updateSuspension();
  }

  /** Sends SIGKILL and returns once the process has exited. */
  public synchronized void kill() throws IOException {
    killCount++;
    ChildProcess current = child;
    if (current != null) {
      child = null;
      killedUsage = killedUsage.combine(current.measureUsage());
      current.sendKillSignal();
      current.awaitExit();
      endSuspension();
    }
  }

  public synchronized void pause() throws IOException, InterruptedException {
    pauseCount.incrementAndGet();
    updateSuspension();
  }

  public synchronized void resume() throws IOException, InterruptedException {
    pauseCount.decrementAndGet();
    updateSuspension();
  }

  /** Runs {@code operation} while the process neither runs nor restarts. */
  public synchronized void runWhileStopped(DiskOperation operation)
      throws IOException, InterruptedException {
    pause();
    try {
      operation.run();
    } finally {
      resume();
    }
  }

  /** Kills the process for good. */
  synchronized void stop() throws IOException {
    stopped = true;
    kill();
  }

  void announceRoundEnd(long round) {
    endedRound = round;
    ChildProcess current = child;
    if (current != null) {
      current.send(new Command(Command.Kind.ROUND_ENDED, round));
    }
  }

  synchronized void resetCpuTime() {
    ChildProcess current = child;
    if (current != null) {
      current.resetCpuTime();
    }
  }

  /** Returns the usage of the current process and of its killed predecessors. */
  synchronized ProcessUsage measureUsage() {
    ChildProcess current = child;
    return current == null ? killedUsage : killedUsage.combine(current.measureUsage());
  }

  private void updateSuspension() throws IOException, InterruptedException {
    ChildProcess current = child;
    if (pauseCount.get() == 0) {
      endSuspension();
    } else if (suspension == null && current != null) {
      suspension = new Suspension(current.getPid());
    }
  }

  private void endSuspension() throws IOException {
    if (suspension != null) {
      suspension.close();
      suspension = null;
    }
  }
}
