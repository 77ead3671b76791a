package org.nareva.transport;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicBoolean;
import org.nareva.protocol.RefusedException;

/**
 * Closes a call with the refusal that its handler throws or passes to {@code onError}.
 *
 * <p>After a throw the handler gets no further message, and then a cancellation, so that a stream
 * observer releases its resources on the same path as for a lost connection.
 */
final class RefusalInterceptor implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    RefusableCall<Q, R> refusableCall = new RefusableCall<>(call);
    try {
      return new RefusingListener<>(refusableCall, next.startCall(refusableCall, headers));
    } catch (RefusedException refusal) {
      refusableCall.refuse(refusal);
      return new ServerCall.Listener<>() {};
    }
  }

  private static final class RefusableCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private final AtomicBoolean closed = new AtomicBoolean();

    RefusableCall(ServerCall<Q, R> call) {
      super(call);
    }

    void refuse(RefusedException refusal) {
      close(Status.UNKNOWN.withCause(refusal), new Metadata());
    }

    @Override
    public synchronized void sendHeaders(Metadata headers) {
      if (!closed.get()) {
        super.sendHeaders(headers);
      }
    }

    /** A handler may still send from another thread after an interceptor has refused its call. */
    @Override
    public synchronized void sendMessage(R message) {
      if (!closed.get()) {
        super.sendMessage(message);
      }
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
      if (closed.compareAndSet(false, true)) {
        super.close(
            status.getCause() instanceof RefusedException refusal
                ? Refusals.toStatus(refusal, trailers)
                : status,
            trailers);
      }
    }
  }

  /** gRPC serializes a listener's callbacks. */
  private static final class RefusingListener<Q> extends ServerCall.Listener<Q> {
    private final RefusableCall<Q, ?> call;
    private final ServerCall.Listener<Q> delegate;
    private boolean refused;

    RefusingListener(RefusableCall<Q, ?> call, ServerCall.Listener<Q> delegate) {
      this.call = call;
      this.delegate = delegate;
    }

    @Override
    public void onMessage(Q message) {
      runCallback(() -> delegate.onMessage(message));
    }

    @Override
    public void onHalfClose() {
      runCallback(delegate::onHalfClose);
    }

    @Override
    public void onReady() {
      runCallback(delegate::onReady);
    }

    @Override
    public void onCancel() {
      delegate.onCancel();
    }

    @Override
    public void onComplete() {
      if (refused) {
        delegate.onCancel();
      } else {
        delegate.onComplete();
      }
    }

    private void runCallback(Runnable callback) {
      if (refused) {
        return;
      }
      try {
        callback.run();
      } catch (RefusedException refusal) {
        refused = true;
        call.refuse(refusal);
      }
    }
  }
}
