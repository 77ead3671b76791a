package org.nareva.aggregator.group;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.AggregatorOptions;
import org.nareva.aggregator.recovery.RecoveryStatus;
import org.nareva.aggregator.state.Assignments;
import org.nareva.aggregator.state.RecoveryGrace;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.replication.Payloads;
import org.nareva.replication.ReplicaGroup;
import org.nareva.replication.WorkMonitor;
import org.nareva.storage.BlobId;
import org.nareva.transport.Channels;

/**
 * This node's membership of its group: the state, the log and the payloads, in protocol terms. A
 * standby has a further instance for each adopted region; see {@link #createAdoptedView}.
 */
public final class LocalReplica implements AutoCloseable {
  /** Below the timeout of a child's call. Its retry waits for the same proposal. */
  private static final Duration BATCHED_COMMIT_TIMEOUT = Duration.ofSeconds(10);

  /**
   * The instance for the group's own children. Only it has current values of the mutable fields.
   */
  public final LocalReplica home;

  public final NodeConfig config;
  public final Tier tier;
  public final AppliedState applied;
  public final ReplicaGroup group;
  public final RecoveryStatus recovery;
  public final WorkMonitor work;

  public final Consumer<AggregatorEvent> listener;
  public final DoubleUnaryOperator cpuCapacityMapper;

  /**
   * Whether this leader has found that full or failing disks keep its group from storing a round.
   */
  public volatile boolean isStorageUnavailable;

  /** The last term in which this replica, as the leader, finished a check of the group's disks. */
  public volatile long diskCheckTerm;

  /** The national leader sets it, and its followers inherit it from the heartbeats. */
  public volatile RecoveryGrace recoveryGrace =
      new RecoveryGrace(System.nanoTime() - Duration.ofDays(3650).toNanos());

  /** The files that this replica holds for queued regions, which other regions may download. */
  public final Map<BlobRef, Path> heldSummaries;

  private final CommandBatcher batcher;
  private final Map<String, ManagedChannel> peerChannels = new ConcurrentHashMap<>();

  /** Empty in {@link #home}. */
  private final String adoptedRegionId;

  private volatile @Nullable RoundSpec verifiedSpec;

  public LocalReplica(NodeConfig config, AggregatorOptions options) throws IOException {
    home = this;
    adoptedRegionId = "";
    heldSummaries = new ConcurrentHashMap<>();
    this.config = config;
    tier = config.getSelf().role() == Role.NATIONAL ? Tier.NATIONAL : Tier.REGIONAL;
    listener = options.listener();
    cpuCapacityMapper = options.cpuCapacityMapper();

    // The group replays its log before start() returns.
    AtomicReference<Optional<ReplicaGroup>> started = new AtomicReference<>(Optional.empty());
    applied =
        new AppliedState(
            tier,
            config.getDataDirectory(),
            listener,
            () -> started.get().filter(ReplicaGroup::isLeader).isPresent());
    group = ReplicaGroup.start(GroupConfigs.create(config), applied);
    started.set(Optional.of(group));
    work = group.getHealthProbes().work;
    batcher = new CommandBatcher(group::propose, GroupCommit.MAX_DELAY);
    recovery = new RecoveryStatus(tier, group, applied);
  }

  private LocalReplica(LocalReplica home, String adoptedRegionId) {
    this.home = home;
    this.adoptedRegionId = adoptedRegionId;
    config = home.config;
    tier = home.tier;
    applied = home.applied;
    group = home.group;
    recovery = home.recovery;
    work = home.work;
    batcher = home.batcher;
    heldSummaries = home.heldSummaries;
    listener = event -> home.listener.accept(new AggregatorEvent.Adopted(adoptedRegionId, event));
    cpuCapacityMapper = home.cpuCapacityMapper;
  }

  /**
   * Returns a view whose state, commands and events are those of {@code regionId}. Do not close it.
   */
  public LocalReplica createAdoptedView(String regionId) {
    return new LocalReplica(home, regionId);
  }

  /** Returns the region whose sites this instance serves, or the id of the national group. */
  public String getRegionId() {
    return isAdopted() ? adoptedRegionId : config.getSelf().group();
  }

  /** Returns the path of a temporary file, of which each hosted region has its own. */
  public Path getWorkFile(String name) {
    return config.getDataDirectory().resolve(isAdopted() ? adoptedRegionId + "." + name : name);
  }

  public boolean isAdopted() {
    return !adoptedRegionId.isEmpty();
  }

  /** Returns the group's state for any region that it may serve. */
  public GroupState getRegionState(String regionId) {
    return Assignments.getRegionState(
        home.getState(), regionId.equals(home.getRegionId()) ? "" : regionId);
  }

  /** The times are those of the group's own round. */
  public AppliedState.TimedState getTimedState() {
    AppliedState.TimedState timed = applied.getCurrent();
    return new AppliedState.TimedState(
        Assignments.getRegionState(timed.state(), adoptedRegionId),
        timed.openedAtNanos(),
        timed.phaseStartedAtNanos());
  }

  /** Returns the channel to another replica of this group, which closes with this replica. */
  public ManagedChannel getPeerChannel(Member peer) {
    return home.peerChannels.computeIfAbsent(peer.id(), _ -> Channels.open(config, peer));
  }

  /** Returns whether {@link #isStorageUnavailable} covers the peers' disks in this term. */
  public boolean hasCheckedDisks() {
    return home.diskCheckTerm == group.getTerm();
  }

  public Roster getRoster() {
    return config.getRoster();
  }

  public Schedule getSchedule() {
    return getRoster().getSettings().schedule();
  }

  public GroupState getState() {
    return Assignments.getRegionState(applied.getCurrent().state(), adoptedRegionId);
  }

  public Round getRound() {
    return getState().getRound();
  }

  public Payloads getPayloads() {
    return group.getPayloads();
  }

  public ChildPayloads getChildPayloads() {
    return new ChildPayloads(getPayloads(), work);
  }

  /** Returns the spec, checked against this node's roster. The last result is cached. */
  public RoundSpec getSpec(ByteString bytes) {
    RoundSpec spec = verifiedSpec;
    if (spec == null || !spec.getBytes().equals(bytes)) {
      Roster roster = getRoster();
      if (roster.getVersion() < getRound().getRosterVersion()) {
        throw new RefusedException(Reason.BUSY, "the round's roster has not arrived yet");
      }
      spec = RoundSpec.verify(bytes, roster);
      verifiedSpec = spec;
    }
    return spec;
  }

  /** A group must not offer its children a spec that its own roster contradicts. */
  public void verifySpecOf(Command command) {
    ByteString spec = command.hasOpen() ? command.getOpen().getSpec() : command.getSetSpec();
    if (!spec.isEmpty()) {
      getSpec(spec);
    }
  }

  public void requireLeader() {
    if (!group.isLeader()) {
      throw new RefusedException(Reason.NOT_LEADER, config.getSelf().id() + " is not the leader");
    }
  }

  public void requireReady() {
    if (!group.isReady()) {
      throw new RefusedException(Reason.BUSY, config.getSelf().id() + " is still catching up");
    }
  }

  public void commit(Command command) throws InterruptedException {
    commit(command, List.of());
  }

  /**
   * Commits {@code unrouted} for this region, once a majority has fsynced {@code payloads}.
   *
   * @throws RefusedException with the state machine's refusal, or with a retryable reason if the
   *     outcome is unknown
   */
  public void commit(Command unrouted, List<BlobId> payloads) throws InterruptedException {
    Command command = unrouted.toBuilder().setAdoptedRegionId(adoptedRegionId).build();
    byte[] result;
    if (command.hasRecordHeaders() || !command.getChildId().isEmpty()) {
      result =
          GroupFailures.awaitResult(
              batcher
                  .propose(command, payloads)
                  .orTimeout(BATCHED_COMMIT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS));
    } else {
      Command stamped = command.toBuilder().setProposedAtMillis(System.currentTimeMillis()).build();
      result = GroupFailures.awaitResult(group.propose(stamped.toByteArray(), payloads));
    }
    if (result.length > 0) {
      throw new RefusedException(
          Rounds.parseCommitted(Refusal.parser(), ByteString.copyFrom(result)));
    }
  }

  /** Returns a state that reflects every commit before this call. */
  public GroupState readLinearizable() throws InterruptedException {
    GroupFailures.awaitResult(group.awaitLinearizable());
    return getState();
  }

  /** Returns a national state that has every served version. Only that proves an absence. */
  public GroupState readConfirmed() throws InterruptedException {
    while (true) {
      long term = recovery.awaitConfirmed();
      GroupState state = readLinearizable();
      // An election or a recovery may have begun during the read.
      if (term == group.getTerm() && !state.getRecovery().getInProgress()) {
        return state;
      }
    }
  }

  @Override
  public void close() {
    peerChannels.values().forEach(ManagedChannel::shutdownNow);
    group.close();
  }
}
