package org.nareva.cli.enrolment;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.nareva.cli.common.ClientOptions;
import org.nareva.client.GroupClient;
import org.nareva.client.NodeProber;
import org.nareva.client.NodeStatuses;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.config.RosterRules;
import org.nareva.protocol.v1.ReplicaStatus;

/**
 * Refuses a roster that would leave a group without a leader, or the key holders without a quorum.
 */
final class ResizeCheck {
  private ResizeCheck() {}

  /**
   * New key holders catch up from 5 others. Several pending rosters take effect together, so only
   * holders of the active one count.
   */
  static void requireReadyHolders(NodeConfig operator, Roster last, Roster next, Duration timeout)
      throws InterruptedException {
    if (next.getKeyHolders().stream().noneMatch(holder -> RosterRules.isChanged(last, holder))) {
      return;
    }
    NodeStatuses statuses;
    try (var prober = new NodeProber(operator, ClientOptions.MAX_STATUS_SIZE)) {
      statuses = prober.probeNodes(timeout);
    }
    long readyCount =
        next.getKeyHolders().stream()
            .filter(holder -> !RosterRules.isChanged(statuses.roster(), holder))
            .map(holder -> statuses.holders().get(holder.id()))
            .filter(status -> status != null && !status.getIsEmpty())
            .count();
    if (readyCount < Roster.KEY_THRESHOLD) {
      throw new IllegalStateException(
          "the key holders cannot change yet: %d of those that stay have their data, and %d must. Wait until the last roster is in effect and its key holders are ready. Nothing is published"
              .formatted(readyCount, Roster.KEY_THRESHOLD));
    }
  }

  static void requireReadyGroups(NodeConfig operator, Roster last, Roster next, Duration timeout)
      throws InterruptedException {
    for (String groupId :
        Stream.concat(Stream.of(Roster.NATIONAL_GROUP), next.getRegionIds().stream()).toList()) {
      Set<String> lastIds = getIds(last, groupId);
      Set<String> nextIds = getIds(next, groupId);
      if (lastIds.isEmpty() || lastIds.equals(nextIds)) {
        continue;
      }
      List<ReplicaStatus> statuses = List.of();
      if (!operator.getRoster().getReplicas(groupId).isEmpty()) {
        try (var client = new GroupClient(operator, groupId, List.of())) {
          statuses =
              client.getStatuses(timeout).values().stream().flatMap(Optional::stream).toList();
        }
      }
      Optional<String> cause = findRefusalCause(statuses, lastIds, nextIds);
      if (cause.isPresent()) {
        throw new IllegalStateException(
            "the replicas of group %s cannot change yet: %s. Nothing is published"
                .formatted(groupId, cause.get()));
      }
    }
  }

  private static Optional<String> findRefusalCause(
      List<ReplicaStatus> statuses, Set<String> lastIds, Set<String> nextIds) {
    Set<String> voterIds =
        statuses.stream()
            .filter(ReplicaStatus::getLeader)
            .flatMap(status -> status.getVoterIdsList().stream())
            .collect(toSet());
    if (voterIds.isEmpty()) {
      return Optional.of("no leader answers");
    }
    // A roster that keeps every voter may cancel an unfinished change.
    if (!voterIds.equals(lastIds) && !nextIds.containsAll(voterIds)) {
      return Optional.of("its last change is unfinished");
    }
    Set<String> readyIds =
        statuses.stream()
            .filter(ReplicaStatus::getReady)
            .map(ReplicaStatus::getNodeId)
            .collect(toSet());
    Set<String> unreadyIds = Sets.difference(Sets.intersection(voterIds, nextIds), readyIds);
    return unreadyIds.isEmpty()
        ? Optional.empty()
        : Optional.of(unreadyIds + " would stay, and must be ready");
  }

  private static Set<String> getIds(Roster roster, String groupId) {
    return roster.getReplicas(groupId).stream().map(Member::id).collect(toSet());
  }
}
