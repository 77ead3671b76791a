package org.nareva.replication;

import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * One replica's view of its group.
 *
 * @param replicaIds the replicas that the group should have now. The leader changes the voters to
 *     them, which needs a majority of the old and of the new ones to stay.
 * @param replicaIdsRefresher must succeed once before a whole group restarts
 * @param dialAddress the address at which this replica reaches a peer; never stored or shared
 * @param trustManager must admit this group's replicas only; open connections consult it too
 */
public record GroupConfig(
    String groupId,
    String selfId,
    Supplier<List<String>> replicaIds,
    ReplicaIdsRefresher replicaIdsRefresher,
    InetSocketAddress listenAddress,
    Function<String, InetSocketAddress> dialAddress,
    Path dataDirectory,
    X509ExtendedKeyManager keyManager,
    X509ExtendedTrustManager trustManager) {

  /** Updates {@code replicaIds} from a source that no rollback of the group's disks affects. */
  @FunctionalInterface
  public interface ReplicaIdsRefresher {
    /** Returns false if the source does not answer within a timeout. */
    boolean refreshIds() throws InterruptedException;
  }

  /**
   * Among equal replicas, the greatest id in this order becomes the leader. The ids' own order
   * would put the first leaders of all groups on the same machines.
   */
  public static final Comparator<String> SUCCESSOR_ORDER =
      Comparator.comparing(
          id -> UUID.nameUUIDFromBytes(id.getBytes(StandardCharsets.UTF_8)).toString());

  public GroupConfig {
    List<String> ids = replicaIds.get();
    if (!ids.contains(selfId) || Set.copyOf(ids).size() != ids.size()) {
      throw new IllegalArgumentException(
          "replicaIds " + ids + " must be distinct and include selfId " + selfId);
    }
  }

  public List<String> getOtherIds() {
    return replicaIds.get().stream().filter(id -> !id.equals(selfId)).toList();
  }
}
