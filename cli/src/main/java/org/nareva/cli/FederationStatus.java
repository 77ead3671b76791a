package org.nareva.cli;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.client.NodeStatuses;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;

/**
 * A summary of the nodes' answers, in the form that {@code status --json} prints.
 *
 * <p>"Safe to restart" means that restarting that one node now stalls no group and costs no round.
 * No restart loses saved data. A node that is already down is safe to restart.
 */
record FederationStatus(
    String federation,
    long rosterVersion,
    @Nullable Long latestVersion,
    boolean paused,
    String pauseCause,
    @Nullable String finishCause,
    List<String> barredSites,
    List<Group> groups,
    List<Holder> keyHolders) {

  /** The round's fields are the leader's, or else those of the replica that has applied most. */
  record Group(
      String id,
      @Nullable String leader,
      long round,
      String phase,
      int connectedChildren,
      int checkedInSites,
      int acceptedChildren,
      List<Replica> replicas,
      List<Round> recentRounds) {}

  record Replica(String id, String state, long term, long appliedIndex, boolean safeToRestart) {}

  record Round(
      long round,
      long version,
      int siteCount,
      @Nullable Cause refusal,
      Map<String, Cause> refusedChildren) {
    String describeOutcome() {
      if (refusal != null) {
        return "refused: " + refusal;
      }
      return (version > 0 ? "saved version " + version : "sealed")
          + " with "
          + siteCount
          + " sites";
    }
  }

  record Cause(String reason, String detail) {
    Cause(Refusal refusal) {
      this(refusal.getReason().name(), refusal.getDetail());
    }

    @Override
    public String toString() {
      return Output.toSingleLine(reason + " (" + detail + ")");
    }
  }

  record Holder(String id, String state, long round, boolean safeToRestart) {}

  static FederationStatus create(Roster roster, NodeStatuses replies) {
    Optional<ReplicaStatus> newest = replies.findNewest(roster.getReplicas(Roster.NATIONAL_GROUP));
    ReplicaStatus national = newest.orElse(ReplicaStatus.getDefaultInstance());
    return new FederationStatus(
        roster.getFederation(),
        roster.getVersion(),
        newest.map(ReplicaStatus::getLatestVersion).orElse(null),
        national.getPaused(),
        national.getPauseCause(),
        national.getFinishCause().isEmpty() ? null : national.getFinishCause(),
        national.getView().getBarredSitesList(),
        Stream.concat(Stream.of(Roster.NATIONAL_GROUP), roster.getRegionIds().stream())
            .map(id -> createGroup(id, roster.getReplicas(id), replies))
            .toList(),
        roster.getKeyHolders().stream()
            .map(member -> createHolder(member.id(), replies.holders(), national))
            .toList());
  }

  Group getNationalGroup() {
    return groups.getFirst();
  }

  static Round createRound(RoundResult result) {
    Map<String, Cause> refusedChildren = new TreeMap<>();
    result
        .getRefusedChildrenMap()
        .forEach((id, refusal) -> refusedChildren.put(id, new Cause(refusal)));
    return new Round(
        result.getRound(),
        result.getVersion(),
        result.getSiteCount(),
        result.hasRefusal() ? new Cause(result.getRefusal()) : null,
        refusedChildren);
  }

  private static Group createGroup(String id, List<Member> members, NodeStatuses replies) {
    ReplicaStatus newest = replies.findNewest(members).orElse(ReplicaStatus.getDefaultInstance());
    return new Group(
        id,
        newest.getLeader() ? newest.getNodeId() : null,
        newest.getView().getRound(),
        newest.getView().getPhase().name().replace("PHASE_", "").toLowerCase(Locale.ROOT),
        newest.getConnectedChildren(),
        newest.getCheckedInSites(),
        newest.getAcceptedChildren(),
        members.stream().map(member -> createReplica(member, members, replies.replicas())).toList(),
        newest.getRecentRoundsList().stream().map(FederationStatus::createRound).toList());
  }

  /** The others must be a majority, and the start-up fence needs an answer from each of them. */
  private static Replica createReplica(
      Member member, List<Member> group, Map<String, ReplicaStatus> replicas) {
    ReplicaStatus status = replicas.get(member.id());
    if (status == null) {
      return new Replica(member.id(), "down", 0, 0, true);
    }
    boolean arePeersReady =
        group.stream()
            .filter(peer -> !peer.equals(member))
            .map(peer -> replicas.getOrDefault(peer.id(), ReplicaStatus.getDefaultInstance()))
            .allMatch(ReplicaStatus::getReady);
    return new Replica(
        member.id(),
        NodeStatuses.describeState(status),
        status.getTerm(),
        status.getAppliedIndex(),
        group.size() >= 3 && arePeersReady);
  }

  /** A restart erases the holder's key, so in a round 5 others must have theirs. */
  private static Holder createHolder(
      String id, Map<String, KeyHolderStatus> holders, ReplicaStatus national) {
    KeyHolderStatus status = holders.get(id);
    if (status == null) {
      return new Holder(id, "down", 0, true);
    }
    boolean isKeyInUse =
        status.getRound() > 0
            && status.getRound() >= national.getView().getRound()
            && !(status.getRound() == national.getView().getRound()
                && national.getView().getPhase() == Phase.PHASE_ENDED);
    long usableCount =
        holders.entrySet().stream()
            .filter(other -> !other.getKey().equals(id))
            .filter(other -> !isKeyInUse || other.getValue().getRound() == status.getRound())
            .count();
    String state =
        status.getUnmasked()
            ? "unmasked"
            : status.getApproved() ? "approved" : status.getRound() > 0 ? "key issued" : "idle";
    return new Holder(id, state, status.getRound(), usableCount >= Roster.KEY_THRESHOLD);
  }
}
