package org.nareva.bench.checker;

import java.util.List;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent.ObserverFailed;

/** Checks promises P1 to P9. The entries may come from several machines, in any order. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /** Returns the violations in order of promise, at most 100 for each rule. */
  public static List<Violation> check(List<HistoryEntry> history) {
    var index = new HistoryIndex(history);
    var findings = new Findings();
    new DurabilityCheck(index, findings).run();
    new CheckpointCheck(index, findings).run();
    new AggregateCheck(index, findings).run();
    new MaskingCheck(index, findings).run();
    new ManifestCheck(index, findings).run();
    new LedgerCheck(index, findings).run();
    new ReadCheck(index, findings).run();
    new FailoverCheck(index, findings).run();
    new ConfinementCheck(index, findings).run();
    new ProgressCheck(index, findings).run();
    new ChargeCheck(index, findings).run();
    new FutilityCheck(index, findings).run();
    for (ObserverFailed failure : index.getEvents(ObserverFailed.class)) {
      findings.add(Rule.INCOMPLETE_HISTORY, "%s: %s", failure.observer(), failure.cause());
    }
    return findings.getViolations();
  }

  /** Returns the most bytes that any site sent again after one interruption of an upload. */
  public static long computeMaxResentBytes(List<HistoryEntry> history) {
    return new HistoryIndex(history)
        .getContributions().stream()
            .mapToLong(FailoverCheck::computeMaxResentBytes)
            .max()
            .orElse(0);
  }
}
