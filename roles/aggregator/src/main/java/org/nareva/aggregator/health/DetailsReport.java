package org.nareva.aggregator.health;

import com.google.protobuf.UnknownFieldSet;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rounds.TierRole;
import org.nareva.aggregator.state.FileLosses;
import org.nareva.aggregator.state.PaidRounds;
import org.nareva.aggregator.state.RoundHistory;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.EndedRound;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.History;
import org.nareva.client.Blobs;
import org.nareva.client.status.Cause;
import org.nareva.client.status.SiteStatus;
import org.nareva.config.Address;
import org.nareva.config.HttpConfig;
import org.nareva.config.NodeConfig;
import org.nareva.protocol.SoftwareVersion;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.SiteBudget;
import org.nareva.protocol.v1.SiteContact;
import org.nareva.protocol.v1.StatusDetails;

/** The part of a replica's status that only {@code status} and the dashboard request. */
final class DetailsReport {
  /** Below the dashboard's timeout for the whole status call. */
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);

  private static final int FORECAST_ROUND_COUNT = 5;

  private DetailsReport() {}

  static StatusDetails createDetails(LocalReplica replica, TierRole role, ChildMonitor children) {
    var unreachableHolders = role.findUnreachableHolders(PEER_TIMEOUT);
    List<String> unreachableIds =
        replica.group.getHealthProbes().findUnreachablePeers(PEER_TIMEOUT);
    StatusDetails.Builder details =
        replica.tier == Tier.NATIONAL
            ? createNational(replica)
            : createRegional(replica.getState(), children);
    return details
        .setSoftwareVersion(SoftwareVersion.CURRENT)
        .addAllUnreachablePeers(unreachableIds)
        .addAllUnreachableHolders(unreachableHolders.join())
        .build();
  }

  /**
   * Bounds the size of {@code status} by keeping only what the dashboard shows: the start of each
   * refusal's text, and only the newest refusal of each site.
   */
  static void trimRefusals(ReplicaStatus.Builder status, Tier tier) {
    Set<String> keptIds = new HashSet<>();
    for (RoundResult.Builder result : status.getRecentRoundsBuilderList().reversed()) {
      Map<String, Refusal> refusals = Map.copyOf(result.getRefusedChildrenMap());
      result.clearRefusedChildren();
      refusals.forEach(
          (id, refusal) -> {
            if (tier == Tier.NATIONAL
                || (!SiteStatus.ROUTINE_REASONS.contains(refusal.getReason()) && keptIds.add(id))) {
              result.putRefusedChildren(
                  id, refusal.toBuilder().setDetail(new Cause(refusal).detail()).build());
            }
          });
    }
  }

  /**
   * Returns the fields that describe an adopted region's sites, with only its last round's
   * refusals.
   */
  static ReplicaStatus createAdoptedStatus(GroupState region, ChildMonitor sites) {
    ReplicaStatus.Builder status =
        ReplicaStatus.newBuilder()
            .setLeader(true)
            .setConnectedChildren(sites.getReports().size())
            .addAllRecentRounds(region.getRecentRoundsList().reversed().stream().limit(1).toList())
            .setDetails(createRegional(region, sites));
    trimRefusals(status, Tier.REGIONAL);
    return status.build();
  }

  private static StatusDetails.Builder createRegional(GroupState state, ChildMonitor children) {
    StatusDetails.Builder details = StatusDetails.newBuilder();
    Set<String> connectedIds = children.getReports().keySet();
    children
        .getContacts()
        .forEach(
            (id, contact) -> {
              SiteContact.Builder entry =
                  details
                      .putSiteContactsBuilderIfAbsent(id)
                      .setConnected(connectedIds.contains(id))
                      .setSilent(contact.isOverdue())
                      .setReconnecting(contact.isReconnecting())
                      .setAgeMillis(contact.age().toMillis())
                      .setSoftwareVersion(
                          SiteStatus.truncateVersion(contact.report().getSoftwareVersion()));
              if (contact.report().hasBudget()) {
                SiteBudget budget =
                    contact.report().getBudget().toBuilder()
                        .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                        .build();
                entry.setBudget(
                    entry.getConnected()
                        ? budget
                        : addGrant(budget, state.getGrantedTotalsOrDefault(id, 0)));
              }
            });
    return details;
  }

  /** A site that is cut off just after its grant cannot report its payment. */
  static SiteBudget addGrant(SiteBudget reported, long grantedTotal) {
    return grantedTotal <= reported.getTotalSpent()
        ? reported
        : reported.toBuilder()
            .setTotalSpent(grantedTotal)
            .setRemainingReleases(Math.max(0, reported.getRemainingReleases() - 1))
            .build();
  }

  private static StatusDetails.Builder createNational(LocalReplica replica) {
    NodeConfig config = replica.config;
    GroupState state = replica.getState();
    History history = state.getHistory();
    List<EndedRound> rounds = history.getRoundsList();
    long periodMillis = config.getRoster().getSettings().schedule().period().toMillis();
    StatusDetails.Builder details =
        estimateIntervals(state, periodMillis)
            .setDashboardUrl(getDashboardUrl(config))
            .setOpenedAtMillis(history.getOpenedAtMillis())
            .setVersionSavedAtMillis(history.getVersionSavedAtMillis())
            .setServedVersionSavedAtMillis(RoundHistory.getServedVersionSavedAtMillis(state))
            .setFileLoss(
                FileLosses.describeLoss(
                    state, file -> replica.applied.isPublished(Blobs.toId(file))))
            .addAllSuspects(state.getFaultSearch().getSuspectsList())
            .putAllSiteHistories(RoundHistory.createSiteHistories(state, config.getRoster()));
    rounds.reversed().stream()
        .limit(state.getRecentRoundsCount())
        .forEach(round -> details.putEndedAtMillis(round.getRound(), round.getEndedAtMillis()));
    return details;
  }

  /** Uses the lower median of the last saved rounds, since one may have included an outage. */
  static StatusDetails.Builder estimateIntervals(GroupState state, long periodMillis) {
    List<EndedRound> rounds = state.getHistory().getRoundsList();
    long[] savedMillis =
        rounds.reversed().stream()
            .filter(round -> round.getVersion() > 0)
            .limit(FORECAST_ROUND_COUNT)
            .mapToLong(EndedRound::getDurationMillis)
            .sorted()
            .toArray();
    long medianMillis = savedMillis.length == 0 ? 0 : savedMillis[(savedMillis.length - 1) / 2];
    EndedRound last = rounds.isEmpty() ? EndedRound.getDefaultInstance() : rounds.getLast();
    boolean delaysNextOpening =
        last.getRound() == state.getRound().getNumber() || last.getVersion() == 0;
    return StatusDetails.newBuilder()
        .setRoundIntervalMillis(Math.max(periodMillis, medianMillis))
        .setNextIntervalMillis(
            Math.max(
                periodMillis * PaidRounds.getPeriodCount(state),
                delaysNextOpening ? last.getDurationMillis() : 0));
  }

  /** A wildcard address is replaced by the host that the roster lists. */
  private static String getDashboardUrl(NodeConfig config) {
    HttpConfig http = config.getHttp();
    Address listen = http.listen();
    String rosterHost = Objects.requireNonNull(config.getSelf().apiAddress()).host();
    return Set.of("0.0.0.0", "::").contains(listen.host())
        ? http.getUrl()
            .replace(listen.toString(), new Address(rosterHost, listen.port()).toString())
        : http.getUrl();
  }
}
