package org.nareva.aggregator.state;

import java.util.List;
import java.util.stream.Stream;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.KeySum;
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
 * <p>A version is <em>pending</em> until it is served, and the group keeps its summaries that long.
 * By then a majority has signed it and fsynced its <em>input</em> files. Its <em>derived</em> files
 * follow from those and the previous version.
 */
public final class Derivations {
  private Derivations() {}

  /** Returns the fields of {@code version} that do not depend on the round's result. */
  public static Version getPosition(Version version) {
    Version.Builder position = Version.newBuilder();
    if (version.hasTask()) {
      position.setTask(version.getTask());
    }
    return position
        .setFormatVersion(version.getFormatVersion())
        .setFederation(version.getFederation())
        .setNumber(version.getNumber())
        .setRound(version.getRound())
        .setPreviousHash(version.getPreviousHash())
        .setRoster(version.getRoster())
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

  public static List<BlobRef> getDerivedModelFiles(Version version) {
    return getDerivedFiles(version.toBuilder().clearAggregate().build());
  }

  static List<BlobRef> getOutputFiles(Version version) {
    return selectPresentFiles(
        version.getWeights(),
        version.getTrainingCopy(),
        version.getDelta(),
        version.getOptimizerState(),
        version.getAggregate());
  }

  /** Returns the number of versions if none is pending. */
  public static int getFirstPendingNumber(GroupState state) {
    return state.getPendingVersionsCount() == 0
        ? Chains.countVersions(state)
        : (int) state.getPendingVersions(0).getNumber();
  }

  /** Returns the pending versions, oldest first. */
  public static List<Version> listPendingVersions(GroupState state) {
    return state.getPendingVersionsList().stream()
        .map(pending -> Rounds.parseVersion(Chains.getVersion(state, (int) pending.getNumber())))
        .toList();
  }

  /** Returns the files that no record names, but that a replica needs before it can sign. */
  public static List<BlobRef> listTemporaryFiles(GroupState state) {
    return state.getPendingVersionsList().stream()
        .flatMap(pending -> pending.getSummariesList().stream())
        .map(Summary::getPayload)
        .toList();
  }

  /** Returns the files whose sum is that of the accepted regions. */
  public static List<Summary> getAcceptedSummaries(Round round) {
    return Rounds.getAcceptedChildren(round).stream()
        .map(
            region ->
                region.hasCombination()
                    ? region.getCombination()
                    : Summary.newBuilder()
                        .setRegionId(region.getId())
                        .setPayload(region.getOffer().getPayload())
                        .setSignature(region.getOfferSignature())
                        .build())
        .distinct()
        .toList();
  }

  /** Refuses if version {@code number} is not pending. */
  public static PendingVersion getPending(GroupState state, long number) {
    return state.getPendingVersionsList().stream()
        .filter(pending -> pending.getNumber() == number)
        .findAny()
        .orElseThrow(
            () ->
                new RefusedException(Reason.MALFORMED, "version " + number + " has no summaries"));
  }

  public static PendingVersion createPending(Round round, Version version, KeySum keySum) {
    return PendingVersion.newBuilder()
        .setNumber(version.getNumber())
        .addAllSummaries(getAcceptedSummaries(round))
        .setManifest(Rounds.createManifest(round))
        .setKeySum(keySum)
        .build();
  }

  static GroupState announceKeySum(GroupState state, long roundNumber, KeySum keySum) {
    Rounds.requireSealed(state.getRound(), roundNumber);
    return state.toBuilder().setRound(state.getRound().toBuilder().setKeySum(keySum)).build();
  }

  /** Keeps the summaries of the sealed round of {@code state}, whose result is {@code version}. */
  static GroupState addPending(GroupState state, Version version, KeySum keySum) {
    return version.hasPackedAggregate()
        ? state.toBuilder()
            .addPendingVersions(createPending(state.getRound(), version, keySum))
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
