package org.nareva.client;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.protocol.v1.ComparisonPlan;
import org.nareva.protocol.v1.ComparisonRequest;
import org.nareva.protocol.v1.LinkReport;
import org.nareva.protocol.v1.LinksGrpc;
import org.nareva.protocol.v1.PaddingReply;
import org.nareva.protocol.v1.PaddingRequest;
import org.nareva.transport.Channels;

/**
 * Times the link to one replica. It has a connection of its own, so that it shares the link with
 * this node's transfers but does not wait behind their buffers.
 */
public final class LinkProbe implements AutoCloseable {
  public static final int SIZE = 1 << 20;

  /** A link that takes longer for {@link #SIZE} bytes is slow: under 17 Mbit/s. */
  public static final Duration THRESHOLD = Duration.ofMillis(500);

  public static final Duration TIMEOUT = Duration.ofMillis(3200);
  public static final int MAX_PADDING_SIZE = 256 << 10;
  public static final ByteString PADDING = ByteString.copyFrom(new byte[MAX_PADDING_SIZE]);

  private final ManagedChannel channel;

  public LinkProbe(NodeConfig config, Member replica) {
    channel = Channels.open(config, replica);
  }

  /**
   * Returns how long {@code size} bytes take in both directions at once, up to {@link #TIMEOUT}. A
   * result above {@code goal} may be due to TCP's slow start, and is measured again.
   *
   * @throws IOException if the replica refuses or resets the connection
   */
  public Duration measureExchange(int size, Duration goal)
      throws IOException, InterruptedException {
    if (exchangeBytes(1, TIMEOUT).equals(TIMEOUT)) {
      return TIMEOUT;
    }
    Duration first = exchangeBytes(size, TIMEOUT);
    return first.compareTo(goal) <= 0 || first.compareTo(THRESHOLD.multipliedBy(3)) > 0
        ? first
        : Comparators.min(first, exchangeBytes(size, TIMEOUT));
  }

  /** Returns empty if the replica does not answer within {@link #TIMEOUT}. */
  Optional<ComparisonPlan> requestPlan() {
    try {
      return Optional.of(
          LinksGrpc.newBlockingStub(channel)
              .withDeadlineAfter(TIMEOUT)
              .planComparison(ComparisonRequest.getDefaultInstance()));
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  boolean isSlow(int size) throws IOException, InterruptedException {
    return exchangeBytes(size, THRESHOLD).equals(THRESHOLD);
  }

  void sendReport(LinkReport report) {
    var _ = LinksGrpc.newBlockingStub(channel).withDeadlineAfter(TIMEOUT).reportLinks(report);
  }

  private Duration exchangeBytes(int size, Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    var stub = LinksGrpc.newFutureStub(channel).withDeadlineAfter(timeout);
    List<ListenableFuture<PaddingReply>> calls = new ArrayList<>();
    for (int offset = 0; offset < size; offset += MAX_PADDING_SIZE) {
      int length = Math.min(MAX_PADDING_SIZE, size - offset);
      calls.add(stub.exchangePadding(PaddingRequest.newBuilder().setReplySize(length).build()));
    }
    for (int offset = 0; offset < size; offset += MAX_PADDING_SIZE) {
      ByteString padding = PADDING.substring(0, Math.min(MAX_PADDING_SIZE, size - offset));
      calls.add(stub.exchangePadding(PaddingRequest.newBuilder().setPadding(padding).build()));
    }
    try {
      var _ = Futures.allAsList(calls).get();
      return Comparators.min(timeout, Duration.ofNanos(System.nanoTime() - startNanos));
    } catch (ExecutionException e) {
      if (Status.fromThrowable(e).getCode() == Status.Code.DEADLINE_EXCEEDED) {
        return timeout;
      }
      throw new IOException("the link probe failed", e);
    }
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
