package org.nareva.aggregator.http;

import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.KeyHolderGrpc;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.KeyHolderStatusRequest;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.StatusRequest;
import org.nareva.transport.Channels;

/** Requests the status of every replica and key holder. One thread at a time may probe. */
final class NodeProber implements AutoCloseable {
  /** Both maps hold only the nodes that answered, by id. */
  record Replies(Map<String, ReplicaStatus> replicas, Map<String, KeyHolderStatus> holders) {}

  private static final int MAX_REPLY_SIZE = 1 << 20;

  private final NodeConfig config;
  private final Map<Member, ManagedChannel> channels = new ConcurrentHashMap<>();

  NodeProber(NodeConfig config) {
    this.config = config;
  }

  Replies probeNodes(Duration timeout) throws InterruptedException {
    List<Member> members = config.getRoster().getMembers();
    channels.forEach(
        (member, channel) -> {
          if (!members.contains(member)) {
            channels.remove(member);
            channel.shutdownNow();
          }
        });
    Map<String, Future<ReplicaStatus>> replicas = new HashMap<>();
    Map<String, Future<KeyHolderStatus>> holders = new HashMap<>();
    for (Member member : members) {
      if (member.role().isAggregator()) {
        replicas.put(
            member.id(),
            AggregatorGrpc.newFutureStub(getChannel(member))
                .withDeadlineAfter(timeout)
                .withMaxInboundMessageSize(MAX_REPLY_SIZE)
                .getStatus(StatusRequest.getDefaultInstance()));
      } else if (member.role() == Role.KEY_HOLDER) {
        holders.put(
            member.id(),
            KeyHolderGrpc.newFutureStub(getChannel(member))
                .withDeadlineAfter(timeout)
                .getStatus(KeyHolderStatusRequest.getDefaultInstance()));
      }
    }
    return new Replies(collectReplies(replicas), collectReplies(holders));
  }

  @Override
  public void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  private ManagedChannel getChannel(Member member) {
    return channels.computeIfAbsent(member, _ -> Channels.open(config, member));
  }

  private static <T> Map<String, T> collectReplies(Map<String, Future<T>> calls)
      throws InterruptedException {
    Map<String, T> replies = new HashMap<>();
    for (Map.Entry<String, Future<T>> call : calls.entrySet()) {
      try {
        replies.put(call.getKey(), call.getValue().get());
      } catch (ExecutionException _) {
        // The dashboard shows a node without a reply as unreachable.
      }
    }
    return replies;
  }
}
