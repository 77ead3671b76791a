package org.nareva.aggregator.versions;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.recovery.Witnesses;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.FileRetention;
import org.nareva.aggregator.state.FileRetention.Selection;
import org.nareva.aggregator.v1.FileList;
import org.nareva.aggregator.v1.WitnessCommand;
import org.nareva.aggregator.v1.WitnessState;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundView;
import org.nareva.replication.PayloadWriter;
import org.nareva.storage.BlobId;

/**
 * Copies the files that {@link FileRetention} assigns to this region. No round waits for it. During
 * a round it copies only what a replay needs, at a limited rate.
 */
public final class VersionFileCopier {
  /** More than this would delay the download of the next round's model. */
  private static final long LARGE_VERSION_SIZE = 4 << 20;

  /** While the region's sites upload, its link from the national tier is idle. */
  private static final long COLLECTING_BYTES_PER_SECOND = 4 << 20;

  private static final long ROUND_BYTES_PER_SECOND = 256 << 10;

  private static final Duration OPENING_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CHECK_IN_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final LocalReplica replica;
  private final GroupClient national;
  private final Supplier<RoundView> nationalView;

  public VersionFileCopier(
      LocalReplica replica, GroupClient national, Supplier<RoundView> nationalView) {
    this.replica = replica;
    this.national = national;
    this.nationalView = nationalView;
  }

  /** Runs until the thread is interrupted. */
  public void copyFiles() throws IOException, InterruptedException {
    while (true) {
      WitnessState witness = getWitness();
      List<Selection> versions =
          FileRetention.selectVersions(
              witness.getRecordsList(),
              replica.getRoster().getRegionIds(),
              replica.config.getSelf().group(),
              Set.copyOf(witness.getFilesList()));
      boolean hasVersion = false;
      for (Selection version : versions) {
        hasVersion |= tryCopyVersion(version.replayFiles());
        if (hasNewChain(witness)) {
          break;
        }
      }
      // Older files are removed only once a selected version is complete.
      if (hasVersion) {
        removeOtherFiles(versions);
      }
      Signal stateChanged = replica.applied.stateChanged;
      if (hasVersion
          && stateChanged.waitUntil(() -> hasNewChain(witness) || !isInRound(), IDLE_TIMEOUT)
          && !stateChanged.waitUntil(() -> hasNewChain(witness) || isInRound(), OPENING_TIMEOUT)) {
        var _ = tryCopyVersion(versions.getFirst().modelFiles());
      }
      stateChanged.waitUntil(() -> hasNewChain(witness), IDLE_TIMEOUT);
    }
  }

  private boolean isInRound() {
    RoundView view = nationalView.get();
    return view.getRound() > 0 && view.getPhase() != Phase.PHASE_ENDED;
  }

  private void writeChunk(PayloadWriter writer, ByteBuffer chunk) throws IOException {
    if (isInRound()) {
      long rate =
          getPhase() == Phase.PHASE_COLLECTING
              ? COLLECTING_BYTES_PER_SECOND
              : ROUND_BYTES_PER_SECOND;
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(chunk.remaining()) / rate);
    }
    writer.write(chunk);
  }

  /** Returns false if the national group has lost one of {@code files}. */
  private boolean tryCopyVersion(List<BlobRef> files) throws IOException, InterruptedException {
    List<BlobRef> storedFiles = getWitness().getFilesList();
    List<BlobRef> absentFiles = files.stream().filter(file -> !storedFiles.contains(file)).toList();
    if (absentFiles.stream().mapToLong(BlobRef::getSize).sum() > LARGE_VERSION_SIZE) {
      // The link from the national tier is idle while sites upload, and between spaced rounds.
      Signal viewChanged = replica.applied.viewChanged;
      viewChanged.waitUntil(() -> getPhase() != Phase.PHASE_ENDED, OPENING_TIMEOUT);
      viewChanged.waitUntil(() -> getPhase() != Phase.PHASE_OPEN, CHECK_IN_TIMEOUT);
    }
    try {
      // The model comes last, since the next round may download it meanwhile.
      for (BlobRef file : absentFiles.reversed()) {
        copyFile(file);
      }
      return true;
    } catch (RefusedException e) {
      if (e.getReason() != Reason.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  private void copyFile(BlobRef file) throws IOException, InterruptedException {
    BlobId id = Blobs.toId(file);
    // A second writer would cancel the round's own download.
    replica.applied.stateChanged.waitUntil(() -> !isOpeningWithModel(file), IDLE_TIMEOUT);
    if (!replica.getPayloads().contains(id)) {
      try (PayloadWriter writer = replica.getPayloads().openWriter(id)) {
        national.download(
            file, writer.getOffset(), chunk -> writeChunk(writer, chunk), Witnesses.CALL_TIMEOUT);
        writer.finish();
        commitFile(file);
      }
    } else {
      commitFile(file);
    }
  }

  private void commitFile(BlobRef file) throws InterruptedException {
    replica.commit(
        Commands.createWitness(WitnessCommand.newBuilder().setAddFile(file)),
        List.of(Blobs.toId(file)));
  }

  private boolean isOpeningWithModel(BlobRef file) {
    RoundView view = nationalView.get();
    return view.getRound() > replica.getRound().getNumber() && view.getModel().equals(file);
  }

  private void removeOtherFiles(List<Selection> versions) throws InterruptedException {
    Set<BlobRef> otherFiles = new LinkedHashSet<>(getWitness().getFilesList());
    for (Selection version : versions) {
      version.replayFiles().forEach(otherFiles::remove);
      version.modelFiles().forEach(otherFiles::remove);
    }
    if (!otherFiles.isEmpty()) {
      replica.commit(
          Commands.createWitness(
              WitnessCommand.newBuilder()
                  .setRemoveFiles(FileList.newBuilder().addAllFiles(otherFiles))));
    }
  }

  private boolean hasNewChain(WitnessState known) {
    WitnessState current = getWitness();
    return current.getRecordsCount() != known.getRecordsCount()
        || current.getGeneration() != known.getGeneration();
  }

  private WitnessState getWitness() {
    return replica.getState().getWitness();
  }

  private Phase getPhase() {
    return replica.getRound().getPhase();
  }
}
