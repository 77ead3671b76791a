package org.nareva.replication.consensus;

import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.util.function.CheckedSupplier;
import org.nareva.replication.Futures;

/**
 * Keeps the start of this replica's election apart from the calls that can change its term or vote.
 *
 * <p>Ratis 3.3.1 starts an election under the monitor of a wrapper, not under the server's own, so
 * both can write {@code raft-meta} at once. That start lies between a granted pre-vote and the
 * first real vote request, which are the two moments that the transport sees.
 */
public final class ElectionGate {
  private final Duration maxClosure;
  private long reopeningNanos = System.nanoTime();
  private int activeCallCount;

  /** {@code maxClosure} bounds the wait if a granted pre-vote leads to no election. */
  ElectionGate(Duration maxClosure) {
    this.maxClosure = maxClosure;
  }

  /** Holds back later calls. Returns false if one is running; the pre-vote must then not count. */
  synchronized boolean tryClose() {
    if (activeCallCount > 0) {
      return false;
    }
    reopeningNanos = System.nanoTime() + maxClosure.toNanos();
    return true;
  }

  synchronized void reopen() {
    reopeningNanos = System.nanoTime();
    notifyAll();
  }

  <T> T runCall(CheckedSupplier<T, IOException> call) throws IOException {
    enterCall();
    try {
      return call.get();
    } finally {
      leaveCall();
    }
  }

  private synchronized void enterCall() throws IOException {
    try {
      for (long nanos = getRemainingNanos(); nanos > 0; nanos = getRemainingNanos()) {
        wait(Duration.ofNanos(nanos).toMillis() + 1);
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    activeCallCount++;
  }

  private synchronized void leaveCall() {
    activeCallCount--;
  }

  private long getRemainingNanos() {
    return reopeningNanos - System.nanoTime();
  }
}
