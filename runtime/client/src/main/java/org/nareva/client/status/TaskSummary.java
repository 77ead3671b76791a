package org.nareva.client.status;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.documents.TaskDefinitions;
import org.nareva.privacy.Accountant;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.TaskStatus;
import org.nareva.protocol.v1.TaskTerms;

/**
 * One task, as {@code status --json} and the dashboard show it.
 *
 * @param share the fraction of the roster's cap, in rho, that the task may spend
 * @param committedShare the part of it that the task has spent or still plans to
 * @param roundLimit 0 if only the budget ends the task
 */
public record TaskSummary(
    String id,
    String kind,
    String state,
    @Nullable String label,
    int dimension,
    int mechanism,
    double periodSeconds,
    double share,
    double committedShare,
    double noiseMultiplier,
    long roundCount,
    long roundLimit,
    long latestVersion,
    @Nullable Long approvedVersion) {

  /** {@code status} must have its details. */
  public static TaskSummary create(TaskStatus status, Roster roster) {
    TaskTerms terms =
        status.getId().equals(Task.FIRST_ID)
            ? TaskDefinitions.createTerms(roster.selectTask(Signed.getDefaultInstance()))
            : status.getTerms();
    boolean mayContinue =
        switch (status.getState()) {
          case TASK_CLOSED, TASK_UNAUTHORIZED, TASK_LOST -> false;
          default -> true;
        };
    long paidCount =
        mayContinue
            ? terms.getPlannedRoundCount()
            : Math.min(status.getRoundCount(), terms.getPlannedRoundCount());
    double cap = roster.getSettings().budget().getCap();
    return new TaskSummary(
        Task.formatName(status.getId()),
        terms.getKind(),
        status.getState().name().replace("TASK_", "").toLowerCase(Locale.ROOT),
        terms.hasLabel() ? terms.getLabel() : null,
        terms.getDimension(),
        terms.getMechanism(),
        TimeUnit.NANOSECONDS.toMillis(terms.getPeriodNanos()) / 1e3,
        terms.getTaskCap() / cap,
        paidCount * terms.getAllowance() / cap,
        Accountant.computeNoiseMultiplier(Accountant.convertUnitsToRho(terms.getAllowance()), 1),
        status.getRoundCount(),
        terms.getMaxRounds(),
        status.getLatestVersion(),
        status.getApprovedVersion() == 0 ? null : status.getApprovedVersion());
  }
}
