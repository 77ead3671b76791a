package org.nareva.migration.format4;

import java.util.List;
import org.nareva.migration.format4.v1.GroupState;
import org.nareva.migration.format4.v1.KeySum;
import org.nareva.migration.format4.v1.PendingVersion;
import org.nareva.migration.format4.v1.Round;
import org.nareva.migration.format4.v1.Summary;
import org.nareva.migration.format4.v1.Version;

/**
 * The state from which each national replica derives and verifies a round's version.
 *
 * <p>A version is <em>pending</em> until it is witnessed, and the group keeps its summaries that
 * long. By then a majority has signed it and fsynced its <em>input</em> files. Its <em>derived</em>
 * files follow from those and the previous version.
 */
final class Derivations {
  private Derivations() {}

  static List<Summary> getAcceptedSummaries(Round round) {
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

  static PendingVersion createPending(Round round, Version version, KeySum keySum) {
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
}
