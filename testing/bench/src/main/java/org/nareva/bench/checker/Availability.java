package org.nareva.bench.checker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent.FaultEnded;
import org.nareva.bench.history.HistoryEvent.FaultStarted;
import org.nareva.bench.history.HistoryEvent.LinksChanged;

/** Replays the runner's faults. A node under a partial fault is neither healthy nor down. */
final class Availability {
  private static final Set<String> RESTARTS = Set.of("kill", "wipe", "rollback", "restore");
  private static final int KEY_HOLDER_COUNT = 7;
  private static final int MAX_FAULTY_KEY_HOLDERS = 2;

  /** A restarted replica has passed the start-up fence once its group was healthy for this long. */
  private static final long FENCE_MILLIS = 30_000;

  private final HistoryIndex history;
  private final ListMultimap<String, String> actionsByNode = ArrayListMultimap.create();
  private final Set<String> fencedNodes = new HashSet<>();
  private final List<LinksChanged> cuts = new ArrayList<>();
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
      if (RESTARTS.contains(start.action())) {
        fencedNodes.addAll(start.nodes());
      }
    } else if (entry.event() instanceof FaultEnded end && !ignoredActions.contains(end.action())) {
      liftFences(entry.timeMillis());
      end.nodes().forEach(node -> actionsByNode.remove(node, end.action()));
    } else if (entry.event() instanceof LinksChanged change) {
      if (change.cut()) {
        cuts.add(change);
      } else {
        cuts.remove(new LinksChanged(change.nodes(), change.peers(), true));
      }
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

  List<String> listHealthyRegions() {
    return history.getRegions().stream().filter(this::isHealthy).toList();
  }

  long countFaultySites(String region) {
    return actionsByNode.keySet().stream().map(history::getRegion).filter(region::equals).count();
  }

  /** Returns whether the servers meet the conditions of P8. */
  boolean hasHealthyServers() {
    return isHealthy(HistoryIndex.NATIONAL_GROUP)
        && !listHealthyRegions().isEmpty()
        && streamFaultyKeyHolders().count() <= MAX_FAULTY_KEY_HOLDERS;
  }

  /** Returns whether too few key holders or regions are reachable to unmask and store a version. */
  boolean preventsVersions() {
    long downRegionCount =
        history.getRegions().stream()
            .map(history::getReplicas)
            .filter(this::isRegionUnreachable)
            .count();
    long downKeyHolderCount =
        IntStream.range(0, KEY_HOLDER_COUNT)
            .filter(index -> isUnreachable("keyholder-" + index))
            .count();
    return downRegionCount == history.getRegions().size()
        || downKeyHolderCount > MAX_FAULTY_KEY_HOLDERS;
  }

  private boolean isRegionUnreachable(List<String> replicas) {
    long downCount = replicas.stream().filter(node -> isDown(node) || isIsolated(node)).count();
    return 2 * downCount >= replicas.size() || replicas.stream().allMatch(this::isUnreachable);
  }

  /** Returns whether {@code node} is down, or cut from every national replica that runs. */
  private boolean isUnreachable(String node) {
    List<String> running =
        history.getReplicas(HistoryIndex.NATIONAL_GROUP).stream()
            .filter(id -> !isDown(id))
            .toList();
    return isDown(node)
        || (!running.isEmpty()
            && running.stream().allMatch(id -> isCut(node, id) || isCut(id, node)));
  }

  private boolean isCut(String node, String peer) {
    return cuts.stream().anyMatch(cut -> cut.nodes().contains(node) && cut.peers().contains(peer));
  }

  /** An "isolate" without a cut is also recorded for a host that only the runner lost. */
  private boolean isIsolated(String node) {
    return actionsByNode.containsEntry(node, "isolate") && isUnreachable(node);
  }

  private boolean isDown(String node) {
    return actionsByNode.get(node).stream()
        .anyMatch(action -> RESTARTS.contains(action) || action.equals("pause"));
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
