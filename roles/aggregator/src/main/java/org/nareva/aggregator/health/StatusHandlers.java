package org.nareva.aggregator.health;

import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.AdoptedRegions;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rounds.TierRole;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.state.Assignments;
import org.nareva.aggregator.state.OpeningPolicy;
import org.nareva.aggregator.state.RoundHistory;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.ServedVersions;
import org.nareva.aggregator.state.Tasks;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.state.TrainerFailures;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.ExpiringCertificate;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.StatusDetails;
import org.nareva.protocol.v1.StatusRequest;
import org.nareva.transport.Callers;

/** Reports this replica's status. */
public final class StatusHandlers {
  private static final List<LeaderStep> LEADER_STEPS =
      List.of(
          LeaderStep.UPSTREAM,
          LeaderStep.REGIONS,
          LeaderStep.SIGNERS,
          LeaderStep.DISK,
          LeaderStep.WORK);

  /** Only an operator who asks for the details gets more tasks, at about 100 bytes each. */
  private static final int MAX_TASK_COUNT = 200;

  private final LocalReplica replica;
  private final TierRole role;
  private final ChildMonitor children;
  private final AdoptedRegions adopted;
  private final HealthMonitor health;

  public StatusHandlers(
      LocalReplica replica,
      TierRole role,
      ChildMonitor children,
      AdoptedRegions adopted,
      HealthMonitor health) {
    this.adopted = adopted;
    this.replica = replica;
    this.role = role;
    this.children = children;
    this.health = health;
  }

  public void bindMethods(MethodBinder binder, Authorizer authorizer) {
    binder.bindUnary(
        AggregatorGrpc.getGetStatusMethod(), request -> getStatus(request, authorizer));
  }

  private ReplicaStatus getStatus(StatusRequest request, Authorizer authorizer) {
    // National replicas show the status on their dashboard. A backup asks its replica's group.
    Member caller = Callers.getCaller();
    boolean isMonitor =
        caller.role() == Role.NATIONAL
            || caller.role() == Role.OPERATOR
            || (caller.role() == Role.REGION
                && caller.group().equals(replica.config.getSelf().group()));
    if (caller.role() == Role.OPERATOR) {
      health.refreshSteps(getReportedSteps());
    }
    // A region's hosts look for each other's leaders.
    if (!isMonitor && !(caller.role() == Role.REGION && replica.tier == Tier.REGIONAL)) {
      var _ = authorizer.requireReader();
      children.recordProbe();
    }
    if (caller.role() == Role.SITE) {
      Round round = replica.getRegionState(caller.group()).getRound();
      return createLeaderStatus()
          .setAssignmentRound(round.getNumber())
          .setAssignment(Assignments.abbreviate(round.getAssignment()))
          .build();
    }
    if (isMonitor && request.getIncludeDetails()) {
      StatusDetails details = DetailsReport.createDetails(replica, role, children);
      ReplicaStatus.Builder status = createStatus().toBuilder().setDetails(details);
      if (replica.tier == Tier.NATIONAL) {
        status
            .clearTasks()
            .addAllTasks(
                Tasks.createStatuses(
                    replica.getState(),
                    replica.getRoster(),
                    /* includesDetails= */ true,
                    caller.role() == Role.OPERATOR ? Integer.MAX_VALUE : MAX_TASK_COUNT));
      }
      adopted
          .getMonitors()
          .forEach(
              (id, sites) ->
                  status.putAdoptedRegions(
                      id, DetailsReport.createAdoptedStatus(replica.getRegionState(id), sites)));
      if (caller.role() == Role.NATIONAL) {
        DetailsReport.trimRefusals(status, replica.tier);
      }
      return status.build();
    }
    return isMonitor ? createStatus() : createLeaderStatus().build();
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
      if (replica.isStorageUnavailable) {
        status.setDelayCause("national disks are full or failing");
      }

      status.addAllTasks(
          Tasks.createStatuses(
              state, replica.getRoster(), /* includesDetails= */ false, MAX_TASK_COUNT));
      status.setUnservedPaidRounds(state.getUnservedPaidRounds());
      status.putAllStandbyIds(Assignments.getStandbyIds(round));
      status.setReady(
          status.getReady()
              && replica.recovery.hasConfirmedTerm()
              && replica.recovery.hasRecoveredFiles());
      if (status.getLeader()) {
        role.addLeaderStatus(status);
      }
    }
    replica
        .group
        .findRefusal()
        .ifPresent(
            cause -> status.setJoinRefusal(cause).addFailedSteps("join its group: " + cause));
    replica.group.findWaitCause().ifPresent(cause -> status.addFailedSteps("start: " + cause));
    for (LeaderStep step : getReportedSteps()) {
      if (health.hasFailed(step)) {
        status.addFailedSteps(step.getDescription(replica.tier));
      }
    }
    return status
        .setDiskFailed(health.hasFailed(LeaderStep.DISK))
        .setIsolated(replica.group.isIsolated())
        .addAllVoterIds(new TreeSet<>(replica.group.getVoters().ids()))
        .setReady(
            status.getReady()
                && !status.getDiskFailed()
                && !status.getIsolated()
                && !health.hasFailed(LeaderStep.WORK)
                && replica.group.hasAllPayloads())
        .setView(Rounds.createView(round))
        .setCheckedInSites(
            round.getSpec().isEmpty()
                ? reports.stream().mapToInt(report -> report.getCheckIn().getSiteCount()).sum()
                : Rounds.countCheckedInSites(round))
        .setAcceptedChildren(Rounds.getAcceptedChildren(round).size())
        .addAllRecentRounds(RoundHistory.listRecentRounds(state))
        .setLatestVersion(Math.max(0, ServedVersions.getCount(replica.tier, state) - 1))
        .setPaused(!state.getPauseCause().isEmpty())
        .setPauseCause(state.getPauseCause())
        .setFailureEvidence(TrainerFailures.getEvidence(state))
        .setHttpsCertificate(
            ExpiringCertificate.newBuilder()
                .setExpiry(
                    replica
                        .config
                        .findHttpsExpiry()
                        .map(expiry -> expiry.time().getEpochSecond())
                        .orElse(0L)))
        .build();
  }

  private List<LeaderStep> getReportedSteps() {
    return replica.group.isLeader() ? LEADER_STEPS : List.of(LeaderStep.DISK, LeaderStep.WORK);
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
