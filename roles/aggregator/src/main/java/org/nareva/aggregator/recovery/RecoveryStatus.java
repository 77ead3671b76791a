package org.nareva.aggregator.recovery;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.checkpoint.Epoch;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.RecoveryState;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RegionWaiver;
import org.nareva.replication.ReplicaGroup;

/**
 * What this national process knows of its group's recovery. A Raft term is <em>confirmed</em> once
 * its leader has claimed an epoch and the log has every certified version. Thread-safe.
 */
public final class RecoveryStatus {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(2);
  private static final String DEFAULT_DETAIL =
      "the national group is checking its versions against the key holders";

  /** An epoch of this process, which no disk can restore. */
  private record Claim(long term, Epoch epoch) {}

  private final boolean isNational;
  private final ReplicaGroup group;
  private final AppliedState applied;
  private final Set<String> waivedIds = ConcurrentHashMap.newKeySet();
  private final Set<String> everWaivedIds = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Claim claim;
  private volatile boolean hasConfirmedTerm;
  private volatile String detail = DEFAULT_DETAIL;

  /** The {@code adopted_count} of the last recovery whose files this replica has fetched. */
  private volatile long completeCount;

  /** Why a waiver could lose a served version now, or empty if no waiver can help. */
  private volatile String waiverRisk = "";

  public RecoveryStatus(Tier tier, ReplicaGroup group, AppliedState applied) {
    isNational = tier == Tier.NATIONAL;
    this.group = group;
    this.applied = applied;
    applied.stateChanged.addListener(this::isConfirmed);
  }

  public boolean isConfirmed() {
    RecoveryState recovery = applied.getCurrent().state().getRecovery();
    boolean isConfirmed =
        recovery.getEpoch() > 0
            && group.isReady()
            && recovery.getTerm() == group.getTerm()
            && !recovery.getInProgress()
            && (!group.isLeader() || findEpoch().isPresent());
    if (isConfirmed && !hasConfirmedTerm) {
      hasConfirmedTerm = true;
      applied.markConfirmed();
    }
    return isConfirmed;
  }

  /** Returns whether any term has been confirmed since this process started. */
  public boolean hasConfirmedTerm() {
    return isConfirmed() || hasConfirmedTerm;
  }

  /**
   * Returns whether this replica has had every file since the last recovery that added versions.
   */
  public boolean hasRecoveredFiles() {
    RecoveryState recovery = applied.getCurrent().state().getRecovery();
    if (recovery.getInProgress()) {
      completeCount = -1;
    } else if (completeCount != recovery.getAdoptedCount() && group.hasWholeArchive()) {
      completeCount = recovery.getAdoptedCount();
    }
    return completeCount == recovery.getAdoptedCount();
  }

  /** Returns whether this replica leads, and must recover before it decides anything. */
  public boolean needsRecovery() {
    return isNational && group.isLeader() && !isConfirmed();
  }

  /** Returns the epoch that this replica has claimed as the leader of the current term. */
  public Optional<Epoch> findEpoch() {
    return Optional.ofNullable(claim)
        .filter(each -> each.term() == group.getTerm())
        .map(Claim::epoch);
  }

  /** Returns the current term once it is confirmed, or else refuses with BUSY. */
  public long awaitConfirmed() throws InterruptedException {
    long term = group.getTerm();
    if (!applied.stateChanged.waitUntil(this::isConfirmed, WAIT_TIMEOUT)) {
      throw new RefusedException(Reason.BUSY, detail);
    }
    return term;
  }

  /** Returns what an unconfirmed replica is waiting for. */
  public String getDetail() {
    return detail;
  }

  /** Lets the recovery in progress finish without the nodes of {@code waiver}. */
  public void waiveNodes(RegionWaiver waiver) {
    if (!needsRecovery() || waiverRisk.isEmpty()) {
      throw new RefusedException(Reason.MALFORMED, "no recovery is waiting for a region");
    }
    if (!waiver.getAcceptsDataLoss()) {
      throw new RefusedException(
          Reason.MALFORMED,
          "this waiver could lose a served version: %s. Start or repair those nodes, or add --accept-data-loss"
              .formatted(waiverRisk));
    }
    waivedIds.addAll(waiver.getRegionIdsList());
    waivedIds.addAll(waiver.getReplicaIdsList());
    everWaivedIds.addAll(waiver.getRegionIdsList());
  }

  /** Returns the regions that any recovery of this process was told to omit. */
  public Set<String> getEverWaivedIds() {
    return Set.copyOf(everWaivedIds);
  }

  /** Returns the regions and national replicas whose data an operator accepts to lose. */
  public Set<String> getWaivedIds() {
    return Set.copyOf(waivedIds);
  }

  void setProgress(String progress) {
    waiverRisk = "";
    detail = DEFAULT_DETAIL + "; " + progress;
  }

  void setAwaitedNodes(Set<String> ids, String loss) {
    String risk = new TreeSet<>(ids) + " may have the only copy of " + loss;
    setProgress(
        risk
            + "; start each that is down, check the disks and network of each that runs, or see 'nareva waive --help'");
    waiverRisk = risk;
  }

  void confirmTerm(long term, Epoch epoch) {
    claim = new Claim(term, epoch);
    waivedIds.clear();
    waiverRisk = "";
    detail = DEFAULT_DETAIL;
    applied.stateChanged.raise();
  }

  /** Stops this leader's decisions until it has recovered again. */
  void revokeConfirmation() {
    claim = null;
    applied.stateChanged.raise();
  }
}
