package org.nareva.aggregator.unmasking;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.nareva.aggregator.copies.RegionUpdates;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.KeySum;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.versions.VersionDeriver;
import org.nareva.aggregator.versions.VersionWriter;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;

/** Unmasks a sealed round and saves its version, or commits its refusal. */
public final class VersionPublisher {
  /** Sets the timeout of a save, which may first replay the optimizer state. */
  private static final int SAVE_VECTOR_COUNT = 16;

  private final LocalReplica replica;
  private final KeyHolders keyHolders;
  private final ShareRelay shareRelay;
  private final VersionWriter versionWriter;
  private final VersionDeriver deriver;
  private final RegionUpdates regions;

  public VersionPublisher(
      LocalReplica replica,
      KeyHolders keyHolders,
      ShareRelay shareRelay,
      VersionWriter versionWriter,
      VersionDeriver deriver,
      RegionUpdates regions) {
    this.regions = regions;
    this.replica = replica;
    this.keyHolders = keyHolders;
    this.shareRelay = shareRelay;
    this.versionWriter = versionWriter;
    this.deriver = deriver;
  }

  public void publishVersion(long number) throws IOException, InterruptedException {
    GroupState state = replica.getState();
    Round round = state.getRound();
    Rounds.requireSealed(round, number);
    if (!Rounds.getAcceptedChildren(round).stream().allMatch(Child::hasOfferSignature)) {
      // No replica would sign the version of a round that was in progress during the upgrade.
      replica.commit(
          Commands.createRefusal(
              number, Reason.INVALID_SIGNATURE, "a summary of format 1 has no signature"));
      return;
    }
    try {
      unmaskAndSave(state);
    } finally {
      replica.applied.offeredFiles.clear();
    }
  }

  private void unmaskAndSave(GroupState state) throws IOException, InterruptedException {
    Round round = state.getRound();
    long number = round.getNumber();
    Consumer<BlobRef> inputListener = file -> regions.offerFile(Chains.countVersions(state), file);
    inputListener.accept(Rosters.getActive(state).getFile());
    long vectorSize = (long) Float.BYTES * replica.getSpec(round.getSpec()).getPaddedLength();
    ManifestUnmasking.Outcome outcome;
    try (ManifestUnmasking unmasking = new ManifestUnmasking(replica, keyHolders, round)) {
      deriver.fetchSummaries(round);
      try {
        outcome =
            unmasking.unmask(
                keySum -> {
                  announceKeySum(number, keySum);
                  try (var _ = replica.work.startOperation(SAVE_VECTOR_COUNT * vectorSize)) {
                    return deriver.unmaskTotal(round, keySum);
                  }
                });
      } catch (RefusedException e) {
        // Summaries that each had a quorum of holders may have none in common.
        shareRelay.commitVerdict(
            number, unmasking.getShareReports(), Rounds.countAcceptedSites(round));
        replica.commit(Commands.forRound(number).setRefuse(e.getRefusal()).build());
        return;
      }
    }
    inputListener.accept(outcome.aggregate().file());
    try (var _ = replica.work.startOperation(SAVE_VECTOR_COUNT * vectorSize)) {
      var unmasked = new VersionDeriver.Unmasked(outcome.aggregate(), inputListener);
      versionWriter.saveNext(state, outcome.keySum(), unmasked, deriver);
    }
  }

  /**
   * Lets the followers unmask beside the leader, before {@code keySum} is checked. Without this
   * entry, they start on the version's.
   */
  private void announceKeySum(long round, KeySum keySum) {
    Command command = Commands.forRound(round).setAnnounceKeySum(keySum).build();
    var _ = replica.group.propose(command.toByteArray(), List.of());
  }
}
