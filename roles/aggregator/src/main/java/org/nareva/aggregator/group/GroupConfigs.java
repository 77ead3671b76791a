package org.nareva.aggregator.group;

import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.replication.GroupConfig;
import org.nareva.transport.Tls;

/** Derives a replica's Raft settings from its configuration and the current roster. */
final class GroupConfigs {
  private GroupConfigs() {}

  static GroupConfig create(NodeConfig config) {
    Member self = config.getSelf();
    return new GroupConfig(
        self.group(),
        self.id(),
        () -> config.getRoster().getReplicas(self.group()).stream().map(Member::id).toList(),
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
}
