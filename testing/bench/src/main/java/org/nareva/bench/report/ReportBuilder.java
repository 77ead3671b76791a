package org.nareva.bench.report;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.checker.HistoryChecker;
import org.nareva.bench.checker.Violation;
import org.nareva.bench.cluster.Outages;
import org.nareva.bench.control.Measurements;
import org.nareva.bench.control.Measurements.Traffic;
import org.nareva.bench.control.ProcessUsage;
import org.nareva.bench.fault.FaultRecord;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.Workload;
import org.nareva.config.Role;

/** Computes the report from the history and the runner's own measurements. */
public final class ReportBuilder {
  private final Workload workload;

  private final Map<Long, RoundLog.Entry> entries;
  private final List<HistoryEntry> history;
  private final Participation participation;

  public ReportBuilder(Workload workload, RoundLog log, List<HistoryEntry> history) {
    this.workload = workload;

    this.history = history;
    entries = log.copyEntries();
    participation = new Participation(workload, history);
  }

  /** {@code runFailures} are the reasons, if any, for which the run did not complete. */
  public Report buildReport(
      Measurements measurements,
      Map<Role, Double> idleCores,
      List<FaultRecord> faults,
      List<Outages.Outage> outages,
      List<String> runFailures) {
    Map<Role, ProcessUsage> usage = measurements.usage();
    List<Report.Round> rounds = new ArrayList<>();
    entries.forEach((round, entry) -> rounds.add(describeRound(round, entry)));
    long eligibleCount = rounds.stream().mapToLong(Report.Round::eligible).sum();
    long includedCount = rounds.stream().mapToLong(Report.Round::included).sum();
    double includedFraction = eligibleCount == 0 ? 1 : (double) includedCount / eligibleCount;

    List<Report.FaultOutcome> outcomes = faults.stream().map(this::describeFault).toList();
    List<String> failures = new ArrayList<>(runFailures);
    outcomes.stream()
        .filter(fault -> !fault.fired())
        .map(
            fault ->
                "%s on %s in round %d never fired"
                    .formatted(fault.action(), fault.target(), fault.round()))
        .forEach(failures::add);
    failures.addAll(
        ExpectationCheck.listFailures(workload.expectations(), rounds, includedFraction, outcomes));
    if (entries.values().stream().anyMatch(entry -> entry.reads.hasWrongWeights())) {
      failures.add("a site read weights that do not have their record's hash");
    }
    List<Violation> violations = HistoryChecker.check(history);
    return new Report(
        workload.description(),
        failures.isEmpty() && violations.isEmpty(),
        rounds,
        includedFraction,
        mapByRole(usage, each -> each.cpuTime().toMillis() / 1e3),
        mapByRole(idleCores, cores -> Math.round(cores * 1e4) / 1e4),
        mapByRole(usage, each -> Math.round(each.peakResidentBytes() / 0x1p20)),
        computeBytesPerValue(measurements, Traffic::uploadedBytes),
        computeBytesPerValue(measurements, Traffic::downloadedBytes),
        HistoryChecker.computeMaxResentBytes(history),
        outcomes,
        outages,
        violations,
        failures);
  }

  private Report.Round describeRound(long round, RoundLog.Entry entry) {
    boolean isSaved = entry.version > 0;
    String outcome = isSaved ? "saved" : entry.endedNanos.isPresent() ? "refused" : "unfinished";
    return new Report.Round(
        round,
        outcome,
        isSaved ? entry.version : null,
        entry.refusal.isEmpty() ? null : entry.refusal,
        computeSeconds(
            OptionalLong.of(entry.openedNanos), isSaved ? entry.readNanos : entry.endedNanos),
        isSaved ? computeSeconds(entry.lastSealNanos, entry.endedNanos) : null,
        participation.countEligibleSites(round),
        participation.countIncludedSites(round),
        participation.getReceiptHolders(round).size(),
        participation.countWastedReleases(round),
        participation.listAbsentRegions(round),
        entry.epsilon,
        entry.auc,
        describeTimeline(entry),
        entry.reads.summarizeReads());
  }

  private static Map<String, Double> describeTimeline(RoundLog.Entry entry) {
    Map<String, OptionalLong> times = entry.timeline.listTimes();
    if (entry.version > 0) {
      times.put("saved", entry.endedNanos);
      times.put("read", entry.readNanos);
    }
    Map<String, Double> timeline = new LinkedHashMap<>();
    times.forEach(
        (step, nanos) -> {
          Double seconds = computeSeconds(OptionalLong.of(entry.openedNanos), nanos);
          if (seconds != null) {
            timeline.put(step, seconds);
          }
        });
    return timeline;
  }

  private Report.FaultOutcome describeFault(FaultRecord record) {
    Fault fault = record.getFault();
    RoundLog.Entry entry = entries.get((long) fault.round());
    Duration duration = fault.duration();
    Map<String, Object> when =
        switch (fault.trigger()) {
          case Fault.AfterOpening after -> Map.of("after_s", after.delay().toMillis() / 1e3);
          case Fault.Accepted accepted -> Map.of("accepted", accepted.count());
          case Fault.Uploading uploading -> Map.of("uploading", uploading.count());
          case Fault.AtPhase atPhase -> Map.of("phase", formatName(atPhase.phase()));
        };
    return new Report.FaultOutcome(
        fault.round(),
        when,
        formatName(fault.action()),
        fault.target().format(),
        duration == null ? null : duration.toMillis() / 1e3,
        record.getNodeIds(),
        record.wasApplied(),
        entry == null
            ? null
            : computeSeconds(OptionalLong.of(entry.openedNanos), record.getFiredNanos()),
        computeSeconds(record.getFiredNanos(), record.getRecoveredNanos()),
        record.getDetail());
  }

  /** Averages over every site and round with a receipt, from that opening to the next. */
  private @Nullable Double computeBytesPerValue(
      Measurements measurements, ToLongFunction<Traffic> counter) {
    var bytes = new LongSummaryStatistics();
    measurements
        .traffic()
        .forEach(
            (round, sites) ->
                participation.getReceiptHolders(round).stream()
                    .filter(sites::containsKey)
                    .map(sites::get)
                    .mapToLong(counter)
                    .forEach(bytes));
    return bytes.getCount() == 0 ? null : bytes.getAverage() / workload.dimension();
  }

  private static <T> Map<String, Double> mapByRole(
      Map<Role, T> usage, ToDoubleFunction<T> measure) {
    Map<String, Double> values = new TreeMap<>();
    usage.forEach(
        (role, each) -> values.put(formatName(role).replace("_", ""), measure.applyAsDouble(each)));
    return values;
  }

  private static @Nullable Double computeSeconds(OptionalLong startNanos, OptionalLong endNanos) {
    return startNanos.isPresent() && endNanos.isPresent()
        ? Math.round((endNanos.getAsLong() - startNanos.getAsLong()) / 1e6) / 1e3
        : null;
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
