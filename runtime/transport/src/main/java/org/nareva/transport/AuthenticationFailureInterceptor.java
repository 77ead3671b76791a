package org.nareva.transport;

import com.google.common.base.Throwables;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.net.ConnectException;
import java.security.cert.CertificateException;
import java.util.List;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;

/**
 * Replaces gRPC's description of a failed handshake, "io exception", by the certificate that caused
 * it, and records each failure that a newer roster could end.
 */
record AuthenticationFailureInterceptor(NodeConfig config, Member server)
    implements ClientInterceptor {
  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onClose(Status status, Metadata trailers) {
                super.onClose(inspectStatus(status, trailers), trailers);
              }
            },
            headers);
      }
    };
  }

  private Status inspectStatus(Status status, Metadata trailers) {
    if (status.getCode() == Status.Code.PERMISSION_DENIED) {
      config.getPeers().recordAuthenticationFailure(server.id());
    }
    if (status.getCode() != Status.Code.UNAVAILABLE) {
      return status;
    }
    List<Throwable> causes = Throwables.getCausalChain(status.asException(trailers));
    if (Refusals.find(causes.getFirst()).isPresent()
        || causes.stream().anyMatch(ConnectException.class::isInstance)) {
      return status;
    }
    // In TLS 1.3 a refused client may see only that the connection has closed.
    config.getPeers().recordAuthenticationFailure(server.id());
    return causes.stream()
        .filter(CertificateException.class::isInstance)
        .map(cause -> server.id() + ": " + cause.getMessage())
        .findFirst()
        .map(status::withDescription)
        .orElse(status);
  }
}
