package org.nareva.aggregator.versions;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.signing.ResultCache;
import org.nareva.aggregator.signing.SummarySignatures;
import org.nareva.aggregator.signing.SummaryVerifier;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Summary;
import org.nareva.client.Blobs;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.model.Safetensors;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.ModelDescriptions;
import org.nareva.protocol.PayloadFormat;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.RoundManifest;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.ServerStep;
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
    Roster roster = readRoster(inputs.getRoster());
    // The key holders verified the headers' signatures, and RecordValidator checks their approvals.
    RoundManifest manifest =
        RoundManifest.verify(readFile(inputs.getManifest()), roster, _ -> true);
    RoundSpec spec = manifest.getSpec();
    int[] aggregate = PayloadFormat.readAggregate(getFile(inputs.getPackedAggregate()), spec);
    int[] keySum = Safetensors.readInts(getFile(inputs.getKeySum()), "key_sum");
    int[] totalFingerprint =
        summaryVerifier
            .createSecretFingerprint(spec)
            .compute(Unmasking.verifyAggregate(aggregate, keySum, manifest));
    try (var files = new VersionFiles(replica.getPayloads())) {
      files.startWrite(
          Version.Builder::setAggregate,
          output -> Safetensors.writeInts(output, "aggregate", aggregate));
      files.startModelWrites(
          ServerStep.create(roster, spec, aggregate, manifest.getHeaders())
              .apply(getFile(previous.getOptimizerState()))
              .withDescription(ModelDescriptions.create(roster, Privacy.NOISED)));
      Version version =
          files.awaitWrites(inputs.toBuilder()).setSiteCount(manifest.getHeaders().size()).build();
      filesWritten.raise();
      return new Derivation(
          version,
          roster,
          spec,
          manifest.getMessage().getRegionsList().stream().map(ManifestRegion::getRegionId).toList(),
          ImmutableIntArray.copyOf(totalFingerprint));
    }
  }

  private Roster readRoster(BlobRef file) throws IOException {
    Roster current = replica.getRoster();
    return Hashes.compute(current.toBytes()).equals(file.getHash())
        ? current
        : replica.config.verifyRoster(readFile(file));
  }

  private ByteString readFile(BlobRef file) throws IOException {
    return ByteString.copyFrom(Files.readAllBytes(getFile(file)));
  }

  private Path getFile(BlobRef file) throws IOException {
    return replica.getPayloads().getVerified(Blobs.toId(file));
  }

  private boolean isStored(BlobRef file) {
    return replica.getPayloads().contains(Blobs.toId(file));
  }
}
