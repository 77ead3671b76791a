package org.nareva.transport;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;

/**
 * A channel to one member under the current roster. When the member's entry or this node's keys
 * change, the next call closes the old connection with its calls, and dials again. A roster that
 * omits or revokes the member's key closes it at once.
 */
public final class MemberChannel extends ManagedChannel {
  /** Everything that the outcome of a handshake depends on. */
  private record HandshakeInputs(Member target, Identity identity, boolean listed) {}

  private final NodeConfig config;
  private final Function<Member, ManagedChannel> dialer;
  private final StallPolicy stalls;
  private final Runnable rosterListener = this::closeRevokedConnection;
  private HandshakeInputs inputs;
  private ManagedChannel delegate;

  MemberChannel(
      NodeConfig config,
      Member target,
      StallPolicy stalls,
      Function<Member, ManagedChannel> dialer) {
    this.stalls = stalls;
    this.config = config;
    this.dialer = dialer;
    inputs = readInputs(config, target);
    delegate = dialer.apply(inputs.target());
    config.addRosterListener(rosterListener);
  }

  private synchronized void closeRevokedConnection() {
    Member target = inputs.target();
    if (config
        .getRoster()
        .findMember(target.id())
        .filter(listed -> listed.signingKey().equals(target.signingKey()))
        .filter(listed -> !config.getRoster().isRevoked(listed.signingKey()))
        .isEmpty()) {
      var _ = getDelegate();
    }
  }

  /**
   * Returns whether a call or a connection attempt has waited for 1 s, and no byte has arrived
   * since then. A slow handler or a slow link does not cause this, since servers send heartbeats.
   */
  public boolean isUnresponsive() {
    return stalls.isUnresponsive();
  }

  /**
   * Returns a number that grows while bulk bytes move in either direction, even within one message.
   * Heartbeats and their acknowledgements leave it unchanged.
   */
  public long getProgressCount() {
    return stalls.getBulkReadCount();
  }

  private static HandshakeInputs readInputs(NodeConfig config, Member lastTarget) {
    Optional<Member> listed = config.getRoster().findMember(lastTarget.id());
    // The trust manager refuses a member that is no longer listed.
    Member target = listed.orElse(lastTarget);

    return new HandshakeInputs(
        target,
        config.getIdentity(),
        listed.isPresent() && !config.getRoster().isRevoked(target.signingKey()));
  }

  private synchronized ManagedChannel getDelegate() {
    HandshakeInputs current = readInputs(config, inputs.target());
    if (!current.equals(inputs) && !delegate.isShutdown()) {
      inputs = current;
      delegate.shutdownNow();
      delegate = dialer.apply(current.target());
    }
    return delegate;
  }

  @Override
  public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    return getDelegate().newCall(method, options);
  }

  @Override
  public String authority() {
    return getDelegate().authority();
  }

  @Override
  public ConnectivityState getState(boolean requestConnection) {
    return getDelegate().getState(requestConnection);
  }

  @Override
  public synchronized ManagedChannel shutdown() {
    config.removeRosterListener(rosterListener);
    delegate.shutdown();
    return this;
  }

  @Override
  public synchronized ManagedChannel shutdownNow() {
    config.removeRosterListener(rosterListener);
    delegate.shutdownNow();
    return this;
  }

  @Override
  public boolean isShutdown() {
    return getDelegate().isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return getDelegate().isTerminated();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return getDelegate().awaitTermination(timeout, unit);
  }
}
