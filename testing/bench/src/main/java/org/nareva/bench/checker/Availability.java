package org.nareva.bench.checker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent.FaultEnded;
import org.nareva.bench.history.HistoryEvent.FaultStarted;

/** Replays the runner's faults. A node under a partial fault is neither healthy nor down. */
final class Availability {
  private static final Set<String> TOTAL_FAULTS =
      Sets.union(Faults.DISK_LOSSES, Set.of("kill", "pause", "isolate"));
  private static final int MAX_FAULTY_KEY_HOLDERS = 2;

  /** A replica that lost its disk has caught up once its group was healthy for this long. */
  private static final long FENCE_MILLIS = 30_000;

  private final HistoryIndex history;
  private final ListMultimap<String, String> actionsByNode = ArrayListMultimap.create();
  private final Set<String> fencedNodes = new HashSet<>();
  private final Set<String> ignoredActions;
  private long changedAtMillis;

  Availability(HistoryIndex history) {
    this(history, Set.of("corrupt"));
  }

  private Availability(HistoryIndex history, Set<String> ignoredActions) {
    this.history = history;
    this.ignoredActions = ignoredActions;
  }

  /** Returns a replay in which a node with a slow disk or link is healthy. */
  static Availability createIgnoringSlowness(HistoryIndex history) {
    return new Availability(history, Set.of("corrupt", "slow_disk", "slow_link"));
  }

  void applyEntry(HistoryEntry entry) {
    if (entry.event() instanceof FaultStarted start && !ignoredActions.contains(start.action())) {
      liftFences(entry.timeMillis());
      start.nodes().forEach(node -> actionsByNode.put(node, start.action()));
      if (Faults.DISK_LOSSES.contains(start.action())) {
        fencedNodes.addAll(start.nodes());
      }
    } else if (entry.event() instanceof FaultEnded end && !ignoredActions.contains(end.action())) {
      liftFences(entry.timeMillis());
      end.nodes().forEach(node -> actionsByNode.remove(node, end.action()));
    }
  }

  boolean isHealthy(String group) {
    List<String> replicas = history.getReplicas(group);
    List<String> running = listRunningReplicas(group);
    return running.size() == replicas.size()
        || 2 * running.stream().filter(node -> !fencedNodes.contains(node)).count()
            > replicas.size();
  }

  /** A group that commits with a bare majority has no running replica at the fence. */
  void recordQuorum(String group) {
    List<String> running = listRunningReplicas(group);
    if (running.size() == history.getReplicas(group).size() / 2 + 1) {
      running.forEach(fencedNodes::remove);
    }
  }

  private List<String> listRunningReplicas(String group) {
    return history.getReplicas(group).stream()
        .filter(node -> !actionsByNode.containsKey(node))
        .toList();
  }

  /** Returns the regions whose own group is healthy, or that a standby must adopt. */
  List<String> listServedRegions() {
    return history.getRegions().stream().filter(id -> isHealthy(id) || isAdoptable(id)).toList();
  }

  /** Returns whether the region's group has certainly no majority, and a standby is healthy. */
  boolean isAdoptable(String region) {
    List<String> replicas = history.getReplicas(region);
    long downCount =
        replicas.stream()
            .filter(node -> actionsByNode.get(node).stream().anyMatch(TOTAL_FAULTS::contains))
            .count();
    return 2 * downCount >= replicas.size()
        && history.getStandbys(region).stream().anyMatch(this::isHealthy);
  }

  long countFaultySites(String region) {
    return actionsByNode.keySet().stream().map(history::getRegion).filter(region::equals).count();
  }

  /** Returns whether the servers meet the conditions of P8. */
  boolean hasHealthyServers() {
    return isHealthy(HistoryIndex.NATIONAL_GROUP)
        && !listServedRegions().isEmpty()
        && streamFaultyKeyHolders().count() <= MAX_FAULTY_KEY_HOLDERS;
  }

  private Stream<String> streamFaultyKeyHolders() {
    return actionsByNode.keySet().stream().filter(node -> node.startsWith("keyholder-"));
  }

  private void liftFences(long nowMillis) {
    if (nowMillis - changedAtMillis >= FENCE_MILLIS) {
      Stream.concat(history.getRegions().stream(), Stream.of(HistoryIndex.NATIONAL_GROUP))
          .filter(this::isHealthy)
          .flatMap(group -> history.getReplicas(group).stream())
          .filter(node -> !actionsByNode.containsKey(node))
          .forEach(fencedNodes::remove);
    }
    changedAtMillis = nowMillis;
  }
}
