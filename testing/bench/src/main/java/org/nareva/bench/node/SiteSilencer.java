package org.nareva.bench.node;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.UploadChunk;

/** Keeps every call of one site off the wire from its dropout until the end of that round. */
final class SiteSilencer implements ClientInterceptor {
  private final RunnerConnection runner;
  private final AtomicLong silentRound = new AtomicLong();
  private volatile @Nullable Offer truncatedOffer;

  SiteSilencer(RunnerConnection runner) {
    this.runner = runner;
  }

  static RefusedException createDropoutRefusal(long round) {
    return new RefusedException(Reason.ROUND_CLOSED, "the site dropped out of round " + round);
  }

  void silenceRound(long round) {
    silentRound.accumulateAndGet(round, Math::max);
  }

  /** Silences the site once it has sent half of this payload. The stream is left open. */
  void silenceAtHalf(Offer offer) {
    truncatedOffer = offer;
  }

  boolean hasDroppedOut(long round) {
    return round > 0 && silentRound.get() == round; // An acknowledgement has round 0.
  }

  void awaitSilenceEnd() throws InterruptedException {
    runner.awaitRoundEnd(silentRound.get());
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    if (!runner.hasRoundEnded(silentRound.get())) {
      return new FailingCall<>();
    }
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      @SuppressWarnings("unchecked") // Q is UploadChunk wherever it is cast.
      public void sendMessage(Q message) {
        Offer offer = truncatedOffer;
        if (offer != null
            && message instanceof UploadChunk chunk
            && chunk.getRound() == offer.getRound()) {
          long allowedBytes = Math.max(0, offer.getPayload().getSize() / 2 - chunk.getOffset());
          if (chunk.getData().size() >= allowedBytes) {
            var data = chunk.getData().substring(0, (int) allowedBytes);
            super.sendMessage((Q) chunk.toBuilder().setData(data).build());
            throw abandonUpload(offer.getRound());
          }
        }
        super.sendMessage(message);
      }
    };
  }

  private RefusedException abandonUpload(long round) {
    silenceRound(round);
    try {
      awaitSilenceEnd();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return createDropoutRefusal(round);
  }

  /** Never touches the channel, which would connect even for a call that it does not send. */
  private static final class FailingCall<Q, R> extends ClientCall<Q, R> {
    @Override
    public void start(Listener<R> listener, Metadata headers) {
      listener.onClose(
          Status.DEADLINE_EXCEEDED.withDescription("the site has dropped out"), new Metadata());
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {}

    @Override
    public void halfClose() {}

    @Override
    public void sendMessage(Q message) {}
  }
}
