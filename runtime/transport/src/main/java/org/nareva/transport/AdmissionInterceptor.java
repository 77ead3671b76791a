package org.nareva.transport;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.TlsCertificate;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.KeyHolderGrpc;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RostersGrpc;

/**
 * Identifies the caller before any request is read. The roster is consulted for each call, so a
 * removed key is refused on its open connections too. A new roster ends the calls in progress of
 * each key that it omits. The caller of a forwarded call is its origin.
 */
final class AdmissionInterceptor implements ServerInterceptor {

  /** All that a member may call until this server has the roster that lists it. */
  static final Set<String> ROSTER_METHODS =
      Set.of(
          RostersGrpc.getExchangeRostersMethod().getFullMethodName(),
          KeyHolderGrpc.getSignRosterMethod().getFullMethodName());

  private final NodeConfig config;
  private final ServerLimits limits;
  private final Map<String, Semaphore> permitsBySite = new ConcurrentHashMap<>();
  private final Set<AdmittedCall<?>> openCalls = ConcurrentHashMap.newKeySet();

  AdmissionInterceptor(NodeConfig config, ServerLimits limits) {
    this.config = config;
    this.limits = limits;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Roster roster = config.getRoster();
    byte[] originCertificate = headers.get(Forwarding.ORIGIN);
    Member caller = identifyCaller(call, originCertificate);
    if (!limits.callerRoles().contains(caller.role())) {
      throw Callers.createUnauthorized(caller);
    }
    if (caller.role() == Role.SITE) {
      acquirePermit(caller);
    }

    var admitted =
        new AdmittedCall<>(
            call,
            Contexts.interceptCall(
                Context.current()
                    .withValues(
                        Callers.CALLER,
                        caller,
                        Delegation.CHILD_ID,
                        headers.get(Delegation.HEADER)),
                call,
                headers,
                next),
            () -> identifyCaller(call, originCertificate));
    openCalls.add(admitted);
    Context.current().addListener(_ -> openCalls.remove(admitted), Runnable::run);
    if (!config.getRoster().equals(roster)) {
      admitted.closeIfRevoked();
    }
    return admitted;
  }

  void closeRevokedCalls() {
    openCalls.forEach(AdmittedCall::closeIfRevoked);
  }

  static X509Certificate getClientCertificate(ServerCall<?, ?> call) throws CertificateException {
    return getClientChain(call)[0];
  }

  private static X509Certificate[] getClientChain(ServerCall<?, ?> call)
      throws CertificateException {
    SSLSession session =
        Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
    try {
      Certificate[] chain = session.getPeerCertificates();
      return Arrays.copyOf(chain, chain.length, X509Certificate[].class);
    } catch (SSLPeerUnverifiedException e) {
      throw new CertificateException(e);
    }
  }

  private Member identifyCaller(ServerCall<?, ?> call, byte @Nullable [] originCertificate) {
    try {
      if (ROSTER_METHODS.contains(call.getMethodDescriptor().getFullMethodName())) {
        Optional<Member> member = Tls.findNewerMember(config, getClientChain(call));
        if (member.isPresent()) {
          return member.get();
        }
      }
      Roster roster = config.getRoster();
      Member client = Tls.getOwner(roster, TlsCertificate.verify(getClientCertificate(call)));
      if (originCertificate == null) {
        return client;
      }
      if (!Forwarding.arePeers(config.getSelf(), client)) {
        throw Callers.createUnauthorized(client);
      }
      Member origin = Tls.getOwner(roster, TlsCertificate.verify(originCertificate));
      if (!Forwarding.isPermitted(roster, origin, config.getSelf())) {
        throw Callers.createUnauthorized(client);
      }
      return origin;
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
