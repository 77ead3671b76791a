package org.nareva.aggregator.versions;

import static org.nareva.aggregator.versions.VersionFiles.THREADS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.signing.ResultCache;
import org.nareva.aggregator.signing.SummarySignatures;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.KeySum;
import org.nareva.aggregator.v1.PendingVersion;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Summary;
import org.nareva.client.Blobs;
import org.nareva.config.Roster;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.RoundManifest;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.Unmasking;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.storage.TaskFailures;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;

/**
 * Computes a round's version from the regions' summaries, the key sum and the previous optimizer
 * state. The leader commits the resulting record, and every replica compares it with its own.
 * Thread-safe.
 *
 * <p>The record needs only hashes. The files are written meanwhile: the inputs to the payload
 * store, and the model to the cache.
 */
public final class VersionDeriver {
  private static final int MAX_CACHED_VERSION_COUNT = 4;

  /** With the group's state, these determine a version. */
  private record Key(Version position, KeySum keySum) {}

  private record Derivation(
      Version version, Future<?> signatureCheck, List<Future<BlobId>> inputWrites) {}

  final DerivedFiles derivedFiles;
  final SummaryTotal total;
  private final LocalReplica replica;
  private final ResultCache<Key, Derivation> derivations =
      new ResultCache<>(MAX_CACHED_VERSION_COUNT);
  private final ResultCache<List<ByteString>, RoundManifest> manifests = new ResultCache<>(1);

  public VersionDeriver(LocalReplica replica) throws IOException {
    this.replica = replica;
    derivedFiles = new DerivedFiles(replica);
    total = new SummaryTotal(replica.getPayloads());
  }

  /** Returns the sum of a sealed round's summaries. The caller must not modify it. */
  public int[] getMaskedTotal(Round round) throws IOException {
    return total.getTotal(
        replica.getSpec(round.getSpec()), Derivations.getAcceptedSummaries(round));
  }

  /** Returns the record of the sealed round of {@code state}. */
  Version deriveVersion(GroupState state, KeySum keySum) throws IOException {
    return deriveVersion(state, keySum, null);
  }

  /**
   * {@code aggregate} is null unless the caller has unmasked and checked {@link #getMaskedTotal}.
   */
  public Version deriveVersion(GroupState state, KeySum keySum, int @Nullable [] aggregate)
      throws IOException {
    Version position =
        new VersionWriter(replica)
            .createVersion()
            .setRoster(Rosters.getActive(state).getFile())
            .setNumber(state.getVersionsCount())
            .setRound(state.getRound().getNumber())
            .setPreviousHash(Hashes.compute(state.getVersionsList().getLast()))
            .build();
    return derivations
        .getOrCompute(
            new Key(position, keySum),
            () ->
                computeDerivation(
                    state,
                    position,
                    Derivations.createPending(state.getRound(), position, keySum),
                    aggregate))
        .version();
  }

  /**
   * Refuses unless the pending {@code version} is the result of the summaries that its regions
   * signed. Afterwards its input files are fsynced on this replica.
   */
  public void verifyVersion(GroupState state, Version version)
      throws IOException, InterruptedException {
    PendingVersion pending = readPending(state, version);
    Key key = new Key(Derivations.getPosition(version), pending.getKeySum());
    Derivation derivation =
        derivations.getOrCompute(
            key, () -> computeDerivation(state, key.position(), pending, null));
    requireIntegrity(
        derivation.version().equals(version),
        "the record differs from the one that this replica derived");
    var _ = TaskFailures.awaitResult(derivation.signatureCheck());
    try {
      for (Future<BlobId> write : derivation.inputWrites()) {
        if (!replica.getPayloads().contains(TaskFailures.awaitResult(write))) {
          throw new IOException("an input file of version " + version.getNumber() + " was deleted");
        }
      }
    } catch (IOException e) {
      derivations.removeResult(key, derivation);
      throw e;
    }
  }

  static void verifySummaries(List<Summary> summaries, RoundSpec spec, Roster roster) {
    summaries.forEach(summary -> SummarySignatures.verifySummary(summary, spec, roster));
  }

  /** Returns a derived file from the cache, which a running derivation may be about to fill. */
  FileLease leaseFile(BlobRef file) throws IOException, InterruptedException {
    GroupState state = replica.getState();
    for (Version version : Derivations.listPendingVersions(state)) {
      if (Derivations.getDerivedFiles(version).contains(file)
          && StoredFiles.isDiscardable(state, version.getNumber())) {
        verifyVersion(state, version);
      }
    }
    return derivedFiles.cache.leaseFile(file);
  }

  /** Stores {@code file} if it follows from other files or from the configuration. */
  void storeFile(BlobRef file) throws IOException, InterruptedException {
    GroupState state = replica.getState();
    for (Version version : Derivations.listPendingVersions(state)) {
      if (Derivations.getInputFiles(version).contains(file)
          && !Derivations.getPending(state, version.getNumber()).getKeySum().getFile().isEmpty()) {
        verifyVersion(state, version);
      }
    }
    ByteString roster = replica.getRoster().toBytes();
    if (replica.applied.files.findDerivingVersion(Blobs.toId(file)).isPresent()) {
      var _ = replica.getPayloads().put(output -> derivedFiles.copyFile(file, output));
    } else if (Hashes.compute(roster).equals(file.getHash())) {
      var _ = replica.getPayloads().put(roster::writeTo);
    } else if (state.getVersionsCount() > 0
        && RecordChains.getFiles(state.getVersions(0)).contains(file)) {
      new VersionWriter(replica).restoreInitial(Rounds.parseVersion(state.getVersions(0)));
    }
  }

  /** The key holders verify the headers' signatures, and RecordValidator checks their approvals. */
  @CanIgnoreReturnValue
  RoundManifest parseManifest(ByteString manifest, Roster roster) throws IOException {
    return manifests.getOrCompute(
        List.of(Hashes.compute(manifest), roster.getHash()),
        () -> RoundManifest.verify(manifest, roster, _ -> true));
  }

  private Derivation computeDerivation(
      GroupState state, Version position, PendingVersion pending, int @Nullable [] knownAggregate)
      throws IOException, InterruptedException {
    Roster roster = RoundInputs.readRoster(replica, position);
    RoundManifest manifest = parseManifest(pending.getManifest(), roster);
    RoundSpec spec = manifest.getSpec();
    Future<?> signatureCheck =
        THREADS.submit(() -> verifySummaries(pending.getSummariesList(), spec, roster));
    ByteString keySumFile = pending.getKeySum().getFile();
    int[] aggregate;
    Future<Boolean> isValid;
    if (knownAggregate == null) {
      int[] masked = total.getTotal(spec, pending.getSummariesList());
      aggregate =
          Unmasking.removeMask(
              masked,
              Safetensors.readInts(keySumFile.newInput(), keySumFile.size(), "key_sum"),
              spec);
      isValid = THREADS.submit(() -> Unmasking.passesChecks(masked, aggregate, manifest));
    } else {
      aggregate = knownAggregate;
      isValid = CompletableFuture.completedFuture(true);
    }

    var inputs = new VersionFiles();
    inputs.addFile(
        Version.Builder::setPackedAggregate,
        output -> PayloadFormat.writeAggregate(output, spec, aggregate));
    inputs.addFile(Version.Builder::setKeySum, keySumFile::writeTo);
    inputs.addFile(Version.Builder::setManifest, pending.getManifest()::writeTo);
    inputs.addFile(Version.Builder::setApprovals, pending.getKeySum().getApprovals()::writeTo);
    List<Future<BlobId>> inputWrites = inputs.startWrites(replica.getPayloads());
    var round = new RoundInputs(roster, manifest, aggregate);
    inputs.addFile(Version.Builder::setAggregate, round::writeAggregate);

    Version.Builder version =
        position.toBuilder().setSiteCount(round.manifest().getHeaders().size());
    try {
      derivedFiles.deriveModel(state, round, version);
    } finally {
      // A wrong aggregate can also make the step fail.
      requireIntegrity(
          TaskFailures.awaitResult(isValid),
          "the total of the summaries fails the fingerprint or the norm check");
    }
    var _ = inputs.awaitHashes(version);
    return new Derivation(version.build(), signatureCheck, inputWrites);
  }

  private static void requireIntegrity(boolean condition, String detail) {
    if (!condition) {
      throw new RefusedException(Reason.INTEGRITY_FAILURE, detail);
    }
  }

  /** Format 2 replicated these as files. */
  private PendingVersion readPending(GroupState state, Version version) throws IOException {
    PendingVersion pending = Derivations.getPending(state, version.getNumber());
    return !pending.getKeySum().getFile().isEmpty()
        ? pending
        : pending.toBuilder()
            .setManifest(RoundInputs.readBytes(replica, version.getManifest()))
            .setKeySum(
                KeySum.newBuilder()
                    .setFile(RoundInputs.readBytes(replica, version.getKeySum()))
                    .setApprovals(RoundInputs.readBytes(replica, version.getApprovals())))
            .build();
  }
}
