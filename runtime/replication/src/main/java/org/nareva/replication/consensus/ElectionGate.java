package org.nareva.replication.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.apache.ratis.util.function.CheckedSupplier;
import org.nareva.replication.Futures;

/**
 * Runs one call at a time that can change this replica's term or vote, and none during its own
 * election.
 *
 * <p>Ratis 3.3.1 raises a candidate's term under the monitor of a wrapper, not under the server's
 * own, so two threads could write {@code raft-meta} at once. It does so only after a granted
 * pre-vote or a forced start, and only while it is a candidate: the gate is closed for that span.
 */
final class ElectionGate {
  /** Keeps calls from piling up behind one that waits for a hung disk. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(2);

  private final BooleanSupplier isCandidate;
  private final Lock lock = new ReentrantLock();
  private boolean closed;

  ElectionGate(BooleanSupplier isCandidate) {
    this.isCandidate = isCandidate;
  }

  /** Waits for a running call, and refuses later ones until this replica is no candidate. */
  void close() throws IOException {
    Futures.runLocked(lock, LOCK_TIMEOUT, () -> closed = true);
  }

  <T> T runCall(CheckedSupplier<T, IOException> call) throws IOException {
    return Futures.runLocked(
        lock,
        LOCK_TIMEOUT,
        () -> {
          closed &= isCandidate.getAsBoolean();
          if (closed) {
            throw new IOException("this replica is standing for election");
          }
          return call.get();
        });
  }
}
