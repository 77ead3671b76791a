package org.nareva.config;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The servers with which one node's authentication has failed. Thread-safe. */
public final class PeerObservations {

  private final Set<String> unauthenticatedIds = ConcurrentHashMap.newKeySet();

  /** Records that this node and {@code serverId} did not both accept each other's certificate. */
  public void recordAuthenticationFailure(String serverId) {
    unauthenticatedIds.add(serverId);
  }

  /** Returns the servers with an authentication failure since the last call. */
  public Set<String> drainAuthenticationFailures() {
    Set<String> serverIds = Set.copyOf(unauthenticatedIds);
    unauthenticatedIds.removeAll(serverIds);
    return serverIds;
  }
}
