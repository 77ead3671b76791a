package org.nareva.bench.history;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes a scripted call through an interceptor. A null response is a failed call. */
final class MockCalls {
  private MockCalls() {}

  static <Q, R> void runClientCall(
      ClientInterceptor interceptor,
      String authority,
      MethodDescriptor<Q, R> method,
      List<Q> requests,
      @Nullable R response) {
    ClientCall<Q, R> call =
        interceptor.interceptCall(
            method, CallOptions.DEFAULT, new MockChannel(authority, response));
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    requests.forEach(call::sendMessage);
    call.halfClose();
  }

  static <Q, R> void runServerCall(
      ServerInterceptor interceptor,
      MethodDescriptor<Q, R> method,
      List<Q> requests,
      @Nullable R response) {
    ServerCall.Listener<Q> listener =
        interceptor.interceptCall(
            new MockServerCall<>(method),
            new Metadata(),
            (call, _) ->
                new ServerCall.Listener<>() {
                  @Override
                  public void onHalfClose() {
                    if (response != null) {
                      call.sendMessage(response);
                    }
                  }
                });
    requests.forEach(listener::onMessage);
    listener.onHalfClose();
  }

  private static final class MockChannel extends Channel {
    private final String authority;
    private final @Nullable Object response;

    MockChannel(String authority, @Nullable Object response) {
      this.authority = authority;
      this.response = response;
    }

    @Override
    public String authority() {
      return authority;
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
      return new ClientCall<>() {
        private Listener<R> listener;

        @Override
        public void start(Listener<R> listener, Metadata headers) {
          this.listener = listener;
        }

        @Override
        @SuppressWarnings("unchecked")
        public void halfClose() {
          if (response != null) {
            listener.onMessage((R) response);
          }
          listener.onClose(response == null ? Status.UNAVAILABLE : Status.OK, new Metadata());
        }

        @Override
        public void request(int messageCount) {}

        @Override
        public void cancel(String message, Throwable cause) {}

        @Override
        public void sendMessage(Q message) {}
      };
    }
  }

  private static final class MockServerCall<Q, R> extends ServerCall<Q, R> {
    private final MethodDescriptor<Q, R> method;

    MockServerCall(MethodDescriptor<Q, R> method) {
      this.method = method;
    }

    @Override
    public MethodDescriptor<Q, R> getMethodDescriptor() {
      return method;
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public void sendMessage(R message) {}

    @Override
    public void close(Status status, Metadata trailers) {}
  }
}
