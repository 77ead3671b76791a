package org.nareva.aggregator.health;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rounds.TierRole;
import org.nareva.aggregator.serving.FileCache;
import org.nareva.aggregator.state.PayloadSizes;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.LinkProbe;
import org.nareva.client.TransferMonitor;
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

  private static final int MIN_LINK_TO_LOCAL_RATIO = 8;
  private static final long LOG_SEGMENT_SIZE = 1 << 20;

  private final LocalReplica replica;
  private final TierRole role;
  private final ChildMonitor children;
  final ChildLinks childLinks = new ChildLinks();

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
      case UPLINK, CHILD_LINK -> throw new IllegalArgumentException(step + " is measured");
      case CHILDREN -> hearsChild();
      case RECOVERY -> !isRecovering || role.reachesEveryRegion(TIMEOUT);
    };
  }

  @Override
  public Duration measureStep(LeaderStep step) throws IOException, InterruptedException {
    return step == LeaderStep.UPLINK ? measureUplink() : measureChildLink();
  }

  boolean hasOverdueUpstreamTransfer() {
    return role.findUpstreamTransfers().filter(TransferMonitor::hasOverdueTransfer).isPresent();
  }

  /**
   * The leader's own transfers take at least half of its link. {@link LeaderStep#UPSTREAM} covers a
   * failure.
   */
  private Duration measureUplink() throws InterruptedException {
    int flowCount = hasOverdueUpstreamTransfer() ? 2 : 1;
    try {
      Duration duration = role.findUpstreamTransfers().orElseThrow().measureLeaderLink();
      return duration.equals(LinkProbe.TIMEOUT) ? duration : duration.dividedBy(flowCount);
    } catch (IOException _) {
      return replica.group.isLeader() ? Duration.ZERO : LeaderStep.FAILED;
    }
  }

  /** A leader that is slow for its own probe too lacks CPU time, not bandwidth. */
  private Duration measureChildLink() throws InterruptedException {
    if (!replica.group.isLeader()) {
      return childLinks.getAsFollower(System.nanoTime());
    }
    Duration reported = childLinks.getAsLeader(System.nanoTime());
    if (reported.compareTo(LinkProbe.THRESHOLD) <= 0) {
      return reported;
    }
    Duration goal = reported.dividedBy(MIN_LINK_TO_LOCAL_RATIO);
    try (var probe = new LinkProbe(replica.config, replica.config.getSelf())) {
      Duration local = probe.measureExchange(LinkProbe.SIZE, goal);
      // A timeout may only mean that the machine cannot reach its own public address.
      return local.compareTo(goal) <= 0 || local.equals(LinkProbe.TIMEOUT)
          ? reported
          : Duration.ZERO;
    } catch (IOException _) {
      return reported;
    }
  }

  private boolean probeDisk() throws IOException {
    HealthProbes probes = replica.group.getHealthProbes();
    Roster roster = replica.getRoster();
    int dimension = roster.getSettings().dimension();
    long payloadSpace =
        replica.tier == Tier.NATIONAL
            ? 0
            : computePayloadSpace(
                replica.getState(),
                replica.getRegionId(),
                id -> roster.getSites(id).size(),
                dimension,
                probes.measureUploadFiles());
    return probes.writeToDisk(computeRequiredSize(dimension) + payloadSpace);
  }

  /** Returns the free bytes that the payloads of its own and of each adopted region still need. */
  static long computePayloadSpace(
      GroupState state,
      String ownRegionId,
      ToIntFunction<String> getSiteCount,
      int dimension,
      long uploadFileSize) {
    Map<String, Round> rounds = new HashMap<>(Map.of(ownRegionId, state.getRound()));
    state
        .getAdoptedRegionsMap()
        .forEach(
            (id, region) -> {
              if (!region.getRound().getIsReplaced()) {
                rounds.put(id, region.getRound());
              }
            });
    long requiredSize = 0;
    long endedSize = 0;
    for (var region : rounds.entrySet()) {
      Round round = region.getValue();
      long payloadSize = PayloadSizes.estimateRelease(round, dimension);
      long acceptedSize = Rounds.countAcceptedSites(round) * payloadSize;
      requiredSize += getSiteCount.applyAsInt(region.getKey()) * payloadSize;
      if (Rounds.isInProgress(round)) {
        requiredSize -= acceptedSize;
      } else {
        endedSize += acceptedSize;
      }
    }
    // The payloads of an ended round become spare files.
    return Math.max(0, requiredSize - Math.max(endedSize, uploadFileSize));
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
