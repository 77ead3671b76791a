package org.nareva.aggregator.health;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rounds.TierRole;
import org.nareva.aggregator.serving.FileCache;
import org.nareva.aggregator.state.PayloadSizes;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RosterSet;
import org.nareva.protocol.v1.RostersGrpc;
import org.nareva.replication.Futures;
import org.nareva.replication.HealthProbes;

/** Performs each {@link LeaderStep} on this replica, whether or not it leads. */
final class LeaderSteps implements StepTrials.Performer {
  static final Duration TIMEOUT = Duration.ofSeconds(2);

  // Each is longer than the interval of a child's heartbeats in that state.
  private static final Duration AWAITED_CHILD_WINDOW = Duration.ofSeconds(2);
  private static final Duration UNSEALED_CHILD_WINDOW = Duration.ofSeconds(6);
  private static final Duration IDLE_CHILD_WINDOW = Duration.ofSeconds(20);

  private static final long LOG_SEGMENT_SIZE = 1 << 20;

  private final LocalReplica replica;
  private final TierRole role;
  private final ChildMonitor children;

  /** Whether the leader is recovering, as it last said. */
  volatile boolean isRecovering;

  LeaderSteps(LocalReplica replica, TierRole role, ChildMonitor children) {
    this.replica = replica;
    this.role = role;
    this.children = children;
  }

  @Override
  public boolean performStep(LeaderStep step) throws IOException, InterruptedException {
    return switch (step) {
      case UPSTREAM -> role.reachesUpstream(TIMEOUT);
      case REGIONS -> role.reachesRegion(TIMEOUT);
      case SIGNERS -> replica.tier != Tier.NATIONAL || reachesSigners();
      case DISK -> probeDisk();
      case WORK -> finishesWork();
      case COPY -> replica.group.getHealthProbes().copyToMajority();
      case COMPUTE -> true;
      case CHILDREN -> hearsChild();
      case RECOVERY -> !isRecovering || role.reachesEveryRegion(TIMEOUT);
    };
  }

  private boolean probeDisk() throws IOException {
    HealthProbes probes = replica.group.getHealthProbes();
    Roster roster = replica.getRoster();
    int dimension = roster.getSettings().dimension();
    int siteCount =
        replica.tier == Tier.NATIONAL
            ? 0
            : roster.getSites(replica.config.getSelf().group()).size();
    return probes.writeToDisk(
        computeRequiredSize(dimension)
            + computePayloadSpace(
                replica.getRound(), dimension, siteCount, probes.measureUploadFiles()));
  }

  /** Returns the free bytes that the payloads of {@code siteCount} sites still need. */
  static long computePayloadSpace(Round round, int dimension, int siteCount, long uploadFileSize) {
    long payloadSize = PayloadSizes.estimateRelease(round, dimension);
    long acceptedSize = Rounds.countAcceptedSites(round) * payloadSize;
    // The payloads of an ended round become spare files.
    long allocatedSize =
        Rounds.isInProgress(round)
            ? acceptedSize + uploadFileSize
            : Math.max(acceptedSize, uploadFileSize);
    return Math.max(0, siteCount * payloadSize - allocatedSize);
  }

  /**
   * Returns the free bytes that a log segment needs, and the cache from which a model is served.
   */
  static long computeRequiredSize(int dimension) {
    long modelSize = (long) Float.BYTES * dimension;
    return (long) (modelSize / FileCache.MAX_DISK_FRACTION) + LOG_SEGMENT_SIZE;
  }

  boolean finishesWork() {
    return replica.work.isHealthy() && replica.applied.work.isHealthy();
  }

  /** A follower hears only the children that are looking for the leader. */
  private boolean hearsChild() {
    Round round = replica.getRound();
    if (!Rounds.isInProgress(round) || Rounds.isAtLeast(round.getPhase(), Phase.PHASE_SEALED)) {
      return children.hearsChildren(IDLE_CHILD_WINDOW);
    }
    boolean awaitsChild =
        round.getPhase() == Phase.PHASE_COLLECTING
            && round.getChildrenList().stream().anyMatch(Rounds::isUndecided);
    return children.hearsChildren(awaitsChild ? AWAITED_CHILD_WINDOW : UNSEALED_CHILD_WINDOW);
  }

  private boolean reachesSigners() throws InterruptedException {
    RosterSet request = replica.config.getRosters().getState().getVersions();
    List<Member> signers =
        replica.getRoster().getReplicas(Roster.NATIONAL_GROUP).stream()
            .filter(each -> !each.id().equals(replica.config.getSelf().id()))
            .toList();
    return Futures.awaitSuccesses(
        signers,
        (signers.size() + 1) / 2,
        signer ->
            RostersGrpc.newBlockingStub(replica.getPeerChannel(signer))
                .withDeadlineAfter(TIMEOUT)
                .exchangeRosters(request));
  }
}
