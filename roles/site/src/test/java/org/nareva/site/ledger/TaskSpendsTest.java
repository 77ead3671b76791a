package org.nareva.site.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.config.TaskKind;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Signed;
import org.opentest4j.MultipleFailuresError;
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

  @Test
  void lostLedgerRecoversEachTasksSpendAcrossRepeatedLosses() {
    LedgerState state = LedgerState.EMPTY;
    for (String id : List.of("", "a", "b", "a", "", "a", "c")) {
      state = addRelease(state, id);
    }
    state = addRelease(addRelease(recoverLedger(LedgerState.EMPTY, state), "b"), "");
    state = recoverLedger(LedgerState.EMPTY, state);

    assertThat(computeSpend(state, "", 1)).isEqualTo(3 * COST);
    assertThat(computeSpend(state, "a", 1)).isEqualTo(3 * COST);
    assertThat(computeSpend(state, "b", 1)).isEqualTo(2 * COST);
    assertThat(computeSpend(state, "c", 1)).isEqualTo(COST);
    assertThat(computeSpend(state, "never-joined", 1)).isZero();
  }

  /** Six tasks always fit a header, and 40 do not. */
  @ParameterizedTest
  @ValueSource(ints = {6, 40})
  void restoredLedgerNeverUnderstatesATaskAndIsExactForTheFirst(int taskCount) {
    var random = new Random(taskCount);
    List<LedgerState> backups = new ArrayList<>(List.of(LedgerState.EMPTY));
    Multiset<String> paidIds = HashMultiset.create();
    LedgerState state = LedgerState.EMPTY;
    for (int step = 1; step <= 200; step++) {
      int taskIndex = random.nextInt(taskCount);
      String paidId = taskIndex == 0 ? "" : "task-" + taskIndex;
      paidIds.add(paidId);
      state = addRelease(state, paidId);
      backups.add(state);
      if (step % 10 == 0) {
        state = recoverLedger(backups.get(random.nextInt(backups.size())), state);
        for (String id : paidIds.elementSet()) {
          long expected = paidIds.count(id) * COST;
          assertThat(computeSpend(state, id, 1))
              .isBetween(expected, id.isEmpty() || taskCount == 6 ? expected : Long.MAX_VALUE);
        }
        assertThat(state.taskSpends().getOtherTasks(operator.getRoster()).getSerializedSize())
            .isLessThanOrEqualTo(256 - operator.getRoster().getFederation().length());
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "A header has room for the spends of about 10 tasks",
      withExceptions = MultipleFailuresError.class)
  void lostLedgerRecoversTheSpendOfATaskThatPausedForManyQueries() {
    LedgerState state = addRelease(LedgerState.EMPTY, "paused");
    for (int index = 0; index < 20; index++) {
      state = addRelease(state, "query-" + index);
    }
    long spent = computeSpend(recoverLedger(LedgerState.EMPTY, state), "paused", 1);

    assertSoftly(softly -> softly.assertThat(spent).isEqualTo(COST));
  }

  @Test
  void headerPassesOnTheReleasesThatItsLedgerCouldNotAttribute() {
    LedgerState state = addRelease(LedgerState.EMPTY.withEntry(createEntry(8, "a", 8, 2)), "b");
    state = recoverLedger(LedgerState.EMPTY, state);

    assertThat(computeSpend(state, "", 1)).isEqualTo(7 * COST);
    assertThat(computeSpend(state, "a", 1)).isEqualTo(2 * COST);
    assertThat(computeSpend(state, "late", 6)).isEqualTo(3 * COST);
    assertThat(computeSpend(state, "new", 9)).isZero();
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

  /** Adds the header that a site signs for the next round. */
  private static LedgerState addRelease(LedgerState state, String id) {
    Roster roster = selectTask(id, 1);
    return state.withEntry(
        createEntry(
            Header.newBuilder()
                .setRound(state.getLastRound() + 1)
                .setCost(COST)
                .setTotalSpent(state.totalSpent() + COST)
                .setTaskId(id)
                .setTaskSpent(
                    Math.min(state.totalSpent(), state.taskSpends().computeSpend(roster)) + COST)
                .setOtherTasks(state.taskSpends().getOtherTasks(roster))
                .build()));
  }

  private static LedgerState recoverLedger(LedgerState backup, LedgerState lost) {
    return backup.withEntry(Objects.requireNonNull(lost.lastEntry()));
  }

  private static long computeSpend(LedgerState state, String id, long firstRound) {
    return state.taskSpends().computeSpend(selectTask(id, firstRound));
  }

  private static Roster selectTask(String id, long firstRound) {
    if (id.equals(Task.FIRST_ID)) {
      return operator.getRoster();
    }
    Task task =
        Task.sign(
            operator,
            id,
            TaskKind.TRAINING,
            createSettings(),
            JsonMapper.shared().createObjectNode(),
            firstRound);
    return operator.getRoster().selectTask(task.signed());
  }

  private static Settings createSettings() {
    return Settings.create(16, BUDGET, 8, Schedule.DEFAULT);
  }

  /** Returns an entry of release 0.5.0. The counts are in releases. */
  private static LedgerEntry createEntry(long round, String taskId, int totalCount, int taskCount) {
    Header header =
        Header.newBuilder()
            .setRound(round)
            .setCost(COST)
            .setTotalSpent(totalCount * COST)
            .setTaskId(taskId)
            .setTaskSpent(taskCount * COST)
            .build();
    return createEntry(header);
  }

  private static LedgerEntry createEntry(Header header) {
    return new LedgerEntry(
        LedgerEntry.Origin.ADOPTED,
        Signed.newBuilder().setBody(header.toByteString()).build(),
        "",
        null);
  }
}
