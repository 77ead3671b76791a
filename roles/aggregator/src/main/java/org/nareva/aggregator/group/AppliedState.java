package org.nareva.aggregator.group;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.state.Assignments;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.GroupTransitions;
import org.nareva.aggregator.state.RoundHistory;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.BatchResult;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.Blobs;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Phase;
import org.nareva.replication.PayloadArchive;
import org.nareva.replication.ReplicatedState;
import org.nareva.replication.WorkMonitor;
import org.nareva.storage.BlobId;

/**
 * Runs {@link GroupTransitions} on the Raft log and publishes each state as an immutable value.
 *
 * <p>The result of a command is empty, or a serialized {@code Refusal}.
 */
public final class AppliedState implements ReplicatedState {
  /**
   * A state with the {@link System#nanoTime} at which this replica entered its round and its phase.
   * Every replica keeps these times, so a deadline survives a failover without any wall clock.
   */
  public record TimedState(GroupState state, long openedAtNanos, long phaseStartedAtNanos) {}

  /** Raised by every command and leadership change. */
  public final Signal stateChanged = new Signal();

  /** Raised only when the round, its phase, the rosters, the served head or the leader changes. */
  public final Signal viewChanged = new Signal();

  /** The input files that this leader has stored for the version that it is about to commit. */
  public final Set<BlobId> offeredFiles = ConcurrentHashMap.newKeySet();

  public final FileIndex files;

  /** Times the application of each entry, which includes the listener's calls. */
  public final WorkMonitor work = new WorkMonitor(System::nanoTime);

  private final Tier tier;
  private final MappedPages pages;
  private final Consumer<AggregatorEvent> listener;
  private final BooleanSupplier isLeader;
  private volatile Supplier<byte[]> attachmentSource = () -> new byte[0];
  private volatile Consumer<byte[]> attachmentSink = _ -> {};
  private volatile boolean hasConfirmedTerm;
  private volatile long appliedAtNanos = System.nanoTime();
  private final Object timesLock = new Object();
  private volatile TimedState current = new TimedState(GroupTransitions.INITIAL_STATE, 0, 0);

  /** Null unless every entry so far is of an earlier format. */
  private @Nullable OldLog oldLog;

  private boolean hasCurrentFormat;

  /** {@code directory} gets the unlinked files that keep the history off the heap. */
  public AppliedState(
      Tier tier, Path directory, Consumer<AggregatorEvent> listener, BooleanSupplier isLeader) {
    pages = new MappedPages(directory);
    files = new FileIndex(pages);
    this.tier = tier;
    this.listener = listener;
    this.isLeader = isLeader;
  }

  public TimedState getCurrent() {
    return current;
  }

  /** Returns the {@link System#nanoTime} at which this replica applied its last entry. */
  public long getAppliedAtNanos() {
    return appliedAtNanos;
  }

  /** Adopts a leader's times where they are earlier, if this replica is in that round and phase. */
  public void adoptEarlierTimes(
      long number, Phase phase, long openedAtNanos, long phaseStartedAtNanos) {
    synchronized (timesLock) {
      TimedState own = current;
      Round round = own.state().getRound();
      if (round.getNumber() == number && round.getPhase() == phase) {
        current =
            new TimedState(
                own.state(),
                openedAtNanos + Math.min(0, own.openedAtNanos() - openedAtNanos),
                phaseStartedAtNanos + Math.min(0, own.phaseStartedAtNanos() - phaseStartedAtNanos));
      }
    }
  }

  /** Returns whether clients may download {@code id}. A child's payload is never served. */
  public boolean isPublished(BlobId id) {
    GroupState state = current.state();
    return files.isPublished(state, id)
        || Assignments.listHostedRounds(state).stream()
            .anyMatch(round -> round.hasModel() && Blobs.toId(round.getModel()).equals(id));
  }

  @Override
  public byte[] apply(byte[] bytes) {
    appliedAtNanos = System.nanoTime();
    try (var _ = work.startOperation(bytes.length)) {
      ByteString entry = ByteString.copyFrom(bytes);
      Command command = Rounds.parseCommitted(Command.parser(), entry);
      Command first = command.getBatchCount() == 0 ? command : command.getBatch(0);
      if (first.getFormatVersion() < Commands.OLDEST_FORMAT_VERSION) {
        applyOldEntry(entry);
        return new byte[0];
      }
      oldLog = null;
      hasCurrentFormat = true;
      return applyEntry(command);
    }
  }

  private void applyOldEntry(ByteString entry) {
    if (hasCurrentFormat) {
      throw new IllegalStateException("an entry of an earlier format follows the upgrade");
    }
    if (oldLog == null) {
      oldLog = OldLog.create(tier);
    }
    oldLog.applyEntry(entry);
    publishState(oldLog.convertState(), /* isSuccessor= */ false);
  }

  private byte[] applyEntry(Command command) {
    if (command.getBatchCount() == 0) {
      return applyCommand(command);
    }
    BatchResult.Builder result = BatchResult.newBuilder();
    command
        .getBatchList()
        .forEach(part -> result.addResults(ByteString.copyFrom(applyCommand(part))));
    return result.build().toByteArray();
  }

  private byte[] applyCommand(Command command) {
    GroupState before = current.state();
    GroupState after;
    try {
      after = GroupTransitions.apply(tier, before, command);
      after = tier == Tier.NATIONAL ? RoundHistory.update(before, after, command) : after;
    } catch (RefusedException e) {
      return e.getRefusal().toByteArray();
    }
    boolean leader = isLeader.getAsBoolean();
    String kind = command.getKindCase().name().toLowerCase(Locale.ROOT);
    listener.accept(new AggregatorEvent.Committed(after.getRound().getNumber(), kind, leader));
    if (leader) {
      String regionId = command.getAdoptedRegionId();
      TransitionEvents.derive(
              command,
              Assignments.getRegionState(before, regionId),
              Assignments.getRegionState(after, regionId))
          .forEach(
              event ->
                  listener.accept(
                      regionId.isEmpty() ? event : new AggregatorEvent.Adopted(regionId, event)));
    }
    publishState(Chains.createPages(after, pages), /* isSuccessor= */ true);
    if (command.hasAccept() && GroupTransitions.isSealImplied(tier, after)) {
      var _ =
          applyCommand(
              Commands.createSeal(command.getRound()).toBuilder()
                  .setFormatVersion(command.getFormatVersion())
                  .setProposedAtMillis(command.getProposedAtMillis())
                  .build());
    }
    return new byte[0];
  }

  @Override
  public void writeSnapshot(OutputStream output) throws IOException {
    if (oldLog == null) {
      StateSnapshots.writeState(current.state(), output);
    } else {
      oldLog.createSnapshot().writeTo(output);
    }
  }

  @Override
  public void restoreSnapshot(InputStream input) throws IOException {
    StateSnapshots.Content content = StateSnapshots.readContent(input, pages);
    GroupState state = Rounds.parseCommitted(GroupState.parser(), content.remainder());
    hasCurrentFormat = state.getFormatVersion() >= Commands.OLDEST_FORMAT_VERSION;
    if (hasCurrentFormat) {
      GroupTransitions.requireFormatVersion(state.getFormatVersion());
      oldLog = null;
      state =
          Chains.createPages(
              state.toBuilder()
                  .mergeFrom(content.pages())
                  .setFormatVersion(Commands.FORMAT_VERSION)
                  .build(),
              pages);
    } else {
      oldLog = OldLog.create(tier);
      oldLog.restoreSnapshot(content.remainder());
      state = oldLog.convertState();
    }
    publishState(state, /* isSuccessor= */ false);
  }

  @Override
  public Set<BlobId> getPayloadsInUse() {
    GroupState state = current.state();
    Set<BlobId> inUse = new HashSet<>();
    Derivations.listTemporaryFiles(state).forEach(file -> inUse.add(Blobs.toId(file)));
    for (Round round : Assignments.listHostedRounds(state)) {
      if (tier == Tier.REGIONAL && round.hasModel()) {
        inUse.add(Blobs.toId(round.getModel()));
      }
      if (Assignments.keepsPayloads(round)) {
        Rounds.getAcceptedChildren(round).forEach(child -> inUse.add(getPayloadId(child)));
      }
    }
    return inUse;
  }

  @Override
  public Set<BlobId> getPayloadsReserved() {
    Set<BlobId> reserved = new HashSet<>();
    for (Round round : Assignments.listHostedRounds(current.state())) {
      if (!Rounds.isAtLeast(round.getPhase(), Phase.PHASE_SEALED)) {
        round.getChildrenList().stream()
            .filter(child -> child.hasOffer() && Rounds.isUndecided(child))
            .forEach(child -> reserved.add(getPayloadId(child)));
      }
    }
    return reserved;
  }

  @Override
  public PayloadArchive getArchive() {
    return files.archive;
  }

  /** Reports that this state has every served version. */
  public void markConfirmed() {
    hasConfirmedTerm = true;
  }

  /** A national recovery adds the key holders' records, whose files only this disk may have. */
  @Override
  public boolean mayRecoverCommands() {
    return tier == Tier.NATIONAL && !hasConfirmedTerm;
  }

  @Override
  public void handleLeadershipChange() {
    stateChanged.raise();
    viewChanged.raise();
  }

  /** Sets the soft state that this replica exchanges with its peers through Raft heartbeats. */
  public void setHeartbeatAttachment(Supplier<byte[]> source, Consumer<byte[]> sink) {
    attachmentSource = source;
    attachmentSink = sink;
  }

  @Override
  public byte[] createHeartbeatAttachment() {
    return attachmentSource.get();
  }

  @Override
  public void handleHeartbeatAttachment(byte[] attachment) {
    attachmentSink.accept(attachment);
  }

  @Override
  public boolean isIdle() {
    return Assignments.listHostedRounds(current.state()).stream().noneMatch(Rounds::isInProgress);
  }

  /** National followers derive and sign what they apply. Nothing waits for a regional one. */
  @Override
  public boolean announcesCommits() {
    return tier == Tier.NATIONAL;
  }

  private void publishState(GroupState next, boolean isSuccessor) {
    TimedState previous = current;
    files.update(next, isSuccessor);
    int knownRosterCount = previous.state().getRostersCount();
    Round previousRound = previous.state().getRound();
    boolean newRound = next.getRound().getNumber() != previousRound.getNumber();
    boolean newPhase = newRound || next.getRound().getPhase() != previousRound.getPhase();
    long now = System.nanoTime();
    synchronized (timesLock) {
      current =
          new TimedState(
              next,
              newRound ? now : current.openedAtNanos(),
              newPhase ? now : current.phaseStartedAtNanos());
    }
    stateChanged.raise();
    if (newPhase
        || next.getRostersCount() != knownRosterCount
        || !next.getRecovery().getServed().equals(previous.state().getRecovery().getServed())
        || !listPhases(next).equals(listPhases(previous.state()))) {
      viewChanged.raise();
    }
  }

  private static List<Phase> listPhases(GroupState state) {
    return Lists.transform(Assignments.listHostedRounds(state), Round::getPhase);
  }

  private static BlobId getPayloadId(Child child) {
    return Blobs.toId(Rounds.getStoredFile(child));
  }
}
