package org.nareva.transport;

import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import org.nareva.protocol.RefusedException;

/** The listener of a call that ends when its caller's key is revoked or replaced. */
final class AdmittedCall<Q> extends SimpleForwardingServerCallListener<Q> {
  private final ServerCall<Q, ?> call;

  private final Runnable authentication;
  private volatile boolean halfClosed;
  private volatile boolean revoked;

  /**
   * Wraps the handler's {@code listener}.
   *
   * @param call must be thread-safe, as that of a {@link RefusalInterceptor} is
   * @param authentication throws a refusal unless the current roster admits the caller
   */
  AdmittedCall(ServerCall<Q, ?> call, ServerCall.Listener<Q> listener, Runnable authentication) {

    super(listener);
    this.call = call;

    this.authentication = authentication;
  }

  /**
   * A complete request still gets its single reply, since it may be the one that published the
   * roster. The status permits a retry, which succeeds if the caller has renewed keys.
   */
  void closeIfRevoked() {
    if (halfClosed && call.getMethodDescriptor().getType().serverSendsOneMessage()) {
      return;
    }
    try {
      authentication.run();
    } catch (RefusedException e) {
      revoked = true;
      call.close(Status.UNAVAILABLE.withDescription(e.getRefusal().getDetail()), new Metadata());
    }
  }

  @Override
  public void onMessage(Q message) {

    if (!revoked) {
      super.onMessage(message);
    }
  }

  @Override
  public void onHalfClose() {
    halfClosed = true;
    if (!revoked) {
      super.onHalfClose();
    }
  }

  @Override
  public void onComplete() {
    if (revoked) {
      super.onCancel();
    } else {
      super.onComplete();
    }
  }
}
