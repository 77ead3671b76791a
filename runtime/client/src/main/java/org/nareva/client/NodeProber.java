package org.nareva.client;

import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.KeyHolderGrpc;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.KeyHolderStatusRequest;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.StatusRequest;
import org.nareva.transport.Channels;

/** Requests the status of every replica and key holder. One thread at a time may probe. */
public final class NodeProber implements AutoCloseable {
  /** Bounds what a reply to the dashboard holds for one site. */
  private static final int MAX_SIZE_PER_SITE = 2048;

  private final NodeConfig config;
  private final int maxReplySize;
  private final Map<Member, ManagedChannel> channels = new ConcurrentHashMap<>();

  /**
   * A replica whose reply exceeds {@code maxReplySize} bytes, plus an allowance for each of its
   * sites, counts as unreachable.
   */
  public NodeProber(NodeConfig config, int maxReplySize) {
    this.config = config;
    this.maxReplySize = maxReplySize;
  }

  public NodeStatuses probeNodes(Duration timeout) throws InterruptedException {
    Roster roster = config.getRoster();
    List<Member> members = roster.getMembers();
    channels.forEach(
        (member, channel) -> {
          if (!members.contains(member)) {
            channels.remove(member);
            channel.shutdownNow();
          }
        });
    Map<String, Future<ReplicaStatus>> replicas = new HashMap<>();
    Map<String, Future<KeyHolderStatus>> holders = new HashMap<>();
    Map<String, Throwable> errors = new HashMap<>();
    for (Member member : members) {
      try {
        if (member.role().isAggregator()) {
          replicas.put(
              member.id(),
              AggregatorGrpc.newFutureStub(getChannel(member))
                  .withDeadlineAfter(timeout)
                  .withMaxInboundMessageSize(computeSizeLimit(roster, member))
                  .getStatus(StatusRequest.newBuilder().setIncludeDetails(true).build()));
        } else if (member.role() == Role.KEY_HOLDER) {
          holders.put(
              member.id(),
              KeyHolderGrpc.newFutureStub(getChannel(member))
                  .withDeadlineAfter(timeout)
                  .getStatus(KeyHolderStatusRequest.getDefaultInstance()));
        }
      } catch (IllegalArgumentException e) {
        // A format-1 roster can list an address that gRPC rejects.
        errors.put(member.id(), e);
      }
    }
    Map<String, ReplicaStatus> replicaReplies = collectReplies(replicas, errors::put);
    Map<String, KeyHolderStatus> holderReplies = collectReplies(holders, errors::put);

    Map<String, ProbeFailure> failures = new HashMap<>();
    for (Member member : members) {
      Throwable error = errors.get(member.id());
      if (error != null) {
        failures.put(member.id(), ProbeFailure.classify(config, member, error));
      }
    }
    return new NodeStatuses(roster, replicaReplies, holderReplies, failures);
  }

  @Override
  public void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  private int computeSizeLimit(Roster roster, Member replica) {
    List<Member> sites =
        replica.role() == Role.NATIONAL ? roster.getSites() : roster.getSites(replica.group());
    return maxReplySize + MAX_SIZE_PER_SITE * sites.size();
  }

  private ManagedChannel getChannel(Member member) {
    return channels.computeIfAbsent(member, _ -> Channels.open(config, member));
  }

  private static <T> Map<String, T> collectReplies(
      Map<String, Future<T>> calls, BiConsumer<String, Throwable> errorHandler)
      throws InterruptedException {
    Map<String, T> replies = new HashMap<>();
    for (Map.Entry<String, Future<T>> call : calls.entrySet()) {
      try {
        replies.put(call.getKey(), call.getValue().get());
      } catch (ExecutionException e) {
        errorHandler.accept(call.getKey(), e);
      }
    }
    return replies;
  }
}
