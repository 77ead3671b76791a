package org.nareva.aggregator.health;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.state.PaidRounds;
import org.nareva.aggregator.v1.EndedRound;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.History;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.SoftwareVersion;
import org.nareva.protocol.config.Address;
import org.nareva.protocol.config.HttpConfig;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.v1.SiteContact;
import org.nareva.protocol.v1.StatusDetails;

/** The part of a replica's status that only {@code status} and the dashboard request. */
final class DetailsReport {
  private DetailsReport() {}

  static StatusDetails createDetails(NodeConfig config, GroupState state, ChildMonitor children) {
    StatusDetails.Builder details =
        config.getSelf().role() == Role.NATIONAL
            ? createNational(config, state)
            : createRegional(children);
    return details.setSoftwareVersion(SoftwareVersion.CURRENT).build();
  }

  private static StatusDetails.Builder createRegional(ChildMonitor children) {
    StatusDetails.Builder details = StatusDetails.newBuilder();
    Set<String> connectedIds = children.getReports().keySet();
    children
        .getContacts()
        .forEach(
            (id, contact) ->
                details.putSiteContacts(
                    id,
                    SiteContact.newBuilder()
                        .setConnected(connectedIds.contains(id))
                        .setAgeMillis(contact.age().toMillis())
                        .setSoftwareVersion(contact.softwareVersion())
                        .build()));
    return details;
  }

  private static StatusDetails.Builder createNational(NodeConfig config, GroupState state) {
    History history = state.getHistory();
    List<EndedRound> rounds = history.getRoundsList();
    long periodMillis = config.getRoster().getSettings().schedule().period().toMillis();
    StatusDetails.Builder details =
        StatusDetails.newBuilder()
            .setDashboardUrl(getDashboardUrl(config))
            .setOpenedAtMillis(history.getOpenedAtMillis())
            .setVersionSavedAtMillis(history.getVersionSavedAtMillis())
            .setRoundIntervalMillis(
                Math.max(
                    periodMillis * PaidRounds.getPeriodCount(state),
                    rounds.isEmpty() ? 0 : rounds.getLast().getDurationMillis()))
            .addAllSuspects(state.getFaultSearch().getSuspectsList())
            .putAllSiteHistories(history.getSitesMap());
    rounds.reversed().stream()
        .limit(state.getRecentRoundsCount())
        .forEach(round -> details.putEndedAtMillis(round.getRound(), round.getEndedAtMillis()));
    state
        .getHighestHeadersMap()
        .forEach(
            (id, header) ->
                details
                    .putSiteHistoriesBuilderIfAbsent(id)
                    .setTotalSpent(SiteHeader.parse(header).getTotalSpent()));
    return details;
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
