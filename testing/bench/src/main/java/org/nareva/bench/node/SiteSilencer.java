package org.nareva.bench.node;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.MethodDescriptor;
import java.util.concurrent.TimeUnit;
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
      // gRPC fails a call with an expired deadline before it opens a stream.
      return next.newCall(method, options.withDeadlineAfter(-1, TimeUnit.SECONDS));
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
}
