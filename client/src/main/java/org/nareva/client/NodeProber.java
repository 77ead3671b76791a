package org.nareva.client;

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
public final class NodeProber implements AutoCloseable {
  private final NodeConfig config;
  private final int maxReplySize;
  private final Map<Member, ManagedChannel> channels = new ConcurrentHashMap<>();

  /** A replica whose reply exceeds {@code maxReplySize} bytes counts as unreachable. */
  public NodeProber(NodeConfig config, int maxReplySize) {
    this.config = config;
    this.maxReplySize = maxReplySize;
  }

  public NodeStatuses probeNodes(Duration timeout) throws InterruptedException {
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
                .withMaxInboundMessageSize(maxReplySize)
                .getStatus(StatusRequest.getDefaultInstance()));
      } else if (member.role() == Role.KEY_HOLDER) {
        holders.put(
            member.id(),
            KeyHolderGrpc.newFutureStub(getChannel(member))
                .withDeadlineAfter(timeout)
                .getStatus(KeyHolderStatusRequest.getDefaultInstance()));
      }
    }
    return new NodeStatuses(collectReplies(replicas), collectReplies(holders));
  }

  @Override
  public void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  private ManagedChannel getChannel(Member member) {
    return channels.computeIfAbsent(member, _ -> Channels.open(config, member));
  }

  /** Waits for all {@code calls}, and returns the successful replies by node id. */
  public static <T> Map<String, T> collectReplies(Map<String, Future<T>> calls)
      throws InterruptedException {
    Map<String, T> replies = new HashMap<>();
    for (Map.Entry<String, Future<T>> call : calls.entrySet()) {
      try {
        replies.put(call.getKey(), call.getValue().get());
      } catch (ExecutionException _) {
        // A node without a reply has no entry.
      }
    }
    return replies;
  }
}
