package org.nareva.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.state.Assignments;
import org.nareva.aggregator.state.GroupTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;

/**
 * A replica group, modelled as one linearizable log over the real {@link GroupTransitions}.
 *
 * <p>A deposed leader keeps serving and deciding from its last state for a while. Its proposals may
 * commit at any later time, even after its successor's entries, which is more than Raft allows.
 */
final class Group {
  final String id;
  final Tier tier;

  /** The payloads that a majority holds. */
  final Map<BlobRef, Payload> payloads = new HashMap<>();

  private final World world;
  private final Scheduler scheduler;
  private final List<Leader> deposedLeaders = new ArrayList<>();
  private final List<Command> entriesAfterSnapshot = new ArrayList<>();
  private GroupState state = GroupTransitions.INITIAL_STATE;
  private ByteString snapshot = state.toByteString();
  private @Nullable Leader leader;
  private long openedAtMillis;
  private int term;
  private int commitsUntilLoss;
  private long outageStartMillis;
  private long stoppedUntilMillis;
  private long detachedUntilMillis;

  Group(World world, String id, Tier tier) {
    this.world = world;
    this.id = id;
    this.tier = tier;
    scheduler = world.scheduler;
    scheduler.scheduleEvent(0, this::electLeader);
    scheduler.scheduleEvent(0, this::injectIdleFailover);
  }

  GroupState getState() {
    return state;
  }

  /** Returns the replica that a client takes for the leader, which may be deposed. */
  Leader discoverLeader() {
    if (!deposedLeaders.isEmpty() && (leader == null || scheduler.random.nextInt(3) == 0)) {
      return deposedLeaders.get(scheduler.random.nextInt(deposedLeaders.size()));
    }
    if (leader == null) {
      throw createNotLeader();
    }
    return leader;
  }

  /** Returns the part of {@link #discoverLeader} that serves the sites of {@code regionId}. */
  RegionalLeader discoverLeader(String regionId) {
    return ((RegionalLeader) discoverLeader()).getRegionLeader(regionId);
  }

  /** Returns the national leader, as a call from this group finds it. */
  NationalLeader discoverNationalLeader() {
    if (!isConnected()) {
      throw new RefusedException(Reason.BUSY, id + " does not reach the national tier");
    }
    return (NationalLeader) world.national.discoverLeader();
  }

  boolean isConnected() {
    return scheduler.getNowMillis() >= Math.max(stoppedUntilMillis, detachedUntilMillis);
  }

  long getOutageAgeMillis() {
    return isConnected() ? 0 : scheduler.getNowMillis() - outageStartMillis;
  }

  /** Starts an endless outage soon after {@code commitCount} further commits. */
  void scheduleLoss(int commitCount) {
    commitsUntilLoss = commitCount;
  }

  /** Stops every replica, or else only cuts the group off from the national tier. */
  private void startOutage(boolean isStopped, long durationMillis) {
    scheduler.traceEvent(
        "%s is %s for %d ms", id, isStopped ? "stopped" : "detached", durationMillis);
    outageStartMillis = scheduler.getNowMillis() - getOutageAgeMillis();
    long endMillis = scheduler.getNowMillis() + durationMillis;
    if (isStopped) {
      stoppedUntilMillis = Math.max(stoppedUntilMillis, endMillis);
      deposeLeader();
      deposedLeaders.forEach(Leader::stop);
      deposedLeaders.clear();
    } else {
      detachedUntilMillis = Math.max(detachedUntilMillis, endMillis);
    }
  }

  /** Returns the state after {@code command}, its refusal, or NOT_LEADER for an unknown outcome. */
  CompletableFuture<GroupState> proposeCommand(Leader proposer, Command command) {
    RandomGenerator random = scheduler.random;
    String label = id + " " + command.getKindCase();
    CompletableFuture<GroupState> result = new CompletableFuture<>();
    if (scheduler.injectFault(Fault.REPEAT_PROPOSAL, label)) {
      scheduler.scheduleEvent(
          random.nextInt(3000), () -> commitCommand(proposer, command, new CompletableFuture<>()));
    }
    boolean delayed = !isLeader(proposer) || scheduler.injectFault(Fault.DELAY_PROPOSAL, label);
    scheduler.scheduleEvent(
        random.nextInt(1, delayed ? 3000 : 30),
        () -> {
          if (!isLeader(proposer)) {
            result.completeExceptionally(createNotLeader());
          }
          if (isLeader(proposer) || random.nextBoolean()) {
            commitCommand(proposer, command, result);
          }
        });
    return result;
  }

  private void commitCommand(
      Leader proposer, Command command, CompletableFuture<GroupState> result) {
    String label =
        "%s%s commits %s%s round=%d %s"
            .formatted(
                proposer.name,
                command.getAdoptedRegionId().isEmpty()
                    ? ""
                    : " for " + command.getAdoptedRegionId(),
                isLeader(proposer) ? "" : "(deposed) ",
                command.getKindCase(),
                command.getRound(),
                command.hasRefuse() ? command.getRefuse().getReason() : command.getChildId());
    if (!isLeader(proposer)) {
      scheduler.incrementCounter("commit of a deposed leader");
    }
    entriesAfterSnapshot.add(command);
    GroupState previous = state;
    try {
      state = Mutation.applyCommand(scheduler.mutation, tier, state, command);
    } catch (RefusedException refusal) {
      scheduler.traceEvent("%s -> refused: %s", label, refusal.getReason());
      scheduler.incrementCounter("command refused: " + refusal.getReason());
      result.completeExceptionally(refusal);
      return;
    }
    Round round = Assignments.getRegionState(state, command.getAdoptedRegionId()).getRound();
    scheduler.traceEvent("%s -> %s %s", label, round.getPhase(), command.getMoveTo());
    world.oracle.checkGroup(id, state);
    injectOutage(command);
    if (state.getRound().getNumber() != previous.getRound().getNumber()) {
      openedAtMillis = scheduler.getNowMillis();
    }
    if (state.getRound().hasRefusal() && !previous.getRound().hasRefusal()) {
      scheduler.incrementCounter(
          tier + " round refused: " + state.getRound().getRefusal().getReason());
    }
    if (scheduler.random.nextInt(10) == 0) {
      snapshot = state.toByteString();
      entriesAfterSnapshot.clear();
    }
    if (scheduler.injectFault(Fault.CHANGE_LEADER, id)) {
      deposeLeader();
      result.completeExceptionally(createNotLeader());
    } else if (leader != null) {
      leader.applyState(state, openedAtMillis);
    }
    result.complete(state);
  }

  /** The few moments between a seal and its summary's acceptance get many opportunities. */
  private void injectOutage(Command command) {
    if (--commitsUntilLoss == 0) {
      scheduler.scheduleEvent(
          scheduler.random.nextInt(100),
          () -> startOutage(scheduler.random.nextBoolean(), Integer.MAX_VALUE));
    }
    int opportunityCount = tier == Tier.NATIONAL ? 0 : command.hasSeal() ? 20 : 1;
    for (Fault fault : List.of(Fault.STOP_REGION, Fault.DETACH_REGION)) {
      if (IntStream.range(0, opportunityCount).anyMatch(_ -> scheduler.injectFault(fault, id))) {
        int durationMillis = scheduler.random.nextInt(20_000);
        scheduler.scheduleEvent(
            scheduler.random.nextInt(200),
            () -> startOutage(fault == Fault.STOP_REGION, durationMillis));
      }
    }
  }

  private void injectIdleFailover() {
    if (scheduler.injectFault(Fault.CHANGE_LEADER, id)) {
      deposeLeader();
    }
    scheduler.scheduleEvent(scheduler.random.nextInt(1500), this::injectIdleFailover);
  }

  private void deposeLeader() {
    Leader deposed = leader;
    if (deposed == null) {
      return;
    }
    leader = null;
    deposedLeaders.add(deposed);
    scheduler.scheduleEvent(
        scheduler.random.nextInt(3000),
        () -> {
          deposed.stop();
          deposedLeaders.remove(deposed);
        });
    scheduler.scheduleEvent(scheduler.random.nextInt(800), this::electLeader);
  }

  /** The new leader's state comes from the snapshot and the log, as after a restart. */
  private void electLeader() {
    if (scheduler.getNowMillis() < stoppedUntilMillis) {
      scheduler.scheduleEvent(stoppedUntilMillis - scheduler.getNowMillis(), this::electLeader);
      return;
    }
    GroupState restored = Rounds.parseCommitted(GroupState.parser(), snapshot);
    for (Command command : entriesAfterSnapshot) {
      try {
        restored = Mutation.applyCommand(scheduler.mutation, tier, restored, command);
      } catch (RefusedException _) {
        // A refused entry stays in the log and changes nothing.
      }
    }
    scheduler.checkRule(
        Rule.DETERMINISTIC_REPLAY, restored.equals(state), "%s replays another state", id);
    state = Mutation.restoreState(scheduler.mutation, restored);
    snapshot = state.toByteString();
    entriesAfterSnapshot.clear();
    String name = id + "/term-" + ++term;
    scheduler.traceEvent("%s is elected", name);
    world.oracle.checkGroup(id, state);
    leader =
        tier == Tier.NATIONAL
            ? new NationalLeader(world, this, name)
            : new RegionalLeader(world, this, name, id, null);
    // A replica that has restarted counts the round's time from its replay.
    leader.applyState(
        state, scheduler.random.nextInt(4) == 0 ? scheduler.getNowMillis() : openedAtMillis);
  }

  private boolean isLeader(Leader candidate) {
    return candidate.equals(leader);
  }

  private RefusedException createNotLeader() {
    return new RefusedException(Reason.NOT_LEADER, id + " has another leader or none");
  }
}
