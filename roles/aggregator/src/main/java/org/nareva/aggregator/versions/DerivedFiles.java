package org.nareva.aggregator.versions;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.serving.CachedFiles;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.RecoveryTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tasks;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.client.Blobs;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.derivation.ModelDescriptions;
import org.nareva.derivation.ServerStep;
import org.nareva.derivation.SuppliedModel;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.Versions;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.storage.TaskFailures;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;

/**
 * The derived files of saved versions. They are cached, and otherwise replayed from the nearest
 * optimizer state and the aggregates since. Thread-safe.
 */
final class DerivedFiles {
  /** Enough for a reader of consecutive versions to find the previous optimizer state. */
  private static final int MAX_IDLE_FILE_COUNT = 3;

  /** Reading and decoding a version's inputs takes longer than its step. */
  private static final int READ_AHEAD_COUNT = 2;

  private record LoadedState(BlobRef file, FloatTensors tensors) {}

  final CachedFiles cache;
  private final LocalReplica replica;
  private final DeltaModels deltaModels;
  private @Nullable LoadedState loadedState;

  /** The rest of the heap is for the round and for repairs. */
  private final ReplayBudget readerBudget = new ReplayBudget(Runtime.getRuntime().maxMemory() / 3);

  DerivedFiles(LocalReplica replica) throws IOException {
    this.replica = replica;
    cache =
        new CachedFiles(
            replica.config.getDataDirectory().resolve("cache/files"),
            CachedFiles.computeCapacity(replica.getRoster().getSettings().dimension()),
            MAX_IDLE_FILE_COUNT,
            this::copyForReader);
    deltaModels = new DeltaModels(replica, cache, this::copyFile);
  }

  /**
   * Loads or verifies the latest version's model, ahead of the step from it.
   *
   * @return whether that step is on the heap
   */
  boolean prepareStep(GroupState state) throws IOException {
    int number = Tasks.getBaseNumber(state);
    Roster task = replica.getRoster().selectTask(state.getRound().getTask().getDefinition());
    if (producesDelta(state, number, task, RoundSpec.selectMechanism(task.getSettings()))) {
      deltaModels.prepareStep(state);
      return false;
    }
    var _ = loadState(state, number);
    return true;
  }

  /**
   * Runs the server step, sets the model fields of {@code version}, and starts to cache its files.
   */
  void deriveModel(GroupState state, RoundInputs inputs, Version.Builder version)
      throws IOException, InterruptedException {
    int parentNumber = Versions.getParentNumber(version);
    int mechanism = inputs.manifest().getSpec().getMessage().getMechanism();
    if (producesDelta(state, parentNumber, inputs.roster(), mechanism)) {
      version.mergeFrom(deltaModels.deriveModel(state, parentNumber, inputs));
      return;
    }
    var model = new VersionFiles();
    model.addModel(inputs.applyStep(takeState(state, parentNumber)), version);
    model
        .awaitHashes(version)
        .forEach((file, content) -> cache.startStore(file, content, VersionFiles.THREADS));
  }

  /** Every state of a run has the same optimizer, so the nearest one decides. */
  private synchronized boolean producesDelta(
      GroupState state, int previousNumber, Roster task, int mechanism) throws IOException {
    Version previous = Rounds.parseVersion(Chains.getVersion(state, previousNumber));
    if (previous.hasDelta()) {
      return true;
    }
    if (loadedState != null && loadedState.file().equals(previous.getOptimizerState())) {
      return ServerStep.producesDelta(task, mechanism, loadedState.tensors());
    }
    try (FileLease base = findBase(state, previousNumber, new ArrayDeque<>())) {
      return ServerStep.producesDelta(task, mechanism, TensorFile.readInfo(base.path()));
    }
  }

  private synchronized FloatTensors loadState(GroupState state, int number) throws IOException {
    BlobRef file = Rounds.parseVersion(Chains.getVersion(state, number)).getOptimizerState();
    if (loadedState == null || !loadedState.file().equals(file)) {
      loadedState = new LoadedState(file, readState(state, number));
    }
    return loadedState.tensors();
  }

  /** The server step overwrites the state. */
  private synchronized FloatTensors takeState(GroupState state, int number) throws IOException {
    FloatTensors tensors = loadState(state, number);
    loadedState = null;
    return tensors;
  }

  /** Writes {@code file} on the caller's thread. The caller checks the hash. */
  void copyFile(BlobRef file, OutputStream output) throws IOException {
    Optional<FileLease> copy = findLocalCopy(file);
    if (copy.isPresent()) {
      try (FileLease lease = copy.get()) {
        Files.copy(lease.path(), output);
        return;
      }
    }
    GroupState state = replica.getState();
    Version version = getDerivingVersion(state, file);
    if (version.hasDelta() && !file.equals(version.getAggregate())) {
      deltaModels.copyFile(state, version, file, output);
      return;
    }
    if (!file.equals(version.getAggregate())
        && !version.hasTrainingCopy()
        && tryCopyUnthresholded(state, version, file, output)) {
      return;
    }
    RoundInputs inputs = RoundInputs.readFiles(replica, version);
    if (file.equals(version.getAggregate())) {
      inputs.writeAggregate(output);
      return;
    }
    Checkpoint checkpoint = inputs.applyStep(readState(state, Versions.getParentNumber(version)));
    if (file.equals(version.getOptimizerState())) {
      Safetensors.writeFloats(output, checkpoint.optimizerState());
      return;
    }
    if (file.equals(version.getWeights())) {
      Safetensors.writeFloats(output, checkpoint.weights());
    } else {
      output.write(TrainingCopy.encode(checkpoint).orElseThrow());
    }
    // A reader of consecutive versions then needs one step for each.
    cache.startStore(
        version.getOptimizerState(),
        stream -> Safetensors.writeFloats(stream, checkpoint.optimizerState()),
        Runnable::run); // Another thread would hold the state beyond the reservation.
  }

  /** Replays a supplied model's version of formats 2 to 4, from file to file. */
  private boolean tryCopyUnthresholded(
      GroupState state, Version version, BlobRef file, OutputStream output) throws IOException {
    Deque<Version> steps = new ArrayDeque<>(List.of(version));
    FileLease current = findBase(state, Versions.getParentNumber(version), steps);
    try {
      if (!version.getTask().getId().equals(Task.FIRST_ID)
          || !SuppliedModel.usesDeltas(replica.getRoster().getSettings())
          || !ServerOptimizer.isUnthresholded(TensorFile.readInfo(current.path()))) {
        return false;
      }
      for (Version step : steps) {
        FileLease previous = current;
        ServerStep serverStep = RoundInputs.readFiles(replica, step).createStep();
        current =
            cache.storeFile(
                step.getOptimizerState(),
                (_, stream) -> serverStep.writeUnthresholdedState(stream, previous.path()));
        previous.close();
      }
      if (file.equals(version.getOptimizerState())) {
        Files.copy(current.path(), output);
        return true;
      }
      try (TensorFile sums = TensorFile.open(current.path())) {
        ModelFile.writeCanonical(
            output,
            sums,
            ModelDescriptions.create(RoundInputs.readRoster(replica, version), Privacy.NOISED));
        return true;
      }
    } finally {
      current.close();
    }
  }

  private void copyForReader(BlobRef file, OutputStream output)
      throws IOException, InterruptedException {
    try (var _ = readerBudget.reserveMemory(getDerivingVersion(replica.getState(), file))) {
      copyFile(file, output);
    }
  }

  private Version getDerivingVersion(GroupState state, BlobRef file) throws NoSuchFileException {
    return replica
        .applied
        .files
        .findDerivingVersion(Blobs.toId(file))
        .filter(number -> number < Chains.countVersions(state))
        .map(number -> Rounds.parseVersion(Chains.getVersion(state, number)))
        .orElseThrow(() -> new NoSuchFileException(Hashes.toHex(file.getHash())));
  }

  /** Returns the optimizer state of version {@code number}, in a new array. */
  FloatTensors readState(GroupState state, int number) throws IOException {
    Deque<Version> steps = new ArrayDeque<>();
    FloatTensors optimizerState;
    try (FileLease base = findBase(state, number, steps)) {
      optimizerState = Safetensors.readFloats(base.path());
    }
    Iterator<Version> unread = steps.iterator();
    Queue<Future<RoundInputs>> reads = new ArrayDeque<>();
    while (unread.hasNext() || !reads.isEmpty()) {
      while (unread.hasNext() && reads.size() <= READ_AHEAD_COUNT) {
        Version step = unread.next();
        reads.add(VersionFiles.THREADS.submit(() -> RoundInputs.readFiles(replica, step)));
      }
      optimizerState = awaitInputs(reads.remove()).applyStep(optimizerState).optimizerState();
    }
    FloatTensors result = optimizerState;
    if (!steps.isEmpty()
        && !VersionFiles.computeReference(output -> Safetensors.writeFloats(output, result))
            .equals(steps.getLast().getOptimizerState())) {
      throw new IOException(
          "the replayed optimizer state of version " + number + " differs from its record");
    }
    return result;
  }

  private static RoundInputs awaitInputs(Future<RoundInputs> read) throws IOException {
    try {
      return TaskFailures.awaitResult(read);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the replay was interrupted");
    }
  }

  /** Returns the nearest optimizer state, and adds the versions after it to {@code steps}. */
  private FileLease findBase(GroupState state, int lastNumber, Deque<Version> steps)
      throws IOException {
    for (int number = lastNumber; ; number = Versions.getParentNumber(steps.getFirst())) {
      Version version = Rounds.parseVersion(Chains.getVersion(state, number));
      Optional<FileLease> copy = findLocalCopy(version.getOptimizerState());
      if (copy.isPresent()) {
        return copy.get();
      } else if (!RecoveryTransitions.hasFiles(state, number)) {
        throw new NoSuchFileException("the optimizer state of lost version " + number);
      } else if (!version.hasPackedAggregate()) {
        return new FileLease(
            replica.getPayloads().getVerified(Blobs.toId(version.getOptimizerState())));
      }
      steps.push(version);
    }
  }

  private Optional<FileLease> findLocalCopy(BlobRef file) throws IOException {
    BlobId id = Blobs.toId(file);
    return replica.getPayloads().contains(id)
        ? Optional.of(new FileLease(replica.getPayloads().getVerified(id)))
        : cache.findFile(file);
  }
}
