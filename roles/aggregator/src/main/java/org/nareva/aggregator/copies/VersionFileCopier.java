package org.nareva.aggregator.copies;

import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.FileRetention;
import org.nareva.aggregator.state.FileRetention.Selection;
import org.nareva.aggregator.state.RegionalRecords;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.transfers.Downloads;
import org.nareva.aggregator.v1.CopyCommand;
import org.nareva.aggregator.v1.CopyState;
import org.nareva.aggregator.v1.FileList;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.UnavailableException;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundView;
import org.nareva.replication.Futures;
import org.nareva.replication.PayloadWriter;
import org.nareva.storage.BlobId;
import org.nareva.storage.TaskFailures;

/**
 * Copies the files that {@link FileRetention} assigns to this region. During a round it copies only
 * what a replay needs, and at a limited rate unless a version waits to be served. Thread-safe.
 */
public final class VersionFileCopier {
  /** More than this would delay the download of the next round's model. */
  private static final long LARGE_VERSION_SIZE = 4 << 20;

  /** While the region's sites upload, its link from the national tier is idle. */
  private static final long COLLECTING_BYTES_PER_SECOND = 4 << 20;

  private static final long ROUND_BYTES_PER_SECOND = 256 << 10;

  private static final Duration OPENING_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PREFETCH_DELAY = Duration.ofMillis(200);
  private static final Duration CHECK_IN_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private interface Copy {
    void run() throws IOException, InterruptedException;
  }

  private final LocalReplica replica;
  private final GroupClient national;
  private final Supplier<RoundView> nationalView;

  /** A second writer of a file would cancel the first. */
  private final Striped<Lock> fileLocks = Striped.lazyWeakLock(1 << 16);

  /** The national tier may ask this region for a file that this region asks it for. */
  private final Set<BlobRef> repairingFiles = ConcurrentHashMap.newKeySet();

  /** The model's download needs one of the streams. */
  private final Semaphore roundStreams =
      new Semaphore(Downloads.MAX_ROUND_STREAMS_PER_REGIONAL_REPLICA - 1);

  /** While a version waits for a copy, no download is throttled. */
  private final AtomicInteger requestedCopyCount = new AtomicInteger();

  private final LongAdder receivedSize = new LongAdder();

  private volatile boolean hasUnlistedFile;

  public VersionFileCopier(
      LocalReplica replica, GroupClient national, Supplier<RoundView> nationalView) {
    this.replica = replica;
    this.national = national;
    this.nationalView = nationalView;
    replica.getPayloads().setFallback(this::recoverFile);
  }

  /**
   * Commits the underived files of {@code record}. The copies continue if the caller is cancelled.
   */
  public void copyVersion(ByteString record) throws IOException, InterruptedException {
    List<Future<?>> copies = new ArrayList<>();
    for (BlobRef file : StoredFiles.listUnderivedFiles(record)) {
      copies.add(startRequested(() -> copyFile(file, /* isRequested= */ true)));
    }
    try {
      for (Future<?> copy : copies) {
        var _ = TaskFailures.awaitResult(copy);
      }
    } catch (UnavailableException e) {
      throw new RefusedException(Reason.BUSY, String.valueOf(e.getMessage()));
    }
  }

  /** Stores {@code file} without listing it. After a failure, {@link #copyVersion} resumes it. */
  void startPrefetch(BlobRef file) {
    BlobId id = Blobs.toId(file);
    var _ =
        startRequested(
            () -> {
              Lock lock = fileLocks.get(file);
              lock.lockInterruptibly();
              try {
                if (!replica.getPayloads().contains(id)) {
                  try (PayloadWriter writer = replica.getPayloads().openWriter(id)) {
                    downloadForRound(file, writer);
                    writer.finish();
                  }
                }
              } finally {
                lock.unlock();
              }
            });
  }

  private Future<?> startRequested(Copy copy) {
    return Futures.startTask(
        () -> {
          requestedCopyCount.incrementAndGet();
          try {
            copy.run();
          } finally {
            requestedCopyCount.decrementAndGet();
          }
          return copy;
        });
  }

  /**
   * Handles a file that no replica supplies. A version's file that every replica denies having is
   * removed from the listing, so that a national recovery does not wait for it, and is then copied
   * again. One that is only unreadable stays listed, and a download replaces it.
   */
  private void recoverFile(BlobId id) throws IOException, InterruptedException {
    BlobRef file = Blobs.toRef(id);
    if (!repairingFiles.add(file)) {
      return;
    }
    try {
      boolean isListed = isCopied(file);
      Set<String> holderIds = isListed ? replica.getPayloads().findPossibleHolders(id) : Set.of();
      if (isListed && replica.group.isLeader() && holderIds.isEmpty()) {
        removeFiles(Set.of(file));
        hasUnlistedFile = true;
        replica.applied.stateChanged.raise();
      }
      if (file.equals(replica.getRound().getModel())
          || holderIds.contains(replica.config.getSelf().id())) {
        var _ = replica.getPayloads().put(output -> downloadFile(file, output));
      }
    } catch (RefusedException | UnavailableException e) {
      replica.listener.accept(new AggregatorEvent.StepFailed("RecoverFile", e));
    } finally {
      repairingFiles.remove(file);
    }
  }

  private void downloadFile(BlobRef file, OutputStream output) throws IOException {
    try {
      national.download(file, 0, Channels.newChannel(output)::write, RegionUpdates.CALL_TIMEOUT);
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  /** Runs until the thread is interrupted. */
  public void copyFiles() throws IOException, InterruptedException {
    long previousCount = getCopies().getServedCount();
    while (true) {
      hasUnlistedFile = false;
      CopyState copies = getCopies();
      Selection selection =
          FileRetention.selectFiles(
              copies,
              replica.applied.files,
              previousCount,
              replica.getRoster().getRegionIds(),
              replica.config.getSelf().group());
      if (!selection.removableFiles().isEmpty()) {
        removeFiles(selection.removableFiles());
      }
      previousCount = copies.getServedCount();
      prefetchModel(copies);
      for (List<BlobRef> files : selection.requiredFiles()) {
        if (!files.stream().allMatch(this::isCopied)
            && tryCopyVersion(files)
            && hasNewChain(copies)) {
          break;
        }
      }
      Signal stateChanged = replica.applied.stateChanged;
      if (!selection.newestModelFiles().isEmpty()
          && stateChanged.waitUntil(() -> hasNewChain(copies) || !isInRound(), IDLE_TIMEOUT)
          && !stateChanged.waitUntil(() -> hasNewChain(copies) || isInRound(), OPENING_TIMEOUT)) {
        var _ = tryCopyVersion(selection.newestModelFiles());
      }
      stateChanged.waitUntil(() -> hasNewChain(copies), IDLE_TIMEOUT);
    }
  }

  /** Stores the next round's model, unless that round opens at once and fetches it itself. */
  private void prefetchModel(CopyState copies) throws IOException, InterruptedException {
    Optional<BlobRef> model =
        RegionalRecords.findPrefetchedFile(copies).filter(file -> !isCopied(file));
    BooleanSupplier isNeeded =
        () -> isInRound() && model.equals(Optional.of(nationalView.get().getModel()));
    if (model.isPresent() && !replica.applied.stateChanged.waitUntil(isNeeded, PREFETCH_DELAY)) {
      try {
        copyFile(model.get(), /* isRequested= */ false);
      } catch (RefusedException | UnavailableException e) {
        // The round fetches it. The replay files must not wait for it.
        replica.listener.accept(new AggregatorEvent.StepFailed("PrefetchModel", e));
      }
    }
  }

  private boolean isInRound() {
    RoundView view = nationalView.get();
    return view.getRound() > 0 && view.getPhase() != Phase.PHASE_ENDED;
  }

  private void writeChunk(PayloadWriter writer, ByteBuffer chunk) throws IOException {
    if (isInRound() && requestedCopyCount.get() == 0) {
      long rate =
          getPhase() == Phase.PHASE_COLLECTING
              ? COLLECTING_BYTES_PER_SECOND
              : ROUND_BYTES_PER_SECOND;
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(chunk.remaining()) / rate);
    }
    receivedSize.add(chunk.remaining());
    writer.write(chunk);
  }

  long getReceivedSize() {
    return receivedSize.sum();
  }

  /** Returns false if the national group has lost one of {@code files}. */
  boolean tryCopyVersion(List<BlobRef> files) throws IOException, InterruptedException {
    List<BlobRef> absentFiles = files.stream().filter(file -> !isCopied(file)).toList();
    if (absentFiles.stream().mapToLong(BlobRef::getSize).sum() > LARGE_VERSION_SIZE) {
      // The link from the national tier is idle while sites upload, and between spaced rounds.
      Signal viewChanged = replica.applied.viewChanged;
      viewChanged.waitUntil(() -> getPhase() != Phase.PHASE_ENDED, OPENING_TIMEOUT);
      viewChanged.waitUntil(() -> getPhase() != Phase.PHASE_OPEN, CHECK_IN_TIMEOUT);
    }
    try {
      // The model comes last, since the next round may download it meanwhile.
      for (BlobRef file : absentFiles.reversed()) {
        copyFile(file, /* isRequested= */ false);
      }
      return true;
    } catch (RefusedException e) {
      if (e.getReason() != Reason.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  private void copyFile(BlobRef file, boolean isRequested)
      throws IOException, InterruptedException {
    // A second writer would cancel the round's own download.
    replica.applied.stateChanged.waitUntil(() -> !isOpeningWithModel(file), IDLE_TIMEOUT);
    Lock lock = fileLocks.get(file);
    lock.lockInterruptibly();
    try {
      if (!isCopied(file)) {
        storeFile(file, isRequested);
      }
    } finally {
      lock.unlock();
    }
  }

  private void storeFile(BlobRef file, boolean isRequested)
      throws IOException, InterruptedException {
    BlobId id = Blobs.toId(file);
    if (!replica.getPayloads().contains(id)) {
      try (PayloadWriter writer = replica.getPayloads().openWriter(id)) {
        if (isRequested) {
          downloadForRound(file, writer);
        } else {
          national.download(
              file,
              writer.getOffset(),
              chunk -> writeChunk(writer, chunk),
              RegionUpdates.CALL_TIMEOUT);
        }
        writer.finish();
        commitFile(file);
      }
    } else {
      commitFile(file);
    }
  }

  /** A publication waits for this file, so it must not share the readers' quota. */
  private void downloadForRound(BlobRef file, PayloadWriter writer)
      throws IOException, InterruptedException {
    roundStreams.acquire();
    try {
      national.download(file, writer.getOffset(), chunk -> writeChunk(writer, chunk));
    } finally {
      roundStreams.release();
    }
  }

  private void commitFile(BlobRef file) throws InterruptedException {
    replica.commit(
        Commands.createCopy(CopyCommand.newBuilder().setAddFile(file)), List.of(Blobs.toId(file)));
  }

  private boolean isOpeningWithModel(BlobRef file) {
    RoundView view = nationalView.get();
    return view.getRound() > replica.getRound().getNumber() && view.getModel().equals(file);
  }

  private void removeFiles(Set<BlobRef> files) throws InterruptedException {
    replica.commit(
        Commands.createCopy(
            CopyCommand.newBuilder().setRemoveFiles(FileList.newBuilder().addAllFiles(files))));
  }

  private boolean hasNewChain(CopyState known) {
    CopyState current = getCopies();
    return hasUnlistedFile || current.getServedCount() != known.getServedCount();
  }

  private boolean isCopied(BlobRef file) {
    return replica.applied.files.isCopied(file);
  }

  private CopyState getCopies() {
    return replica.getState().getCopies();
  }

  private Phase getPhase() {
    return replica.getRound().getPhase();
  }
}
