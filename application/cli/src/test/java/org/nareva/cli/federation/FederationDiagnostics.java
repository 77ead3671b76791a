package org.nareva.cli.federation;

import com.google.common.collect.EvictingQueue;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.AggregatorNode;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.site.SiteEvent;

/** Describes a federation's nodes and their last unusual events, for the message of a timeout. */
final class FederationDiagnostics implements AutoCloseable {
  private static final int MAX_EVENT_COUNT = 12;
  private static final int MAX_LINE_LENGTH = 300;
  private static final Set<FederationDiagnostics> OPEN_INSTANCES = ConcurrentHashMap.newKeySet();

  private final Map<String, AutoCloseable> nodes;
  private final Queue<String> events = EvictingQueue.create(MAX_EVENT_COUNT);
  private String lastDescription = "";

  FederationDiagnostics(Map<String, AutoCloseable> nodes) {
    this.nodes = nodes;
    OPEN_INSTANCES.add(this);
  }

  static String describeOpenFederations() {
    return OPEN_INSTANCES.stream()
        .flatMap(FederationDiagnostics::listLines)
        .map(line -> line.replaceAll("\\s+", " "))
        .map(line -> "\n    " + line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH)))
        .collect(Collectors.joining());
  }

  synchronized void recordEvent(String nodeId, Object event) {
    boolean isUnusual =
        event instanceof AggregatorEvent.LeadershipChanged
            || event instanceof AggregatorEvent.SteppingDown
            || event instanceof AggregatorEvent.RoundRefused
            || event instanceof AggregatorEvent.RegionMoved
            || event instanceof AggregatorEvent.StepFailed
            || event instanceof SiteEvent.Declined
            || event instanceof SiteEvent.Refused
            || event instanceof SiteEvent.SpendInDoubt
            || event instanceof SiteEvent.TrainingFailed;
    // A retry or a further site's equal event would evict the cause.
    if (isUnusual && !event.toString().equals(lastDescription)) {
      lastDescription = event.toString();
      LocalTime time = LocalTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MILLIS);
      events.add(time + " " + nodeId + " " + lastDescription);
    }
  }

  @Override
  public void close() {
    OPEN_INSTANCES.remove(this);
  }

  private Stream<String> listLines() {
    Stream<String> replicas =
        new TreeMap<>(nodes)
            .values().stream()
                .filter(AggregatorNode.class::isInstance)
                .map(node -> describeReplica(((AggregatorNode) node).getStatus()));
    synchronized (this) {
      return Stream.concat(replicas, events.stream().toList().stream());
    }
  }

  private static String describeReplica(ReplicaStatus status) {
    var line = new StringJoiner("; ");
    line.add(
        "%s: leader=%b ready=%b term=%d round=%d %s children=%d checked_in=%d accepted=%d version=%d roster=%d"
            .formatted(
                status.getNodeId(),
                status.getLeader(),
                status.getReady(),
                status.getTerm(),
                status.getView().getRound(),
                status.getView().getPhase(),
                status.getConnectedChildren(),
                status.getCheckedInSites(),
                status.getAcceptedChildren(),
                status.getLatestVersion(),
                status.getRosterVersion()));
    Stream.concat(
            Stream.of(
                status.getPauseCause(),
                status.getFinishCause(),
                status.getDelayCause(),
                status.getRecoveryProgress()),
            status.getFailedStepsList().stream().map(step -> "cannot " + step))
        .filter(cause -> !cause.isEmpty())
        .forEach(line::add);
    return line.toString();
  }
}
