package org.nareva.aggregator.spend;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import org.nareva.aggregator.checkpoint.HolderConnections;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.RosterUpdates;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.SpendRecords;
import org.nareva.aggregator.state.Tasks;
import org.nareva.aggregator.v1.CommittedRoster;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.HeaderBatch;
import org.nareva.protocol.v1.HeaderBatchReply;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.SpendRequest;
import org.nareva.protocol.v1.UnrecordedRounds;

/** The national leader's handlers for recording and reading the sites' spends. */
public final class SpendRegistry {

  private final LocalReplica replica;
  private final HolderSpendReader holderSpends;
  private final SiteAllowances allowances = new SiteAllowances();
  private final Format1Headers format1Headers = new Format1Headers();
  private long lastReadVersion;

  public SpendRegistry(LocalReplica replica, HolderConnections holders) {
    this.replica = replica;
    holderSpends = new HolderSpendReader(holders, replica::getRoster);
  }

  public HeaderBatchReply recordHeaders(String regionId, HeaderBatch batch)
      throws InterruptedException {
    Round round = replica.getRound();
    Rounds.requireCollecting(round, batch.getRound());
    if (batch.getHeadersCount() > HeaderForwarder.MAX_BATCH_SIZE) {
      throw new RefusedException(
          Reason.MALFORMED,
          "the batch has %d headers; the limit is %d"
              .formatted(batch.getHeadersCount(), HeaderForwarder.MAX_BATCH_SIZE));
    }
    RoundSpec spec = replica.getSpec(round.getSpec());
    for (Signed header : batch.getHeadersList()) {
      requireSiteOf(regionId, SiteHeader.verify(header, spec, replica.getRoster()).getSiteId());
    }
    replica.commit(Commands.forRound(batch.getRound()).setRecordHeaders(batch).build());
    return SpendRecords.createBatchReply(replica.getState(), batch);
  }

  public SpendRecord getSpend(String regionId, SpendRequest request)
      throws IOException, InterruptedException {
    String siteId = request.getSiteId();
    requireSiteOf(regionId, siteId);
    List<Signed> holderAnswers =
        request.getNonce().isEmpty() ? List.of() : holderSpends.readAnswers(request);
    GroupState state = replica.readLinearizable();
    if (state.getMissedRoundsCount() > 0) {
      readNewRosters(state);
    }
    boolean mayBeInLostRoster =
        SpendRecords.lacksRosters(state) && replica.getRoster().wasSiteRemoved(siteId);
    SpendRecord.Builder record =
        SpendRecords.createNational(
            state,
            siteId,
            version ->
                mayBeInLostRoster
                    ? allowances.getHighestAllowance()
                    : allowances.getAllowance(siteId, version))
            .toBuilder();
    // A task's first record is certified before its first round, so no restore loses a task.
    for (UnrecordedRounds.Builder rounds : record.getUnrecordedBuilderList()) {
      rounds.setMaxCost(
          Math.max(
              rounds.getMaxCost(),
              Tasks.getHighestAllowance(state, replica.getRoster(), rounds.getLastRound())));
    }
    record.setMaxTaskCost(Tasks.getHighestAllowance(state, replica.getRoster(), Long.MAX_VALUE));
    if (record.getHeadersCount() == 0 && record.getUnrecordedCount() > 0) {
      format1Headers.findHeader(state, replica.getPayloads(), siteId).ifPresent(record::addHeaders);
    }
    return record.addAllHolderAnswers(holderAnswers).build();
  }

  /** Synchronized, so that sites that start together cause one read of each roster. */
  private synchronized void readNewRosters(GroupState state) throws IOException {
    for (CommittedRoster entry : state.getRostersList()) {
      if (entry.getVersion() > lastReadVersion) {
        Roster roster = RosterUpdates.readRoster(replica, entry);
        allowances.addRoster(
            roster.getVersion(),
            Lists.transform(roster.getSites(), Member::id),
            roster.getSettings().budget().getAllowance());
        lastReadVersion = entry.getVersion();
      }
    }
  }

  private void requireSiteOf(String regionId, String siteId) {
    if (replica.getRoster().getSites(regionId).stream()
        .noneMatch(site -> site.id().equals(siteId))) {
      throw new RefusedException(
          Reason.NOT_FOUND, "the site is not in region " + regionId + " in the active roster");
    }
  }
}
