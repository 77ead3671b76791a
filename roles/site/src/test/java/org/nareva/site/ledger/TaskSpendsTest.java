package org.nareva.site.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.config.TaskKind;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Signed;
import tools.jackson.databind.json.JsonMapper;

class TaskSpendsTest {
  private static final Budget BUDGET = new Budget(8, 1e-6, 10, 0.1);
  private static final long COST = BUDGET.getAllowance();

  private static NodeConfig operator;

  @BeforeAll
  static void createFederation(@TempDir Path directory) {
    operator =
        Provisioner.create(
                FederationFile.createLocal(createSettings(), List.of(8), 1, 1), directory)
            .loadOperator();
  }

  @Test
  void intactLedgerKnowsEachTasksSpend() {
    LedgerState state =
        LedgerState.EMPTY
            .withEntry(createEntry(1, "", 1, 0))
            .withEntry(createEntry(2, "a", 2, 1))
            .withEntry(createEntry(3, "a", 3, 2));

    assertThat(state.taskSpends().computeSpend(operator.getRoster())).isEqualTo(COST);
    assertThat(computeSpend(state, "a", 2)).isEqualTo(2 * COST);
    assertThat(computeSpend(state, "b", 2)).isZero();
  }

  @Test
  void lostReleasesCountTowardEveryTaskThatMayHaveCausedThem() {
    LedgerState state = LedgerState.EMPTY.withEntry(createEntry(8, "a", 8, 2));

    assertThat(computeSpend(state, "a", 1)).isEqualTo(2 * COST);
    assertThat(state.taskSpends().computeSpend(operator.getRoster())).isEqualTo(7 * COST);
    assertThat(computeSpend(state, "early", 1)).isEqualTo(7 * COST);
    assertThat(computeSpend(state, "late", 6)).isEqualTo(3 * COST);
    assertThat(computeSpend(state, "new", 9)).isZero();

    var doubt =
        new SpendDoubt(9, 10, 10 * COST, "2027-01-01T00:00:00Z", SpendDoubt.Resolution.ACCEPTED);
    LedgerState accepted =
        state.withEntry(LedgerEntry.createAssumed("site", state.totalSpent(), doubt));
    assertThat(computeSpend(accepted, "a", 1)).isEqualTo(4 * COST);
  }

  /** A site replays every entry at its start. A copy of 5,000 tasks allocates over 100 kB. */
  @Test
  void entryDoesNotCopyEveryTasksSpend() {
    int taskCount = 5000;
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startSize = threads.getCurrentThreadAllocatedBytes();
    LedgerState state = LedgerState.EMPTY;
    for (int round = 1; round <= taskCount; round++) {
      state = state.withEntry(createEntry(round, "query-" + round, round, 1));
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - startSize)
        .isLessThan(taskCount * 20_000L);
    assertThat(computeSpend(state, "query-1", 1)).isEqualTo(COST);
    assertThat(computeSpend(state, "query-5000", 1)).isEqualTo(COST);
    assertThat(computeSpend(state, "query-5001", 1)).isZero();
  }

  private static long computeSpend(LedgerState state, String id, long firstRound) {
    Task task =
        Task.sign(
            operator,
            id,
            TaskKind.TRAINING,
            createSettings(),
            JsonMapper.shared().createObjectNode(),
            firstRound);
    return state.taskSpends().computeSpend(operator.getRoster().selectTask(task.signed()));
  }

  private static Settings createSettings() {
    return Settings.create(16, BUDGET, 8, Schedule.DEFAULT);
  }

  /** The counts are in releases. */
  private static LedgerEntry createEntry(long round, String taskId, int totalCount, int taskCount) {
    Header header =
        Header.newBuilder()
            .setRound(round)
            .setCost(COST)
            .setTotalSpent(totalCount * COST)
            .setTaskId(taskId)
            .setTaskSpent(taskCount * COST)
            .build();
    return new LedgerEntry(
        LedgerEntry.Origin.ADOPTED,
        Signed.newBuilder().setBody(header.toByteString()).build(),
        "",
        null);
  }
}
