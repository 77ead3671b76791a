package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.FinishRecovery;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.config.Schedule;
import org.nareva.config.Task;
import org.nareva.documents.TaskIndex;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.TaskChange;
import org.nareva.protocol.v1.TaskState;
import org.nareva.protocol.v1.TaskStatus;
import org.nareva.protocol.v1.Version;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The first task has a period of 20 minutes, and max_rounds 3. */
class TaskStateTest {
  private static TestRoster federation;

  private final TestGroup national = new TestGroup(Tier.NATIONAL);
  private final TaskOpenings openings = new TaskOpenings();

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    Duration timeout = Duration.ofMinutes(1);
    federation =
        new TestRoster(
            directory,
            new Schedule(Duration.ofMinutes(20), timeout, timeout, null, null, 3, false));
  }

  @Test
  void eachTaskKeepsItsOwnPeriodAndLimit() {
    addTask("fast", Duration.ofMinutes(7));
    List<String> rounds = new ArrayList<>();
    long openedAtNanos = 0;
    for (int minute = 0; minute < 120; minute++) {
      long nowNanos = Duration.ofMinutes(minute).toNanos();
      Optional<String> id =
          OpeningPolicy.findDueTask(
              national.state,
              federation.roster,
              openedAtNanos,
              openings,
              new PolicyClock(nowNanos));
      if (id.isPresent()) {
        saveRound(id.get());
        openedAtNanos = nowNanos;
        rounds.add(Task.formatName(id.get()) + " " + minute);
      }
    }

    assertThat(rounds)
        .containsExactly(
            "fast 0", "main 1", "fast 7", "fast 14", "main 21", "fast 22", "fast 29", "main 41");
    assertThat(OpeningPolicy.findFinishCause(national.state, federation.roster)).isPresent();
  }

  @Test
  void openingOfAStoppedTaskOrFromAnOldVersionIsRefused() {
    addTask("study", Duration.ZERO);
    Command.Builder outdated = createOpen("study");
    saveRound("study");
    national.assertRefused(outdated.setRound(2), Reason.ROUND_NOT_READY);

    for (TaskState state : List.of(TaskState.TASK_PAUSED, TaskState.TASK_CLOSED)) {
      national.apply(createChange("study", state));
      national.assertRefused(createOpen("study"), Reason.ROUND_NOT_READY);
    }
    national.assertRefused(createChange("study", TaskState.TASK_RUNNING), Reason.MALFORMED);
    national.apply(createOpen(Task.FIRST_ID));
  }

  @Test
  void recoveryContinuesEachTaskFromItsOwnNewestFiles() {
    addTask("study", Duration.ZERO); // Record 1
    List.of("study", Task.FIRST_ID, "study").forEach(this::saveRound); // 2 to 4
    addTask("lost", Duration.ZERO); // 5
    saveRound(Task.FIRST_ID); // 6
    for (long number : new long[] {4, 5}) {
      national.apply(
          Commands.createRecovery(RecoveryCommand.newBuilder().setLoseFiles(number)).toBuilder());
    }

    FinishRecovery.Builder finish =
        RecoveryPolicy.planFinish(national.state, Checkpoint.getDefaultInstance(), 0, false)
            .setTerm(1);
    national.apply(
        Commands.createRecovery(RecoveryCommand.newBuilder().setFinish(finish)).toBuilder());
    national.serveVersions();

    TaskIndex index = Tasks.getIndex(national.state);
    assertThat(index.getLatestVersion("study").getRepublishedVersion()).isEqualTo(2);
    assertThat(index.getLatestVersion("study").getLostVersionsList()).containsExactly(4L);
    assertThat(index.getLatestVersion(Task.FIRST_ID).getRepublishedVersion()).isEqualTo(6);
    assertThat(index.getLatestVersion(Task.FIRST_ID).getLostVersionsList()).containsExactly(5L);
    assertThat(Tasks.createStatuses(national.state, federation.roster, false, Integer.MAX_VALUE))
        .extracting(TaskStatus::getState)
        .containsExactly(TaskState.TASK_RUNNING, TaskState.TASK_RUNNING, TaskState.TASK_LOST);
  }

  @Test
  void lostRoundMayHaveCostTheAllowanceOfAnyTaskThatExisted() {
    addTask("study", Duration.ZERO);

    assertThat(Tasks.getHighestAllowance(national.state, federation.roster, 0)).isZero();
    assertThat(Tasks.getHighestAllowance(national.state, federation.roster, 1))
        .isEqualTo(new Budget(8, 1e-6, 5, 0.1).getAllowance());
  }

  @Test
  void queryPrecedesTrainingUntilItsRoundIsRefused() {
    addTask("study", Duration.ZERO);
    addTask(federation.signQuery("query", /* ignoresPause= */ false));
    assertThat(findDueTask()).contains("query");

    Command.Builder open = createOpen("query");
    open.getOpenBuilder().setRosterVersion(federation.roster.getVersion());
    national.apply(open);
    national.apply(Commands.createRefusal(1, Reason.BELOW_FLOOR, "").toBuilder());

    assertThat(findDueTask()).contains(Task.FIRST_ID);
  }

  @Test
  void onlyAQueryConfirmedDuringAPauseRunsInItUnlessThatIsAutomatic() {
    addTask(federation.signQuery("earlier", /* ignoresPause= */ false));
    national.apply(Commands.forRound(0).setControl(ControlRequest.newBuilder().setSetPaused(true)));
    assertThat(findDueTask()).isEmpty();
    national.assertRefused(createOpen("earlier"), Reason.ROUND_NOT_READY);

    addTask(federation.signQuery("later", /* ignoresPause= */ true));
    assertThat(findDueTask()).contains("later");
    saveRound("later");
    assertThat(findDueTask()).isEmpty();

    addTask(federation.signQuery("last", /* ignoresPause= */ true));
    national.state = national.state.toBuilder().setPauseCause("integrity failures").build();
    assertThat(findDueTask()).isEmpty();
    national.assertRefused(createOpen("last"), Reason.ROUND_NOT_READY);
  }

  private Optional<String> findDueTask() {
    return OpeningPolicy.findDueTask(
        national.state,
        federation.roster,
        0,
        openings,
        new PolicyClock(Duration.ofDays(1).toNanos()));
  }

  /** Parsing a definition allocates more than its size, so allocation counts the work. */
  @Test
  void finishedQueriesCostNeitherAParseNorMuchOfAStatus() {
    int taskCount = 400;
    Task template = federation.signQuery("template", /* ignoresPause= */ false);
    ObjectNode parameters = (ObjectNode) template.getParameters();
    ArrayNode codes =
        parameters.putArray("where").addObject().put("column", "diagnosis").putArray("values");
    IntStream.range(0, 3000).forEach(code -> codes.add("C" + code));
    for (int index = 0; index < taskCount; index++) {
      addTask(federation.signQuery("query-" + index, parameters, /* ignoresPause= */ false));
      saveRound("query-" + index);
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startSize = 0;
    List<TaskStatus> statuses = List.of();
    for (int pass = 0; pass < 2; pass++) {
      startSize = threads.getCurrentThreadAllocatedBytes();
      assertThat(
              OpeningPolicy.findDueTask(
                  national.state, federation.roster, 0, openings, new PolicyClock(0)))
          .contains(Task.FIRST_ID);
      assertThat(Tasks.listOpenTasks(national.state, federation.roster)).hasSize(1);
      assertThat(Tasks.getHighestAllowance(national.state, federation.roster, Long.MAX_VALUE))
          .isPositive();
      statuses = Tasks.createStatuses(national.state, federation.roster, true, Integer.MAX_VALUE);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - startSize)
        .isLessThan(taskCount * 20_000L);
    assertThat(statuses)
        .hasSize(taskCount + 1)
        .allMatch(status -> status.getSerializedSize() < 100);
    assertThat(Tasks.createStatuses(national.state, federation.roster, true, 3))
        .extracting(TaskStatus::getId)
        .containsExactly(Task.FIRST_ID, "query-398", "query-399");
  }

  private void addTask(String id, Duration period) {
    addTask(federation.signTask(id, period));
  }

  private void addTask(Task task) {
    String id = task.getId();
    Version.Builder version = Version.newBuilder().setRequestId(ByteString.copyFromUtf8(id));
    version.getTaskBuilder().setId(id).setDefinition(task.signed());
    national.apply(Commands.forRound(0).setPublishModel(appendVersion(version)));
    national.serveVersions();
  }

  private void saveRound(String id) {
    national.apply(createOpen(id));
    long round = national.getRound().getNumber();
    national.apply(Commands.createSpec(round, TestGroup.createSpec(8)).toBuilder());
    national.deliver(0, 8);
    national.apply(Commands.createSeal(round).toBuilder());
    Version.Builder version = Version.newBuilder().setRound(round);
    version.getTaskBuilder().setId(id);
    national.apply(Commands.forRound(round).setSave(appendVersion(version)));
    national.serveVersions();
  }

  private ByteString appendVersion(Version.Builder version) {
    return Tasks.getIndex(national.state)
        .appendVersion(version.setFormatVersion(2))
        .build()
        .toByteString();
  }

  private Command.Builder createOpen(String id) {
    Command.Builder open = national.createOpen(national.getRound().getNumber() + 1, 1);
    open.getOpenBuilder().setTask(Tasks.createRoundTask(national.state, id).orElseThrow());
    return open;
  }

  private static Command.Builder createChange(String id, TaskState state) {
    return Commands.forRound(0)
        .setControl(
            ControlRequest.newBuilder()
                .setChangeTask(TaskChange.newBuilder().setId(id).setState(state)));
  }
}
