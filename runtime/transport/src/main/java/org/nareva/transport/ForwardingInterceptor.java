package org.nareva.transport;

import io.grpc.CallOptions;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/** The relay's side of {@link Forwarding}: passes a call that names a peer on to that peer. */
final class ForwardingInterceptor implements ServerInterceptor, AutoCloseable {
  private record PeerChannel(String peerId, ManagedChannel channel, Semaphore callPermits) {}

  private final NodeConfig config;
  private final ServerLimits limits;
  private final List<PeerChannel> channels = new ArrayList<>();
  private boolean closed;

  ForwardingInterceptor(NodeConfig config, ServerLimits limits) {
    this.config = config;
    this.limits = limits;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String destinationId = headers.get(Forwarding.DESTINATION);
    if (destinationId == null) {
      return next.startCall(call, headers);
    }
    Member self = config.getSelf();
    Callers.require(
        caller ->
            Forwarding.isPermitted(config.getRoster(), caller, self)
                && !headers.containsKey(Forwarding.ORIGIN));
    Member destination =
        config
            .getRoster()
            .findMember(destinationId)
            .filter(member -> Forwarding.arePeers(self, member))
            .orElseThrow(
                () ->
                    new RefusedException(
                        Reason.MALFORMED,
                        Forwarding.DESTINATION.name() + " names no peer of " + self.id()));
    Metadata forwardedHeaders = new Metadata();
    forwardedHeaders.merge(headers, Set.of(Delegation.HEADER));
    try {
      forwardedHeaders.put(
          Forwarding.ORIGIN, AdmissionInterceptor.getClientCertificate(call).getEncoded());
    } catch (CertificateException e) {
      throw new IllegalStateException("an admitted call has no client certificate", e);
    }
    return CallProxy.connectCalls(
        call,
        acquireChannel(destination).newCall(call.getMethodDescriptor(), CallOptions.DEFAULT),
        forwardedHeaders);
  }

  /** Reserves one of a connection's limited calls, until the current call ends. */
  private synchronized ManagedChannel acquireChannel(Member peer) {
    if (closed) {
      throw new RefusedException(Reason.BUSY, "the replica is stopping");
    }
    for (PeerChannel candidate : channels) {
      if (candidate.peerId().equals(peer.id()) && candidate.callPermits().tryAcquire()) {
        Context.current().addListener(_ -> candidate.callPermits().release(), Runnable::run);
        return candidate.channel();
      }
    }
    channels.add(
        new PeerChannel(
            peer.id(), Channels.open(config, peer), new Semaphore(limits.maxCallsPerConnection())));
    return acquireChannel(peer);
  }

  @Override
  public synchronized void close() {
    closed = true;
    channels.forEach(each -> each.channel().shutdownNow());
  }
}
