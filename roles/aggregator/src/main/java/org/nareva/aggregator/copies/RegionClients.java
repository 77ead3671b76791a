package org.nareva.aggregator.copies;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.nareva.client.GroupClient;
import org.nareva.config.NodeConfig;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/** A replica's clients of the regions of its roster. Thread-safe. */
public final class RegionClients implements AutoCloseable {
  private final NodeConfig config;
  private final Map<String, GroupClient> clientsByRegion = new HashMap<>();
  private boolean closed;

  public RegionClients(NodeConfig config) {
    this.config = config;
  }

  public synchronized GroupClient getClient(String regionId) {
    if (closed) {
      throw new RefusedException(Reason.BUSY, "the replica is stopping");
    }
    for (String knownId : List.copyOf(clientsByRegion.keySet())) {
      if (Objects.requireNonNull(clientsByRegion.get(knownId)).isObsolete()) {
        Objects.requireNonNull(clientsByRegion.remove(knownId)).close();
      }
    }
    return clientsByRegion.computeIfAbsent(regionId, id -> new GroupClient(config, id, List.of()));
  }

  @Override
  public synchronized void close() {
    closed = true;
    clientsByRegion.values().forEach(GroupClient::close);
  }
}
