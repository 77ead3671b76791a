package org.nareva.bench.checker;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nareva.bench.history.HistoryEvent.LinksChanged;

/** What a national majority can reach at most while {@code cuts} are in force. Immutable. */
final class Reachability {
  private static final int KEY_HOLDER_COUNT = 7;
  private static final int KEY_THRESHOLD = 5;

  private final HistoryIndex history;
  private final List<LinksChanged> cuts;
  private final Set<String> downNodes = new HashSet<>();
  private final Set<String> servedRegions;

  Reachability(HistoryIndex history, List<LinksChanged> cuts) {
    this.history = history;
    this.cuts = List.copyOf(cuts);
    cuts.stream()
        .filter(cut -> cut.peers().isEmpty())
        .forEach(cut -> downNodes.addAll(cut.nodes()));
    servedRegions =
        history.getRegions().stream()
            .filter(
                region ->
                    Stream.concat(Stream.of(region), history.getStandbys(region).stream())
                        .flatMap(group -> listQuorum(group).stream())
                        .anyMatch(this::isReachable))
            .collect(Collectors.toSet());
  }

  /** Returns the regions whose own group, or one of whose standbys, is reachable. */
  Set<String> getServedRegions() {
    return servedRegions;
  }

  boolean hasKeyHolders() {
    return IntStream.range(0, KEY_HOLDER_COUNT)
            .filter(index -> isReachable("keyholder-" + index))
            .count()
        >= KEY_THRESHOLD;
  }

  /** Returns the group's running replicas if they are a majority, and otherwise none. */
  private List<String> listQuorum(String group) {
    List<String> replicas = history.getReplicas(group);
    List<String> running = replicas.stream().filter(node -> !downNodes.contains(node)).toList();
    return 2 * running.size() > replicas.size() ? running : List.of();
  }

  private boolean isReachable(String node) {
    return !downNodes.contains(node)
        && listQuorum(HistoryIndex.NATIONAL_GROUP).stream()
            .anyMatch(replica -> !isCut(node, replica) && !isCut(replica, node));
  }

  private boolean isCut(String node, String peer) {
    return cuts.stream().anyMatch(cut -> cut.nodes().contains(node) && cut.peers().contains(peer));
  }
}
