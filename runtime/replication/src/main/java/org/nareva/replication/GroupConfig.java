package org.nareva.replication;

import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * One replica's view of its group.
 *
 * @param peerIds every replica of the group, {@code selfId} included
 * @param dialAddress the address at which this replica reaches a peer; never stored or shared
 * @param trustManager must admit this group's replicas only; open connections consult it too
 */
public record GroupConfig(
    String groupId,
    String selfId,
    List<String> peerIds,
    InetSocketAddress listenAddress,
    Function<String, InetSocketAddress> dialAddress,
    Path dataDirectory,
    X509ExtendedKeyManager keyManager,
    X509ExtendedTrustManager trustManager) {

  /**
   * Among equal replicas, the greatest id in this order becomes the leader. The ids' own order
   * would put the first leaders of all groups on the same machines.
   */
  public static final Comparator<String> SUCCESSOR_ORDER =
      Comparator.comparing(
          id -> UUID.nameUUIDFromBytes(id.getBytes(StandardCharsets.UTF_8)).toString());

  public GroupConfig {
    peerIds = List.copyOf(peerIds);
    if (!peerIds.contains(selfId) || Set.copyOf(peerIds).size() != peerIds.size()) {
      throw new IllegalArgumentException(
          "peerIds " + peerIds + " must be distinct and include selfId " + selfId);
    }
  }

  public List<String> getOtherIds() {
    return peerIds.stream().filter(id -> !id.equals(selfId)).toList();
  }

  public int getMajority() {
    return peerIds.size() / 2 + 1;
  }
}
