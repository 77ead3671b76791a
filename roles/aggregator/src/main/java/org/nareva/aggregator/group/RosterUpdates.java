package org.nareva.aggregator.group;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.rounds.TierRole;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.CommittedRoster;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.config.Roster;
import org.nareva.config.RosterRules;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RosterFile;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;
import org.nareva.storage.ExponentialBackoff;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this replica's roster current, and commits an operator's next one.
 *
 * <p>A national replica adopts the active roster of its own state. Every replica also asks its
 * peers and the national replicas whenever a newer one may exist, and each national replica updates
 * the key holders. Neither needs a leader: a replica that waits at the fence, or has lost its disk,
 * may need the new roster to reach its peers at all. But the key holders get only a roster that is
 * active, urgent or the leader's, since the leader cannot fetch one from them.
 */
public final class RosterUpdates implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RosterUpdates.class);
  private static final Duration INTERVAL = Duration.ofSeconds(5);
  private static final Duration IDLE_INTERVAL = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  @FunctionalInterface
  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final LocalReplica replica;
  private final GroupClient peers;
  private final AtomicBoolean exchangeRequested = new AtomicBoolean();
  private final AtomicReference<@Nullable Roster> deferredRoster = new AtomicReference<>();
  private final List<Thread> threads = new ArrayList<>();
  private final boolean hasStartedEmpty;
  private volatile CommittedRoster lastRecordedRoster = CommittedRoster.getDefaultInstance();

  public RosterUpdates(LocalReplica replica, TierRole role) {
    this.replica = replica;
    hasStartedEmpty = replica.group.getTerm() == 0;
    peers = new GroupClient(replica.config, replica.config.getSelf().group(), List.of());
    replica.config.addRosterListener(this::requestExchange);
    replica.config.setRosterDeferral(this::isRosterDeferred);
    replica.config.setKeyHolderRosterFilter(this::maySendToKeyHolders);
    startLoop(
        "ExchangeRosters",
        () -> {
          exchangeRequested.set(false);
          peers.refreshRoster(INTERVAL);
          boolean isWithheld = !maySendToKeyHolders(replica.getRoster());
          role.exchangeRosters(INTERVAL);
          Thread.sleep(RETRY_DELAY);
          Signal changes = replica.applied.viewChanged;
          if (!changes.waitUntil(exchangeRequested::get, INTERVAL) && !isWithheld) {
            changes.waitUntil(() -> mayLackRoster() || hasUncommittedRoster(), IDLE_INTERVAL);
          }
        });
    if (replica.tier == Tier.NATIONAL) {
      replica.config.setDeferredRosterListener(
          roster -> {
            deferredRoster.set(roster);
            replica.applied.viewChanged.raise();
          });
      startLoop("AdoptRoster", this::followState);
    }
  }

  /** A replica that adopts a roster asks the others for theirs, which tells them to fetch it. */
  public void handleKnownVersion(long callerVersion) {
    if (callerVersion > replica.getRoster().getVersion()) {
      requestExchange();
    }
  }

  /** Another node in a paid round need not follow a roster that is neither active nor urgent. */
  public RosterFile createFile(Roster roster) {
    boolean isUrgent = mayBeUrgent(roster);
    return replica.config.createRosterFile(roster).toBuilder()
        .setIsUrgent(isUrgent)
        .setIsDeferrable(isAheadOfActive(roster) && !isUrgent)
        .build();
  }

  private boolean isAheadOfActive(Roster roster) {
    return replica.tier == Tier.NATIONAL
        && roster.getVersion() > Rosters.getActive(replica.getState()).getVersion();
  }

  /**
   * Only national replicas know a pending roster. So one sends an uncommitted {@code roster} to
   * other nodes only after comparing it with its log, which a new machine first has to copy.
   */
  public boolean maySendOutsideGroup(Roster roster) {
    boolean hasLog = !hasStartedEmpty || replica.group.isReady();
    if (replica.tier != Tier.NATIONAL) {
      // A new machine catches up only once its peers have accepted its roster.
      return hasLog;
    }
    GroupState state = replica.getState();
    return Rosters.isCommitted(state, roster)
        || (hasLog
            && Rosters.getLast(state).equals(lastRecordedRoster)
            && !replica.config.conflictsWithPublishedRoster(roster));
  }

  private boolean maySendToKeyHolders(Roster roster) {
    return maySendOutsideGroup(roster)
        && (!isAheadOfActive(roster) || replica.group.isLeader() || mayBeUrgent(roster));
  }

  private boolean mayBeUrgent(Roster roster) {
    try {
      return replica.config.isRosterUrgent(roster);
    } catch (IOException _) {
      return true;
    }
  }

  /**
   * A replica without a leader, after a restore, or with an overdue round may need the roster to
   * continue.
   */
  private boolean isRosterDeferred() {
    AppliedState.TimedState timed = replica.applied.getCurrent();
    Round round = timed.state().getRound();
    Duration maxAge = replica.getSchedule().deadline().plus(replica.getSchedule().grace());
    return Rounds.isInProgress(round)
        && !round.getSpec().isEmpty()
        && round.getRosterVersion() == replica.getRoster().getVersion()
        && replica.group.findLeaderId().isPresent()
        && !(replica.recovery.needsRecovery() && !replica.recovery.hasConfirmedTerm())
        && System.nanoTime() - timed.openedAtNanos() < maxAge.toNanos();
  }

  private void requestExchange() {
    exchangeRequested.set(true);
    replica.applied.viewChanged.raise();
    replica.applied.stateChanged.raise();
  }

  private boolean mayLackRoster() {
    return exchangeRequested.get()
        || !replica.group.isReady()
        || replica.group.findLeaderId().isEmpty()
        || replica.getRound().getRosterVersion() > replica.getRoster().getVersion();
  }

  /** The leader must fetch such a roster to commit it, and one announcement or fetch can fail. */
  private boolean hasUncommittedRoster() {
    return replica.tier == Tier.NATIONAL
        && replica.getRoster().getVersion() > Rosters.getLast(replica.getState()).getVersion();
  }

  /** Commits a roster that may follow the last one. Repeating it succeeds. */
  public void publishRoster(ByteString content) throws IOException, InterruptedException {
    GroupState state = replica.readLinearizable();
    Rosters.requireCommitted(state, replica.getRoster().getVersion());
    Roster next;
    try {
      next = replica.config.verifyRoster(content);
      Roster last = readRoster(replica, Rosters.getLast(state));
      if (last.getHash().equals(next.getHash())) {
        return;
      }
      RosterRules.requireSuccessor(last, next);
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
    }
    commitRoster(replica, state, next);
  }

  @Override
  public void close() {
    peers.close();
    threads.forEach(Thread::interrupt);
    // No write to the data directory may follow the release of its lock.
    threads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, INTERVAL));
  }

  private void followState() throws IOException, InterruptedException {
    Signal.Subscription change = replica.applied.viewChanged.subscribe();
    GroupState state = replica.getState();
    recordLastRoster(state);
    Roster current = replica.getRoster();
    CommittedRoster active = Rosters.getActive(state);
    Roster deferred = deferredRoster.getAndSet(null);
    if (active.getVersion() > current.getVersion()) {
      Roster next = readRoster(replica, active);
      replica.config.adoptRoster(next.toBytes(), next.getHash(), DurableFiles::write);
    } else if (replica.config.hasDiscardedDraft() && !Rosters.isCommitted(state, current)) {
      if (!replica.group.isReady()) {
        // Its log may be outdated, and it may need this roster to pass the fence.
        change.await(RETRY_DELAY);
        return;
      }
      replica.config.replaceDiscardedDraft(readRoster(replica, active), DurableFiles::write);
      LOGGER.error(
          "{} has discarded its roster {}, which conflicts with the published roster {}; sign its changes again from that one",
          replica.config.getSelf().id(),
          current.getVersion(),
          Rosters.getLast(state).getVersion());
    } else if (replica.group.isLeader()
        && current.getVersion() > Rosters.getLast(state).getVersion()) {
      // The first roster, or one that an administrator installed while the group had no leader.
      commitRoster(replica, state, current);
    } else if (replica.group.isLeader() && replica.recovery.isConfirmed()) {
      // Rounds may follow each other without a gap in which to fetch a follower's roster again.
      if (deferred != null
          && deferred.getVersion() > Rosters.getLast(state).getVersion()
          && !deferred.conflictsWith(current)
          && !Rosters.hasPendingRoster(state)) {
        commitRoster(replica, state, deferred);
      }
      for (Command decline : Rosters.declineExpiredRegions(state, current, Instant.now())) {
        replica.commit(decline);
      }
    }
    replica.config.storePendingRoster(DurableFiles::write);
    change.await(Rosters.hasPendingRoster(state) ? INTERVAL : IDLE_INTERVAL);
  }

  private void recordLastRoster(GroupState state) throws IOException {
    CommittedRoster last = Rosters.getLast(state);
    if (!last.equals(lastRecordedRoster)) {
      try {
        replica.config.recordPublishedRoster(readRoster(replica, last));
        lastRecordedRoster = last;
      } catch (NoSuchFileException _) {
        // Once its file is lost, only an installed roster can follow it.
      }
    }
  }

  public static void commitRoster(LocalReplica replica, GroupState state, Roster roster)
      throws IOException, InterruptedException {
    BlobId file = replica.getPayloads().put(roster.toBytes()::writeTo);
    CommittedRoster.Builder entry =
        CommittedRoster.newBuilder()
            .setVersion(roster.getVersion())
            .setFile(Blobs.toRef(file))
            .setPreviousVersion(Rosters.getLast(state).getVersion());
    replica.commit(Commands.forRound(0).setAddRoster(entry).build(), List.of(file));
  }

  public static Roster readRoster(LocalReplica replica, CommittedRoster entry) throws IOException {
    Path file = replica.getPayloads().getVerified(Blobs.toId(entry.getFile()));
    return replica.config.verifyRoster(ByteString.copyFrom(Files.readAllBytes(file)));
  }

  private void startLoop(String name, Step step) {
    threads.add(Thread.ofVirtual().name(name).start(() -> repeatStep(name, step)));
  }

  private void repeatStep(String name, Step step) {
    var backoff = new ExponentialBackoff(RETRY_DELAY, INTERVAL);
    try {
      while (true) {
        try {
          step.run();
          backoff.reset();
        } catch (IOException | RuntimeException e) {
          backoff.sleep();
          replica.listener.accept(new AggregatorEvent.StepFailed(name, e));
        }
      }
    } catch (InterruptedException e) {
      // The node is closing.
    }
  }
}
