package org.nareva.client.status;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.client.NodeStatuses;
import org.nareva.config.Member;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.SiteBudget;
import org.nareva.protocol.v1.SiteContact;
import org.nareva.protocol.v1.SiteHistory;

/**
 * One hospital, as its region and the national tier know it.
 *
 * @param lastContactAt its last message to the region's current leader, or null if the region's
 *     replicas have restarted since
 * @param lastIncludedIsLowerBound a version of a round after {@code lastIncludedRound} may list it
 * @param epsilonSpent the higher of the site's report and its headers, at the lowest of their
 *     deltas and the roster's; null if no national replica answered, or if only a possibly outdated
 *     one knows the site
 * @param epsilonIsUpperBound {@code epsilonSpent} includes lost rounds that it may have paid for
 * @param remainingReleases as the site reports them, or against the roster's cap if it has not
 *     reported that spend
 * @param lastRefusal the newest reason for which a recent round left it out
 */
public record SiteStatus(
    String id,
    String region,
    State state,
    @Nullable Instant lastContactAt,
    @Nullable Long lastIncludedRound,
    @Nullable Instant lastIncludedAt,
    boolean lastIncludedIsLowerBound,
    @Nullable Double epsilonSpent,
    boolean epsilonIsUpperBound,
    @Nullable Long remainingReleases,
    @Nullable String softwareVersion,
    @Nullable Long lastRefusedRound,
    @Nullable Cause lastRefusal) {
  private static final int MAX_VERSION_LENGTH = 40;

  /** In decreasing order of urgency. */
  public enum State {
    REVOKED,
    BARRED,
    SUSPENDED,
    /** It is connected, but its region's last round left it out. */
    LEFT_OUT,
    OFFLINE,
    /** It is connected, but its heartbeat is overdue. */
    SILENT,
    /** Its region has no leader that answers. */
    UNKNOWN,
    /** Its region has a new leader, which it has yet to find. */
    RECONNECTING,
    BUDGET_SPENT,
    ONLINE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  public static String truncateVersion(String softwareVersion) {
    return Ascii.truncate(softwareVersion, MAX_VERSION_LENGTH, "...");
  }

  static SiteStatus create(
      Member site, Budget budget, ReplicaStatus national, ReplicaStatus region, Instant now) {
    String id = site.id();
    SiteHistory history =
        national.getDetails().getSiteHistoriesOrDefault(id, SiteHistory.getDefaultInstance());
    SiteContact contact =
        region.getDetails().getSiteContactsOrDefault(id, SiteContact.getDefaultInstance());
    Optional<RoundResult> refused =
        region.getRecentRoundsList().reversed().stream()
            .filter(result -> result.containsRefusedChildren(id))
            .filter(
                result ->
                    !ROUTINE_REASONS.contains(result.getRefusedChildrenOrThrow(id).getReason()))
            .findFirst();
    SiteBudget reported = contact.getBudget();
    long totalSpent = Math.max(history.getTotalSpent(), reported.getTotalSpent());
    long remainingCount = Math.max(0, budget.getCap() - totalSpent) / budget.getAllowance();
    if (contact.hasBudget()) {
      long reportedCount = Math.max(0, reported.getRemainingReleases());
      remainingCount =
          reported.getTotalSpent() == totalSpent
              ? reportedCount
              : Math.min(remainingCount, reportedCount);
    }
    // A site reports only after it has compared its ledger with the record of lost rounds.
    long maxTotalSpent =
        Math.max(
            totalSpent,
            contact.hasBudget() ? reported.getMaxTotalSpent() : history.getMaxTotalSpent());
    double epsilon =
        Math.max(
            budget.computeSiteEpsilon(maxTotalSpent, reported.getDelta()),
            budget.computeSiteEpsilon(maxTotalSpent, history.getDelta()));
    boolean isNationalCurrent = NodeStatuses.isCurrent(national);
    State state;
    if (site.isRevoked()) {
      state = State.REVOKED;
    } else if (national.getView().getBarredSitesList().contains(id)) {
      state = State.BARRED;
    } else if (national.getView().getSuspendedSitesOrDefault(id, 0) > 0) {
      state = State.SUSPENDED;
    } else if (!contact.getConnected()) {
      state =
          !region.getLeader()
              ? State.UNKNOWN
              : contact.getReconnecting() ? State.RECONNECTING : State.OFFLINE;
    } else if (contact.getSilent()) {
      state = State.SILENT;
    } else if (refused.isPresent()
        && refused.get().equals(region.getRecentRoundsList().getLast())) {
      state = remainingCount == 0 ? State.BUDGET_SPENT : State.LEFT_OUT;
    } else {
      state = State.ONLINE;
    }
    return new SiteStatus(
        id,
        site.group(),
        state,
        Timeline.toInstant(
            region.getDetails().containsSiteContacts(id)
                ? now.toEpochMilli() - contact.getAgeMillis()
                : 0),
        history.getIncludedRound() == 0 ? null : history.getIncludedRound(),
        Timeline.toInstant(history.getIncludedAtMillis()),
        history.getIncludedIsLowerBound() || !isNationalCurrent,
        national.hasDetails() && (isNationalCurrent || contact.hasBudget()) ? epsilon : null,
        maxTotalSpent > totalSpent,
        national.hasDetails() ? remainingCount : null,
        Strings.emptyToNull(truncateVersion(contact.getSoftwareVersion())),
        refused.map(RoundResult::getRound).orElse(null),
        refused.map(result -> new Cause(result.getRefusedChildrenOrThrow(id))).orElse(null));
  }

  /** These show no problem of the site. */
  public static final Set<Reason> ROUTINE_REASONS =
      Set.of(Reason.FAULT_SEARCH, Reason.TASK_NOT_JOINED);
}
