package org.nareva.bench.host;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.control.Command;
import org.nareva.bench.control.ProcessPlan;
import org.nareva.bench.control.ProcessUsage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A planned process across its restarts. It is dead until told otherwise. Thread-safe. */
final class ManagedProcess {
  /** File operations that need the process to be stopped or dead. */
  interface DiskOperation {
    void run() throws IOException;
  }

  interface Launcher {
    /** {@code exitHandler} is called if the child exits by itself. */
    ChildProcess startChild(Consumer<ChildProcess> exitHandler) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(ManagedProcess.class);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(2);

  private final ProcessPlan plan;
  private final Launcher launcher;
  private final boolean restartsOnExit;
  private volatile @Nullable ChildProcess child;
  private volatile long endedRound;
  private volatile long fsyncDelayMillis;
  private volatile boolean killed = true;
  private volatile boolean paused;
  private volatile @Nullable Suspension suspension;
  private ProcessUsage killedUsage = ProcessUsage.ZERO;
  private boolean stopped;

  ManagedProcess(ProcessPlan plan, Launcher launcher, boolean restartsOnExit) {
    this.plan = plan;
    this.launcher = launcher;
    this.restartsOnExit = restartsOnExit;
  }

  ProcessPlan getPlan() {
    return plan;
  }

  /** Returns whether the process has started its nodes and is neither dead nor suspended. */
  boolean isRunning() {
    ChildProcess current = child;
    return current != null && current.hasStarted() && suspension == null;
  }

  /** Returns once the state has taken effect. Does not wait for a disk operation if unchanged. */
  void setState(boolean isKilled, boolean isPaused) throws IOException, InterruptedException {
    if (isKilled != killed || isPaused != paused) {
      synchronized (this) {
        killed = isKilled;
        paused = isPaused;
        reconcile();
      }
    }
  }

  /** Runs {@code operation} while the process neither runs nor restarts. */
  synchronized void runWhileStopped(DiskOperation operation)
      throws IOException, InterruptedException {
    suspend();
    try {
      operation.run();
    } finally {
      if (!paused) {
        endSuspension();
      }
    }
  }

  /** Kills the process for good. */
  synchronized void stop() throws IOException {
    stopped = true;
    killChild();
  }

  void announceRoundEnd(long round) {
    if (round > endedRound) {
      endedRound = round;
      sendState();
    }
  }

  void setFsyncDelay(long millis) {
    if (millis != fsyncDelayMillis) {
      fsyncDelayMillis = millis;
      sendState();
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

  private synchronized void reconcile() throws IOException, InterruptedException {
    if (killed || stopped) {
      killChild();
      return;
    }
    if (child == null) {
      child = launcher.startChild(this::handleExit);
      sendState();
    }
    if (paused) {
      suspend();
    } else {
      endSuspension();
    }
  }

  private void handleExit(ChildProcess exited) {
    try {
      synchronized (this) {
        if (exited.equals(child)) {
          killChild();
        }
      }
      if (restartsOnExit) {
        Thread.sleep(RESTART_DELAY);
        reconcile();
      }
    } catch (IOException | InterruptedException e) {
      LOG.error("cannot restart {}", plan.name(), e);
    }
  }

  private void killChild() throws IOException {
    ChildProcess current = child;
    if (current != null) {
      child = null;
      killedUsage = killedUsage.combine(current.measureUsage());
      current.sendKillSignal();
      current.awaitExit();
      endSuspension();
    }
  }

  private void sendState() {
    ChildProcess current = child;
    if (current != null) {
      current.send(new Command(Command.Kind.ROUND_ENDED, endedRound));
      current.send(new Command(Command.Kind.DELAY_FSYNC, fsyncDelayMillis));
    }
  }

  private void suspend() throws IOException, InterruptedException {
    ChildProcess current = child;
    if (suspension == null && current != null) {
      suspension = new Suspension(current.getPid());
    }
  }

  private void endSuspension() throws IOException {
    Suspension current = suspension;
    if (current != null) {
      current.close();
      suspension = null;
    }
  }
}
