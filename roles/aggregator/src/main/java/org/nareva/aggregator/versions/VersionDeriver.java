package org.nareva.aggregator.versions;

import static org.nareva.aggregator.versions.VersionFiles.THREADS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.signing.ResultCache;
import org.nareva.aggregator.signing.SummarySignatures;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.state.Tasks;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.KeySum;
import org.nareva.aggregator.v1.PendingVersion;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Summary;
import org.nareva.client.Blobs;
import org.nareva.config.Roster;
import org.nareva.documents.RoundManifest;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.TaskPosition;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;
import org.nareva.storage.TaskFailures;
import org.nareva.tensors.Safetensors;

/**
 * Computes a round's version from the regions' summaries, the key sum and the previous optimizer
 * state. The leader commits the resulting record, and every replica compares it with its own.
 * Thread-safe.
 *
 * <p>The inputs are written to the payload store during the server step, and the model to the
 * cache.
 */
public final class VersionDeriver {
  private static final int MAX_CACHED_VERSION_COUNT = 4;

  /**
   * A leader's result of {@link #unmaskTotal}.
   *
   * @param inputListener receives each further input file as soon as it is stored
   */
  public record Unmasked(StoredAggregate aggregate, Consumer<BlobRef> inputListener) {}

  /** With the group's state, these determine a version. */
  private record Key(Version position, KeySum keySum) {}

  private record Derivation(Version version, Future<?> signatureCheck) {}

  final DerivedFiles derivedFiles;
  final SummaryTotal total;
  private final LocalReplica replica;
  private final ResultCache<Key, Derivation> derivations =
      new ResultCache<>(MAX_CACHED_VERSION_COUNT);
  private final ResultCache<List<ByteString>, RoundManifest> manifests = new ResultCache<>(1);

  public VersionDeriver(LocalReplica replica) throws IOException {
    this.replica = replica;
    derivedFiles = new DerivedFiles(replica);
    total =
        new SummaryTotal(replica.getPayloads(), replica.config.getDataDirectory().resolve("cache"));
  }

  /** Returns once this replica has all summaries of the sealed {@code round}. */
  public void fetchSummaries(Round round) throws IOException {
    for (Summary summary : Derivations.getAcceptedSummaries(round)) {
      var _ = replica.getPayloads().getHashed(Blobs.toId(summary.getPayload()));
    }
  }

  /** Stores the aggregate of the sealed {@code round}, unless {@code keySum} is wrong. */
  public Optional<StoredAggregate> unmaskTotal(Round round, KeySum keySum) throws IOException {
    return storeAggregate(
        replica.getSpec(round.getSpec()),
        Derivations.getAcceptedSummaries(round),
        SiteHeader.parseAll(Rounds.getAcceptedHeaders(round)),
        keySum);
  }

  private Optional<StoredAggregate> storeAggregate(
      RoundSpec spec, List<Summary> summaries, List<Header> headers, KeySum keySum)
      throws IOException {
    ByteString file = keySum.getFile();
    int[] values = Safetensors.readInts(file.newInput(), file.size(), "key_sum");
    return total.readTotal(
        spec,
        summaries,
        masked ->
            StoredAggregate.unmaskTotal(replica.getPayloads(), masked, values, spec, headers));
  }

  /** Returns the record of the sealed round of {@code state}. */
  Version deriveVersion(GroupState state, KeySum keySum) throws IOException {
    return deriveVersion(state, keySum, null);
  }

  /** Without {@code unmasked}, unmasks the total with {@code keySum}. */
  public Version deriveVersion(GroupState state, KeySum keySum, @Nullable Unmasked unmasked)
      throws IOException {
    Version position =
        Tasks.getIndex(state)
            .appendVersion(
                new VersionWriter(replica)
                    .createVersion()
                    .setRoster(Rosters.getActive(state).getFile())
                    .setRound(state.getRound().getNumber())
                    .setTask(TaskPosition.newBuilder().setId(state.getRound().getTask().getId())))
            .build();
    return derivations
        .getOrCompute(
            new Key(position, keySum),
            () ->
                computeDerivation(
                    state,
                    position,
                    Derivations.createPending(state.getRound(), position, keySum),
                    unmasked))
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
    if (!Derivations.getInputFiles(version).stream()
        .map(Blobs::toId)
        .allMatch(replica.getPayloads()::contains)) {
      derivations.removeResult(key, derivation);
      throw new IOException("an input file of version " + version.getNumber() + " was deleted");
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
    } else if (Chains.countVersions(state) > 0
        && RecordChains.getFiles(Chains.getVersion(state, 0)).contains(file)) {
      new VersionWriter(replica).restoreInitial(Rounds.parseVersion(Chains.getVersion(state, 0)));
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
      GroupState state, Version position, PendingVersion pending, @Nullable Unmasked unmasked)
      throws IOException, InterruptedException {
    Roster roster = RoundInputs.readRoster(replica, position);
    RoundManifest manifest = parseManifest(pending.getManifest(), roster);
    RoundSpec spec = manifest.getSpec();
    Future<?> signatureCheck =
        THREADS.submit(() -> verifySummaries(pending.getSummariesList(), spec, roster));
    StoredAggregate aggregate =
        unmasked != null
            ? unmasked.aggregate()
            : storeAggregate(
                    spec, pending.getSummariesList(), manifest.getHeaders(), pending.getKeySum())
                .orElseThrow(
                    () ->
                        new RefusedException(
                            Reason.INTEGRITY_FAILURE,
                            "the total of the summaries fails the norm check"));
    var round = new RoundInputs(roster, manifest, aggregate.values());
    Consumer<BlobRef> inputListener = unmasked == null ? _ -> {} : unmasked.inputListener();
    Version version =
        deriveFiles(state, position, pending, round, inputListener)
            .setPackedAggregate(aggregate.file())
            .build();
    return new Derivation(version, signatureCheck);
  }

  private Version.Builder deriveFiles(
      GroupState state,
      Version position,
      PendingVersion pending,
      RoundInputs round,
      Consumer<BlobRef> inputListener)
      throws IOException, InterruptedException {
    Future<BlobRef> aggregate =
        THREADS.submit(() -> VersionFiles.computeReference(round::writeAggregate));
    Future<BlobRef> keySum = startPut(pending.getKeySum().getFile()::writeTo, inputListener);
    Future<BlobRef> manifest = startPut(pending.getManifest()::writeTo, inputListener);
    Future<BlobRef> approvals =
        startPut(pending.getKeySum().getApprovals()::writeTo, inputListener);

    Version.Builder version =
        position.toBuilder().setSiteCount(round.manifest().getHeaders().size());
    derivedFiles.deriveModel(state, round, version);
    return version
        .setAggregate(TaskFailures.awaitResult(aggregate))
        .setKeySum(TaskFailures.awaitResult(keySum))
        .setManifest(TaskFailures.awaitResult(manifest))
        .setApprovals(TaskFailures.awaitResult(approvals));
  }

  private Future<BlobRef> startPut(DurableFiles.Writer content, Consumer<BlobRef> listener) {
    return THREADS.submit(
        () -> {
          BlobRef file = Blobs.toRef(replica.getPayloads().put(content));
          listener.accept(file);
          return file;
        });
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
