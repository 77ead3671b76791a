package org.nareva.aggregator.state;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.nareva.aggregator.state.GrantPolicy.Decision;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundResult;

/**
 * Decides which sites of one round may have a grant, so that every paid upload ends before the
 * deadline. Rates are in bytes per second. Not thread-safe.
 *
 * <p>If all of the region's uploads fit at {@link #ASSUMED_RATE}, every site is admitted when it
 * asks. Otherwise the waiting sites send <i>probes</i> of random bytes, which cost no budget, and
 * are admitted in turn while the measured rate leaves time for them. See
 * journal/rounds/upload-admission.md.
 */
public final class AdmissionPolicy {
  /** The answer to a request that no {@link #update} has seen. */
  public static final Decision QUEUED = new Decision.Denied("the region has not admitted it yet");

  /** 8 Mbit/s. A lower value would make the sites of a large healthy region probe in each round. */
  static final double ASSUMED_RATE = 1e6;

  /** The admitted uploads may need this fraction of the remaining time, and the rate may halve. */
  private static final double TIME_FRACTION = 0.5;

  /** The same for sites whose own links are so slow that they need more. */
  private static final double MAX_TIME_FRACTION = 0.9;

  /**
   * Once sites have paid, giving up wastes their releases, so the rate may still rise this much.
   */
  private static final double RECOVERY_FACTOR = 1.5;

  /** The admitted sites for each running upload. The others replace those that finish. */
  private static final double LOOKAHEAD_FACTOR = 1.25;

  /** A site that has not reserved its release by then queues again. */
  private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration PROBE_DURATION = Duration.ofSeconds(3);
  private static final double PROBE_GROWTH_FACTOR = 1.25;
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(200);

  /**
   * What the leader knows beyond the replicated state.
   *
   * @param age the elapsed part of {@code deadline}
   * @param canGrant whether an admitted site would get its grant now
   * @param isDeadlineKnown whether the national leader, which can extend it, has just answered
   */
  public record Inputs(
      Round round,
      Liveness liveness,
      UploadMeter.Snapshot meter,
      Duration deadline,
      Duration age,
      BooleanSupplier canGrant,
      boolean isDeadlineKnown) {}

  /** The sites that the round still expects. */
  private static final class Demand {
    final List<String> waitingIds = new ArrayList<>();
    int durableCount;
    int admittedCount;
    int unadmittedCount;
    double admittedBytes;
  }

  private final long payloadSize;
  private final boolean mayAssumeRate;

  /** By site, the latest rounds in a row that did not list it. */
  private final Map<String, Integer> missedRoundCounts = new HashMap<>();

  private final Map<String, Long> queueIndices = new HashMap<>();
  private final Map<String, Long> admissionNanos = new HashMap<>();

  /** The sites whose admission has timed out. They yield to all others. */
  private final Set<String> timedOutIds = new HashSet<>();

  /** The sites that have waited for capacity. */
  private final Set<String> deferredIds = new HashSet<>();

  private long nextQueueIndex;
  private Set<String> probingIds = Set.of();
  private int probeNumber;
  private long probeStartNanos;
  private int probedCount;
  private double rate;
  private OptionalInt capacity = OptionalInt.empty();
  private boolean isClosed;
  private boolean isOverloaded;

  /**
   * @param recentRounds the region's results, oldest first
   * @param mayAssumeRate false after a round that {@link #isOverloaded}
   */
  public AdmissionPolicy(long payloadSize, List<RoundResult> recentRounds, boolean mayAssumeRate) {
    this.payloadSize = payloadSize;
    this.mayAssumeRate = mayAssumeRate;
    for (RoundResult result : recentRounds) {
      if (!result.hasRefusal()) {
        missedRoundCounts.keySet().retainAll(result.getRefusedChildrenMap().keySet());
        result
            .getRefusedChildrenMap()
            .keySet()
            .forEach(id -> missedRoundCounts.merge(id, 1, Integer::sum));
      }
    }
  }

  /** Admits the sites that fit, and selects those that probe. */
  public void update(Inputs inputs, PolicyClock clock) {
    Demand demand = listDemand(inputs, clock);
    UploadMeter.Snapshot meter = inputs.meter();
    Duration uploadTime = NationalTally.getLastGrantAge(inputs.deadline()).minus(inputs.age());
    double seconds = Math.max(0, uploadTime.toNanos() / 1e9);
    double totalBytes = demand.admittedBytes + (double) demand.unadmittedCount * payloadSize;
    boolean isMeasured =
        meter.window().seconds() >= 2
            && meter.window().activeCount() >= 0.75 * UploadMeter.MIN_UPLOAD_COUNT;
    boolean isSlow = isMeasured && meter.rate() < ASSUMED_RATE;
    boolean assumesRate = mayAssumeRate && !isSlow && totalBytes <= ASSUMED_RATE * seconds;
    rate = meter.rate();
    double maxBytes = assumesRate ? totalBytes : rate * computeTimeBudget(seconds, meter);
    boolean fitsAll = totalBytes <= maxBytes;
    isOverloaded |= isSlow && !fitsAll && seconds > 0;
    isClosed = seconds == 0 && inputs.isDeadlineKnown();

    boolean isPaid = GrantPolicy.hasGrants(inputs.round());
    int startedCount = demand.durableCount + demand.admittedCount;
    double spareBytes =
        rate * seconds * (isPaid ? RECOVERY_FACTOR : MAX_TIME_FRACTION) - demand.admittedBytes;
    int fittingCount =
        startedCount + Math.clamp((long) (spareBytes / payloadSize), 0, demand.unadmittedCount);
    // Too few sites cannot measure the capacity, and a new leader must not stop a paid round.
    boolean isCapacityKnown =
        isPaid ? meter.peakRate() > 0 : demand.waitingIds.size() >= Roster.MIN_REGION_SITES;
    capacity = !fitsAll && isCapacityKnown ? OptionalInt.of(fittingCount) : OptionalInt.empty();

    boolean canGrant = !demand.waitingIds.isEmpty() && inputs.canGrant().getAsBoolean();
    if (canGrant && (fitsAll || capacity.orElse(0) >= Roster.MIN_REGION_SITES)) {
      // The last sites upload together, or a straggler or a dropout among them would end alone.
      boolean isLastWave =
          demand.admittedCount + demand.unadmittedCount <= UploadMeter.MAX_UPLOAD_COUNT;
      int maxCount = isLastWave ? UploadMeter.MAX_UPLOAD_COUNT : UploadMeter.STEADY_UPLOAD_COUNT;
      int uploadLimit =
          fitsAll && !isMeasured
              ? UploadMeter.STEADY_UPLOAD_COUNT
              : Math.min(maxCount, meter.uploadLimit());
      admitSites(demand, LOOKAHEAD_FACTOR * uploadLimit, maxBytes, clock);
    }
    // Close to the deadline nothing fits, whatever has delayed the grants.
    boolean lacksCapacity =
        capacity.isPresent() && uploadTime.compareTo(inputs.deadline().dividedBy(4)) > 0;
    if (canGrant || lacksCapacity) {
      deferredIds.addAll(demand.waitingIds);
    }
    probingIds = fitsAll || seconds == 0 ? Set.of() : selectProbes(demand, inputs, clock);
    if (!demand.waitingIds.isEmpty()) {
      var _ = clock.hasElapsed(clock.getNowNanos(), UPDATE_INTERVAL);
    }
  }

  /**
   * Returns {@code decision} for an admitted site, and a denial for any other.
   *
   * @throws RefusedException if the site has waited for capacity until the last grant's time
   */
  public Decision restrictDecision(String siteId, Decision decision) {
    if (isAdmitted(siteId)) {
      return decision;
    }
    if (!deferredIds.contains(siteId)) {
      return decision instanceof Decision.Denied ? decision : QUEUED;
    }
    if (isClosed) {
      throw new RefusedException(
          Reason.REGION_OVERLOADED,
          "the region could not store all uploads before the deadline, so the site paid nothing; "
              + describeRate());
    }
    return new Decision.Denied(
        decision instanceof Decision.Denied(String cause)
            ? cause + "; " + describeRate()
            : "the site waits for upload capacity; " + describeRate());
  }

  /** Returns whether the region has been too slow for its sites, and below the assumed rate. */
  public boolean isOverloaded() {
    return isOverloaded;
  }

  /** Returns how many sites can deliver before the deadline, unless that is all or unknown. */
  public OptionalInt getCapacity() {
    return capacity;
  }

  /** Returns the number of the current series of probes, or 0 if the site is not in it. */
  public int getProbeNumber(String siteId) {
    return probingIds.contains(siteId) ? probeNumber : 0;
  }

  private boolean isAdmitted(String siteId) {
    return admissionNanos.containsKey(siteId);
  }

  private String describeRate() {
    return "the region's upload rate is " + Math.round(rate * 8e-3) + " kbit/s";
  }

  private Demand listDemand(Inputs inputs, PolicyClock clock) {
    var demand = new Demand();
    Round round = inputs.round();
    for (Child site : round.getChildrenList()) {
      String id = site.getId();
      long remainingBytes = inputs.meter().remainingBytes().getOrDefault(id, payloadSize);
      boolean isRequesting =
          !site.hasOffer()
              && inputs.liveness().getReport(id).getGrantRequest().getRound() == round.getNumber();
      Long admittedAtNanos = admissionNanos.get(id);
      if (admittedAtNanos != null
          && !site.hasOffer()
          && clock.hasElapsed(admittedAtNanos, ADMISSION_TIMEOUT)) {
        admissionNanos.remove(id);
        timedOutIds.add(id);
      }
      if (site.getAccepted() || (remainingBytes == 0 && !site.hasRefusal())) {
        demand.durableCount++;
        continue;
      }
      if (site.hasRefusal() || inputs.liveness().silentIds().contains(id)) {
        continue;
      }
      if (site.hasOffer() || isAdmitted(id) || (site.getGranteeId() != 0 && !isRequesting)) {
        demand.admittedCount++;
        demand.admittedBytes += (double) remainingBytes;
      } else {
        demand.unadmittedCount++;
        if (isRequesting) {
          queueIndices.computeIfAbsent(id, _ -> nextQueueIndex++);
          demand.waitingIds.add(id);
        }
      }
    }
    demand.waitingIds.sort(
        Comparator.<String, Boolean>comparing(timedOutIds::contains)
            .thenComparingInt(
                id -> timedOutIds.contains(id) ? 0 : -missedRoundCounts.getOrDefault(id, 0))
            .thenComparingLong(id -> queueIndices.getOrDefault(id, 0L)));
    return demand;
  }

  /** Returns the time that the admitted uploads may need at the measured rate. */
  private double computeTimeBudget(double seconds, UploadMeter.Snapshot meter) {
    double minUploadSeconds = payloadSize / meter.maxUploadRate();
    return Math.clamp(2 * minUploadSeconds, TIME_FRACTION * seconds, MAX_TIME_FRACTION * seconds);
  }

  private void admitSites(Demand demand, double maxCount, double maxBytes, PolicyClock clock) {
    int count = 0;
    while (count < demand.waitingIds.size()
        && demand.admittedCount < maxCount
        && demand.admittedBytes + payloadSize <= maxBytes) {
      String id = demand.waitingIds.get(count++);
      queueIndices.remove(id);
      admissionNanos.put(id, clock.getNowNanos());
      demand.admittedCount++;
      demand.admittedBytes += (double) payloadSize;
    }
    demand.waitingIds.subList(0, count).clear();
  }

  /** Probes take bandwidth from paid uploads, so they only try a concurrency that is unmeasured. */
  private Set<String> selectProbes(Demand demand, Inputs inputs, PolicyClock clock) {
    UploadMeter.Snapshot meter = inputs.meter();
    // A few uploads may be slow because of their own links.
    double busySeconds =
        demand.admittedCount < UploadMeter.MIN_UPLOAD_COUNT ? 0 : demand.admittedBytes / rate;
    double spareSeconds = inputs.deadline().minus(inputs.age()).toNanos() / 1e9 - busySeconds;
    if (demand.waitingIds.isEmpty()
        || (demand.admittedCount > 0 && spareSeconds < 3 * PROBE_DURATION.toSeconds())) {
      return Set.of();
    }
    int uploadCount =
        Math.min(meter.uploadLimit(), demand.admittedCount + demand.waitingIds.size());
    // The interval doubles, so that one failed series does not delay the round by minutes.
    Duration retryInterval =
        Comparators.max(
            PROBE_DURATION.multipliedBy(2),
            Comparators.min(inputs.age().dividedBy(2), inputs.deadline().dividedBy(16)));
    boolean isOutdated =
        (demand.admittedCount == 0 || rate < meter.peakRate() / 2)
            && demand.admittedCount < UploadMeter.MIN_UPLOAD_COUNT
            && spareSeconds >= 3 * PROBE_DURATION.toSeconds()
            && clock.hasElapsed(probeStartNanos, retryInterval);
    if (uploadCount >= PROBE_GROWTH_FACTOR * probedCount || isOutdated) {
      probedCount = uploadCount;
      probeStartNanos = clock.getNowNanos();
      probeNumber++;
    }
    // A probe that waits for the disk cannot be cancelled.
    int probeCount = uploadCount - demand.admittedCount - meter.queuedProbeCount();
    return clock.hasElapsed(probeStartNanos, PROBE_DURATION)
        ? Set.of()
        : Set.copyOf(demand.waitingIds.subList(0, Math.max(0, probeCount)));
  }
}
