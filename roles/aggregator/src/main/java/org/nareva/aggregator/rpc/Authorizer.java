package org.nareva.aggregator.rpc;

import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rounds.RoundRole;
import org.nareva.aggregator.state.Tier;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.transport.Callers;

/** Admits the caller of the current call by its role, or throws the refusal. */
public final class Authorizer {
  private final LocalReplica replica;
  private final RoundRole role;
  private final ChildMonitor children;

  public Authorizer(LocalReplica replica, RoundRole role, ChildMonitor children) {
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

  /** Admits operators, and the children that this group serves or is a standby for. */
  public Member requireReader() {
    Member caller = Callers.getCaller();
    boolean isHostedSite =
        caller.role() == Role.SITE
            && replica.getRoster().isHost(replica.config.getSelf(), caller.group());
    if (caller.role() != Role.OPERATOR && !isHostedSite) {
      role.getChildId(caller);
    }
    return caller;
  }

  void requireOperatorAtLeader() {
    Callers.require(caller -> caller.role() == Role.OPERATOR && replica.tier == Tier.NATIONAL);
    replica.requireLeader();
  }

  public String requireChild() {
    return role.getChildId(Callers.getCaller());
  }

  /**
   * Returns the child for which the caller speaks. Of a region's hosts, it admits only the
   * assignee.
   */
  public String requireChildAtLeader() {
    String childId = requireHostAtLeader();
    if (!role.isAssignee(childId, Callers.getCaller())) {
      throw new RefusedException(Reason.ROUND_NOT_READY, "another group serves " + childId);
    }
    return childId;
  }

  /** As {@link #requireChildAtLeader}, for a call that does not affect the round. */
  public String requireHostAtLeader() {
    String childId = requireChild();
    replica.requireLeader();
    if (role.isAssignee(childId, Callers.getCaller())) {
      children.recordActivity(childId);
    }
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
