package org.nareva.aggregator.signing;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.client.Blobs;
import org.nareva.config.Roster;
import org.nareva.derivation.VersionModels;
import org.nareva.documents.ManifestApprovals;
import org.nareva.documents.OperatorApprovals;
import org.nareva.documents.TaskDefinitions;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.ManifestRegion;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.TensorFile;

/**
 * What a national replica checks before it signs a committed record. It trusts the state machine's
 * guards, which this replica has run itself, and nothing else from the leader. Thread-safe.
 */
public final class RecordValidator {
  /** Returns a local file that has the hash of {@code blob}. */
  @FunctionalInterface
  interface FileSource {
    Path getFile(BlobRef blob) throws IOException;
  }

  private final FileSource files;
  private final Function<ByteString, Roster> rosterVerifier;
  private volatile Map<BlobRef, Roster> lastRosterByFile = Map.of();
  private ByteString scannedRecord = ByteString.EMPTY;
  private long highestRound;

  RecordValidator(FileSource files, Function<ByteString, Roster> rosterVerifier) {
    this.files = files;
    this.rosterVerifier = rosterVerifier;
  }

  public static RecordValidator create(LocalReplica replica) {
    return new RecordValidator(
        blob -> replica.getPayloads().getVerified(Blobs.toId(blob)), replica.config::verifyRoster);
  }

  /**
   * Throws {@link RefusedException} unless {@code version} may follow those below it in {@code
   * state}.
   */
  public void validateRecord(GroupState state, Version version) throws IOException {
    boolean isFormat1 = version.getFormatVersion() == 1;
    require(
        isFormat1 || version.getFormatVersion() == Versions.FORMAT_VERSION,
        "its format_version is unknown");
    require(OperatorApprovals.hasValidApprovedVersion(version), "its approved_version is invalid");
    List<ByteString> earlier = Chains.listVersions(state).subList(0, (int) version.getNumber());
    if (version.getOrigin() == Version.Origin.ORIGIN_UNSPECIFIED
        && Versions.getParentNumber(version) >= 0) {
      validateRound(version, earlier, readRoster(state, version));
    } else if (!isFormat1) {
      // Format 1 has no operator's signature. The state machine accepts no further such record.
      validateModelSource(version, earlier, readRoster(state, version));
    }
    if (version.getOrigin() == Version.Origin.RESTORED
        && version.getRepublishedVersion() >= state.getRecovery().getRecoveredCount()) {
      // No operator vouches for the original, which may be committed but invalid.
      validateRecord(
          state, Rounds.parseVersion(earlier.get((int) version.getRepublishedVersion())));
    }
  }

  private void validateRound(Version version, List<ByteString> earlier, Roster roster)
      throws IOException {
    ByteString manifestHash = version.getManifest().getHash();
    require(version.hasManifest() && version.hasApprovals(), "it has no approved manifest");
    long holderCount =
        Approvals.parseFrom(readFile(version.getApprovals())).getApprovalsList().stream()
            .map(signed -> ManifestApprovals.verifyOne(signed, manifestHash, roster).getHolderId())
            .distinct()
            .count();
    require(holderCount >= Roster.KEY_THRESHOLD, "too few key holders approved its manifest");
    // The holders verified the manifest's headers before they approved it.
    Manifest manifest = Manifest.parseFrom(readFile(version.getManifest()));
    Spec spec = Spec.parseFrom(manifest.getSpec());
    require(
        spec.getRosterHash().equals(roster.getHash())
            && spec.getRound() == version.getRound()
            && manifest.getRegionsList().stream().mapToInt(ManifestRegion::getHeadersCount).sum()
                == version.getSiteCount(),
        "its roster, round or site_count differs from its manifest's");
    long previousRound = findHighestRound(earlier);
    TaskIndex.Entry task = TaskIndex.of(earlier).getTask(version.getTask().getId());
    require(
        spec.getTask().equals(TaskIndex.of(earlier).readDefinition(task.id()))
            && (!spec.hasTask() || spec.getTaskRound() == task.trainedCount() + 1),
        "its manifest is of another task or task_round");
    BlobRef baseModel =
        Versions.getTrainingModel(Rounds.parseVersion(earlier.get(task.getLatestNumber())));
    require(
        spec.getRound() > previousRound && spec.getModelHash().equals(baseModel.getHash()),
        "its manifest is not of a round that trained from the previous version");
  }

  /** Reads only the records since the previous call, unless the chain has been replaced. */
  private synchronized long findHighestRound(List<ByteString> records) {
    boolean isExtension =
        !scannedRecord.isEmpty() && RecordChains.containsRecord(records, scannedRecord);
    int firstNumber = isExtension ? (int) Rounds.parseVersion(scannedRecord).getNumber() : 0;
    highestRound =
        records.subList(firstNumber, records.size()).stream()
            .mapToLong(record -> Rounds.parseVersion(record).getRound())
            .reduce(isExtension ? highestRound : 0, Math::max);
    scannedRecord = records.getLast();
    return highestRound;
  }

  private void validateModelSource(Version version, List<ByteString> earlier, Roster roster)
      throws IOException {
    require(
        version.getRound() == 0 && version.getSiteCount() == 0 && !version.hasManifest(),
        "it states a round, but no round produced it");
    switch (version.getOrigin()) {
      case ORIGIN_UNSPECIFIED ->
          validateStartingModel(
              version,
              version.hasTask()
                  ? TaskDefinitions.verifyAddition(version.getTask(), roster)
                  : roster);
      case SUPPLIED -> {
        OperatorApprovals.verify(version, roster);
        validateStartingModel(
            version,
            roster.selectTask(TaskIndex.of(earlier).readDefinition(version.getTask().getId())));
      }
      case REPUBLISHED -> {
        OperatorApprovals.verify(version, roster);
        validateCopy(version, earlier);
      }
      case RESTORED -> {
        require(
            Versions.skipsOnlyLostVersions(
                version, TaskIndex.of(earlier).getTask(version.getTask().getId()).numbers()),
            "it discards a version that is not lost");
        validateCopy(version, earlier);
      }
      case UNRECOGNIZED -> require(false, "its origin is unknown");
    }
  }

  private void validateStartingModel(Version version, Roster roster) throws IOException {
    Path weights = files.getFile(version.getWeights());
    boolean matchesModel =
        Versions.getTaskVersion(version) == 0
            ? VersionModels.matchesInitialModel(version, roster, weights)
            : VersionModels.matchesSuppliedModel(version, roster, weights);
    require(
        matchesModel
            && VersionModels.matchesTrainingCopy(
                version, weights, files.getFile(version.getOptimizerState())),
        "its files are not derived from the initial or supplied model");
  }

  private void validateCopy(Version version, List<ByteString> earlier) throws IOException {
    long number = version.getRepublishedVersion();
    require(number >= 0 && number < earlier.size(), "its republished_version does not exist");
    Version original = Rounds.parseVersion(earlier.get((int) number));
    require(
        version.getWeights().equals(original.getWeights())
            && matchesRiskCalibration(version, original)
            && version.getOptimizerState().equals(original.getOptimizerState())
            && Versions.getTrainingModel(version).equals(Versions.getTrainingModel(original)),
        "its files are not those of its republished_version");
  }

  /** A republished version states the risk_calibration that a format-1 original lacks. */
  private boolean matchesRiskCalibration(Version copy, Version original) throws IOException {
    if (copy.getOrigin() == Version.Origin.REPUBLISHED && original.getRiskCalibration().isEmpty()) {
      return VersionModels.matchesRiskCalibration(
          copy, TensorFile.readInfo(files.getFile(copy.getWeights())));
    }
    return copy.getRiskCalibration().equals(original.getRiskCalibration());
  }

  /** The state machine compares only the claimed roster versions, so they are checked here. */
  private Roster readRoster(GroupState state, Version version) throws IOException {
    require(version.hasRoster(), "it names no roster");
    BlobRef file = version.getRoster();
    Roster roster = readRoster(file);
    require(
        state.getRostersList().stream()
            .filter(committed -> committed.getFile().equals(file))
            .allMatch(committed -> committed.getVersion() == roster.getVersion()),
        "its roster was committed under another roster version");
    return roster;
  }

  Roster readRoster(BlobRef file) throws IOException {
    Roster cached = lastRosterByFile.get(file);
    Roster roster = cached != null ? cached : rosterVerifier.apply(readFile(file));
    lastRosterByFile = Map.of(file, roster);
    return roster;
  }

  private ByteString readFile(BlobRef blob) throws IOException {
    return ByteString.copyFrom(Files.readAllBytes(files.getFile(blob)));
  }

  private static void require(boolean condition, String detail) {
    if (!condition) {
      throw new RefusedException(Reason.MALFORMED, "the record is invalid: " + detail);
    }
  }
}
