package org.nareva.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.documents.testing.TestFederation.assertRefused;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.EnrolmentRequest;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodeDirectory;
import org.nareva.config.Provisioner;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterDraft;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.config.TaskFile;
import org.nareva.config.TaskKind;
import org.nareva.documents.testing.TestFederation;
import org.nareva.model.heldout.EvaluationRequest;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundTask;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.TaskPosition;
import org.nareva.protocol.v1.Version;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.RecordSchema;
import tools.jackson.databind.json.JsonMapper;

class TaskDocumentsTest {
  private static final Version BASE =
      Version.newBuilder()
          .setWeights(BlobRef.newBuilder().setHash(TestFederation.MODEL_HASH))
          .build();
  private static final long FIRST_ROUND = 3;

  @TempDir static Path directory;
  private static TestFederation federation;
  private static Roster roster;

  @BeforeAll
  static void createFederation() {
    federation = new TestFederation(directory.resolve("nodes"), 100, 8, List.of(8));
    roster = federation.getRoster();
  }

  @Test
  void specHasTheTasksDimensionAndCostButTheRostersFloor() {
    RoundSpec spec = verifySpec(signTask("operator"), FIRST_ROUND, 1);

    assertThat(spec.getCalibration().dimension()).isEqualTo(50);
    assertThat(spec.getRoster().getSettings().minSites()).isEqualTo(8);
    long cap = roster.getSettings().budget().getCap();
    assertThat(spec.getCost()).isBetween(cap / 21, cap / 20);
  }

  @Test
  void aggregatorCannotInventChangeOrProlongATask() {
    Task task = signTask("operator");
    Signed changed =
        task.signed().toBuilder()
            .setBody(task.definition().toBuilder().setId("other").build().toByteString())
            .build();

    assertRefused(
        Reason.INVALID_SIGNATURE, () -> verifySpec(signTask("national-0"), FIRST_ROUND, 1));
    assertRefused(Reason.INVALID_SIGNATURE, () -> verifySpec(Task.parse(changed), FIRST_ROUND, 1));
    assertRefused(Reason.INVALID_SPEC, () -> verifySpec(task, FIRST_ROUND - 1, 1));
    assertRefused(Reason.INVALID_SPEC, () -> verifySpec(task, 9, 3));
  }

  @Test
  void headerMustNameItsTaskAndKeepItsShare() {
    RoundSpec spec = verifySpec(signTask("operator"), FIRST_ROUND, 1);
    Header unnamed = federation.createContribution(spec, "region-0-site-0", 0).getHeader();
    Header valid =
        unnamed.toBuilder()
            .setTaskId("study")
            .setTotalSpent(9 * spec.getCost())
            .setTaskSpent(2 * spec.getCost())
            .build();

    assertThat(SiteHeader.verify(federation.signHeader(valid), spec, roster)).isEqualTo(valid);
    for (Header header :
        List.of(unnamed, valid.toBuilder().setTaskSpent(3 * spec.getCost()).build())) {
      assertRefused(
          Reason.INVALID_HEADER,
          () -> SiteHeader.verify(federation.signHeader(header), spec, roster));
    }
  }

  @Test
  void renewalOfTheOperatorKeepsItsTasksAndARevocationEndsThem() throws IOException {
    var nodes = new FederationDirectory(directory.resolve("nodes"));
    Signed definition = signTask("operator").signed();
    RootKey root = RootKey.load(nodes.getRootKeyFile());
    NodeDirectory operator = NodeDirectory.open(nodes.getNodeFile("operator"));

    var renewal = new RosterDraft(root, nodes.getRosterFile());
    renewal.replaceMember(EnrolmentRequest.read(operator.renewKeys()));
    assertThat(
            renewal
                .signRoster(directory.resolve("roster-2"))
                .selectTask(definition)
                .findTaskConflict())
        .isEmpty();

    var revocation = new RosterDraft(root, directory.resolve("roster-2"));
    revocation.revokeMember("operator");
    revocation.replaceMember(EnrolmentRequest.read(operator.renewKeys()));
    Roster revoked = revocation.signRoster(directory.resolve("roster-3"));
    assertRefused(Reason.INVALID_SIGNATURE, () -> TaskDefinitions.verify(definition, revoked));
  }

  @Test
  void taskCannotRedefineWhatAPatientIs(@TempDir Path scratch) throws IOException {
    String records = "records = { label = 'died', numeric = ['age'], patient_id = '%s' }";
    NodeConfig operator = createPatientUnitOperator(scratch, "csv", records.formatted("mrn"));
    NodeConfig withoutRecords = createPatientUnitOperator(scratch, "synthetic", "");

    assertThat(findConflict(scratch, operator, records.formatted("mrn"))).isEmpty();
    assertThat(findConflict(scratch, withoutRecords, "")).isEmpty();
    assertThat(findConflict(scratch, operator, records.formatted("visit_id")))
        .contains("the task's records.patient_id is \"visit_id\", but the roster's is \"mrn\"");
    assertThat(findConflict(scratch, withoutRecords, records.formatted("visit_id")))
        .contains("the task's records.patient_id is \"visit_id\", but the roster's is not set");
  }

  @Test
  void taskCannotNarrowACommandsTableToSinglePatients(@TempDir Path scratch) throws IOException {
    NodeConfig operator =
        createPatientUnitOperator(
            scratch, "csv", "records = { label = 'died', numeric = ['age'], patient_id = 'mrn' }");

    assertThat(findFractionConflict(operator, TaskKind.TRAINING, 0.5)).isEmpty();
    assertThat(findFractionConflict(operator, TaskKind.TRAINING, 0.9999))
        .contains("records.evaluation.held_out_fraction must be at most 0.5, not 0.9999");
    assertThat(findFractionConflict(operator, TaskKind.EVALUATION, 1)).isEmpty();
    assertThat(findFractionConflict(operator, TaskKind.EVALUATION, 0.001))
        .contains(
            "an own model's evaluation needs a held_out_fraction of at least 0.01, not 0.001");
  }

  @Test
  void recordCannotTakeAnotherPositionOrAnotherTasksModel() {
    List<ByteString> records = new ArrayList<>(List.of(BASE.toByteString()));
    var addition =
        TaskPosition.newBuilder().setId("study").setDefinition(signTask("operator").signed());
    Version plain = TaskIndex.of(records).appendVersion(Version.newBuilder()).build();
    assertThat(plain.hasTask()).isFalse();
    records.add(plain.toByteString());
    records.add(
        TaskIndex.of(records)
            .appendVersion(Version.newBuilder().setTask(addition))
            .build()
            .toByteString());
    TaskIndex index = TaskIndex.of(records);

    Version next = index.appendVersion(Version.newBuilder()).build();
    assertThat(next.getTask())
        .isEqualTo(TaskPosition.newBuilder().setVersion(2).setParentNumber(1).build());
    assertThat(index.isExtendedBy(next)).isTrue();
    for (Version.Builder forged :
        List.of(
            next.toBuilder().clearTask(),
            next.toBuilder().setTask(next.getTask().toBuilder().setParentNumber(0)),
            next.toBuilder().setTask(next.getTask().toBuilder().setId("absent")),
            next.toBuilder().setTask(addition.setParentNumber(-1)),
            next.toBuilder().setOrigin(Version.Origin.REPUBLISHED).setRepublishedVersion(2))) {
      assertThat(index.isExtendedBy(forged.build())).as("%s", forged).isFalse();
    }
  }

  private static NodeConfig createPatientUnitOperator(Path scratch, String name, String records)
      throws IOException {
    String text =
        """
        name = "test"
        privacy = { unit = "patient", planned_rounds = 4, share = 0.5 }
        model.dimension = 2000
        regions = [{ id = "north", sites = [%s] }]
        %s
        """
            .formatted((records.isEmpty() ? "{}," : "{ csv = 'records.csv' },").repeat(8), records);
    Files.writeString(scratch.resolve("records.csv"), "mrn,age,died\n1,70,0\n");
    Path file = Files.writeString(scratch.resolve(name + ".toml"), text);
    return Provisioner.create(FederationFile.load(file), scratch.resolve(name)).loadOperator();
  }

  private static Optional<String> findConflict(Path scratch, NodeConfig operator, String records)
      throws IOException {
    Path file =
        Files.writeString(
            scratch.resolve("task.toml"),
            "privacy = { share = 0.5, planned_rounds = 4 }\nmodel.dimension = 2000\n" + records);
    Task task =
        Task.sign(
            operator,
            "study",
            TaskKind.TRAINING,
            TaskFile.load(file, operator.getRoster(), "study").settings(),
            JsonMapper.shared().createObjectNode(),
            FIRST_ROUND);
    return operator.getRoster().selectTask(task.signed()).findTaskConflict();
  }

  /** Signs a task for an own model, without the checks of the commands. */
  private static Optional<String> findFractionConflict(
      NodeConfig operator, TaskKind kind, double heldOutFraction) {
    Settings first = operator.getRoster().getSettings();
    RecordSchema records =
        first.records().withEvaluation(new EvaluationSettings(heldOutFraction, Map.of()));
    String digest = "0".repeat(64);
    var model = new EvaluationRequest.Model("own", digest, 3, /* records= */ null);
    Task task =
        Task.sign(
            operator,
            "study",
            kind,
            first.forEvaluation(1, records, digest).forOneRound(0.1),
            new EvaluationRequest(List.of(model), 1, 0.1, 0, false, null, null).toJson(),
            FIRST_ROUND);
    return operator.getRoster().selectTask(task.signed()).findTaskConflict();
  }

  /** The task has two rounds, a tenth of the cap, and asks for a floor of 1. */
  private static Task signTask(String signerId) {
    Settings settings = Settings.create(50, new Budget(8, 1e-6, 2, 0.1), 1, Schedule.DEFAULT);
    return Task.sign(
        federation.getNode(signerId),
        "study",
        TaskKind.TRAINING,
        settings,
        JsonMapper.shared().createObjectNode(),
        FIRST_ROUND);
  }

  private static RoundSpec verifySpec(Task task, long round, long taskRound) {
    RoundTask roundTask =
        RoundTask.newBuilder().setDefinition(task.signed()).setTaskRound(taskRound).build();
    return RoundSpec.verify(
        RoundSpec.create(roster, round, roundTask, BASE, 8, federation.createRoundKeys(round)),
        roster);
  }
}
