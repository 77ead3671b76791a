package org.nareva.monitoring;

import com.google.common.base.CharMatcher;
import java.util.function.Consumer;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.keyholder.KeyHolderEvent;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Refusal;
import org.nareva.site.SiteEvent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Listeners that log a node's events to the logger {@code org.nareva.node.<id>}. No line holds a
 * release, a key or a share.
 */
public final class EventLogs {
  static final String NODE_LOGGER_PREFIX = "org.nareva.node.";

  private EventLogs() {}

  public static Consumer<AggregatorEvent> createAggregatorListener(String nodeId) {
    Logger log = getLogger(nodeId);
    return event -> JsonLogger.runWithEvent(event, () -> logEvent(log, event));
  }

  public static Consumer<SiteEvent> createSiteListener(String nodeId) {
    Logger log = getLogger(nodeId);
    return event -> JsonLogger.runWithEvent(event, () -> logEvent(log, event));
  }

  public static Consumer<KeyHolderEvent> createKeyHolderListener(String nodeId) {
    Logger log = getLogger(nodeId);
    return event -> JsonLogger.runWithEvent(event, () -> logEvent(log, event));
  }

  public static Logger getLogger(String nodeId) {
    return LoggerFactory.getLogger(NODE_LOGGER_PREFIX + nodeId);
  }

  private static void logEvent(Logger log, AggregatorEvent event) {
    switch (event) {
      case AggregatorEvent.LeadershipChanged e ->
          log.info("{} in term {}", e.leader() ? "leader" : "not leader", e.term());
      case AggregatorEvent.SteppingDown e ->
          log.warn(
              "stepping down for {}, which is better able to {}",
              e.betterPeerId(),
              e.step().description);
      case AggregatorEvent.RoundOpened e -> log.info("round {}: opened", e.round());
      case AggregatorEvent.SpecCommitted e ->
          log.info(
              "round {}: spec has floor {}, sigma {}, modulus {}",
              e.round(),
              e.floor(),
              e.sigma(),
              e.modulus());
      case AggregatorEvent.ChildAccepted e ->
          log.info("round {}: accepted {} ({} so far)", e.round(), e.childId(), e.acceptedCount());
      case AggregatorEvent.ChildRefused e ->
          log.warn("round {}: left out {}: {}", e.round(), e.childId(), formatRefusal(e.refusal()));
      case AggregatorEvent.Sealed e ->
          log.info("round {}: sealed with {} sites", e.round(), e.siteCount());
      case AggregatorEvent.Unmasking e -> log.info("round {}: unmasking", e.round());
      case AggregatorEvent.SummariesCombined e ->
          log.info("round {}: added the summaries of {}", e.round(), e.regionIds());
      case AggregatorEvent.SummaryDelivered e -> log.info("round {}: summary delivered", e.round());
      case AggregatorEvent.VersionSaved e ->
          log.info(
              "round {}: saved version {} with {} sites", e.round(), e.version(), e.siteCount());
      case AggregatorEvent.ModelPublished e ->
          log.info(
              "saved version {}: {} by {}",
              e.version().getNumber(),
              e.version().getOrigin(),
              e.version().getOperatorId());
      case AggregatorEvent.RoundRefused e ->
          log.warn("round {}: refused: {}", e.round(), formatRefusal(e.refusal()));
      case AggregatorEvent.SiteBarred e ->
          log.warn("round {}: barred {} until it is readmitted", e.round(), e.siteId());
      case AggregatorEvent.SiteSuspended e ->
          log.warn("round {}: suspended {} through round {}", e.round(), e.siteId(), e.lastRound());
      case AggregatorEvent.SharesUnopenable e ->
          log.warn(
              "round {}: {} reports unopenable shares of {}", e.round(), e.holderId(), e.siteIds());
      case AggregatorEvent.OpeningsDelayed e ->
          log.error("the next round is delayed: {}", e.cause());
      case AggregatorEvent.RegionMoved e ->
          log.warn(
              "round {}: region {} is now served by group {}",
              e.round(),
              e.regionId(),
              e.groupId());
      case AggregatorEvent.Adopted e ->
          JsonLogger.runWithEvent(
              e.event(),
              () ->
                  logEvent(LoggerFactory.getLogger(log.getName() + "/" + e.regionId()), e.event()));
      case AggregatorEvent.Paused e -> log.warn("training paused: {}", toSingleLine(e.cause()));
      case AggregatorEvent.StepFailed e -> {
        log.warn("{} failed and will be retried: {}", e.step(), formatCause(e.cause()));
        log.debug("stack trace", e.cause());
      }
      default -> log.debug("{}", event);
    }
  }

  private static void logEvent(Logger log, SiteEvent event) {
    long round = event.round();
    switch (event) {
      case SiteEvent.Declined e ->
          log.warn("round {}: declined: {}", round, formatRefusal(e.refusal()));
      case SiteEvent.SpendInDoubt e ->
          log.error(
              "the spend in {} is in doubt, so the site declines every round; run 'nareva ledger'",
              e.doubt().describeRounds());
      case SiteEvent.TotalAdopted e ->
          log.warn(
              "round {}: ledger was behind; adopted a total of {}e-12 rho", round, e.totalSpent());
      case SiteEvent.TrainingFailed e ->
          log.error(
              "round {}: training failed, so the release is noise alone: {}",
              round,
              formatCause(e.cause()));
      case SiteEvent.ReleaseDamaged e -> log.error("{}", e.cause().getMessage());
      case SiteEvent.Recorded _ -> log.info("round {}: spend recorded", round);
      case SiteEvent.Delivered _ -> log.info("round {}: release delivered", round);
      case SiteEvent.Refused e ->
          log.warn("round {}: refused: {}", round, formatRefusal(e.refusal()));
      // Only the type is logged, because the fields of such an event may be secret.
      default -> log.debug("round {}: {}", round, event.getClass().getSimpleName());
    }
  }

  private static void logEvent(Logger log, KeyHolderEvent event) {
    switch (event) {
      case KeyHolderEvent.RoundKeyIssued e -> log.info("round {}: key issued", e.round());
      case KeyHolderEvent.SharesDelivered e ->
          log.info(
              "received shares of {} sites; unopenable: {}", e.siteCount(), e.unopenableSiteIds());
      case KeyHolderEvent.ManifestApproved e ->
          log.info("approved manifest {}", Hashes.toHex(e.manifestHash()));
      case KeyHolderEvent.ShareSumReleased e ->
          log.info("released the share sum for manifest {}", Hashes.toHex(e.manifestHash()));
      case KeyHolderEvent.Refused e ->
          log.warn("refused {}: {}", e.method(), formatRefusal(e.refusal()));
    }
  }

  /** Replaces control characters, with which a peer could forge log lines or drive a terminal. */
  public static String toSingleLine(String text) {
    return CharMatcher.javaIsoControl().replaceFrom(text, ' ');
  }

  public static String formatRefusal(Refusal refusal) {
    return toSingleLine(refusal.getReason() + " (" + refusal.getDetail() + ")");
  }

  private static String formatCause(Throwable cause) {
    return toSingleLine(cause.toString());
  }
}
