package org.nareva.bench.checker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent.FaultEnded;
import org.nareva.bench.history.HistoryEvent.FaultStarted;

/** Replays the runner's faults. A node under a partial fault is neither healthy nor down. */
final class Availability {
  private static final Set<String> RESTARTS = Set.of("kill", "wipe", "rollback", "restore");
  private static final int MAX_FAULTY_KEY_HOLDERS = 2;

  /** A restarted replica has passed the start-up fence once its group was healthy for this long. */
  private static final long FENCE_MILLIS = 30_000;

  private final HistoryIndex history;
  private final ListMultimap<String, String> actionsByNode = ArrayListMultimap.create();
  private final Set<String> fencedNodes = new HashSet<>();
  private long changedAtMillis;

  Availability(HistoryIndex history) {
    this.history = history;
  }

  void applyEntry(HistoryEntry entry) {
    if (entry.event() instanceof FaultStarted start && !start.action().equals("corrupt")) {
      liftFences(entry.timeMillis());
      start.nodes().forEach(node -> actionsByNode.put(node, start.action()));
      if (RESTARTS.contains(start.action())) {
        fencedNodes.addAll(start.nodes());
      }
    } else if (entry.event() instanceof FaultEnded end) {
      liftFences(entry.timeMillis());
      end.nodes().forEach(node -> actionsByNode.remove(node, end.action()));
    }
  }

  boolean isHealthy(String group) {
    List<String> replicas = history.getReplicas(group);
    List<String> running =
        replicas.stream().filter(node -> !actionsByNode.containsKey(node)).toList();
    return running.size() == replicas.size()
        || 2 * running.stream().filter(node -> !fencedNodes.contains(node)).count()
            > replicas.size();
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
        && 2 * listHealthyRegions().size() > history.getRegions().size()
        && streamFaultyKeyHolders().count() <= MAX_FAULTY_KEY_HOLDERS;
  }

  /** Returns whether too few key holders or regions run to unmask and witness a version. */
  boolean preventsVersions() {
    long downRegionCount =
        history.getRegions().stream()
            .map(history::getReplicas)
            .filter(
                replicas -> 2 * replicas.stream().filter(this::isDown).count() >= replicas.size())
            .count();
    return 2 * downRegionCount > history.getRegions().size()
        || streamFaultyKeyHolders().filter(this::isDown).count() > MAX_FAULTY_KEY_HOLDERS;
  }

  /**
   * An "isolate" proves nothing, since it is also recorded for a host that only the runner lost.
   */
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
