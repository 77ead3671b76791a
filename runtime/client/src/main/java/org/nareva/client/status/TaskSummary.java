package org.nareva.client.status;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.documents.RoundSpec;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.TaskStatus;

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
    Roster task = roster.selectTask(status.getDefinition());
    Settings settings = task.getSettings();
    Budget budget = settings.budget();
    boolean mayContinue =
        switch (status.getState()) {
          case TASK_CLOSED, TASK_UNAUTHORIZED, TASK_LOST -> false;
          default -> true;
        };
    long paidCount =
        mayContinue
            ? settings.countRounds()
            : Math.min(status.getRoundCount(), settings.countRounds());
    double cap = roster.getSettings().budget().getCap();
    return new TaskSummary(
        Task.formatName(status.getId()),
        task.getTaskKind().toString(),
        status.getState().name().replace("TASK_", "").toLowerCase(Locale.ROOT),
        settings.records() == null ? null : settings.records().label(),
        settings.dimension(),
        RoundSpec.selectMechanism(settings),
        settings.schedule().period().toMillis() / 1e3,
        budget.getTaskCap() / cap,
        paidCount * budget.getAllowance() / cap,
        Accountant.computeNoiseMultiplier(Accountant.convertUnitsToRho(budget.getAllowance()), 1),
        status.getRoundCount(),
        settings.schedule().maxRounds(),
        status.getLatestVersion(),
        status.getApprovedVersion() == 0 ? null : status.getApprovedVersion());
  }
}
