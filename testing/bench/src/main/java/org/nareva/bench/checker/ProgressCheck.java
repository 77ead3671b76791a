package org.nareva.bench.checker;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent.LatestRead;
import org.nareva.bench.history.HistoryEvent.RoundEnded;
import org.nareva.bench.history.HistoryEvent.TrainingStarted;
import org.nareva.bench.history.HistoryEvent.TrainingStopped;

/** P8: while enough members are healthy, new versions are served and the latest can be read. */
final class ProgressCheck {
  /** The stated wait for regions after a national restart, and the longest one between openings. */
  private static final long STATED_WAIT_MILLIS = 30_000;

  private static final int REFUSALS_BEFORE_BACKOFF = 3;

  private final HistoryIndex history;
  private final Findings findings;
  private final Availability availability;
  private final Availability availabilityIgnoringSlowness;
  private final Map<Rule, Long> waitStartMillis = new EnumMap<>(Rule.class);
  private long previousMillis;
  private long endedRound;
  private long savedRound;
  private long savedVersion;
  private long readVersion;

  ProgressCheck(HistoryIndex history, Findings findings) {
    this.history = history;
    this.findings = findings;
    availability = new Availability(history);
    availabilityIgnoringSlowness = Availability.createIgnoringSlowness(history);
  }

  void run() {
    TrainingStarted plan = null;
    for (HistoryEntry entry : history.getRunnerEntries()) {
      long now = entry.timeMillis();
      if (plan != null) {
        // The conditions have not changed since the previous entry.
        checkWait(Rule.LATEST_UNAVAILABLE, Availability::hasHealthyServers, plan, now);
        checkProgress(plan, now);
      }
      previousMillis = now;
      availability.applyEntry(entry);
      availabilityIgnoringSlowness.applyEntry(entry);
      switch (entry.event()) {
        case TrainingStarted start -> {
          plan = start;
          waitStartMillis.putAll(Map.of(Rule.LATEST_UNAVAILABLE, now, Rule.NO_PROGRESS, now));
        }
        case TrainingStopped _ -> plan = null;
        case RoundEnded end -> {
          endedRound = Math.max(endedRound, end.round());
          if (end.version() > 0 && end.round() > savedRound) {
            savedRound = end.round();
            savedVersion = end.version();
          }
        }
        case LatestRead read -> {
          waitStartMillis.put(Rule.LATEST_UNAVAILABLE, now);
          if (read.version() > readVersion) {
            readVersion = read.version();
            waitStartMillis.put(Rule.NO_PROGRESS, now);
          }
        }
        default -> {}
      }
    }
  }

  private void checkProgress(TrainingStarted plan, long nowMillis) {
    checkWait(
        Rule.NO_PROGRESS,
        members -> members.hasHealthyServers() && isVersionDue(members, plan),
        plan,
        nowMillis);
  }

  /** An outage restarts the wait. The time in which needed members are only slow is left out. */
  private void checkWait(
      Rule rule, Predicate<Availability> condition, TrainingStarted plan, long nowMillis) {
    boolean isDue = condition.test(availability);
    if (!isDue && condition.test(availabilityIgnoringSlowness)) {
      waitStartMillis.merge(rule, nowMillis - previousMillis, Long::sum);
      return;
    }
    long limitMillis =
        2 * plan.periodMillis() + plan.deadlineMillis() + plan.graceMillis() + STATED_WAIT_MILLIS;
    if (endedRound - savedRound >= REFUSALS_BEFORE_BACKOFF) {
      limitMillis += Math.max(4 * plan.periodMillis(), STATED_WAIT_MILLIS);
    }
    long waitMillis = nowMillis - waitStartMillis.getOrDefault(rule, nowMillis);
    if (isDue && waitMillis <= limitMillis) {
      return;
    }
    if (isDue) {
      findings.add(
          rule,
          "after version %d and round %d, enough members were healthy for %d ms; the limit is %d",
          readVersion,
          endedRound,
          waitMillis,
          limitMillis);
    }
    waitStartMillis.put(rule, nowMillis);
  }

  /** Returns whether a saved version is unread, or the next round can reach its floor. */
  private boolean isVersionDue(Availability members, TrainingStarted plan) {
    if (savedVersion > readVersion || endedRound >= plan.willingSites().size()) {
      return savedVersion > readVersion;
    }
    long willingCount = 0;
    long siteCount = 0;
    for (String region : members.listServedRegions()) {
      long count =
          plan.willingSites().get((int) endedRound).getOrDefault(region, 0)
              - members.countFaultySites(region);
      willingCount += count < HistoryIndex.MIN_SITES_IN_SUM ? 0 : count;
      siteCount += history.getSites(region).size();
    }
    return willingCount > 0
        && willingCount >= Math.max(plan.minSites(), plan.floorFraction() * siteCount);
  }
}
