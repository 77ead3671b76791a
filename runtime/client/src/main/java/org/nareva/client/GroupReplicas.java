package org.nareva.client;

import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.transport.Channels;
import org.nareva.transport.MemberChannel;

/** The channels to the replicas that the active roster lists for one group. Thread-safe. */
final class GroupReplicas implements AutoCloseable {
  private final NodeConfig config;
  private final String groupId;
  private final List<ClientInterceptor> interceptors;
  private final List<MemberChannel> channels = new ArrayList<>();
  private final Map<String, Replica> replicasById = new HashMap<>();
  private List<Member> members = List.of();
  private List<Replica> current = List.of();
  private boolean isReplaced;
  private boolean closed;

  GroupReplicas(NodeConfig config, String groupId, List<ClientInterceptor> interceptors) {
    this.config = config;
    this.groupId = groupId;
    this.interceptors = interceptors;
  }

  /** Returns the replicas in roster order. They stop changing once {@link #isReplaced}. */
  synchronized List<Replica> getCurrent() {
    List<Member> listed = config.getRoster().getReplicas(groupId);
    boolean isChanged = !closed && !listed.equals(members);
    isReplaced =
        isChanged && !members.isEmpty() && Collections.disjoint(getIds(listed), getIds(members));
    if (isChanged && !isReplaced) {
      members = listed;
      current =
          listed.stream()
              .map(member -> replicasById.computeIfAbsent(member.id(), _ -> openReplica(member)))
              .toList();
    }
    return current;
  }

  /** Returns whether the roster has removed the group, or has kept none of its replicas. */
  synchronized boolean isReplaced() {
    var _ = getCurrent();
    return isReplaced;
  }

  private static List<String> getIds(List<Member> members) {
    return members.stream().map(Member::id).toList();
  }

  private Replica openReplica(Member member) {
    MemberChannel channel = Channels.open(config, member);
    channels.add(channel);
    return new Replica(
        member.id(),
        ClientInterceptors.intercept(channel, interceptors),
        channel::isUnresponsive,
        channel::getProgressCount,
        null);
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    // Without the lock, which the callbacks of the cancelled calls take.
    channels.forEach(MemberChannel::shutdownNow);
  }
}
