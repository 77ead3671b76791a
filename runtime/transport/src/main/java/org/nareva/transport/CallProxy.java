package org.nareva.transport;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.nareva.protocol.v1.Reason;

/** Joins an inbound call to an outbound one, with flow control in both directions. */
final class CallProxy {
  /** These may concern the relay and not the caller, for which they must not be final. */
  private static final Set<Reason> CONNECTION_REASONS =
      Set.of(Reason.UNAUTHORIZED, Reason.PROTOCOL_MISMATCH);

  private CallProxy() {}

  /** Starts {@code outbound} with {@code headers}, and returns the listener of {@code inbound}. */
  static <Q, R> ServerCall.Listener<Q> connectCalls(
      ServerCall<Q, R> inbound, ClientCall<Q, R> outbound, Metadata headers) {
    var requests = new FlowControl(outbound::isReady, inbound::request);
    var responses = new FlowControl(inbound::isReady, outbound::request);
    outbound.start(new ResponseListener<>(inbound, requests, responses), headers);
    outbound.request(1);
    inbound.request(1);
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(Q request) {
        outbound.sendMessage(request);
        requests.recordMessage();
      }

      @Override
      public void onHalfClose() {
        outbound.halfClose();
      }

      @Override
      public void onCancel() {
        outbound.cancel("the caller cancelled the call", null);
      }

      @Override
      public void onReady() {
        responses.requestIfReady();
      }
    };
  }

  private static final class ResponseListener<R> extends ClientCall.Listener<R> {
    private final ServerCall<?, R> inbound;
    private final FlowControl requests;
    private final FlowControl responses;

    ResponseListener(ServerCall<?, R> inbound, FlowControl requests, FlowControl responses) {
      this.inbound = inbound;
      this.requests = requests;
      this.responses = responses;
    }

    @Override
    public void onHeaders(Metadata headers) {
      inbound.sendHeaders(new Metadata());
    }

    @Override
    public void onMessage(R response) {
      inbound.sendMessage(response);
      responses.recordMessage();
    }

    @Override
    public void onReady() {
      requests.requestIfReady();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (Refusals.find(status.asException(trailers))
          .filter(refusal -> CONNECTION_REASONS.contains(refusal.getReason()))
          .isPresent()) {
        inbound.close(Status.UNAVAILABLE.withDescription(status.getDescription()), new Metadata());
      } else {
        inbound.close(status, trailers);
      }
    }
  }

  /** Requests the source's next message once the sink can send it without buffering. */
  private static final class FlowControl {
    private final BooleanSupplier isSinkReady;
    private final IntConsumer requestFromSource;
    private final AtomicInteger pendingCount = new AtomicInteger();

    FlowControl(BooleanSupplier isSinkReady, IntConsumer requestFromSource) {
      this.isSinkReady = isSinkReady;
      this.requestFromSource = requestFromSource;
    }

    void recordMessage() {
      pendingCount.incrementAndGet();
      requestIfReady();
    }

    void requestIfReady() {
      int count = isSinkReady.getAsBoolean() ? pendingCount.getAndSet(0) : 0;
      if (count > 0) {
        requestFromSource.accept(count);
      }
    }
  }
}
