package org.nareva.transport;

import com.google.common.primitives.Ints;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps nodes of different releases apart. Both ends state their version in every call, and each
 * checks the other's, because protocol version 1 neither states nor checks one.
 */
final class ProtocolVersion {
  private static final int CURRENT = 7;
  private static final Metadata.Key<String> HEADER =
      Metadata.Key.of("nareva-protocol", Metadata.ASCII_STRING_MARSHALLER);
  private static final Logger LOGGER = LoggerFactory.getLogger(ProtocolVersion.class);

  private ProtocolVersion() {}

  private static Metadata addHeader(Metadata headers) {
    headers.put(HEADER, Integer.toString(CURRENT));
    return headers;
  }

  private static @Nullable RefusedException findMismatch(
      String selfId, String peerId, Metadata peerHeaders) {
    Integer peerVersion = Ints.tryParse(Objects.requireNonNullElse(peerHeaders.get(HEADER), "1"));
    if (peerVersion == null) {
      return new RefusedException(Reason.MALFORMED, HEADER.name() + " is not an integer");
    }
    if (peerVersion == CURRENT) {
      return null;
    }
    return new RefusedException(
        Reason.PROTOCOL_MISMATCH,
        "%s uses protocol version %d and %s uses %d; upgrade Nareva on %s"
            .formatted(
                peerId, peerVersion, selfId, CURRENT, peerVersion < CURRENT ? peerId : selfId));
  }

  /** Refuses an admitted caller of another version before its request is read. */
  static final class ServerCheck implements ServerInterceptor {
    private final String selfId;
    private final Set<String> loggedCallerIds = ConcurrentHashMap.newKeySet();

    ServerCheck(String selfId) {
      this.selfId = selfId;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      String callerId = Callers.getCaller().id();
      RefusedException mismatch = findMismatch(selfId, callerId, headers);
      if (mismatch != null) {
        if (loggedCallerIds.add(callerId)) {
          LOGGER.warn("{} refuses every call of {}: {}", selfId, callerId, mismatch.getMessage());
        }
        throw mismatch;
      }
      return next.startCall(
          new SimpleForwardingServerCall<>(call) {
            @Override
            public void sendHeaders(Metadata responseHeaders) {
              super.sendHeaders(addHeader(responseHeaders));
            }
          },
          headers);
    }
  }

  /** Replaces the responses of a server of another version by a refusal. */
  record ClientCheck(String selfId, String serverId) implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      ClientCall<Q, R> call = next.newCall(method, options);
      return new SimpleForwardingClientCall<>(call) {
        @Override
        public void start(Listener<R> listener, Metadata headers) {
          super.start(createCheckingListener(call, listener), addHeader(headers));
        }
      };
    }

    private <R> ClientCall.Listener<R> createCheckingListener(
        ClientCall<?, R> call, ClientCall.Listener<R> listener) {
      return new SimpleForwardingClientCallListener<>(listener) {
        private @Nullable RefusedException mismatch;

        @Override
        public void onHeaders(Metadata headers) {
          mismatch = findMismatch(selfId, serverId, headers);
          if (mismatch == null) {
            super.onHeaders(headers);
          } else {
            call.cancel(null, mismatch);
          }
        }

        @Override
        public void onMessage(R message) {
          if (mismatch == null) {
            super.onMessage(message);
          }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
          super.onClose(
              mismatch == null ? status : Refusals.toStatus(mismatch, trailers), trailers);
        }
      };
    }
  }
}
