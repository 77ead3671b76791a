package org.nareva.bench.node;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.nareva.bench.control.Command;
import org.nareva.bench.control.ControlChannel;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.workload.Workload;

/** A child's end of the control channel. */
final class RunnerConnection {
  private final ControlChannel channel;
  private final TriggerFilter triggers;
  private final AtomicLong lastReleaseId = new AtomicLong();
  private final Map<Long, CountDownLatch> waiters = new ConcurrentHashMap<>();
  private long endedRound;

  RunnerConnection(ControlChannel channel, Workload workload) {
    this.channel = channel;
    triggers = new TriggerFilter(workload.faults());
  }

  /** Executes commands and returns once the host has exited. */
  void receiveCommands() throws IOException {
    channel.receiveAll(
        Command.class,
        command -> {
          switch (command.kind()) {
            case ROUND_ENDED -> recordRoundEnd(command.value());
            case DELAY_FSYNC -> FsyncAgent.setDelay(command.value());
            case RELEASE -> {
              CountDownLatch waiter = waiters.remove(command.value());
              if (waiter != null) {
                waiter.countDown();
              }
            }
          }
        });
  }

  void report(NodeEvent event) {
    channel.send(event);
  }

  /**
   * Reports an event. If a fault may depend on it, blocks until the host releases it or the thread
   * is interrupted.
   */
  void reportTrigger(NodeEvent event) {
    if (!triggers.shouldBlock(event)) {
      report(event);
      return;
    }
    long releaseId = lastReleaseId.incrementAndGet();
    var waiter = new CountDownLatch(1);
    waiters.put(releaseId, waiter);
    report(event.withReleaseId(releaseId));
    try {
      waiter.await();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  synchronized boolean hasRoundEnded(long round) {
    return endedRound >= round;
  }

  synchronized void awaitRoundEnd(long round) throws InterruptedException {
    while (endedRound < round) {
      wait();
    }
  }

  private synchronized void recordRoundEnd(long round) {
    endedRound = Math.max(endedRound, round);
    notifyAll();
  }
}
