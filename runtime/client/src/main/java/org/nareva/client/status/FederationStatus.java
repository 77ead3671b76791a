package org.nareva.client.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.client.NodeStatuses;
import org.nareva.client.ProbeFailure.State;
import org.nareva.config.CertificateExpiry;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.privacy.Budget;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.RoundTiming;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.StatusDetails;

/**
 * A summary of the nodes' answers, in the form that {@code status --json} prints.
 *
 * <p>"Safe to restart" means that restarting that one node now stalls no group and costs no round.
 * No restart loses saved data. A node that gave no status is safe only if it is down and the others
 * suffice without it, because a firewall can refuse a connection too.
 */
public record FederationStatus(
    String federation,
    long rosterVersion,
    @Nullable Long latestVersion,
    @Nullable Integer lostVersionCount,
    @Nullable Boolean paused,
    String pauseCause,
    @Nullable String finishCause,
    @Nullable String delayCause,
    @Nullable String recoveryProgress,
    List<String> barredSites,
    List<Group> groups,
    List<Holder> keyHolders,
    List<Failure> failures,
    List<Certificate> expiringCertificates,
    List<Problem> problems,
    Timeline timeline,
    List<SiteStatus> sites,
    List<TaskSummary> tasks) {

  /**
   * The round's fields are the leader's, or else those of the replica that has applied most. {@code
   * standby} is the group that serves this region's sites meanwhile.
   */
  public record Group(
      String id,
      @Nullable String leader,
      @Nullable String standby,
      long round,
      String phase,
      int connectedChildren,
      int checkedInSites,
      int acceptedChildren,
      List<Replica> replicas,
      List<Round> recentRounds) {}

  public record Replica(
      String id,
      String state,
      long term,
      long appliedIndex,
      boolean safeToRestart,
      @Nullable String softwareVersion,
      @Nullable String dashboardUrl) {}

  /** The noised number of listed sites whose training failed. The estimate may be negative. */
  public record FailedTrainers(double estimate, double standardDeviation) {}

  /**
   * {@code task} is null while the federation has only one, and {@code version} is that task's own
   * number.
   */
  public record Round(
      long round,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String task,
      long version,
      int siteCount,
      @Nullable FailedTrainers failedTrainers,
      @Nullable Cause refusal,
      Map<String, Cause> refusedChildren,
      @Nullable Instant endedAt,
      @Nullable RoundWait waitedFor) {
    public String describeOutcome() {
      if (refusal != null) {
        return (task == null ? "" : task + ": ") + "refused: " + refusal;
      }
      return (task == null ? "" : task + ": ")
          + (version > 0 ? "saved version " + version : "sealed")
          + " with "
          + siteCount
          + " sites";
    }
  }

  public record Holder(
      String id,
      String state,
      long round,
      boolean safeToRestart,
      @Nullable String softwareVersion) {}

  /** Why the server {@code id} gave no status, or what it cannot do. */
  public record Failure(String id, String cause) {}

  public record Certificate(
      String id, String kind, String expiry, boolean expired, String warning) {
    Certificate(CertificateExpiry expiry, Instant now) {
      this(
          expiry.memberId(),
          "https",
          expiry.time().toString(),
          expiry.isExpired(now),
          expiry.describeWithAdvice(now));
    }
  }

  public static FederationStatus create(NodeStatuses replies, Instant now) {
    Roster roster = replies.roster();
    ReplicaStatus national = replies.getNewest(Roster.NATIONAL_GROUP);
    // Any other replica may lag, and one at the start-up fence reports an empty state.
    Optional<ReplicaStatus> leader = Optional.of(national).filter(ReplicaStatus::getLeader);
    Optional<ReplicaStatus> current = leader.filter(NodeStatuses::isCurrent);
    Map<String, ReplicaStatus> regions =
        Maps.toMap(roster.getRegionIds(), replies::getAssigneeStatus);
    Budget budget = roster.getSettings().budget();
    List<SiteStatus> sites =
        roster.getSites().stream()
            .map(
                site ->
                    SiteStatus.create(
                        site,
                        budget,
                        national,
                        Objects.requireNonNull(regions.get(site.group())),
                        now))
            .sorted(Comparator.comparing(SiteStatus::state))
            .toList();
    return new FederationStatus(
        roster.getFederation(),
        roster.getVersion(),
        current
            .map(
                status ->
                    status.getTasksCount() == 0
                        ? status.getLatestVersion()
                        : status.getTasks(0).getLatestVersion())
            .orElse(null),
        current
            .filter(status -> status.getDetails().hasFileLoss())
            .map(status -> status.getDetails().getFileLoss().getVersionCount())
            .orElse(null),
        leader
            .filter(status -> status.getPaused() || status.getRecoveryProgress().isEmpty())
            .map(ReplicaStatus::getPaused)
            .orElse(null),
        national.getPauseCause(),
        national.getFinishCause().isEmpty() ? null : national.getFinishCause(),
        national.getDelayCause().isEmpty() ? null : national.getDelayCause(),
        national.getRecoveryProgress().isEmpty() ? null : national.getRecoveryProgress(),
        national.getView().getBarredSitesList(),
        Stream.concat(Stream.of(Roster.NATIONAL_GROUP), roster.getRegionIds().stream())
            .map(id -> createGroup(id, roster.getReplicas(id), replies))
            .toList(),
        roster.getKeyHolders().stream()
            .map(member -> createHolder(member.id(), replies, national))
            .toList(),
        listFailures(replies),
        replies.listExpiringCertificates(now).stream()
            .map(expiry -> new Certificate(expiry, now))
            .toList(),
        new ProblemFinder(replies, sites).findProblems(now),
        Timeline.create(roster.getSettings(), national, sites),
        sites,
        current.stream()
            .flatMap(status -> status.getTasksList().stream())
            .map(task -> TaskSummary.create(task, roster))
            .toList());
  }

  private static List<Failure> listFailures(NodeStatuses replies) {
    Map<String, String> causes = new TreeMap<>();
    replies.failures().keySet().forEach(id -> causes.put(id, replies.getFailure(id).cause()));
    for (ReplicaStatus status : replies.replicas().values()) {
      if (status.getFailedStepsCount() > 0) {
        causes.put(
            status.getNodeId(), "cannot " + String.join("; cannot ", status.getFailedStepsList()));
      }
    }
    return causes.entrySet().stream()
        .map(each -> new Failure(each.getKey(), each.getValue()))
        .toList();
  }

  /** Returns whether the national tier serves, and a region can store a version. */
  public boolean canServeNewVersions() {
    long upCount = groups.stream().skip(1).filter(region -> region.leader() != null).count();
    return getNationalGroup().leader() != null && recoveryProgress == null && upCount > 0;
  }

  public Group getNationalGroup() {
    return groups.getFirst();
  }

  /** Returns null unless the round's timing is known. */
  private static @Nullable RoundWait findWait(RoundResult national, NodeStatuses replies) {
    String regionId = national.getTiming().getAwaitedChildId();
    RoundTiming regional =
        Stream.of(regionId)
            .filter(replies.roster().getRegionIds()::contains)
            .flatMap(id -> replies.getAssigneeStatus(id).getRecentRoundsList().stream())
            .filter(result -> result.getRound() == national.getRound())
            .map(RoundResult::getTiming)
            .findAny()
            .orElse(RoundTiming.getDefaultInstance());
    return national.hasTiming() ? RoundWait.create(national.getTiming(), regional) : null;
  }

  public static Round createRound(
      RoundResult result, StatusDetails details, @Nullable RoundWait wait) {
    Map<String, Cause> refusedChildren = new TreeMap<>();
    result
        .getRefusedChildrenMap()
        .forEach((id, refusal) -> refusedChildren.put(id, new Cause(refusal)));
    return new Round(
        result.getRound(),
        result.hasTask() ? Task.formatName(result.getTask().getId()) : null,
        result.hasTask() && result.getVersion() > 0
            ? result.getTask().getVersion()
            : result.getVersion(),
        result.hasRefusal() ? 0 : result.getSiteCount(),
        result.hasFailureCount()
            ? new FailedTrainers(
                result.getFailureCount().getEstimate(),
                result.getFailureCount().getStandardDeviation())
            : null,
        result.hasRefusal() ? new Cause(result.getRefusal()) : null,
        refusedChildren,
        Timeline.toInstant(details.getEndedAtMillisOrDefault(result.getRound(), 0)),
        wait);
  }

  private static Group createGroup(String id, List<Member> members, NodeStatuses replies) {
    ReplicaStatus newest = replies.findNewest(members).orElse(ReplicaStatus.getDefaultInstance());
    ReplicaStatus national = replies.getNewest(Roster.NATIONAL_GROUP);
    return new Group(
        id,
        newest.getLeader() ? newest.getNodeId() : null,
        replies.findStandbyId(id).orElse(null),
        newest.getView().getRound(),
        newest.getView().getPhase().name().replace("PHASE_", "").toLowerCase(Locale.ROOT),
        newest.getConnectedChildren(),
        newest.getCheckedInSites(),
        newest.getAcceptedChildren(),
        members.stream().map(member -> createReplica(member, members, replies)).toList(),
        newest.getRecentRoundsList().stream()
            .map(
                result ->
                    id.equals(Roster.NATIONAL_GROUP)
                        ? result
                        : applyNationalResult(result, id, national))
            .map(
                result ->
                    createRound(
                        result,
                        newest.getDetails(),
                        id.equals(Roster.NATIONAL_GROUP) ? findWait(result, replies) : null))
            .toList());
  }

  /** A region that has sealed may never learn whether its summary is in the version. */
  private static RoundResult applyNationalResult(
      RoundResult regional, String regionId, ReplicaStatus national) {
    for (RoundResult result : national.getRecentRoundsList()) {
      if (result.getRound() == regional.getRound()
          && regional.getSiteCount() > 0
          && !result.getIsRecovered()) {
        if (!result.hasRefusal() && !result.containsRefusedChildren(regionId)) {
          RoundResult.Builder saved =
              regional.toBuilder().clearRefusal().setVersion(result.getVersion());
          return (result.hasTask() ? saved.setTask(result.getTask()) : saved).build();
        }
        Refusal refusal = result.getRefusedChildrenOrDefault(regionId, result.getRefusal());
        return regional.hasRefusal() ? regional : regional.toBuilder().setRefusal(refusal).build();
      }
    }
    return regional;
  }

  /**
   * The others must be a connected majority. All must answer, or the start would also depend on the
   * tier above.
   */
  private static Replica createReplica(Member member, List<Member> group, NodeStatuses replies) {
    Map<String, ReplicaStatus> replicas = replies.replicas();
    boolean arePeersReady =
        group.stream()
            .filter(peer -> !peer.equals(member))
            .map(peer -> replicas.getOrDefault(peer.id(), ReplicaStatus.getDefaultInstance()))
            .allMatch(ReplicaStatus::getReady);
    boolean arePeersReachable =
        group.stream()
            .flatMap(each -> Stream.ofNullable(replicas.get(each.id())))
            .flatMap(each -> each.getDetails().getUnreachablePeersList().stream())
            .allMatch(member.id()::equals);
    boolean isSafe = group.size() >= 3 && arePeersReady && arePeersReachable;
    ReplicaStatus status = replicas.get(member.id());
    if (status == null) {
      State state = replies.getFailure(member.id()).state();
      return new Replica(
          member.id(), state.toString(), 0, 0, isSafe && state == State.DOWN, null, null);
    }
    return new Replica(
        member.id(),
        NodeStatuses.describeState(status),
        status.getTerm(),
        status.getAppliedIndex(),
        isSafe,
        status.getDetails().getSoftwareVersion(),
        Strings.emptyToNull(status.getDetails().getDashboardUrl()));
  }

  /** A restart erases the holder's key, so 5 others must be able to serve the round. */
  private static Holder createHolder(String id, NodeStatuses replies, ReplicaStatus national) {
    KeyHolderStatus status = replies.holders().get(id);
    Map<String, KeyHolderStatus> usableHolders = replies.getUsableHolders();
    // A holder that gave no status may have a key for the round.
    long keyRound = status == null ? national.getView().getRound() : status.getRound();
    long usableCount =
        Maps.filterKeys(usableHolders, otherId -> !otherId.equals(id)).values().stream()
            .filter(createKeyFilter(keyRound, national.getView()))
            .count();
    // Only the leader is sure to know the spec.
    boolean isSafe = national.getLeader() && usableCount >= Roster.KEY_THRESHOLD;
    if (status == null) {
      State state = replies.getFailure(id).state();
      return new Holder(id, state.toString(), 0, isSafe && state == State.DOWN, null);
    }
    String state =
        status.getUnmasked()
            ? "unmasked"
            : status.getApproved() ? "approved" : status.getRound() > 0 ? "key issued" : "idle";
    String fault =
        !replies.getCurrentHolders().containsKey(id)
            ? "old roster"
            : status.getHasFailedDisk()
                ? "disk failed"
                : replies.listUnreachableHolderIds().contains(id) ? "isolated" : "empty";
    return new Holder(
        id,
        usableHolders.containsKey(id) ? state : fault,
        status.getRound(),
        isSafe,
        status.getSoftwareVersion());
  }

  /** Accepts the holders that can stand in for one that loses its key for {@code keyRound}. */
  private static Predicate<KeyHolderStatus> createKeyFilter(long keyRound, RoundView view) {
    boolean isCurrentRound = keyRound == view.getRound();
    if (keyRound == 0
        || keyRound < view.getRound()
        || (isCurrentRound && view.getPhase() == Phase.PHASE_ENDED)) {
      return _ -> true;
    }
    if (!isCurrentRound || view.getSpec().isEmpty()) {
      return holder -> holder.getRound() == keyRound;
    }
    try {
      List<ByteString> keyHashes =
          Spec.parseFrom(view.getSpec()).getRoundKeysList().stream()
              .map(key -> Hashes.compute(key.getBody()))
              .toList();
      return holder -> keyHashes.contains(holder.getKeyHash());
    } catch (InvalidProtocolBufferException _) {
      return _ -> false;
    }
  }
}
