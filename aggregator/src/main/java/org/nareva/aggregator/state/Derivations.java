package org.nareva.aggregator.state;

import java.util.List;
import java.util.stream.Stream;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.PendingVersion;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Summary;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;

/**
 * The state from which each national replica derives and verifies a round's version.
 *
 * <p>A version's <em>input</em> files are on a majority at its commit. Its <em>derived</em> files
 * are computed by each replica. It is <em>pending</em> until it is witnessed, which requires that a
 * majority has fsynced the derived files and signed the record.
 */
public final class Derivations {
  private Derivations() {}

  /** Returns the fields of {@code version} that determine all its others. */
  public static Version getInputs(Version version) {
    return Version.newBuilder()
        .setFormatVersion(version.getFormatVersion())
        .setFederation(version.getFederation())
        .setNumber(version.getNumber())
        .setRound(version.getRound())
        .setPreviousHash(version.getPreviousHash())
        .setRoster(version.getRoster())
        .setPackedAggregate(version.getPackedAggregate())
        .setKeySum(version.getKeySum())
        .setManifest(version.getManifest())
        .setApprovals(version.getApprovals())
        .build();
  }

  public static List<BlobRef> getInputFiles(Version version) {
    return selectPresentFiles(
        version.getPackedAggregate(),
        version.getKeySum(),
        version.getManifest(),
        version.getApprovals());
  }

  /** Returns no files for a version of format 1, or one that no round produced. */
  public static List<BlobRef> getDerivedFiles(Version version) {
    return version.hasPackedAggregate() ? getOutputFiles(version) : List.of();
  }

  static List<BlobRef> getOutputFiles(Version version) {
    return selectPresentFiles(
        version.getWeights(),
        version.getTrainingCopy(),
        version.getOptimizerState(),
        version.getAggregate());
  }

  /** Returns the number of versions if none is pending. */
  public static int getFirstPendingNumber(GroupState state) {
    return state.getPendingVersionsCount() == 0
        ? state.getVersionsCount()
        : (int) state.getPendingVersions(0).getNumber();
  }

  /** Returns the pending versions, oldest first. */
  public static List<Version> listPendingVersions(GroupState state) {
    return state.getPendingVersionsList().stream()
        .map(pending -> Rounds.parseVersion(state.getVersions((int) pending.getNumber())))
        .toList();
  }

  /** Returns the files that a replica keeps, but derives instead of fetching them. */
  public static List<BlobRef> listPendingFiles(GroupState state) {
    return listPendingVersions(state).stream()
        .flatMap(version -> getDerivedFiles(version).stream())
        .toList();
  }

  /** Returns the files that no record names, but that a replica needs before it can sign. */
  public static List<BlobRef> listTemporaryFiles(GroupState state) {
    return Stream.concat(
            getInputFiles(state.getRound().getVersionInputs()).stream(),
            state.getPendingVersionsList().stream()
                .flatMap(pending -> pending.getSummariesList().stream())
                .map(Summary::getPayload))
        .toList();
  }

  public static List<Summary> getAcceptedSummaries(Round round) {
    return Rounds.getAcceptedChildren(round).stream()
        .map(
            region ->
                Summary.newBuilder()
                    .setRegionId(region.getId())
                    .setPayload(region.getOffer().getPayload())
                    .setSignature(region.getOfferSignature())
                    .build())
        .toList();
  }

  /** Returns the summaries of version {@code number}, or refuses if it is not pending. */
  public static List<Summary> getSummaries(GroupState state, long number) {
    return state.getPendingVersionsList().stream()
        .filter(pending -> pending.getNumber() == number)
        .findAny()
        .orElseThrow(
            () -> new RefusedException(Reason.MALFORMED, "version " + number + " has no summaries"))
        .getSummariesList();
  }

  static GroupState setInputs(GroupState state, long roundNumber, Version inputs) {
    Rounds.requireSealed(state.getRound(), roundNumber);
    if (!Rounds.extendsChain(state, inputs)) {
      throw new RefusedException(Reason.MALFORMED, "the inputs do not extend the hash chain");
    }
    return state.toBuilder()
        .setRound(state.getRound().toBuilder().setVersionInputs(inputs))
        .build();
  }

  /** Keeps the summaries of the sealed round of {@code state}, whose result is {@code version}. */
  static GroupState addPending(GroupState state, Version version) {
    return version.hasPackedAggregate()
        ? state.toBuilder()
            .addPendingVersions(
                PendingVersion.newBuilder()
                    .setNumber(version.getNumber())
                    .addAllSummaries(getAcceptedSummaries(state.getRound())))
            .build()
        : state;
  }

  /** Keeps the pending versions in {@code [firstNumber, endNumber)}. */
  static GroupState retainPending(GroupState state, long firstNumber, long endNumber) {
    return state.toBuilder()
        .clearPendingVersions()
        .addAllPendingVersions(
            state.getPendingVersionsList().stream()
                .filter(each -> each.getNumber() >= firstNumber && each.getNumber() < endNumber)
                .toList())
        .build();
  }

  private static List<BlobRef> selectPresentFiles(BlobRef... files) {
    return Stream.of(files).filter(file -> !file.getHash().isEmpty()).toList();
  }
}
