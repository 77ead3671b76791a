package org.nareva.bench.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.nareva.bench.cluster.Cluster;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Target;

/** Tracks each group's leader from its events, and turns targets into node ids. Thread-safe. */
final class TargetResolver {
  private final Cluster cluster;
  private final SitePlan plan;
  private final Map<String, Long> termsByLeaderId = new HashMap<>();

  TargetResolver(Cluster cluster, SitePlan plan) {
    this.cluster = cluster;
    this.plan = plan;
  }

  synchronized void recordLeadership(NodeEvent event) {
    if (event.kind() == NodeEvent.Kind.LEADERSHIP_GAINED) {
      termsByLeaderId.put(event.node(), event.value());
      notifyAll();
    } else {
      termsByLeaderId.remove(event.node());
    }
  }

  /** A killed node reports no loss of leadership. */
  synchronized void recordKill(String nodeId) {
    termsByLeaderId.remove(nodeId);
  }

  /** Returns every node that {@code target} may turn out to be. */
  List<String> listCandidates(Target target) {
    return switch (target) {
      case Target.KeyHolder holder -> List.of(holder.formatId());
      case Target.Site site -> List.of(site.index().formatId());
      case Target.Sites sites -> List.copyOf(sites.ids());
      case Target.Replicas replicas -> cluster.listReplicaIds(replicas.getGroupId());
    };
  }

  /** Returns the other ends of a partition. */
  List<String> listPeers(Fault fault) {
    return fault.options().peers().stream().flatMap(peer -> listCandidates(peer).stream()).toList();
  }

  /**
   * Returns the nodes that {@code fault} acts on now. If it needs a leader and none is elected
   * within {@code timeout}, returns none.
   *
   * @param listActiveFaults returns the faults that a node is under
   * @param claimedIds nodes that faults on the same trigger will act on
   */
  List<String> resolveTarget(
      Fault fault,
      Function<String, List<Fault>> listActiveFaults,
      Set<String> claimedIds,
      Duration timeout)
      throws InterruptedException {
    List<String> candidates = new ArrayList<>(listCandidates(fault.target()));
    if (!(fault.target() instanceof Target.Replicas replicas)
        || replicas.selector() == Target.Selector.ALL) {
      return candidates;
    }
    Predicate<String> canLead =
        id -> listActiveFaults.apply(id).stream().noneMatch(Fault::forcesElection);
    if (replicas.selector() == Target.Selector.LEADER) {
      return awaitLeader(candidates, canLead, timeout).stream().toList();
    }
    awaitLeader(candidates, canLead, Duration.ZERO).ifPresent(candidates::remove);
    Collections.shuffle(
        candidates, plan.createRandom("follower", fault.round(), replicas.region().orElse(-1)));
    candidates.sort(
        Comparator.comparing(
            id -> !listActiveFaults.apply(id).isEmpty() || claimedIds.contains(id)));
    // A follower that lags has the backup that is hardest to restore.
    return List.of(
        fault.action() == Fault.Action.RESTORE ? candidates.getLast() : candidates.getFirst());
  }

  private synchronized Optional<String> awaitLeader(
      List<String> replicaIds, Predicate<String> canLead, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      Optional<String> leader =
          replicaIds.stream()
              .filter(id -> termsByLeaderId.containsKey(id) && canLead.test(id))
              .max(Comparator.comparingLong(id -> termsByLeaderId.getOrDefault(id, 0L)));
      if (leader.isPresent() || System.nanoTime() - deadlineNanos >= 0) {
        return leader;
      }
      TimeUnit.MILLISECONDS.timedWait(this, 50);
    }
  }
}
