package org.nareva.aggregator.rpc;

import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rounds.TierRole;
import org.nareva.aggregator.state.Tier;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.transport.Callers;

/** Admits the caller of the current call by its role, or throws the refusal. */
public final class Authorizer {
  private final LocalReplica replica;
  private final TierRole role;
  private final ChildMonitor children;

  public Authorizer(LocalReplica replica, TierRole role, ChildMonitor children) {
    this.replica = replica;
    this.role = role;
    this.children = children;
  }

  public Member requirePeer() {
    return Callers.require(this::isPeer);
  }

  boolean isPeer(Member caller) {
    return caller.role().isAggregator() && caller.group().equals(replica.config.getSelf().group());
  }

  /** Admits operators and this group's children. */
  public Member requireReader() {
    Member caller = Callers.getCaller();
    if (caller.role() != Role.OPERATOR) {
      role.getChildId(caller);
    }
    return caller;
  }

  void requireOperatorAtLeader() {
    Callers.require(caller -> caller.role() == Role.OPERATOR && replica.tier == Tier.NATIONAL);
    replica.requireLeader();
  }

  public String requireChildAtLeader() {
    String childId = role.getChildId(Callers.getCaller());
    replica.requireLeader();
    children.recordActivity(childId);
    requireConfirmedTerm();
    return childId;
  }

  /** A national group that may have been restored must not act on its state. */
  void requireConfirmedTerm() {
    try {
      if (replica.tier == Tier.NATIONAL) {
        replica.recovery.awaitConfirmed();
      }
    } catch (InterruptedException e) {
      throw MethodBinder.handleInterrupt();
    }
  }
}
