package org.nareva.aggregator.health;

import java.time.Instant;
import java.util.Collection;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rounds.TierRole;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.state.OpeningPolicy;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.state.TrainerFailures;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.ExpiringCertificates;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Reachability;
import org.nareva.protocol.v1.ReachabilityRequest;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.transport.Callers;

/** Reports this replica's status and reachability. */
public final class StatusHandlers {
  private final LocalReplica replica;
  private final Authorizer authorizer;
  private final TierRole role;
  private final ChildMonitor children;
  private final Handover handover;

  public StatusHandlers(
      LocalReplica replica,
      Authorizer authorizer,
      TierRole role,
      ChildMonitor children,
      Handover handover) {
    this.replica = replica;
    this.authorizer = authorizer;
    this.role = role;
    this.children = children;
    this.handover = handover;
  }

  public void bindMethods(MethodBinder binder) {
    binder.bindUnary(AggregatorGrpc.getGetStatusMethod(), _ -> getStatus());
    binder.bindUnary(AggregatorGrpc.getGetReachabilityMethod(), this::getReachability);
  }

  private ReplicaStatus getStatus() {
    // National replicas show the status on their dashboard.
    Member caller = Callers.getCaller();
    boolean isMonitor = caller.role() == Role.NATIONAL || caller.role() == Role.OPERATOR;
    if (!isMonitor) {
      var _ = role.getChildId(caller);
      children.recordProbe();
    }
    return isMonitor ? createStatus() : createLeaderStatus().build();
  }

  private Reachability getReachability(ReachabilityRequest request) throws InterruptedException {
    Member leader = authorizer.requirePeer();
    replica.requireReady();
    return handover.measureReachability(leader.id(), request);
  }

  public ReplicaStatus createStatus() {
    GroupState state = replica.getState();
    Round round = state.getRound();
    ReplicaStatus.Builder status = createLeaderStatus();
    Collection<ChildReport> reports = children.getReports().values();
    status.setConnectedChildren(reports.size());
    if (replica.tier == Tier.NATIONAL) {
      OpeningPolicy.findFinishCause(state, replica.getRoster()).ifPresent(status::setFinishCause);
      OpeningPolicy.findDelayCause(state).ifPresent(status::setDelayCause);
      status.setUnservedPaidRounds(state.getUnservedPaidRounds());
      status.setReady(status.getReady() && replica.confirmation.getConfirmedTerm() > 0);
      if (status.getLeader() && replica.confirmation.needsRecovery()) {
        status.setRecoveryProgress(replica.confirmation.getDetail());
      }
    }
    return status
        .setReady(status.getReady() && replica.group.hasAllPayloads())
        .setView(Rounds.createView(round))
        .setCheckedInSites(
            round.getSpec().isEmpty()
                ? reports.stream().mapToInt(report -> report.getCheckIn().getSiteCount()).sum()
                : Rounds.countCheckedInSites(round))
        .setAcceptedChildren(Rounds.getAcceptedChildren(round).size())
        .addAllRecentRounds(state.getRecentRoundsList())
        .setLatestVersion(Math.max(0, state.getVersionsCount() - 1))
        .setPaused(!state.getPauseCause().isEmpty())
        .setPauseCause(state.getPauseCause())
        .setFailureEvidence(TrainerFailures.getEvidence(state))
        .addAllExpiringCertificates(
            new ExpiringCertificates(replica.config, Instant.now()).createReport())
        .build();
  }

  /** Returns the few fields that leader discovery needs, since children ask often. */
  private ReplicaStatus.Builder createLeaderStatus() {
    return ReplicaStatus.newBuilder()
        .setNodeId(replica.config.getSelf().id())
        .setRosterVersion(replica.getRoster().getVersion())
        .setTerm(replica.group.getTerm())
        .setLeaderId(replica.group.findLeaderId().orElse(""))
        .setLeader(replica.group.isLeader())
        .setReady(replica.group.isReady())
        .setAppliedIndex(replica.group.getAppliedIndex());
  }
}
