package org.nareva.transport;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Roster;

/**
 * A channel to one member under the current roster. When the member's entry changes, the next call
 * closes the old connection with its calls, and dials the new address and certificate.
 */
final class MemberChannel extends ManagedChannel {
  private final NodeConfig config;
  private final Function<Member, ManagedChannel> dialer;
  private Roster roster;
  private Member target;
  private ManagedChannel delegate;

  MemberChannel(NodeConfig config, Member target, Function<Member, ManagedChannel> dialer) {
    this.config = config;
    this.dialer = dialer;
    roster = config.getRoster();
    this.target = roster.findMember(target.id()).orElse(target);
    delegate = dialer.apply(this.target);
  }

  private synchronized ManagedChannel getDelegate() {
    Roster current = config.getRoster();
    if (current.getVersion() != roster.getVersion() && !delegate.isShutdown()) {
      roster = current;
      Optional<Member> listed = current.findMember(target.id());
      if (!listed.equals(Optional.of(target))) {
        // The trust manager refuses a member that is no longer listed.
        target = listed.orElse(target);
        delegate.shutdownNow();
        delegate = dialer.apply(target);
      }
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
    delegate.shutdown();
    return this;
  }

  @Override
  public synchronized ManagedChannel shutdownNow() {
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
