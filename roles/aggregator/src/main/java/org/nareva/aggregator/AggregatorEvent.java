package org.nareva.aggregator;

import java.util.List;
import java.util.Set;
import org.nareva.aggregator.health.LeaderStep;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundTiming;
import org.nareva.protocol.v1.Version;

/**
 * What an aggregator replica reports to logs, metrics and other listeners.
 *
 * <p>Events are delivered synchronously, from several threads, and the step that follows an event
 * waits for the listener. Except for {@link Committed} and {@link LeadershipChanged}, only the
 * leader emits them, so a step that coincides with a failover may be reported once or not at all.
 */
public sealed interface AggregatorEvent {
  /** This replica gained or lost the leadership of its group. */
  record LeadershipChanged(boolean leader, long term) implements AggregatorEvent {}

  /** This leader transfers the leadership to a peer that does {@code step} much better. */
  record SteppingDown(String betterPeerId, LeaderStep step) implements AggregatorEvent {}

  /** This replica applied a committed command. A new leader commits one at once. */
  record Committed(long round, String command, boolean leader) implements AggregatorEvent {}

  record RoundOpened(long round) implements AggregatorEvent {}

  record SpecCommitted(long round, int floor, int sigma, int modulus) implements AggregatorEvent {}

  /** A chunk was stored. {@code offset} equals {@code size} after the last one. */
  record UploadProgressed(long round, String childId, long offset, long size)
      implements AggregatorEvent {}

  /** An acceptance was committed; no receipt for it or for a later child has been sent. */
  record ChildAccepted(long round, String childId, int acceptedCount) implements AggregatorEvent {}

  record ChildRefused(long round, String childId, Refusal refusal) implements AggregatorEvent {}

  /** The list was committed: a region's seal, or the national manifest. */
  record Sealed(long round, int childCount, int siteCount) implements AggregatorEvent {}

  /** The national tier holds 5 approvals and is about to request the share sums. */
  record Unmasking(long round) implements AggregatorEvent {}

  /**
   * This region has added another file to its queued summary, and holds the sum of these regions.
   */
  record SummariesCombined(long round, List<String> regionIds) implements AggregatorEvent {}

  /** The national tier gave this region a receipt for its summary. */
  record SummaryDelivered(long round) implements AggregatorEvent {}

  record VersionSaved(long round, long version, int siteCount) implements AggregatorEvent {}

  /** This group's part of the round has ended. */
  record RoundTimed(long round, RoundTiming timing) implements AggregatorEvent {}

  /** This group refused the round. */
  record RoundRefused(long round, Refusal refusal) implements AggregatorEvent {}

  record SiteBarred(long round, String siteId) implements AggregatorEvent {}

  record SiteSuspended(long round, String siteId, long lastRound) implements AggregatorEvent {}

  /** A key holder reports that it cannot open shares. Either it or those sites are faulty. */
  record SharesUnopenable(long round, String holderId, Set<String> siteIds)
      implements AggregatorEvent {}

  /** No round will open until an operator resumes training. */
  record Paused(String cause) implements AggregatorEvent {}

  /** Rounds open less often, because sites have repeatedly paid without a result. */
  record OpeningsDelayed(String cause) implements AggregatorEvent {}

  /** The national tier assigned a region to the group {@code groupId}, which may be its own. */
  record RegionMoved(long round, String regionId, String groupId, long assignmentNumber)
      implements AggregatorEvent {}

  /** An event of a region that this group serves as a standby. */
  record Adopted(String regionId, AggregatorEvent event) implements AggregatorEvent {}

  /** A step failed and will be retried. */
  record StepFailed(String step, Throwable cause) implements AggregatorEvent {}

  /** An operator's version was saved after {@code round}. */
  record ModelPublished(long round, Version version) implements AggregatorEvent {}
}
