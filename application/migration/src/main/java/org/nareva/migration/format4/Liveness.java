package org.nareva.migration.format4;

import java.util.Map;
import java.util.Set;
import org.nareva.migration.format4.v1.ChildReport;

/**
 * A {@link FailureDetector}'s classification of a group's children.
 *
 * @param reports the latest report of each connected child
 * @param silentIds children that are awaited only if a region's 8 sites or the floor depend on them
 * @param absentIds the subset of {@code silentIds} that a region does not await even then
 */
public record Liveness(
    Map<String, ChildReport> reports, Set<String> silentIds, Set<String> absentIds) {

  /** Returns an empty report for a child that is not connected. */
  ChildReport getReport(String childId) {
    return reports.getOrDefault(childId, ChildReport.getDefaultInstance());
  }
}
