package org.nareva.replication.consensus;

import java.io.File;
import java.io.IOError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.Monitors;
import org.nareva.replication.ReplicatedState;
import org.nareva.replication.WatermarkStore.Watermark;
import org.nareva.replication.WorkMonitor;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link ReplicatedState} under Ratis, and adds the fsyncs that Ratis leaves out. */
public final class StateAdapter extends BaseStateMachine {
  /** What the state needs after the entry {@code appliedIndex}. */
  public record PayloadUsage(long appliedIndex, Set<BlobId> inUse, Set<BlobId> reserved) {}

  /** An entry that may be appended only in {@code term}. */
  record Proposal(ByteString getContent, long term) implements Message {}

  private static final Logger LOGGER = LoggerFactory.getLogger(StateAdapter.class);

  private final ReplicatedState state;
  private final StaleMarker staleMarker;
  private final CommitIndexFile commitIndexFile;
  private final WorkMonitor work;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Runnable changeListener;
  private final SimpleStateMachineStorage snapshots = new SnapshotStorage();

  /** Guards {@link #state} together with the applied index. */
  private final Object stateLock = new Object();

  /**
   * Of the applied entries. Guarded by {@link #historyLock}, which is never held across a write.
   */
  private LogHistory history = new LogHistory();

  private final Object historyLock = new Object();
  private final Object appliedMonitor = new Object();
  private volatile @Nullable RaftStorageDirectory directory;
  private volatile RaftServer.@Nullable Division division;
  private volatile boolean applyFailed;
  private volatile long committedIndexAtStart = RaftLog.INVALID_LOG_INDEX;
  private Set<String> syncedLogFiles = Set.of();

  StateAdapter(
      ReplicatedState state,
      StaleMarker staleMarker,
      CommitIndexFile commitIndexFile,
      WorkMonitor work,
      Consumer<Throwable> fatalErrorHandler,
      Runnable changeListener) {
    this.state = state;
    this.staleMarker = staleMarker;
    this.commitIndexFile = commitIndexFile;
    this.work = work;
    this.fatalErrorHandler = fatalErrorHandler;
    this.changeListener = changeListener;
  }

  public PayloadUsage getPayloadUsage() {
    synchronized (stateLock) {
      return new PayloadUsage(
          getAppliedIndex(),
          Set.copyOf(state.getPayloadsInUse()),
          Set.copyOf(state.getPayloadsReserved()));
    }
  }

  public long getAppliedIndex() {
    return getLastAppliedTermIndex().getIndex();
  }

  /** Returns the history of the applied entries and of the later ones in {@code log}. */
  LogHistory readHistory(RaftLog log) throws IOException {
    LogHistory copy = copyAppliedHistory();
    copy.addEntries(log, copy.getCommittedEntry().getIndex() + 1, log.getNextIndex() - 1);
    copy.markCommitted(committedIndexAtStart);
    return copy;
  }

  boolean hasApplied(Watermark watermark) {
    return copyAppliedHistory().contains(watermark, getAppliedIndex());
  }

  LogHistory copyAppliedHistory() {
    synchronized (historyLock) {
      return history.createCopy();
    }
  }

  /** A snapshot of formats 1 to 3 has no history, but the log retains entries from before it. */
  void addRetainedEntries(RaftLog log) throws IOException {
    TermIndex applied = getLastAppliedTermIndex();
    if (applied.getIndex() >= 0 && log.contains(applied)) {
      synchronized (historyLock) {
        history.addEntries(log, log.getStartIndex(), applied.getIndex());
      }
    }
  }

  private void addAppliedEntry(LogEntryProto entry) {
    synchronized (historyLock) {
      history.addEntry(entry);
      history.markCommitted(entry.getIndex());
    }
  }

  /**
   * Returns whether an entry of at least {@code term} and {@code index} is applied within {@code
   * timeout}. An index alone could be that of an entry that a later epoch has dropped.
   */
  public boolean awaitApplied(long term, long index, Duration timeout) throws IOException {
    synchronized (appliedMonitor) {
      try {
        return Monitors.waitUntil(
            appliedMonitor,
            () ->
                getLastAppliedTermIndex().compareTo(TermIndex.valueOf(term, index)) >= 0
                    && getAppliedIndex() >= index,
            timeout);
      } catch (InterruptedException e) {
        throw Futures.restoreInterrupt(e);
      }
    }
  }

  /** Makes an installed snapshot durable, waits until it is loaded, and returns its index. */
  long awaitInstallation(long index, Duration timeout) throws IOException {
    DurableFiles.syncDirectory(getDirectory().getRoot().toPath());
    if (!awaitApplied(0, index, timeout)) {
      throw new IOException("snapshot " + index + " was not loaded within " + timeout);
    }
    return index;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    division = server.getDivision(groupId);
    directory = storage.getStorageDir();
    LogRecovery.restoreSnapshotDirectory(getDirectory());
    // A backup has no empty directories, and Ratis creates this one only when it formats.
    DurableFiles.createDirectories(storage.getStorageDir().getStateMachineDir().toPath());
    LogRecovery.deleteTemporarySnapshots(getDirectory());
    snapshots.init(storage);
    reinitialize();
    committedIndexAtStart =
        LogRecovery.repairLog(storage, getAppliedIndex(), commitIndexFile, staleMarker);
    if (!staleMarker.isPresent()) {
      state.getArchive().discardIncompleteChanges();
    }
    // Ratis takes whatever a killed process left in the page cache as durable.
    DurableFiles.syncRecursively(getDirectory().getRoot().toPath().resolve(".."));
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().transition(LifeCycle.State.STARTING);
    SingleFileSnapshotInfo snapshot = snapshots.loadLatestSnapshot();
    synchronized (stateLock) {
      if (snapshot != null) {
        FileInfo file = snapshot.getFile();
        LogHistory restored =
            SnapshotFormat.restoreFile(file.getPath(), file.getFileDigest(), state);
        restored.addPosition(snapshot.getTermIndex());
        restored.markCommitted(snapshot.getIndex());
        synchronized (historyLock) {
          history = restored;
        }
        setLastAppliedTermIndex(snapshot.getTermIndex());
      }
      getLifeCycle().transition(LifeCycle.State.RUNNING);
    }
    notifyApplied();
  }

  /** Ratis calls this before it moves a received snapshot into place and purges the log. */
  @Override
  public void pause() {
    try {
      DurableFiles.syncRecursively(getDirectory().getTmpDir().toPath());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    synchronized (stateLock) {
      if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
        getLifeCycle().transition(LifeCycle.State.PAUSED);
      }
    }
  }

  @Override
  public long takeSnapshot() throws IOException {
    return writeSnapshot().map(SingleFileSnapshotInfo::getIndex).orElse(RaftLog.INVALID_LOG_INDEX);
  }

  /** Returns a verified snapshot that includes {@code minIndex}, and writes one if necessary. */
  SingleFileSnapshotInfo prepareSnapshot(long minIndex) throws IOException {
    SingleFileSnapshotInfo latest = snapshots.getLatestSnapshot();
    if (latest != null && latest.getIndex() >= minIndex) {
      try {
        SnapshotFormat.verifyFile(latest.getFile().getPath(), latest.getFile().getFileDigest());
        return latest;
      } catch (IOException e) {
        LOGGER.warn("{}: writing a new snapshot: {}", getId(), e.toString());
      }
    }
    if (getAppliedIndex() < minIndex) {
      throw new IOException("entry " + minIndex + " is not applied");
    }
    return writeSnapshot().orElseThrow(() -> new IOException("the state machine is not running"));
  }

  private Optional<SingleFileSnapshotInfo> writeSnapshot() throws IOException {
    synchronized (stateLock) {
      if (applyFailed || getLifeCycleState() != LifeCycle.State.RUNNING) {
        return Optional.empty();
      }
      TermIndex last = getLastAppliedTermIndex();
      File file = snapshots.getSnapshotFile(last.getTerm(), last.getIndex());
      MD5Hash checksum;
      try {
        checksum = SnapshotFormat.writeFile(file.toPath(), copyAppliedHistory(), state);
      } catch (IOError | InternalError e) {
        // A part of the state is unreadable. A restart reloads it from the last snapshot.
        fatalErrorHandler.accept(e);
        throw new IOException(e);
      }
      var snapshot = new SingleFileSnapshotInfo(new FileInfo(file.toPath(), checksum), last);
      snapshots.updateLatestSnapshot(snapshot);
      return Optional.of(snapshot);
    }
  }

  /** Ratis keeps the files of every transfer that has failed. */
  void deletePartialSnapshots() throws IOException {
    DurableFiles.deleteRecursively(getDirectory().getTmpDir().toPath());
  }

  /** Ratis calls this under the lock that keeps the term from changing until the append. */
  @Override
  public TransactionContext preAppendTransaction(TransactionContext transaction)
      throws IOException {
    if (transaction.getClientRequest().getMessage() instanceof Proposal proposal
        && proposal.term
            != getServer().join().getDivision(getGroupId()).getInfo().getCurrentTerm()) {
      throw new StateMachineException(
          "term " + proposal.term + " has ended", /* leaderShouldStepDown= */ false);
    }
    return transaction;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    if (applyFailed) {
      return CompletableFuture.failedFuture(new IOException("an earlier entry has failed"));
    }
    byte[] result;
    try {
      RaftLog log = Objects.requireNonNull(division).getRaftLog();
      try (var _ = work.startOperation(0)) {
        commitIndexFile.writeIndex(log.getLastCommittedIndex());
      }
      synchronized (stateLock) {
        result = EntryFormat.readCommand(entry).map(state::apply).orElseGet(() -> new byte[0]);
        addAppliedEntry(entry);
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
      }
    } catch (IOException | RuntimeException | Error e) {
      // Thrown, it would make Ratis's thread spin if the server is closing, and block that close.
      applyFailed = true;
      fatalErrorHandler.accept(e);
      return CompletableFuture.failedFuture(e);
    }
    notifyApplied();
    return CompletableFuture.completedFuture(Message.valueOf(ByteString.copyFrom(result)));
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    addAppliedEntry(LogEntryProto.newBuilder().setTerm(term).setIndex(index).build());
    super.notifyTermIndexUpdated(term, index);
    notifyApplied();
  }

  private void notifyApplied() {
    synchronized (appliedMonitor) {
      appliedMonitor.notifyAll();
    }
  }

  /**
   * Ratis's log thread calls this before each fsync of the log. Ratis never fsyncs the directory,
   * so a new segment, or the term that was renamed into place before it, could vanish.
   */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    Path logDirectory = getDirectory().getCurrentDir().toPath();
    try (Stream<Path> files = Files.list(logDirectory)) {
      Set<String> names = files.map(Path::toString).collect(Collectors.toSet());
      if (!names.equals(syncedLogFiles)) {
        DurableFiles.syncDirectory(logDirectory);
        syncedLogFiles = names;
      }
      return CompletableFuture.allOf();
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    fatalErrorHandler.accept(cause);
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId memberId, @Nullable RaftPeerId leaderId) {
    changeListener.run();
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto unused) {
    changeListener.run();
  }

  @Override
  public void notifyLeaderReady() {
    changeListener.run();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    changeListener.run();
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  private RaftStorageDirectory getDirectory() {
    return Objects.requireNonNull(directory, "Ratis has not initialized the state machine");
  }
}
