package org.nareva.client.status;

import static org.nareva.client.status.Problem.Severity.CRITICAL;
import static org.nareva.client.status.Problem.Severity.INFO;
import static org.nareva.client.status.Problem.Severity.WARNING;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.nareva.client.NodeStatuses;
import org.nareva.client.ProbeFailure;
import org.nareva.client.status.Problem.Severity;
import org.nareva.client.status.SiteStatus.State;
import org.nareva.config.CertificateExpiry;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.FileLoss;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.TaskState;
import org.nareva.protocol.v1.TaskStatus;

/** Names what is wrong in a federation. Within a severity, a cause precedes its effects. */
final class ProblemFinder {
  private static final int MAX_NAME_COUNT = 5;
  private static final String FILE_LOSS_ACTION =
      "If a backup or an old disk has the files, see 'Lost files' in docs/reference/recovery.md.";

  private static final String KEY_LOSS_ACTION =
      "A key holder loses the round's key when it restarts, so restart one at a time. Once 5 answer, the next round needs no action.";

  /** Every version is briefly unserved. */
  private static final Duration SERVING_DELAY = Duration.ofSeconds(10);

  private final Roster roster;
  private final NodeStatuses replies;
  private final List<SiteStatus> sites;
  private final ReplicaStatus national;
  private final List<Problem> problems = new ArrayList<>();

  ProblemFinder(NodeStatuses replies, List<SiteStatus> sites) {
    this.roster = replies.roster();
    this.replies = replies;
    this.sites = sites;
    national = replies.getNewest(Roster.NATIONAL_GROUP);
  }

  List<Problem> findProblems(Instant now) {
    List<String> downRegionIds =
        roster.getRegionIds().stream().filter(id -> !replies.getNewest(id).getLeader()).toList();
    checkUnknownServers();
    checkServers(downRegionIds.stream().filter(id -> !isLeaderUnknown(id)).toList());
    checkSites(downRegionIds);
    checkTraining(downRegionIds, now);
    checkFiles();
    addProblem(
        WARNING,
        replies.listExpiringCertificates(now).stream().map(CertificateExpiry::memberId),
        "HTTPS certificate renewal is due for",
        "node",
        "'nareva status' shows the dates.");
    problems.sort(Comparator.comparing(Problem::severity));
    return problems;
  }

  private void checkUnknownServers() {
    List<String> ids = listIdsInState(ProbeFailure.State.UNKNOWN).toList();
    if (ids.isEmpty()) {
      return;
    }
    boolean mayHaveOutage =
        isLeaderUnknown(Roster.NATIONAL_GROUP)
            || roster.getRegionIds().stream().anyMatch(this::isLeaderUnknown)
            || replies.getUsableHolders().size() < Roster.KEY_THRESHOLD;
    addProblem(
        mayHaveOutage ? CRITICAL : WARNING,
        ids.stream(),
        "Authentication or the status call fails at",
        "server",
        "Each may be healthy. Check the roster, the release and the clock at both ends. The first cause: %s."
            .formatted(replies.getFailure(ids.getFirst()).cause()));
  }

  /** Returns whether a majority of the group may be healthy, although no leader answered. */
  private boolean isLeaderUnknown(String groupId) {
    List<Member> replicas = roster.getReplicas(groupId);
    return !replies.getNewest(groupId).getLeader()
        && 2 * replicas.stream().map(Member::id).filter(this::isUnknown).count() > replicas.size();
  }

  private boolean isUnknown(String serverId) {
    ProbeFailure failure = replies.failures().get(serverId);
    return failure != null && failure.state() == ProbeFailure.State.UNKNOWN;
  }

  private void checkServers(List<String> downRegionIds) {

    addProblem(
        CRITICAL,
        listIdsInState(ProbeFailure.State.OUTDATED),
        "Another protocol version runs on",
        "server",
        "Upgrade each, or the operator, to the same release.");
    if (!national.getLeader() && !isLeaderUnknown(Roster.NATIONAL_GROUP)) {
      problems.add(
          new Problem(
              CRITICAL,
              "No national leader answers, so no round can run.",
              "Start every national replica, or repair the network to them."));
    }
    boolean lacksHolders = replies.getUsableHolders().size() < Roster.KEY_THRESHOLD;
    addProblem(
        lacksHolders ? CRITICAL : WARNING,
        listFailedIds(roster.getKeyHolders().stream()),
        "No answer from",
        "key holder",
        "A round needs %d. Start each, or repair its network.".formatted(Roster.KEY_THRESHOLD));
    addProblem(
        lacksHolders ? CRITICAL : WARNING,
        Sets.difference(replies.holders().keySet(), replies.getCurrentHolders().keySet()).stream()
            .sorted(),
        "Roster %d has not reached".formatted(national.getRosterVersion()),
        "key holder",
        "Each issues no key until then. If this lasts, run 'nareva enrol install' there.");
    Set<String> failedDiskIds =
        Maps.filterValues(replies.holders(), KeyHolderStatus::getHasFailedDisk).keySet();
    addProblem(
        lacksHolders ? CRITICAL : WARNING,
        failedDiskIds.stream().sorted(),
        "The checkpoint cannot be written at",
        "key holder",
        "A round needs %d. Repair the data directory of each, or empty it if its records.db is damaged."
            .formatted(Roster.KEY_THRESHOLD));
    Set<String> emptyIds =
        Maps.filterValues(replies.holders(), KeyHolderStatus::getIsEmpty).keySet();
    addProblem(
        lacksHolders ? CRITICAL : WARNING,
        emptyIds.stream().sorted(),
        "No checkpoint is stored at",
        "key holder",
        "Each catches up once a national leader reaches it and %d others that have one."
            .formatted(Roster.KEY_THRESHOLD));
    addProblem(
        lacksHolders ? CRITICAL : WARNING,
        replies.listUnreachableHolderIds().stream()
            .filter(
                id -> replies.getCurrentHolders().containsKey(id) && !failedDiskIds.contains(id))
            .sorted(),
        "The national leader gets no answer from",
        "key holder",
        "A round needs %d. Repair the network between them.".formatted(Roster.KEY_THRESHOLD));
    if (downRegionIds.size() == roster.getRegionIds().size()) {
      addCause(CRITICAL, "No round can run", "no region can store a version", "");
    }
    List<String> unservedIds =
        downRegionIds.stream().filter(id -> replies.findStandbyId(id).isEmpty()).toList();
    addProblem(
        WARNING,
        roster.getRegionIds().stream()
            .flatMap(
                id ->
                    replies
                        .findStandbyId(id)
                        .map(standbyId -> id + " (at " + standbyId + ")")
                        .stream()),
        "A standby serves the sites of",
        "region",
        "Start the replicas, or repair the network to them. The sites then return by themselves.");
    addProblem(
        CRITICAL,
        unservedIds.stream(),
        "No leader answers in",
        "region",
        "%d sites cannot train. Start the replicas, or repair the network to them."
            .formatted(sites.stream().filter(site -> unservedIds.contains(site.region())).count()));
    addProblem(
        WARNING,
        listFailedIds(
            roster.getMembers().stream()
                .filter(
                    node -> node.role().isAggregator() && !downRegionIds.contains(node.group()))),
        "No answer from",
        "replica",
        "Start each before you restart another of its group.");
    addProblem(
        WARNING,
        replies.replicas().values().stream()
            .filter(status -> status.getFailedStepsCount() > 0)
            .map(status -> status.getNodeId() + " cannot " + status.getFailedSteps(0))
            .sorted(),
        "A step fails on",
        "replica",
        "Check its log, disk and network.");
    addProblem(
        WARNING,
        listReplicaIds(ReplicaStatus::getIsolated),
        "No leader reaches",
        "replica",
        "Start its peers, or repair the network to its Raft port.");
    addProblem(
        WARNING,
        replies.replicas().values().stream()
            .flatMap(
                status ->
                    status.getDetails().getUnreachablePeersList().stream()
                        .filter(replies.replicas()::containsKey)
                        .map(peerId -> status.getNodeId() + " to " + peerId))
            .sorted(),
        "Calls fail on",
        "Raft link",
        "Repair the network before you restart a replica of that group.");
    addProblem(
        WARNING,
        listReplicaIds(
            status ->
                !status.getReady() && !status.getIsolated() && status.getFailedStepsCount() == 0),
        "Start-up or the fetching of files is unfinished on",
        "replica",
        "Restart no other replica of its group. Its log names what it waits for.");
    addProblem(
        WARNING,
        Stream.concat(Stream.of(Roster.NATIONAL_GROUP), roster.getRegionIds().stream())
            .filter(this::isChangingVoters),
        "The voters are not yet the roster's replicas in",
        "group",
        "Start every replica that the roster lists, and restart none. The leader's log has the cause.");
    addProblem(
        WARNING,
        roster.getMembers().stream()
            .filter(node -> node.isRevoked() && node.role() != Role.OPERATOR)
            .map(Member::id),
        "The roster revokes the keys of",
        "node",
        "Enrol each again, or remove it from the roster.");
  }

  private boolean isChangingVoters(String groupId) {
    List<String> voterIds = replies.getNewest(groupId).getVoterIdsList();
    return !voterIds.isEmpty()
        && !voterIds.equals(roster.getReplicas(groupId).stream().map(Member::id).sorted().toList());
  }

  private void checkSites(List<String> downRegionIds) {
    addProblem(
        CRITICAL,
        roster.getRegionIds().stream()
            .filter(
                id ->
                    (!downRegionIds.contains(id) || replies.findStandbyId(id).isPresent())
                        && lacksSites(id)),
        "Fewer than %d sites are online in".formatted(Roster.MIN_REGION_SITES),
        "region",
        "No site there can train until more return.");
    addProblem(
        WARNING,
        listSiteIds(State.OFFLINE),
        "No contact with",
        "site",
        "Ask each hospital to run 'nareva doctor'.");
    addProblem(
        WARNING,
        listSiteIds(State.SILENT),
        "Heartbeats are overdue from",
        "connected site",
        "A round may wait for each. If this lasts, ask the hospital to run 'nareva doctor'.");
    addProblem(
        INFO,
        listSiteIds(State.RECONNECTING),
        "A new regional leader has yet to hear",
        "site",
        "It needs no action.");
    addProblem(
        WARNING,
        listSiteIds(State.BUDGET_SPENT).filter(_ -> national.getFinishCause().isEmpty()),
        "The privacy budget is spent at",
        "site",
        "Each declines every round, and a region needs %d that join."
            .formatted(Roster.MIN_REGION_SITES));
    addProblem(
        WARNING,
        listSiteIds(State.LEFT_OUT).filter(_ -> !isLastTaskClosed()),
        "The last round left out",
        "connected site",
        "The list of sites has the reasons.");
    addProblem(
        WARNING,
        Stream.concat(listSiteIds(State.BARRED), listSiteIds(State.SUSPENDED)),
        "Faulty payloads or key shares are suspected of",
        "suspended site",
        "Once the fault is repaired, run 'nareva readmit'.");
    addProblem(
        WARNING,
        national.getDetails().getSuspectsList().stream().sorted(),
        "A total failed its checks, and the search for the faulty site has",
        "suspect",
        "It needs no action, and may leave some sites out of each round.");
  }

  private void checkTraining(List<String> downRegionIds, Instant now) {
    addCause(CRITICAL, "Not serving", national.getRecoveryProgress(), "");
    addProblem(
        CRITICAL,
        national.getConflictingRegionsList().stream(),
        "The national versions conflict with those of",
        "region",
        "Each stores another record under a served number, and takes no new version. Keep its data,"
            + " which may be the only copy of versions that readers have. See 'A region has another"
            + " history' in the recovery guide.");
    addCause(
        WARNING, "Training is paused", national.getPauseCause(), "'nareva resume' continues it.");
    addCause(INFO, "Training has finished", national.getFinishCause(), "");
    Instant savedAt = Instant.ofEpochMilli(national.getDetails().getVersionSavedAtMillis());
    if (now.isAfter(savedAt.plus(SERVING_DELAY))) {
      addCause(
          CRITICAL,
          "The next round is delayed",
          national.getDelayCause(),
          "The national leader's log has the cause.");
    }
    if (national.getRecentRoundsCount() == 0
        || !national.getFinishCause().isEmpty()
        || isLastTaskClosed()) {
      return;
    }
    RoundResult last = national.getRecentRoundsList().getLast();
    if (last.hasRefusal()) {
      String cause = new Cause(last.getRefusal()).toString();
      addCause(
          CRITICAL,
          "Round %d was refused".formatted(last.getRound()),
          cause,
          last.getRefusal().getReason() == Reason.TOO_FEW_KEY_HOLDERS ? KEY_LOSS_ACTION : "");
    }
    addProblem(
        WARNING,
        roster.getRegionIds().stream()
            .filter(_ -> national.getDetails().getSuspectsCount() == 0)
            .filter(last::containsRefusedChildren)
            .filter(id -> !downRegionIds.contains(id) && !lacksSites(id)),
        "Round %d left out".formatted(last.getRound()),
        "region",
        "The list of refusals has the reasons.");
  }

  /** The last round of a closed task, such as a mistyped query, needs no action. */
  private boolean isLastTaskClosed() {
    return national.getRecentRoundsCount() > 0
        && national.getTasksList().stream()
            .filter(task -> task.getState() == TaskState.TASK_CLOSED)
            .map(TaskStatus::getId)
            .anyMatch(national.getRecentRoundsList().getLast().getTask().getId()::equals);
  }

  private void checkFiles() {
    if (!NodeStatuses.isCurrent(national)) {
      return;
    }
    FileLoss loss = national.getDetails().getFileLoss();
    for (var approval : new TreeMap<>(loss.getApprovedVersionsMap()).entrySet()) {
      problems.add(
          new Problem(
              CRITICAL,
              "The approved version %d%s has lost its weights, so its readers fail."
                  .formatted(
                      approval.getValue(),
                      approval.getKey().isEmpty() ? "" : " of task " + approval.getKey()),
              FILE_LOSS_ACTION + " Otherwise run 'nareva model approve' with another version."));
    }
    addProblem(
        WARNING,
        national.getUndercopiedVersionsList().stream().map(String::valueOf),
        "Too few regions store the files of at least",
        "version",
        "The national leader has another region copy each. If this lasts, start or repair the"
            + " regions, and back up a national replica.");
    // Only further versions end this problem.
    addProblem(
        national.getFinishCause().isEmpty() ? WARNING : INFO,
        loss.getRecentVersionsList().stream().map(String::valueOf),
        "A recovery lost the files of",
        "version",
        FILE_LOSS_ACTION);
  }

  /** A region whose roster is too small is not an outage. */
  private boolean lacksSites(String regionId) {
    long reconnectingCount =
        sites.stream()
            .filter(site -> site.state() == State.RECONNECTING && site.region().equals(regionId))
            .count();
    return roster.getSites(regionId).size() >= Roster.MIN_REGION_SITES
        && replies.getAssigneeStatus(regionId).getConnectedChildren() + reconnectingCount
            < Roster.MIN_REGION_SITES;
  }

  private Stream<String> listIdsInState(ProbeFailure.State state) {
    return Maps.filterValues(replies.failures(), failure -> failure.state() == state)
        .keySet()
        .stream()
        .sorted();
  }

  private Stream<String> listFailedIds(Stream<Member> servers) {
    return servers
        .map(Member::id)
        .filter(replies.failures()::containsKey)
        .filter(id -> !isUnknown(id));
  }

  private Stream<String> listReplicaIds(Predicate<ReplicaStatus> filter) {
    return Maps.filterValues(replies.replicas(), filter::test).keySet().stream().sorted();
  }

  private Stream<String> listSiteIds(State state) {
    return sites.stream().filter(site -> site.state() == state).map(SiteStatus::id);
  }

  private void addCause(Severity severity, String summary, String cause, String action) {
    if (!cause.isEmpty()) {
      problems.add(new Problem(severity, summary + ": " + cause + ".", action));
    }
  }

  private void addProblem(
      Severity severity, Stream<String> subjects, String prefix, String noun, String action) {
    List<String> names = subjects.toList();
    int count = names.size();
    String suffix = count > MAX_NAME_COUNT ? " and %d more".formatted(count - MAX_NAME_COUNT) : "";
    addCause(
        severity,
        "%s %d %s%s".formatted(prefix, count, noun, count == 1 ? "" : "s"),
        String.join(", ", names.subList(0, Math.min(count, MAX_NAME_COUNT))) + suffix,
        action);
  }
}
