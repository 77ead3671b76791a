package org.nareva.aggregator.state;

import java.util.Map;
import java.util.Set;
import org.nareva.protocol.v1.ChildReport;

/**
 * A {@link FailureDetector}'s classification of a group's children.
 *
 * @param reports the latest report of each connected child
 * @param silentIds children that are awaited only while the floor may depend on them
 * @param absentIds the subset of {@code silentIds} that has been silent for 30 s
 */
public record Liveness(
    Map<String, ChildReport> reports, Set<String> silentIds, Set<String> absentIds) {
  /** Returns an empty report for a child that is not connected. */
  public ChildReport getReport(String childId) {
    return reports.getOrDefault(childId, ChildReport.getDefaultInstance());
  }
}
