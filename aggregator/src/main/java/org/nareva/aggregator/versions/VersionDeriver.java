package org.nareva.aggregator.versions;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.signing.ResultCache;
import org.nareva.aggregator.signing.SummarySignatures;
import org.nareva.aggregator.signing.SummaryVerifier;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.RecoveryTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Summary;
import org.nareva.client.Blobs;
import org.nareva.model.FloatTensors;
import org.nareva.model.Safetensors;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.RoundManifest;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.Unmasking;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ManifestRegion;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;

/**
 * Computes a round's version from its replicated inputs and the previous optimizer state. The
 * leader commits the resulting record, and every replica compares it with its own. Thread-safe.
 */
public final class VersionDeriver {
  private static final int MAX_CACHED_VERSION_COUNT = 8;

  /** After this, the caller fetches the file from a peer. */
  private static final Duration FILE_TIMEOUT = Duration.ofSeconds(1);

  private record Derivation(
      Version version,
      Roster roster,
      RoundSpec spec,
      List<String> regionIds,
      ImmutableIntArray totalFingerprint) {}

  private final LocalReplica replica;
  private final SummaryVerifier summaryVerifier;
  private final Signal filesWritten = new Signal();
  private final ResultCache<Version, Derivation> derivationsByInputs =
      new ResultCache<>(MAX_CACHED_VERSION_COUNT);

  public VersionDeriver(LocalReplica replica, SummaryVerifier summaryVerifier) {
    this.replica = replica;
    this.summaryVerifier = summaryVerifier;
  }

  /** Returns the record that follows from the inputs of {@code version}. Its files are fsynced. */
  public Version deriveVersion(GroupState state, Version version) throws IOException {
    return getDerivation(state, version).version();
  }

  /** Refuses unless {@code version} is the result of the summaries that its regions signed. */
  public void verifyVersion(GroupState state, Version version) throws IOException {
    verifyVersion(state, version, Derivations.getSummaries(state, version.getNumber()));
  }

  public void verifyVersion(GroupState state, Version version, List<Summary> summaries)
      throws IOException {
    Derivation derivation = getDerivation(state, version);
    if (!derivation.version().equals(version)) {
      throw new RefusedException(
          Reason.INTEGRITY_FAILURE, "the record differs from the one that this replica derived");
    }
    if (!summaries.stream().map(Summary::getRegionId).toList().equals(derivation.regionIds())) {
      throw new RefusedException(
          Reason.INTEGRITY_FAILURE, "the summaries are not those of the manifest's regions");
    }
    for (Summary summary : summaries) {
      SummarySignatures.verifySummary(summary, derivation.spec(), derivation.roster());
    }
    summaryVerifier.verifyTotal(
        derivation.totalFingerprint().toArray(), summaries, derivation.spec());
  }

  /** Stores {@code file} if it follows from other files or from the configuration. */
  void storeFile(BlobRef file) throws IOException, InterruptedException {
    GroupState state = replica.getState();
    Optional<Integer> number = replica.applied.files.findDerivingVersion(Blobs.toId(file));
    ByteString roster = replica.getRoster().toBytes();
    if (number.isPresent()) {
      Version previous = Rounds.parseVersion(state.getVersions(number.get() - 1));
      // The search for a lost state would recurse through every lost version.
      if (RecoveryTransitions.hasFiles(state, previous.getNumber())
          || isStored(previous.getOptimizerState())) {
        var _ = deriveVersion(state, Rounds.parseVersion(state.getVersions(number.get())));
      }
    } else if (Hashes.compute(roster).equals(file.getHash())) {
      var _ = replica.getPayloads().put(roster::writeTo);
    } else if (state.getVersionsCount() > 0
        && RecordChains.getFiles(state.getVersions(0)).contains(file)) {
      var _ =
          new VersionWriter(replica)
              .putInitial(Rounds.parseVersion(state.getVersions(0)).getFormatVersion());
    }
  }

  /** Waits for {@code file} if this replica is expected to derive it now. */
  void awaitFile(BlobRef file) throws InterruptedException {
    if (Derivations.listPendingFiles(replica.getState()).contains(file)) {
      filesWritten.waitUntil(() -> isStored(file), FILE_TIMEOUT);
    }
  }

  private Derivation getDerivation(GroupState state, Version version) throws IOException {
    Version inputs = Derivations.getInputs(version);
    while (true) {
      Derivation derivation =
          derivationsByInputs.getOrCompute(inputs, () -> computeDerivation(state, inputs));
      if (Derivations.getDerivedFiles(derivation.version()).stream().allMatch(this::isStored)) {
        return derivation;
      }
      derivationsByInputs.removeResult(inputs, derivation);
    }
  }

  private Derivation computeDerivation(GroupState state, Version inputs)
      throws IOException, InterruptedException {
    Version previous = Rounds.parseVersion(state.getVersions((int) inputs.getNumber() - 1));
    FloatTensors previousState = readState(state, previous);
    RoundInputs round = RoundInputs.readFiles(replica, inputs);
    RoundManifest manifest = round.manifest();
    RoundSpec spec = manifest.getSpec();
    int[] keySum = Safetensors.readInts(getFile(inputs.getKeySum()), "key_sum");
    int[] totalFingerprint =
        summaryVerifier
            .createSecretFingerprint(spec)
            .compute(Unmasking.verifyAggregate(round.aggregate(), keySum, manifest));
    try (var files = new VersionFiles(replica.getPayloads())) {
      files.startWrite(Version.Builder::setAggregate, round::writeAggregate);
      files.startModelWrites(round.applyStep(previousState));
      Version version =
          files.awaitWrites(inputs.toBuilder()).setSiteCount(manifest.getHeaders().size()).build();
      filesWritten.raise();
      return new Derivation(
          version,
          round.roster(),
          spec,
          manifest.getMessage().getRegionsList().stream().map(ManifestRegion::getRegionId).toList(),
          ImmutableIntArray.copyOf(totalFingerprint));
    }
  }

  /** Returns the optimizer state of {@code version}, replayed from the nearest one on this disk. */
  private FloatTensors readState(GroupState state, Version version) throws IOException {
    Deque<Version> steps = new ArrayDeque<>();
    Version base = version;
    while (!isStored(base.getOptimizerState())
        && base.hasPackedAggregate()
        && RecoveryTransitions.hasFiles(state, base.getNumber() - 1)) {
      steps.push(base);
      base = Rounds.parseVersion(state.getVersions((int) base.getNumber() - 1));
    }
    FloatTensors optimizerState = Safetensors.readFloats(getFile(base.getOptimizerState()));
    for (Version step : steps) {
      optimizerState =
          RoundInputs.readFiles(replica, step).applyStep(optimizerState).optimizerState();
    }
    return optimizerState;
  }

  private Path getFile(BlobRef file) throws IOException {
    return replica.getPayloads().getVerified(Blobs.toId(file));
  }

  private boolean isStored(BlobRef file) {
    return replica.getPayloads().contains(Blobs.toId(file));
  }
}
