package org.nareva.aggregator.group;

import java.time.Duration;
import java.util.List;
import org.nareva.client.RosterExchange;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.replication.GroupConfig;
import org.nareva.transport.Tls;

/** Derives a replica's Raft settings from its configuration and the current roster. */
final class GroupConfigs {
  private static final Duration EXCHANGE_TIMEOUT = Duration.ofSeconds(3);

  private GroupConfigs() {}

  static GroupConfig create(NodeConfig config) {
    Member self = config.getSelf();
    return new GroupConfig(
        self.group(),
        self.id(),
        () -> config.getRoster().getReplicas(self.group()).stream().map(Member::id).toList(),
        () -> fetchRoster(config),
        config.getRaftListenAddress().toSocketAddress(),
        peerId ->
            config
                .getRaftDialAddress(
                    config
                        .getRoster()
                        .findMember(peerId)
                        .orElseThrow(() -> new IllegalStateException("the roster omits " + peerId)))
                .toSocketAddress(),
        config.getDataDirectory(),
        Tls.createKeyManager(config),
        Tls.createTrustManager(
            config::getRoster,
            peer -> peer.role() == self.role() && peer.group().equals(self.group())));
  }

  /**
   * The tier above stores the group's watermark, and has the roster of each change of voters.
   * Returns whether enough of it has answered to include a server with that roster.
   */
  private static boolean fetchRoster(NodeConfig config) throws InterruptedException {
    Roster roster = config.getRoster();
    boolean isNational = config.getSelf().role() == Role.NATIONAL;
    List<Member> servers =
        isNational ? roster.getKeyHolders() : roster.getReplicas(Roster.NATIONAL_GROUP);
    return new RosterExchange(config, EXCHANGE_TIMEOUT).exchangeWithServers(servers)
        > (isNational ? servers.size() - Roster.KEY_THRESHOLD : servers.size() / 2);
  }
}
