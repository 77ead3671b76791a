package org.nareva.audit;

import static org.nareva.audit.ViolationException.require;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.nareva.audit.PublishedHistory.DownloadedVersion;
import org.nareva.audit.VerifiedVersion.Kind;
import org.nareva.audit.ViolationException.Rule;
import org.nareva.client.ModelReader.PublishedVersion;
import org.nareva.config.Optimizer;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.derivation.DeltaOptimizer.ModelPaths;
import org.nareva.derivation.ModelDescriptions;
import org.nareva.derivation.ServerStep;
import org.nareva.derivation.VersionModels;
import org.nareva.documents.Artifact;
import org.nareva.documents.ManifestApprovals;
import org.nareva.documents.OperatorApprovals;
import org.nareva.documents.PackedAggregate;
import org.nareva.documents.RoundManifest;
import org.nareva.documents.TaskDefinitions;
import org.nareva.documents.Unmasking;
import org.nareva.documents.Versions;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;
import org.nareva.storage.TaskFailures;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;
import tools.jackson.databind.JsonNode;

/**
 * The checks of one downloaded version against its predecessor. Instances for different versions
 * may run in parallel; only their server steps run in order.
 */
final class VersionVerifier {

  @FunctionalInterface
  private interface Check<T> {
    T run() throws IOException;
  }

  private final PublishedHistory history;
  private final Roster suppliedRoster;
  private final DownloadedVersion published;
  private final Version version;
  private final long number;
  private final long parentNumber;
  private final Signed taskDefinition;

  /** {@code taskDefinition} is that in the first record of the version's task. */
  VersionVerifier(
      PublishedHistory history,
      Roster suppliedRoster,
      DownloadedVersion published,
      Signed taskDefinition) {
    this.taskDefinition = taskDefinition;
    parentNumber = Versions.getParentNumber(published.version());
    this.history = history;
    this.suppliedRoster = suppliedRoster;
    this.published = published;
    version = published.version();
    number = version.getNumber();
  }

  VerifiedVersion verifyInitial() throws IOException, InterruptedException {
    verifyLink(ByteString.EMPTY, 1);
    if (suppliedRoster.getSettings().initialModelSha256() == null) {
      requireHeapForStep(suppliedRoster.getSettings());
    }
    if (published.isLost()) {
      return createResult(Kind.LOST, suppliedRoster, List.of());
    }
    return verifyInitialModel(suppliedRoster);
  }

  /** Verifies version 0 of a task after the first. */
  VerifiedVersion verifyTaskInitial(PublishedVersion previous, TrustedRosters rosters)
      throws IOException, InterruptedException {
    verifyLink(previous.hash(), previous.version().getFormatVersion());
    if (published.isLost()) {
      return createResult(Kind.LOST, suppliedRoster, List.of());
    }
    Roster roster = rosters.getRecordedRoster(version);
    return verifyInitialModel(
        runCheck(Rule.SIGNATURE, () -> TaskDefinitions.verifyAddition(version.getTask(), roster)));
  }

  private VerifiedVersion verifyInitialModel(Roster roster)
      throws IOException, InterruptedException {
    verifyRecord();
    require(
        !version.hasManifest() && version.getOrigin() == Version.Origin.ORIGIN_UNSPECIFIED,
        number,
        Rule.RECORD,
        "the initial version has a manifest or an origin");
    require(
        history.isWithheld(version, Artifact.WEIGHTS)
            ? !version.hasDelta()
                && Hashes.toHex(version.getWeights().getHash())
                    .equals(roster.getSettings().initialModelSha256())
            : runCheck(
                Rule.MODEL,
                () ->
                    VersionModels.matchesInitialModel(version, roster, getFile(Artifact.WEIGHTS))),
        number,
        Rule.MODEL,
        "it is not the initial model that the roster specifies");
    return createResult(Kind.INITIAL, roster, List.of());
  }

  /**
   * Requires the optimizer state of {@code parent}, the task's previous version, to be downloaded
   * unless it is lost.
   */
  VerifiedVersion verifyNext(
      PublishedVersion previous, DownloadedVersion parent, TrustedRosters rosters)
      throws IOException, InterruptedException {
    verifyLink(previous.hash(), previous.version().getFormatVersion());
    if (published.isLost()) {
      return createResult(Kind.LOST, suppliedRoster, List.of());
    }
    verifyRecord();
    require(
        version.hasManifest() == (version.getOrigin() == Version.Origin.ORIGIN_UNSPECIFIED)
            && version.getOrigin() != Version.Origin.UNRECOGNIZED,
        number,
        Rule.RECORD,
        "it needs either a manifest or a known operator origin, and not both");
    return switch (version.getOrigin()) {
      case ORIGIN_UNSPECIFIED -> verifyRound(parent, rosters);
      case RESTORED -> createResult(Kind.RESTORED, suppliedRoster, List.of());
      default -> verifyOperatorVersion(rosters);
    };
  }

  /** Format 1 has no operator's signature: the national majority's vouches for such a record. */
  private VerifiedVersion verifyOperatorVersion(TrustedRosters rosters)
      throws IOException, InterruptedException {
    boolean isSigned = version.getFormatVersion() > 1;
    Roster roster = isSigned ? rosters.getRecordedRoster(version) : suppliedRoster;
    if (isSigned) {
      runCheck(
          Rule.SIGNATURE,
          () -> {
            OperatorApprovals.verify(version, roster);
            return version;
          });
    }
    if (version.getOrigin() == Version.Origin.REPUBLISHED) {
      return createResult(Kind.REPUBLISHED, roster, List.of());
    }
    require(
        runCheck(
            Rule.MODEL,
            () ->
                VersionModels.matchesSuppliedModel(
                    version, roster.selectTask(taskDefinition), getFile(Artifact.WEIGHTS))),
        number,
        Rule.MODEL,
        "the optimizer state is not the initial state of the supplied weights");
    return createResult(Kind.SUPPLIED, roster, List.of());
  }

  private VerifiedVersion verifyRound(DownloadedVersion previous, TrustedRosters rosters)
      throws IOException, InterruptedException {
    ByteString bytes = ByteString.copyFrom(Files.readAllBytes(getFile(Artifact.MANIFEST)));
    Spec claimedSpec =
        runCheck(Rule.MANIFEST, () -> Spec.parseFrom(Manifest.parseFrom(bytes).getSpec()));
    require(
        claimedSpec.getTask().equals(taskDefinition),
        number,
        Rule.MANIFEST,
        "its round is of another task");
    Roster base = rosters.getRoster(number, claimedSpec.getRosterHash());
    RoundManifest manifest = runCheck(Rule.MANIFEST, () -> RoundManifest.verify(bytes, base));
    Roster roster = manifest.getSpec().getRoster();
    runCheck(Rule.APPROVALS, () -> verifyApprovals(manifest));
    verifyListing(manifest);
    require(
        claimedSpec.getModelHash().equals(Versions.getTrainingModel(previous.version()).getHash()),
        number,
        Rule.MODEL,
        "the sites trained from a model other than the weights of version %d",
        parentNumber);

    IntSource aggregate = runCheck(Rule.AGGREGATE, () -> verifyAggregate(manifest));
    ServerStep step =
        ServerStep.create(roster, manifest.getSpec(), aggregate, manifest.getHeaders());
    Optional<FloatTensors> state =
        previous.isPacked()
            ? TaskFailures.awaitResult(previous.recomputedState())
            : Optional.empty();
    // The predecessor's verifier may have found its model lost, although its inputs are served.
    boolean hasBase =
        !previous.isLost()
            && (state.isPresent()
                || Files.exists(history.getFile(parentNumber, Artifact.OPTIMIZER_STATE))
                || !history.isRecordedAsLost(parentNumber));
    if (hasBase && (roster.getTaskKind().isOneRound() || !producesDelta(step, state))) {
      verifyStep(step, roster, state);
    } else if (hasBase && obtainBaseWeights(previous.version())) {
      verifyDeltaStep(step, roster, previous.version());
    } else if (published.isPacked()) {
      if (!history.downloadModel(version)) {
        return createResult(Kind.LOST, suppliedRoster, List.of());
      }
      verifyTrainingCopy();
    }
    return createResult(Kind.TRAINED, roster, manifest.getHeaders());
  }

  private boolean producesDelta(ServerStep step, Optional<FloatTensors> state) throws IOException {
    return step.producesDelta(
        state.isPresent()
            ? state.get()
            : runCheck(
                Rule.MODEL,
                () ->
                    TensorFile.readInfo(history.getFile(parentNumber, Artifact.OPTIMIZER_STATE))));
  }

  /** The predecessor may have been recomputed on the heap, or verified by an earlier audit. */
  private boolean obtainBaseWeights(Version previous) throws IOException, InterruptedException {
    return Files.exists(history.getFile(parentNumber, Artifact.WEIGHTS))
        || history.downloadModel(previous);
  }

  /** Leaves the model files of a packed version for the next verifier. */
  private void verifyDeltaStep(ServerStep step, Roster roster, Version previous)
      throws IOException {
    Path directory =
        Files.createDirectory(getFile(Artifact.WEIGHTS).resolveSibling(number + ".step"));
    ModelPaths next =
        published.isPacked()
            ? getModelPaths(number)
            : new ModelPaths(directory.resolve("weights"), directory.resolve("state"));
    try {
      Version derived =
          runCheck(
              Rule.MODEL,
              () ->
                  step.applyDelta(
                      previous,
                      getModelPaths(parentNumber),
                      ModelDescriptions.create(roster, Privacy.NOISED),
                      next,
                      directory.resolve("delta")));
      require(
          VersionModels.matchesDeltaStep(version, derived),
          number,
          Rule.MODEL,
          "the weights, the optimizer state or the delta are not the server step from version %d",
          parentNumber);
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private ModelPaths getModelPaths(long versionNumber) {
    return new ModelPaths(
        history.getFile(versionNumber, Artifact.WEIGHTS),
        history.getFile(versionNumber, Artifact.OPTIMIZER_STATE));
  }

  /** Returns how many steps fit into the heap at once, unless they work on files. */
  static long countAffordableSteps(Settings settings) {
    return Runtime.getRuntime().maxMemory() / computeStepSize(settings);
  }

  /** A step holds two vectors, or six with a Nesterov state, in at most half of the heap. */
  private static long computeStepSize(Settings settings) {
    int vectorCount = settings.optimizer() == Optimizer.NEWTON ? 15 : 5;
    return (long) vectorCount * Float.BYTES * settings.dimension();
  }

  private static void requireHeapForStep(Settings settings) {
    if (countAffordableSteps(settings) == 0) {
      throw new IllegalArgumentException(
          "this model needs a larger heap; set NAREVA_JAVA_OPTS=-Xmx%dg"
              .formatted(Math.ceilDiv(computeStepSize(settings), 1L << 30)));
    }
  }

  private void verifyStep(ServerStep step, Roster roster, Optional<FloatTensors> state)
      throws IOException {
    requireHeapForStep(roster.getSettings());
    Checkpoint checkpoint =
        runCheck(
            Rule.MODEL,
            () ->
                state.isPresent()
                    ? step.apply(state.get())
                    : step.apply(history.getFile(parentNumber, Artifact.OPTIMIZER_STATE)));
    require(
        runCheck(
            Rule.MODEL,
            () -> VersionModels.matchesCheckpoint(version, roster, checkpoint, Privacy.NOISED)),
        number,
        Rule.MODEL,
        "the weights or the optimizer state are not the server step from version %d",
        parentNumber);
    if (published.isPacked()) {
      Checkpoint described =
          checkpoint.withDescription(ModelDescriptions.create(roster, Privacy.NOISED));
      require(
          runCheck(Rule.MODEL, () -> VersionModels.matchesTrainingCopy(version, described)),
          number,
          Rule.MODEL,
          "its training copy is not derived from its weights");
      published.recomputedState().complete(Optional.of(checkpoint.optimizerState()));
    }
  }

  private void verifyLink(ByteString previousHash, int previousFormat) throws IOException {
    if (version.getFormatVersion() > Versions.FORMAT_VERSION) {
      throw new IOException(
          "version %d has format_version %d, and this release reads %d; upgrade Nareva"
              .formatted(number, version.getFormatVersion(), Versions.FORMAT_VERSION));
    }
    require(
        version.getFederation().equals(suppliedRoster.getFederation()),
        number,
        Rule.RECORD,
        "its federation is not the roster's, %s",
        suppliedRoster.getFederation());
    require(
        version.getPreviousHash().equals(previousHash),
        number,
        Rule.HASH_CHAIN,
        "previous_hash is not the hash of its predecessor, '%s'",
        Hashes.toHex(previousHash));
    require(
        version.getFormatVersion() >= previousFormat,
        number,
        Rule.RECORD,
        "its format_version is %d, expected at least %d",
        version.getFormatVersion(),
        previousFormat);
  }

  private void verifyRecord() throws IOException, InterruptedException {
    if (taskDefinition.getBody().isEmpty()
        && (version.hasTrainingCopy() || version.getFormatVersion() == 1)) {
      requireHeapForStep(suppliedRoster.getSettings());
    }
    require(
        OperatorApprovals.hasValidApprovedVersion(version),
        number,
        Rule.RECORD,
        "its approved_version is not an operator's choice of an earlier version");
    for (Artifact artifact : PublishedHistory.DOWNLOADED_ARTIFACTS) {
      boolean isExpected =
          switch (artifact) {
            case WEIGHTS, OPTIMIZER_STATE -> true;
            default -> version.hasManifest();
          };
      require(
          artifact.getBlob(version).getHash().isEmpty() != isExpected,
          number,
          Rule.RECORD,
          isExpected ? "it has no %s" : "it has %s but no manifest",
          artifact.getPathName());
    }
    require(
        version.hasManifest()
            || (version.getSiteCount() == 0
                && version.getRound() == 0
                && published.description().path("contributions").isEmpty()),
        number,
        Rule.RECORD,
        "it states a round or contributions but has no manifest");
    if (history.isWithheld(version, Artifact.WEIGHTS)) {
      require(
          !version.hasTrainingCopy() && version.getRiskCalibration().isEmpty(),
          number,
          Rule.RECORD,
          "the models of an evaluation have a training copy or a risk_calibration");
      return;
    }
    require(
        runCheck(Rule.RECORD, this::matchesRiskCalibration),
        number,
        Rule.RECORD,
        "its record, JSON and weights differ in risk_calibration");
    if (!published.isPacked()) {
      verifyTrainingCopy();
    }
  }

  private void verifyTrainingCopy() throws IOException {
    require(
        runCheck(
            Rule.MODEL,
            () ->
                VersionModels.matchesTrainingCopy(
                    version, getFile(Artifact.WEIGHTS), getFile(Artifact.OPTIMIZER_STATE))),
        number,
        Rule.MODEL,
        "its training copy is not derived from its weights");
  }

  /** The weights of a round's version are compared with its record when they are recomputed. */
  private boolean matchesRiskCalibration() throws IOException {
    return published
            .description()
            .path("risk_calibration")
            .asString("")
            .equals(version.getRiskCalibration())
        && (version.hasManifest()
            || VersionModels.matchesRiskCalibration(
                version, TensorFile.readInfo(getFile(Artifact.WEIGHTS))));
  }

  private Approvals verifyApprovals(RoundManifest manifest) throws IOException {
    Approvals approvals = Approvals.parseFrom(Files.readAllBytes(getFile(Artifact.APPROVALS)));
    ManifestApprovals.verify(approvals, manifest.getHash(), manifest.getSpec());
    return approvals;
  }

  /** Clients rely on the record and its JSON description, which no site or key holder signs. */
  private void verifyListing(RoundManifest manifest) throws InterruptedException {
    List<Header> headers = manifest.getHeaders();
    require(
        version.getRound() == manifest.getSpec().getRound()
            && version.getSiteCount() == headers.size(),
        number,
        Rule.RECORD,
        "it states round %d with %d sites; the manifest has round %d with %d",
        version.getRound(),
        version.getSiteCount(),
        manifest.getSpec().getRound(),
        headers.size());
    JsonNode contributions = published.description().path("contributions");
    if (contributions.isEmpty() && history.isRecordedAsLost(number)) {
      return; // The description is from an endpoint that has lost the manifest.
    }
    boolean isEqual = contributions.size() == headers.size();
    for (int index = 0; isEqual && index < headers.size(); index++) {
      JsonNode contribution = contributions.path(index);
      Header header = headers.get(index);
      isEqual =
          contribution.path("site").asString("").equals(header.getSiteId())
              && contribution.path("cost").asLong(-1) == header.getCost()
              && contribution.path("total_spent").asLong(-1) == header.getTotalSpent();
    }
    require(isEqual, number, Rule.RECORD, "the JSON contributions differ from the manifest");
  }

  private IntSource verifyAggregate(RoundManifest manifest) throws IOException {
    IntSource aggregate =
        published.isPacked()
            ? PackedAggregate.open(getFile(Artifact.PACKED_AGGREGATE), manifest.getSpec())
            : IntSource.wrap(Safetensors.readInts(getFile(Artifact.AGGREGATE), "aggregate"));
    require(
        !published.isPacked() || VersionModels.matchesAggregate(version, aggregate),
        number,
        Rule.AGGREGATE,
        "its aggregate differs from its packed aggregate");
    int[] keySum = Safetensors.readInts(getFile(Artifact.KEY_SUM), "key_sum");
    Unmasking.verifyAggregate(aggregate, keySum, manifest);
    return aggregate;
  }

  /** Reports rejected content as a violation of {@code rule}. Local I/O failures propagate. */
  private <T> T runCheck(Rule rule, Check<T> check) throws IOException {
    try {
      return check.run();
    } catch (RefusedException
        | InvalidProtocolBufferException
        | InvalidTensorFileException
        | IllegalArgumentException e) {
      throw new ViolationException(number, rule, String.valueOf(e.getMessage()));
    }
  }

  private Path getFile(Artifact artifact) {
    return history.getFile(number, artifact);
  }

  private VerifiedVersion createResult(Kind kind, Roster roster, List<Header> headers) {
    return new VerifiedVersion(version, published.hash(), kind, roster, headers);
  }
}
