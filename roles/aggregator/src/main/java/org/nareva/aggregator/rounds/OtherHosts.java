package org.nareva.aggregator.rounds;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.nareva.aggregator.copies.RegionClients;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.client.GroupClient;
import org.nareva.client.UnavailableException;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.HandoverRequest;
import org.nareva.protocol.v1.RegionHostsGrpc;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.SpendRequest;
import org.nareva.transport.Delegation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the other groups that may serve one region. Thread-safe. */
final class OtherHosts implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OtherHosts.class);

  /** A site that is online connects within this time, and resends its payload itself. */
  private static final Duration HANDOVER_INTERVAL = Duration.ofSeconds(3);

  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(2);

  /** A longer upload resumes in the next call. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(20);

  /** Covers an election. Two of them and the national read fit the site's own call. */
  private static final Duration SPEND_TIMEOUT = Duration.ofSeconds(5);

  private final LocalReplica replica;
  private final RegionClients clients;

  OtherHosts(LocalReplica replica) {
    this.replica = replica;
    clients = new RegionClients(replica.config);
  }

  /**
   * Returns the site that {@code caller} is, or for which it calls as a host of the site's region,
   * if this group is a host of that region too.
   */
  static Optional<Member> findSite(LocalReplica replica, Member caller) {
    Roster roster = replica.getRoster();
    Optional<Member> site =
        caller.role() == Role.SITE
            ? Optional.of(caller)
            : Delegation.findChildId()
                .flatMap(roster::findMember)
                .filter(named -> named.role() == Role.SITE && roster.isHost(caller, named.group()));
    return site.filter(found -> roster.isHost(replica.config.getSelf(), found.group()));
  }

  /** Asks each host in turn for the site's payload, until interrupted. */
  void requestHandover(long round, String siteId) throws InterruptedException {
    var request = HandoverRequest.newBuilder().setRound(round).setSiteId(siteId).build();
    while (true) {
      Thread.sleep(HANDOVER_INTERVAL);
      for (String groupId : listGroupIds()) {
        try {
          GroupClient client = clients.getClient(groupId);
          if (client.reachesLeader(DISCOVERY_TIMEOUT)) {
            var _ =
                client.callLeader(RegionHostsGrpc.getHandOverMethod(), request, HANDOVER_TIMEOUT);
          }
        } catch (RefusedException | UnavailableException e) {
          LOGGER.debug(
              "{} did not hand over the payload of {}: {}", groupId, siteId, e.getMessage());
        }
      }
    }
  }

  /**
   * Returns each host's record of the site. That of a silent host is empty, and covers no round.
   */
  List<SpendRecord> fetchSpends(String siteId) throws InterruptedException {
    var request = SpendRequest.newBuilder().setSiteId(siteId).build();
    List<SpendRecord> records = new ArrayList<>();
    for (String groupId : listGroupIds()) {
      try {
        records.add(
            clients
                .getClient(groupId)
                .callLeader(RegionHostsGrpc.getGetHostedSpendMethod(), request, SPEND_TIMEOUT));
      } catch (RefusedException | UnavailableException _) {
        records.add(SpendRecord.getDefaultInstance());
      }
    }
    return records;
  }

  @Override
  public void close() {
    clients.close();
  }

  private List<String> listGroupIds() {
    return replica.getRoster().getHostIds(replica.getRegionId()).stream()
        .filter(id -> !id.equals(replica.config.getSelf().group()))
        .toList();
  }
}
