package org.nareva.aggregator.recovery;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/**
 * Whether this national process knows that its group's log has every served version. That holds for
 * one Raft term, and is never stored, since a backup would restore it. Thread-safe.
 */
public final class TermConfirmation {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(2);
  private static final String DEFAULT_DETAIL =
      "the national group has restarted, and is checking its versions against the regions";

  private final LongSupplier currentTerm;
  private final AppliedState applied;
  private volatile long confirmedTerm;
  private volatile long recoveryTerm;
  private volatile String detail = DEFAULT_DETAIL;
  private final Set<String> waivedIds = new HashSet<>();

  public TermConfirmation(LongSupplier currentTerm, AppliedState applied) {
    this.currentTerm = currentTerm;
    this.applied = applied;
  }

  /** Returns the last confirmed term, or 0. */
  public long getConfirmedTerm() {
    return confirmedTerm;
  }

  public boolean isConfirmed() {
    long term = confirmedTerm;
    return term > 0 && term == currentTerm.getAsLong() && !needsRecovery();
  }

  /** Returns whether the leader of the current term must ask the regions. */
  public boolean needsRecovery() {
    return recoveryTerm == currentTerm.getAsLong()
        || applied.getCurrent().state().getRecovery().getInProgress();
  }

  /** Requires that this replica has applied every commit before {@code term} was confirmed. */
  synchronized void confirmTerm(long term) {
    confirmedTerm = Math.max(confirmedTerm, term);
    recoveryTerm = 0;
    waivedIds.clear();
    detail = DEFAULT_DETAIL;
    applied.stateChanged.raise();
  }

  /** Reports that the peers did not confirm {@code term}. */
  synchronized void recordFailedProbe(long term) {
    if (term > confirmedTerm && term > recoveryTerm) {
      requestRecovery(term);
    }
  }

  synchronized void requestRecovery(long term) {
    recoveryTerm = term;
    waivedIds.clear();
    applied.stateChanged.raise();
  }

  /** Lets this term's recovery finish without {@code regionIds}. */
  public synchronized void waiveRegions(Collection<String> regionIds) {
    if (!needsRecovery()) {
      throw new RefusedException(Reason.MALFORMED, "no recovery is waiting for a region");
    }
    waivedIds.addAll(regionIds);
    applied.stateChanged.raise();
  }

  synchronized Set<String> getWaivedIds() {
    return Set.copyOf(waivedIds);
  }

  /** Returns what an unconfirmed replica is waiting for. */
  public String getDetail() {
    return detail;
  }

  public void setDetail(String progress) {
    detail = DEFAULT_DETAIL + "; " + progress;
  }

  /** Returns the current term once it is confirmed, or else refuses with BUSY. */
  public long awaitConfirmed() throws InterruptedException {
    if (!applied.stateChanged.waitUntil(this::isConfirmed, WAIT_TIMEOUT)) {
      throw new RefusedException(Reason.BUSY, detail);
    }
    return confirmedTerm;
  }
}
