package org.nareva.transport;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Context;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.net.SocketAddress;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.nareva.protocol.v1.AggregatorGrpc;

/**
 * Counts a connection's subscriptions. They stay open between rounds and carry their own
 * heartbeats, so a {@link ConnectionTicker} ignores them.
 */
final class SubscriptionCounters {
  private SubscriptionCounters() {}

  private static boolean isSubscription(MethodDescriptor<?, ?> method) {
    return method
        .getFullMethodName()
        .equals(AggregatorGrpc.getSubscribeMethod().getFullMethodName());
  }

  static final class ServerCounter implements ServerInterceptor {
    private final Multiset<SocketAddress> clientAddresses = ConcurrentHashMultiset.create();

    int getCount(SocketAddress clientAddress) {
      return clientAddresses.count(clientAddress);
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      if (isSubscription(call.getMethodDescriptor())) {
        SocketAddress address =
            Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
        clientAddresses.add(address);
        Context.current().addListener(_ -> clientAddresses.remove(address), Runnable::run);
      }
      return next.startCall(call, headers);
    }
  }

  static final class ClientCounter implements ClientInterceptor {
    private final AtomicInteger count = new AtomicInteger();

    int getCount() {
      return count.get();
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      ClientCall<Q, R> call = next.newCall(method, options);
      if (!isSubscription(method)) {
        return call;
      }
      return new SimpleForwardingClientCall<>(call) {
        @Override
        public void start(Listener<R> listener, Metadata headers) {
          count.incrementAndGet();
          super.start(
              new SimpleForwardingClientCallListener<>(listener) {
                @Override
                public void onClose(Status status, Metadata trailers) {
                  count.decrementAndGet();
                  super.onClose(status, trailers);
                }
              },
              headers);
        }
      };
    }
  }
}
