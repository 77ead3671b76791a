package org.nareva.aggregator.health;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.nareva.aggregator.health.RoundLoad.Stage;

/**
 * Decides from simultaneous {@link CpuReport}s which replicas are slow, and whether the leadership
 * moves. One instance serves one {@link CpuSchedule.Check}. Pure; not thread-safe.
 */
final class CpuComparison {
  /** The first sample only raises a suspicion: an idle cgroup has an unused quota to spend. */
  private static final int CONFIRMING_SAMPLE_COUNT = 3;

  private static final double MIN_RATIO = 2.25;

  /** A healthy leader's traffic can take over half of its host's CPU time outside its process. */
  private static final double MIN_UPLOADING_RATIO = 2.75;

  /** Replicas that all wait for cores differ by chance. */
  private static final double MIN_CONTENDED_RATIO = 4;

  /** The fraction of the required ratio that each single sample must reach. */
  private static final double SUSPICION_FACTOR = 0.75;

  /** The sites' links take at least this long for the uploads, whatever the leader's speed. */
  private static final double MIN_UPLOAD_SECONDS = 2;

  private static final double TRANSFER_SECONDS = 1;

  /** The part of its capacity that a successor keeps under the load that the leader has now. */
  private static final double SUCCESSOR_SHARE = 0.6;

  /** A leader whose uploads use less of its capacity is waiting for its links or its sites. */
  private static final double MIN_UTILIZATION = 0.125;

  private final CpuSchedule.Check check;
  private final String leaderId;
  private final Set<String> previousSlowIds;
  private final List<Map<String, CpuReport>> samples = new ArrayList<>();

  CpuComparison(CpuSchedule.Check check, String leaderId, Set<String> previousSlowIds) {
    this.check = check;
    this.leaderId = leaderId;
    this.previousSlowIds = previousSlowIds;
  }

  /** {@code reports} has the leader's, and those of the peers that have answered. */
  void recordSample(Map<String, CpuReport> reports) {
    samples.add(Map.copyOf(reports));
  }

  /** Sampling ends early once the samples cannot change what is known. */
  boolean needsSample() {
    if (samples.isEmpty()) {
      return true;
    }
    return samples.size() <= CONFIRMING_SAMPLE_COUNT
        && samples.getLast().keySet().stream()
            .anyMatch(
                id ->
                    previousSlowIds.contains(id)
                        ? id.equals(leaderId) || (canClear() && !isSuspect(id, samples))
                        : isSuspect(id, samples));
  }

  boolean isLeaderSuspect() {
    return isSuspect(leaderId, samples);
  }

  /** A replica stays slow until it has been measured, and is no suspect in any sample. */
  Set<String> findSlowIds() {
    if (!isComplete()) {
      return previousSlowIds;
    }
    Set<String> ids = listMeasuredIds();
    Set<String> slowIds = new HashSet<>(previousSlowIds);
    for (String id : ids) {
      if (listRivals(id, ids).anyMatch(other -> isMuchFaster(other, id, 1))) {
        slowIds.add(id);
      } else if (canClear()
          && getConfirmingSamples().stream().noneMatch(each -> isSuspect(id, List.of(each)))) {
        slowIds.remove(id);
      }
    }
    return slowIds;
  }

  /** Returns those of {@code peerIds} that would finish the uploads sooner, slow ones last. */
  List<String> findSuccessors(List<String> peerIds) {
    if (!isComplete()) {
      return List.of();
    }
    boolean isUploading = check.stage() == Stage.UPLOADING;
    double ownCapacity = getMeanCapacity(leaderId);
    if (isUploading && check.uploadRate() < MIN_UTILIZATION * ownCapacity) {
      return List.of();
    }
    double loadFactor = isUploading ? computeLoadFactor() : 1;
    Set<String> measuredIds = listMeasuredIds();
    Set<String> slowIds = findSlowIds();
    return peerIds.stream()
        .filter(id -> measuredIds.contains(id) && !getLastReport(id).hasSlowLink())
        .filter(id -> isMuchFaster(id, leaderId, loadFactor))
        .filter(id -> isWorthTransfer(ownCapacity, loadFactor * getMeanCapacity(id)))
        .sorted(Comparator.comparing(slowIds::contains))
        .toList();
  }

  /** Requires a complete comparison in which {@code id} has answered throughout. */
  double getMeanCapacity(String id) {
    return getConfirmingSamples().stream()
        .mapToDouble(sample -> getReport(sample, id).capacity())
        .average()
        .orElseThrow();
  }

  private boolean isWorthTransfer(double ownCapacity, double peerCapacity) {
    double share = check.stage() == Stage.UPLOADING ? SUCCESSOR_SHARE : 1;
    // A successor verifies and adds what has arrived, which is about half of the work.
    double peerSeconds =
        (check.remainingSize() + check.receivedSize() / 2.0) / (share * peerCapacity);
    return check.remainingSize() / ownCapacity
        > TRANSFER_SECONDS + Math.max(MIN_UPLOAD_SECONDS, peerSeconds);
  }

  /**
   * A leader's load can take CPU time outside its process, as in a tunnel or a proxy. If a former
   * leader has recovered without that load, then any successor is expected to lose as much.
   */
  private double computeLoadFactor() {
    return listMeasuredIds().stream()
        .filter(id -> !id.equals(leaderId))
        .mapToDouble(id -> getLastReport(id).capacityAsLeader() / getMeanCapacity(id))
        .reduce(1, Math::min);
  }

  private boolean isMuchFaster(String id, String otherId, double loadFactor) {
    List<Map<String, CpuReport>> confirming = getConfirmingSamples();
    double ratio =
        confirming.stream()
                .mapToDouble(sample -> getRequiredRatio(getReport(sample, id), otherId))
                .sorted()
                .toArray()[CONFIRMING_SAMPLE_COUNT / 2]
            / loadFactor;
    return getMeanCapacity(id) >= ratio * getMeanCapacity(otherId)
        && confirming.stream()
            .allMatch(
                sample ->
                    getReport(sample, id).capacity()
                        >= SUSPICION_FACTOR * ratio * getReport(sample, otherId).capacity());
  }

  /**
   * Returns whether each of {@code reports} has a replica that may be much faster than {@code id}.
   */
  private boolean isSuspect(String id, List<Map<String, CpuReport>> reports) {
    return reports.stream()
        .allMatch(
            sample ->
                sample.containsKey(id)
                    && listRivals(id, sample.keySet())
                        .anyMatch(other -> mayBeMuchFaster(sample, other, id)));
  }

  /**
   * Where processes compete for cores, a leader's many threads get a larger share. So only another
   * follower shows that a follower has become slow.
   */
  private Stream<String> listRivals(String id, Set<String> ids) {
    return ids.stream().filter(other -> !other.equals(leaderId) || previousSlowIds.contains(id));
  }

  private boolean mayBeMuchFaster(Map<String, CpuReport> sample, String id, String otherId) {
    CpuReport report = getReport(sample, id);
    return report.capacity()
        >= SUSPICION_FACTOR
            * getRequiredRatio(report, otherId)
            * getReport(sample, otherId).capacity();
  }

  private double getRequiredRatio(CpuReport faster, String slowerId) {
    if (faster.isContended()) {
      return MIN_CONTENDED_RATIO;
    }
    boolean isLoaded = check.stage() == Stage.UPLOADING && slowerId.equals(leaderId);
    return isLoaded ? MIN_UPLOADING_RATIO : MIN_RATIO;
  }

  /** During uploads, a slow follower can look as fast as the loaded leader. */
  private boolean canClear() {
    return check.stage() != Stage.UPLOADING;
  }

  private boolean isComplete() {
    return samples.size() > CONFIRMING_SAMPLE_COUNT;
  }

  private List<Map<String, CpuReport>> getConfirmingSamples() {
    return samples.subList(1, samples.size());
  }

  private Set<String> listMeasuredIds() {
    Set<String> ids = new HashSet<>(samples.getLast().keySet());
    getConfirmingSamples().forEach(sample -> ids.retainAll(sample.keySet()));
    return ids;
  }

  private CpuReport getLastReport(String id) {
    return getReport(samples.getLast(), id);
  }

  private static CpuReport getReport(Map<String, CpuReport> sample, String id) {
    return Objects.requireNonNull(sample.get(id));
  }
}
