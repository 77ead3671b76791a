package org.nareva.cli.enrolment;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.nareva.client.GroupClient;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.ReplicaStatus;

/** Refuses a roster whose change of a group's replicas would leave that group without a leader. */
final class ResizeCheck {
  private ResizeCheck() {}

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
