package org.nareva.aggregator.recovery;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RegionWaiver;
import org.nareva.protocol.v1.WitnessStatus;

/**
 * Whether this process knows that its group's log has every served version or, in a region, every
 * record that the group has acknowledged. That holds for one Raft term, and is never stored, since
 * a backup would restore it. Thread-safe.
 */
public final class TermConfirmation {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(2);
  private static final String DEFAULT_DETAIL =
      "the national group has restarted, and is checking its versions against the regions";

  private final LongSupplier currentTerm;
  private final AppliedState applied;
  private final Map<String, WitnessStatus> witnessStatuses = new ConcurrentHashMap<>();

  /** The term in which each region refused the chain, unless it has stored it since. */
  private final Map<String, Long> conflictTerms = new ConcurrentHashMap<>();

  private final Map<String, Long> storedRosterVersions = new ConcurrentHashMap<>();
  private volatile long confirmedTerm;
  private volatile long recoveryTerm;
  private boolean hasMajorityLostData;

  /** The last term in which a majority of the group reported no emptied or restored disk. */
  private long intactMajorityTerm = -1;

  private volatile String detail = DEFAULT_DETAIL;
  private final Set<String> waivedIds = new HashSet<>();
  private final Set<String> acceptedLossIds = new HashSet<>();

  /** Why a waiver could lose a served version now, or empty. */
  private volatile String waiverRisk = "";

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
    hasMajorityLostData = false;
    clearWaivers();
    detail = DEFAULT_DETAIL;
    applied.markConfirmed();
    applied.stateChanged.raise();
  }

  /** Reports that the peers did not confirm {@code term}. */
  synchronized void recordFailedProbe(
      long term, boolean hasMajorityLostData, boolean hasIntactMajority) {
    this.hasMajorityLostData |= hasMajorityLostData && term > confirmedTerm;
    if (hasIntactMajority && term > intactMajorityTerm) {
      intactMajorityTerm = term;
      applied.stateChanged.raise();
    }
    if (term > confirmedTerm && term > recoveryTerm) {
      requestRecovery(term);
    }
  }

  /**
   * Returns whether emptied or restored disks may have cost the group a committed entry. An intact
   * majority has a copy of each, which the start-up fence keeps.
   *
   * @param hasLostData whether this replica's disk was emptied or restored
   */
  synchronized boolean mayHaveLostEntries(boolean hasLostData) {
    return hasMajorityLostData || (hasLostData && intactMajorityTerm != currentTerm.getAsLong());
  }

  synchronized void requestRecovery(long term) {
    recoveryTerm = term;
    clearWaivers();
    applied.stateChanged.raise();
  }

  private void clearWaivers() {
    waivedIds.clear();
    acceptedLossIds.clear();
    waiverRisk = "";
  }

  /** Lets this term's recovery finish without the nodes of {@code waiver}. */
  public synchronized void waiveRegions(RegionWaiver waiver) {
    if (!needsRecovery()) {
      throw new RefusedException(Reason.MALFORMED, "no recovery is waiting for a region");
    }
    if (waiver.getAcceptsDataLoss()) {
      acceptedLossIds.addAll(waiver.getRegionIdsList());
      acceptedLossIds.addAll(waiver.getReplicaIdsList());
    } else if (!waiverRisk.isEmpty()) {
      throw new RefusedException(
          Reason.MALFORMED,
          "this waiver could lose a served version: %s. Start or repair those nodes, or add --accept-data-loss"
              .formatted(waiverRisk));
    }
    waivedIds.addAll(waiver.getRegionIdsList());
    applied.stateChanged.raise();
  }

  synchronized Set<String> getWaivedIds() {
    return Set.copyOf(waivedIds);
  }

  /** Returns the regions and national replicas whose data an operator accepts to lose. */
  public synchronized Set<String> getAcceptedLossIds() {
    return Set.copyOf(acceptedLossIds);
  }

  void recordWitnessStatus(String regionId, WitnessStatus status) {
    witnessStatuses.put(regionId, status);
    conflictTerms.remove(regionId);
  }

  /** Records that {@code regionId} refused the chain, unless a recovery may adopt its records. */
  void recordConflict(String regionId) {
    if (isConfirmed()) {
      conflictTerms.put(regionId, confirmedTerm);
    }
  }

  /** Returns whether {@code regionId} refuses the chain of the current term. */
  public boolean hasConflict(String regionId) {
    return conflictTerms.getOrDefault(regionId, -1L) == currentTerm.getAsLong();
  }

  /** Returns each region's status after the last update that it stored for this process. */
  public Map<String, WitnessStatus> getWitnessStatuses() {
    return Map.copyOf(witnessStatuses);
  }

  void recordStoredRoster(String regionId, long version) {
    storedRosterVersions.merge(regionId, version, Math::max);
    applied.stateChanged.raise();
  }

  /** Returns the regions that have stored roster {@code version}, or a higher one. */
  public Set<String> listRegionsWithRoster(long version) {
    return Set.copyOf(
        Maps.filterValues(storedRosterVersions, stored -> stored >= version).keySet());
  }

  void setWaiverRisk(String risk) {
    waiverRisk = risk;
  }

  /** Returns what an unconfirmed replica is waiting for. */
  public String getDetail() {
    return detail;
  }

  public void setDetail(String progress) {
    detail = DEFAULT_DETAIL + "; " + progress;
  }

  /** Waits at most {@code timeout} until a probe of the current term has succeeded or failed. */
  void awaitProbe(Duration timeout) throws InterruptedException {
    var _ = applied.stateChanged.waitUntil(() -> isConfirmed() || needsRecovery(), timeout);
  }

  /** Returns the current term once it is confirmed, or else refuses with BUSY. */
  public long awaitConfirmed() throws InterruptedException {
    if (!applied.stateChanged.waitUntil(this::isConfirmed, WAIT_TIMEOUT)) {
      throw new RefusedException(Reason.BUSY, detail);
    }
    return confirmedTerm;
  }
}
