package org.nareva.cli.federation;

import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.function.UnaryOperator;

/** Replaces or delays a server's messages of one {@code type}. */
record ReplyInterceptor<T>(Class<T> type, UnaryOperator<T> mapper) implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return next.startCall(
        new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
          @Override
          @SuppressWarnings("unchecked") // R is T.
          public void sendMessage(R message) {
            super.sendMessage(
                type.isInstance(message) ? (R) mapper.apply(type.cast(message)) : message);
          }
        },
        headers);
  }
}
