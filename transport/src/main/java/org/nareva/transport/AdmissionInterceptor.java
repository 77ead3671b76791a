package org.nareva.transport;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.io.ByteArrayInputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.config.CertificateExpiry;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.Reason;

/**
 * Identifies the caller before any request is read. The roster is consulted for each call, so a
 * removed or expired certificate is refused on its open connections too. A stream ends at its first
 * message after the expiry. The caller of a forwarded call is its origin.
 */
final class AdmissionInterceptor implements ServerInterceptor {
  private record Credentials(Member member, X509Certificate certificate) {}

  private final NodeConfig config;
  private final ServerLimits limits;
  private final Map<String, Semaphore> permitsBySite = new ConcurrentHashMap<>();

  AdmissionInterceptor(NodeConfig config, ServerLimits limits) {
    this.config = config;
    this.limits = limits;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Credentials credentials = identifyCaller(call, headers.get(Forwarding.ORIGIN));
    Member caller = credentials.member();
    if (!limits.callerRoles().contains(caller.role())) {
      throw Callers.createUnauthorized(caller);
    }
    if (caller.role() == Role.SITE) {
      acquirePermit(caller);
    }
    CertificateExpiry expiry = CertificateExpiry.of(caller.id(), credentials.certificate());
    return new SimpleForwardingServerCallListener<>(
        Contexts.interceptCall(
            Context.current().withValue(Callers.CALLER, caller), call, headers, next)) {
      @Override
      public void onMessage(Q message) {
        Instant now = Instant.now();
        if (expiry.isExpired(now)) {
          throw new RefusedException(Reason.UNAUTHORIZED, expiry.describeState(now));
        }
        super.onMessage(message);
      }
    };
  }

  static X509Certificate getClientCertificate(ServerCall<?, ?> call) throws CertificateException {
    SSLSession session =
        Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
    try {
      return (X509Certificate) session.getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException e) {
      throw new CertificateException(e);
    }
  }

  private Credentials identifyCaller(ServerCall<?, ?> call, byte @Nullable [] originCertificate) {
    Roster roster = config.getRoster();
    try {
      Member client = Tls.authenticatePeer(roster, getClientCertificate(call), _ -> true);
      if (originCertificate == null) {
        return new Credentials(client, getClientCertificate(call));
      }
      if (!Forwarding.arePeers(config.getSelf(), client)) {
        throw Callers.createUnauthorized(client);
      }
      var certificate =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(originCertificate));
      Member origin = Tls.authenticatePeer(roster, certificate, _ -> true);
      if (!Forwarding.isPermitted(origin, config.getSelf())) {
        throw Callers.createUnauthorized(client);
      }
      return new Credentials(origin, certificate);
    } catch (CertificateExpiredException e) {
      throw new RefusedException(Reason.UNAUTHORIZED, String.valueOf(e.getMessage()));
    } catch (CertificateException e) {
      throw new RefusedException(Reason.UNAUTHORIZED, "client certificate is not in the roster");
    }
  }

  /** gRPC cancels a call's context when the call ends, whatever its outcome. */
  private void acquirePermit(Member site) {
    Semaphore permits =
        permitsBySite.computeIfAbsent(
            site.id(), _ -> new Semaphore(ServerLimits.MAX_CALLS_PER_SITE));
    if (!permits.tryAcquire()) {
      throw new RefusedException(
          Reason.BUSY,
          site.id() + " has " + ServerLimits.MAX_CALLS_PER_SITE + " calls in progress");
    }
    Context.current().addListener(_ -> permits.release(), Runnable::run);
  }
}
