package org.nareva.aggregator.versions;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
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
import org.nareva.config.FileStamp;
import org.nareva.derivation.DeltaOptimizer.ModelPaths;
import org.nareva.derivation.ModelDescriptions;
import org.nareva.documents.Versions;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

/**
 * Derives and replays the versions that have a delta, from file to file in the cache. Thread-safe.
 */
final class DeltaModels {
  /** A version's verified weights and optimizer state, and its delta if it was just derived. */
  private record Model(Version version, List<FileLease> leases, List<FileStamp> stamps)
      implements AutoCloseable {
    Model(Version version, List<FileLease> leases) {
      this(version, leases, readStamps(leases));
    }

    private static List<FileStamp> readStamps(List<FileLease> leases) {
      return leases.stream().map(lease -> FileStamp.read(lease.path())).toList();
    }

    boolean isUnmodified() {
      return stamps.equals(readStamps(leases));
    }

    @Override
    public void close() {
      leases.forEach(FileLease::close);
    }
  }

  private final LocalReplica replica;
  private final CachedFiles cache;
  private final CachedFiles.Origin earlierFormatReplay;

  /** The base of the next step, which the cache must not evict. */
  private @Nullable Model pinned;

  private long verifiedRound;

  DeltaModels(LocalReplica replica, CachedFiles cache, CachedFiles.Origin earlierFormatReplay) {
    this.replica = replica;
    this.cache = cache;
    this.earlierFormatReplay = earlierFormatReplay;
  }

  /** Verifies the latest version's files once in each round, before its step needs them. */
  synchronized void prepareStep(GroupState state) throws IOException {
    if (verifiedRound != state.getRound().getNumber()) {
      pinModel(leaseModel(state, Tasks.getBaseNumber(state)));
      verifiedRound = state.getRound().getNumber();
    }
  }

  /**
   * Returns the model fields of the version after {@code parentNumber}, whose files are then
   * cached.
   */
  synchronized Version deriveModel(GroupState state, int parentNumber, RoundInputs inputs)
      throws IOException {
    Version previous = Rounds.parseVersion(Chains.getVersion(state, parentNumber));
    Model base = pinned;
    if (base == null
        || !listFiles(base.version()).equals(listFiles(previous))
        || !base.isUnmodified()) {
      base = leaseModel(state, parentNumber);
      pinModel(base);
    }
    Model next = applyStep(previous, base, inputs);
    pinModel(next);
    return next.version();
  }

  /** Replays {@code version}, and writes its weights, optimizer state or delta. */
  void copyFile(GroupState state, Version version, BlobRef file, OutputStream output)
      throws IOException {
    try (Model base = leaseModel(state, Versions.getParentNumber(version));
        Model model = replayStep(base, version)) {
      Files.copy(model.leases().get(listFiles(version).indexOf(file)).path(), output);
    }
  }

  private void pinModel(Model model) {
    if (pinned != null) {
      pinned.close();
    }
    pinned = model;
  }

  private Model leaseModel(GroupState state, int number) throws IOException {
    Deque<Version> steps = new ArrayDeque<>();
    Model model = leaseBase(state, number, steps);
    for (Version step : steps) {
      try (Model base = model) {
        model = replayStep(base, step);
      }
    }
    return model;
  }

  /** Returns the nearest model, and adds the versions after it to {@code steps}. */
  private Model leaseBase(GroupState state, int lastNumber, Deque<Version> steps)
      throws IOException {
    for (int number = lastNumber; ; number = Versions.getParentNumber(steps.getFirst())) {
      Version version = Rounds.parseVersion(Chains.getVersion(state, number));
      boolean hasFiles = RecoveryTransitions.hasFiles(state, number);
      boolean isBase = hasFiles && !(version.hasPackedAggregate() && version.hasDelta());
      List<FileLease> leases = new ArrayList<>();
      try {
        for (BlobRef file : List.of(version.getWeights(), version.getOptimizerState())) {
          Optional<FileLease> copy = cache.findFile(file);
          if (copy.isPresent()) {
            leases.add(copy.get());
          } else if (replica.getPayloads().contains(Blobs.toId(file))
              || (isBase && !version.hasPackedAggregate())) {
            leases.add(new FileLease(replica.getPayloads().getVerified(Blobs.toId(file))));
          } else if (isBase) {
            leases.add(cache.storeFile(file, earlierFormatReplay));
          }
        }
        if (leases.size() == 2) {
          var model = new Model(version, List.copyOf(leases));
          leases.clear();
          return model;
        }
      } finally {
        leases.forEach(FileLease::close);
      }
      if (!hasFiles) {
        throw new NoSuchFileException("the model of lost version " + number);
      }
      steps.push(version);
    }
  }

  private Model replayStep(Model base, Version version) throws IOException {
    Model model = applyStep(base.version(), base, RoundInputs.readFiles(replica, version));
    if (!listFiles(model.version()).equals(listFiles(version))) {
      model.close();
      throw new IOException(
          "the replayed model of version " + version.getNumber() + " differs from its record");
    }
    return model;
  }

  private Model applyStep(Version previous, Model base, RoundInputs inputs) throws IOException {
    List<Path> paths =
        List.of(
            cache.createTemporaryPath(), cache.createTemporaryPath(), cache.createTemporaryPath());
    List<FileLease> leases = new ArrayList<>();
    try {
      Version version =
          inputs
              .createStep()
              .applyDelta(
                  previous,
                  new ModelPaths(base.leases().get(0).path(), base.leases().get(1).path()),
                  ModelDescriptions.create(inputs.roster(), Privacy.NOISED),
                  new ModelPaths(paths.get(0), paths.get(1)),
                  paths.get(2));
      for (BlobRef file : listFiles(version)) {
        leases.add(cache.adoptFile(file, paths.get(leases.size())));
      }
      var model = new Model(version, List.copyOf(leases));
      leases.clear();
      return model;
    } finally {
      leases.forEach(FileLease::close);
      for (Path path : paths) {
        Files.deleteIfExists(path);
      }
    }
  }

  /** In the order of a model's leases. */
  private static List<BlobRef> listFiles(Version version) {
    return List.of(version.getWeights(), version.getOptimizerState(), version.getDelta());
  }
}
