package org.nareva.aggregator.checkpoint;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.documents.CheckpointHolder;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobPage;
import org.nareva.protocol.v1.BlobsRequest;
import org.nareva.protocol.v1.CertificateRequest;
import org.nareva.protocol.v1.CertifiedCountRequest;
import org.nareva.protocol.v1.CheckpointsGrpc;
import org.nareva.protocol.v1.CheckpointsGrpc.CheckpointsBlockingStub;
import org.nareva.protocol.v1.ClaimRequest;
import org.nareva.protocol.v1.HolderReply;
import org.nareva.protocol.v1.JoinRequest;
import org.nareva.protocol.v1.Proposal;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SectionRequest;
import org.nareva.protocol.v1.Vote;
import org.nareva.transport.Channels;
import org.nareva.transport.Refusals;

/** Calls the key holders over gRPC, concurrently. Thread-safe. */
public final class HolderConnections implements HolderCalls, AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

  /** A reply to a claim can carry every section. */
  private static final int MAX_REPLY_SIZE = 8 << 20;

  private final NodeConfig config;
  private final Map<String, ManagedChannel> channels = new HashMap<>();
  private boolean isClosed;

  public HolderConnections(NodeConfig config) {
    this.config = config;
  }

  @Override
  public <T> Replies<T> callAll(
      List<Member> holders,
      BiFunction<Member, CheckpointHolder, T> call,
      Predicate<Collection<T>> isEnough,
      Duration linger)
      throws InterruptedException {
    return callChannels(
        holders,
        (holder, channel) -> call.apply(holder, new RemoteHolder(channel)),
        isEnough,
        linger);
  }

  /** As {@link #callAll}, for any service of the key holders. */
  public <T> Replies<T> callChannels(
      List<Member> holders,
      BiFunction<Member, ManagedChannel, T> call,
      Predicate<Collection<T>> isEnough,
      Duration linger)
      throws InterruptedException {
    var replies = new Replies<T>(new TreeMap<>(), new TreeMap<>());
    BlockingQueue<Runnable> outcomes = new LinkedBlockingQueue<>();
    for (Member holder : holders) {
      Thread.startVirtualThread(
          () -> {
            try {
              T result = call.apply(holder, getChannel(holder));
              outcomes.add(() -> replies.results().put(holder.id(), result));
            } catch (RuntimeException e) {
              outcomes.add(() -> replies.refusals().put(holder.id(), convertToRefusal(e)));
            }
          });
    }
    long lingerEndNanos = 0;
    for (int count = 0; count < holders.size(); count++) {
      boolean hadEnough = count > 0 && isEnough.test(replies.results().values());
      Runnable outcome =
          hadEnough
              ? outcomes.poll(lingerEndNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
              : outcomes.take();
      if (outcome == null) {
        break;
      }
      outcome.run();
      if (!hadEnough) {
        lingerEndNanos = System.nanoTime() + linger.toNanos();
      }
    }
    return replies;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  private synchronized ManagedChannel getChannel(Member holder) {
    if (isClosed) {
      throw new RefusedException(Reason.BUSY, "the replica is stopping");
    }
    Map<String, ManagedChannel> removed =
        Maps.filterKeys(channels, id -> config.getRoster().findMember(id).isEmpty());
    removed.values().forEach(ManagedChannel::shutdownNow);
    removed.clear();
    return channels.computeIfAbsent(holder.id(), _ -> Channels.open(config, holder));
  }

  private static RefusedException convertToRefusal(RuntimeException failure) {
    return failure instanceof RefusedException refusal
        ? refusal
        : Refusals.find(failure)
            .orElseGet(
                () ->
                    new RefusedException(
                        Reason.BUSY, Status.fromThrowable(failure).getCode().name()));
  }

  private record RemoteHolder(ManagedChannel channel) implements CheckpointHolder {
    @Override
    public HolderReply claimEpoch(ClaimRequest request) {
      return createStub(CALL_TIMEOUT).claimEpoch(request);
    }

    @Override
    public Vote joinHolders(JoinRequest request) {
      return createStub(CALL_TIMEOUT).joinHolders(request);
    }

    @Override
    public Vote signCheckpoint(Proposal proposal) {
      return createStub(CALL_TIMEOUT).signCheckpoint(proposal);
    }

    @Override
    public Vote storeCertificate(CertificateRequest request) {
      return createStub(CALL_TIMEOUT).storeCertificate(request);
    }

    @Override
    public Vote storeSection(SectionRequest request) {
      return createStub(CALL_TIMEOUT).storeSection(request);
    }

    @Override
    public long getCertifiedCount() {
      return createStub(READ_TIMEOUT)
          .getCertifiedCount(CertifiedCountRequest.getDefaultInstance())
          .getRecordCount();
    }

    @Override
    public BlobPage readBlobs(ByteString hash) {
      return createStub(CALL_TIMEOUT).readBlobs(BlobsRequest.newBuilder().setHash(hash).build());
    }

    private CheckpointsBlockingStub createStub(Duration timeout) {
      return CheckpointsGrpc.newBlockingStub(channel)
          .withDeadlineAfter(timeout)
          .withMaxInboundMessageSize(MAX_REPLY_SIZE);
    }
  }
}
