package org.nareva.site.training;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.config.ConfigException;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.documents.RoundSpec;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.Trainer;
import org.nareva.model.hospital.CalibratedOptimizer;
import org.nareva.privacy.Rotation;
import org.nareva.protocol.RefusedException;
import org.nareva.records.TimeBudget;
import org.nareva.site.BubblewrapJvm;
import org.nareva.site.SiteNode;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.TrainingOutcome;
import org.nareva.site.records.RecordsState;
import org.nareva.site.records.SnapshotWatcher;
import org.nareva.site.release.ReleaseSchedule;
import org.nareva.site.release.RoundedUpdates;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;
import org.nareva.tensors.TensorLayout.Tensor;

@Timeout(120)
class CommandTrainerTest {
  private static final List<Tensor> TENSORS =
      List.of(new Tensor("bias", List.of()), new Tensor("weight", List.of(1, 2)));
  private static final FloatTensors MODEL = createModel(TENSORS, 1, 2, 3);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String COPY_TRAINED = "cp trained \"$NAREVA_OUTPUT\"";

  @TempDir Path directory;
  private Path code;
  private String extraSettings = "privacy.unit = 'hospital'\n";
  private String program = "bash";
  private double siteWeight = 1;
  private String recordsPath = "records.csv";

  @BeforeEach
  void writeFiles() throws IOException {
    code = Files.createDirectory(directory.resolve("code"));
    Files.writeString(directory.resolve("records.csv"), "secret-row\n");
    writeModel("initial", MODEL);
    writeModel("trained", createModel(TENSORS, 1.5f, 2, 1));
    writeModel("nan", createModel(TENSORS, 1, Float.NaN, 1));
    writeModel(
        "transposed",
        createModel(List.of(TENSORS.getFirst(), new Tensor("weight", List.of(2, 1))), 1, 2, 3));
    writeModel(
        "extra",
        createModel(
            List.of(TENSORS.getFirst(), TENSORS.getLast(), new Tensor("secret-name", List.of())),
            1,
            2,
            3,
            4));
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "bubblewrap"})
  void returnsTrainedMinusInitialWeightsAndKeepsOnlyTheLog(String sandbox) throws Exception {
    NodeConfig site =
        createSite(
            sandbox,
            "cmp initial \"$NAREVA_MODEL\"; echo $NAREVA_SITE $NAREVA_TASK $NAREVA_ROUND $OPTION; cat \"$NAREVA_RECORDS\" >&2; "
                + COPY_TRAINED);
    assertThat(runTrial(site).trainer().computeUpdate(MODEL, 7, TimeBudget.createUnlimited()))
        .containsExactly(0.5f, 0, -2);
    assertThat(getTrainerDirectory(site).resolve("round.log"))
        .hasContent("north-site-0 main 7 value\nsecret-row");
    assertThat(getTrainerDirectory(site).toFile().list())
        .containsExactlyInAnyOrder("trial.log", "round.log");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      cat "$NAREVA_RECORDS"; exit 3      | exited with status 3
      kill -9 $$                         | exited with status 137
      true                               | wrote no regular file
      ln -s "$PWD/trained" "$NAREVA_OUTPUT" | wrote no regular file
      mkfifo "$NAREVA_OUTPUT"            | wrote no regular file
      cp "$NAREVA_RECORDS" "$NAREVA_OUTPUT" | not a valid safetensors file
      cp transposed "$NAREVA_OUTPUT"     | tensor "weight" of shape [1, 2]
      cp extra "$NAREVA_OUTPUT"          | tensor that the model lacks
      cp nan "$NAREVA_OUTPUT"            | 3 finite values
      """)
  void failsItsTrialWithoutQuotingTheOutput(String script, String message) throws Exception {
    NodeConfig site = createSite("none", script);
    assertThatThrownBy(() -> runTrial(site))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll(message, "trial.log")
        .hasMessageNotContaining("secret");
    assertThat(site.getDataDirectory().resolve("ledger.db")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "bubblewrap"})
  void killsTheProcessTreeWhenTheRoundCloses(String sandbox) throws Exception {
    NodeConfig site =
        createSite(
            sandbox,
            "if [ $NAREVA_ROUND = 1 ]; then (sleep 600; true) & sleep 600; fi; " + COPY_TRAINED);
    TrainingPlan plan = runTrial(site);
    var training = new Training(site, plan);
    Thread worker =
        Thread.startVirtualThread(
            new FutureTask<>(
                () ->
                    training.computeRoundedUpdate(
                        TrainingInput.wrap(MODEL), 1, ReleaseSchedule.create(TIMEOUT, 3))));
    waitUntil(() -> listSleepingProcesses().size() == 2);
    List<ProcessHandle> processes = listSleepingProcesses();
    worker.interrupt();
    worker.join();
    // A zombie is alive until it is reaped, but has no command.
    waitUntil(() -> processes.stream().allMatch(process -> process.info().command().isEmpty()));
    training.close();
    assertThat(plan.trainer().computeUpdate(MODEL, 2, TimeBudget.createUnlimited()))
        .containsExactly(0.5f, 0, -2);
  }

  @Test
  void recordsThatChangeDuringTheStartUpTrialAreUnavailable() throws Exception {
    Path records = Files.writeString(directory.resolve("records.csv"), "label\n");
    NodeConfig site = createSite("none", COPY_TRAINED);
    var training = new Training(site, runTrial(site));
    assertThat(SnapshotWatcher.create(site, training, new Semaphore(1)).orElseThrow().getState())
        .isEqualTo(RecordsState.CURRENT);

    Files.writeString(records, "renamed\n");

    assertThat(SnapshotWatcher.create(site, training, new Semaphore(1)).orElseThrow().getState())
        .isEqualTo(RecordsState.UNAVAILABLE);
  }

  @Test
  void modelThatIsOnlyRoundedToBfloat16HasAZeroUpdate() throws Exception {
    FloatTensors model = createModel(TENSORS, 1.003f, 2.007f, 100.2f);
    writeModel("trained", createModel(TENSORS, 1, 2, 100));
    Trainer trainer = SiteNode.createTrainer(createSite("none", COPY_TRAINED));
    assertThat(trainer.computeUpdate(model, 1, TimeBudget.createUnlimited()))
        .containsExactly(0, 0, 0);
  }

  @Test
  void sandboxBoundsEveryTmpfsAndAllowsNoUserNamespace() throws Exception {
    String script =
        """
        exec 2>/dev/null
        df -m --output=size /tmp /dev/shm ~ | tail -n 3 | tr -d ' '
        for path in /tmp /dev/shm /dev /; do if [ -w $path ]; then echo $path; fi; done
        command -v unshare >/dev/null
        if unshare --user true; then echo namespace; fi
        """;
    NodeConfig site = createSite("bubblewrap", script + COPY_TRAINED, "scratch_mib = 100");
    runTrial(site);
    assertThat(Files.readAllLines(getTrainerDirectory(site).resolve("trial.log")))
        .containsExactly("1024", "1024", "105", "/tmp", "/dev/shm");
  }

  @Test
  void keepsTheLogOfAFailedRound() throws Exception {
    NodeConfig site =
        createSite("none", "echo round $NAREVA_ROUND; [ $NAREVA_ROUND != 1 ]; " + COPY_TRAINED);
    Trainer trainer = runTrial(site).trainer();
    assertThatThrownBy(() -> trainer.computeUpdate(MODEL, 1, TimeBudget.createUnlimited()))
        .isInstanceOf(IOException.class);
    trainer.computeUpdate(MODEL, 2, TimeBudget.createUnlimited());
    trainer.computeUpdate(MODEL, 3, TimeBudget.createUnlimited());
    assertThat(getTrainerDirectory(site).resolve("last-failure.log")).hasContent("round 1");
  }

  @Test
  void boundsTheLogAndKeepsItsEnd() throws Exception {
    NodeConfig site = createSite("none", "seq 1000000; " + COPY_TRAINED);
    runTrial(site);
    Path log = getTrainerDirectory(site).resolve("trial.log");
    assertThat(Files.readString(log))
        .endsWith("1000000\n")
        .hasSizeLessThan(2 * TrainerProcess.MAX_LOG_SIZE);
  }

  @ParameterizedTest
  @CsvSource({"none, key network write", "bubblewrap, ''"})
  void sandboxHidesTheKeysAndTheNetwork(String sandbox, String expectedAccess) throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String script =
          """
          exec 2>/dev/null
          if [ -r '%s' ]; then echo key; fi
          if (: <>/dev/tcp/127.0.0.1/%d); then echo network; fi
          if touch new-file; then echo write; fi
          """
              .formatted(
                  directory.resolve("federation/nodes/north-site-0/signing.key"),
                  server.getLocalPort());
      NodeConfig site = createSite(sandbox, script + COPY_TRAINED);
      runTrial(site);
      assertThat(
              String.join(" ", Files.readAllLines(getTrainerDirectory(site).resolve("trial.log"))))
          .isEqualTo(expectedAccess);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".",
        "link",
        "federation/nodes/north-site-0/signing.key",
        "federation/nodes/north-site-0/keys-2"
      })
  void refusesToShowTheNodesFiles(String path) throws Exception {
    Files.createSymbolicLink(directory.resolve("link"), directory.resolve("federation"));
    NodeConfig site = createSite("bubblewrap", COPY_TRAINED, "read_paths = ['" + path + "']");
    Files.createDirectory(site.getFile().resolveSibling("keys-2"));
    assertThatThrownBy(() -> runTrial(site)).hasMessageContaining("holds the keys");
  }

  @Test
  void refusesToShowTheTargetOfARenewedKeysLink() throws Exception {
    NodeConfig site = createSite("bubblewrap", COPY_TRAINED);
    Files.createSymbolicLink(
        Files.createDirectory(site.getFile().resolveSibling("keys-2")).resolve("signing.key"),
        Files.createFile(code.resolve("key")));
    assertThatThrownBy(() -> runTrial(site)).hasMessageContaining("holds the keys");
  }

  /** Without capabilities, the permissions also apply to root. */
  @Test
  void sandboxAcceptsUnusedKeyDirectoriesThatTheSiteCannotRead() throws Exception {
    Path nodeFile = createSite("bubblewrap", COPY_TRAINED).getFile();
    Files.createDirectories(NodeConfig.load(nodeFile).getDataDirectory());
    Path unlistedKey = createKey(nodeFile.resolveSibling("keys-2"), "---------");
    Path listedKey = createKey(nodeFile.resolveSibling("keys-3"), "r--------");

    assertThat(
            BubblewrapJvm.runMain(
                List.of("--cap-drop", "ALL"),
                CommandTrainerTest.class,
                nodeFile,
                unlistedKey,
                listedKey))
        .contains(unlistedKey + " readable: false", listedKey + " readable: false");
  }

  /** Creates the sandbox of the node file in the first argument, and prints the access to each. */
  public static void main(String[] files) throws IOException {
    NodeConfig site = NodeConfig.load(Path.of(files[0]));
    var _ = new TrainerSandbox(site, site.getTrainer().orElseThrow(), Optional.empty());
    for (String file : files) {
      System.out.println(file + " readable: " + Files.isReadable(Path.of(file)));
    }
  }

  private static Path createKey(Path keyDirectory, String directoryPermissions) throws IOException {
    Path key = Files.createFile(Files.createDirectory(keyDirectory).resolve("signing.key"));
    Files.setPosixFilePermissions(
        keyDirectory, PosixFilePermissions.fromString(directoryPermissions));
    return key;
  }

  /** The kernel lets root write these without any capability. */
  @Test
  void sandboxCannotWriteKernelSettings() throws Exception {
    // A bind of the host's /proc/sys would also receive its later mounts, which are writable.
    String script =
        """
        if [ ! -w /proc/sys/kernel/core_pattern ]; then echo read-only; fi
        if grep -q ' /proc rw' /proc/self/mountinfo; then echo writable; fi
        """;
    NodeConfig site = createSite("bubblewrap", script + COPY_TRAINED);
    runTrial(site);
    assertThat(getTrainerDirectory(site).resolve("trial.log")).hasContent("read-only");
  }

  @Test
  void refusesAnInitialModelThatTheRosterDoesNotName() throws Exception {
    NodeConfig site = createSite("none", COPY_TRAINED);
    Files.write(
        directory.resolve("federation/initial.safetensors"),
        Files.readAllBytes(code.resolve("trained")));
    assertThatThrownBy(() -> runTrial(site))
        .hasMessageContaining("is not the initial model that the roster names");
  }

  @Test
  void refusesTheBuiltInTrainerForAnotherModel() throws Exception {
    Path file = createSite("none", COPY_TRAINED).getFile();
    Files.write(
        file,
        Files.readAllLines(file).stream()
            .filter(line -> !line.matches("(trainer|records)\\..*"))
            .toList());
    Files.writeString(
        file,
        "records = { synthetic_seed = 0, hospital_index = 0, record_count = 1 }",
        StandardOpenOption.APPEND);
    assertThatThrownBy(() -> SiteNode.createTrainer(NodeConfig.load(file)))
        .hasMessageContaining("needs a [trainer] table");
  }

  @Test
  void declinesACalibratedRunUntilItsModelIsSupplied() throws Exception {
    NodeConfig site = createSite("none", COPY_TRAINED);
    FloatTensors calibrated = CalibratedOptimizer.createInitial(3).weights();
    writeModel("calibrated", calibrated);
    writeModel("supplied", ServerOptimizer.createInitial(calibrated).weights());
    var plan =
        new TrainingPlan(
            SiteNode.createTrainer(site), calibrated.layout(), TIMEOUT, /* sharesCores= */ false);

    try (var training = new Training(site, plan)) {
      assertThatThrownBy(() -> training.openModel(code.resolve("calibrated"), () -> new float[3]))
          .isInstanceOf(RefusedException.class)
          .hasMessageContainingAll("nareva model publish", "model.optimizer", "remove [trainer]");
      try (TrainingInput model = training.openModel(code.resolve("supplied"), () -> new float[3])) {
        assertThat(model.loadTensors().values()).isEqualTo(calibrated.values());
      }
    }
  }

  @Test
  void failsATrialThatHangs() throws Exception {
    NodeConfig site = createSite("none", "sleep 600", "trial_timeout = '200ms'");
    assertThatThrownBy(() -> runTrial(site)).hasMessageContaining("timeout of 200 ms");
  }

  @Test
  void quickTrialGetsSixteenSecondsAndTheCommandLearnsItsCutoff() throws Exception {
    NodeConfig site = createSite("none", "echo $NAREVA_CUTOFF; " + COPY_TRAINED);
    TrainingPlan plan = runTrial(site);
    assertThat(plan.duration()).isGreaterThanOrEqualTo(Duration.ofSeconds(16));

    long startMillis = System.currentTimeMillis();
    try (var training = new Training(site, plan)) {
      training.computeRoundedUpdate(
          TrainingInput.wrap(MODEL), 1, ReleaseSchedule.create(Duration.ofSeconds(16), 3));
    }
    double cutoffSeconds =
        Double.parseDouble(Files.readString(getTrainerDirectory(site).resolve("round.log")));
    assertThat(Math.round(cutoffSeconds * 1000) - 13_800)
        .isBetween(startMillis - 1000, System.currentTimeMillis());
  }

  @Test
  void retriesAStartUpTrialThatIsTooSlow() throws Exception {
    NodeConfig site =
        createSite("none", "if [ ! -e booted ]; then touch booted; sleep 1; fi; " + COPY_TRAINED);
    Files.writeString(
        site.getFile().resolveSibling("policy.toml"),
        "training_duration = '1s'\n",
        StandardOpenOption.APPEND);

    TrainingPlan plan =
        TrainerTrial.runAtStartUp(NodeConfig.load(site.getFile()), /* sharesCores= */ true);

    assertThat(plan.duration()).hasSeconds(1);
    assertThat(getTrainerDirectory(site).resolve("trial.log.1")).exists();
  }

  @Test
  void sandboxPassesListedDevicesThrough() throws Exception {
    Files.createSymbolicLink(directory.resolve("device"), Path.of("/dev/zero"));
    String script = "head -c 1 ../device >/dev/null; echo >../device; " + COPY_TRAINED;
    NodeConfig site = createSite("bubblewrap", script, "devices = ['device']");

    assertThat(runTrial(site).trainer().computeUpdate(MODEL, 1, TimeBudget.createUnlimited()))
        .containsExactly(0.5f, 0, -2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"records.csv", "code", "missing"})
  void sandboxRefusesAnyOtherPathAsADevice(String path) throws Exception {
    NodeConfig site = createSite("bubblewrap", COPY_TRAINED, "devices = ['" + path + "']");

    assertThatThrownBy(() -> runTrial(site)).hasMessageContaining("not a character device");
  }

  @Test
  void patientUnitNeedsADeclaredSumAndTheSitesTrust() throws Exception {
    extraSettings = "privacy.unit = 'patient'\nmodel.server_rate = 1\n";
    NodeConfig site =
        createSite("none", "[ $NAREVA_UNIT/$NAREVA_CLIP_NORM = patient/0.3 ]\n" + COPY_TRAINED);
    assertThatThrownBy(() -> runTrial(site)).hasMessageContaining("patient_sum");

    writeModel(
        "trained",
        new FloatTensors(MODEL.layout(), new float[] {7, 8, 9}, Map.of("patient_sum", "true")));
    assertThat(readSum(site, MODEL)).containsExactly(7, 8, 9);

    Path policy = site.getFile().resolveSibling("policy.toml");
    Files.writeString(policy, Files.readString(policy).replace("true", "false"));
    assertThatThrownBy(() -> runTrial(NodeConfig.load(site.getFile())))
        .hasMessageContaining("trust_trainer_clipping");
  }

  @Test
  void patientSumKeepsDoublePrecisionAndOmitsFrozenTensors() throws Exception {
    extraSettings = "privacy.unit = 'patient'\nmodel.server_rate = 1\n";
    byte[] header =
        """
        {"__metadata__":{"patient_sum":"true"},
        "bias":{"dtype":"F64","shape":[],"data_offsets":[16,24]},
        "weight":{"dtype":"F64","shape":[1,2],"data_offsets":[0,16]}}"""
            .getBytes(StandardCharsets.UTF_8);
    ByteBuffer file = ByteBuffer.allocate(header.length + 32).order(ByteOrder.LITTLE_ENDIAN);
    file.putLong(header.length).put(header).putDouble(1_000_000.001).putDouble(-0.1).putDouble(5);
    Files.write(code.resolve("trained"), file.array());
    var model =
        new FloatTensors(MODEL.layout(), MODEL.values(), Map.of("frozen_tensors", "[\"bias\"]"));

    assertThat(readSum(createSite("none", COPY_TRAINED), model))
        .containsExactly(0, 1_000_000.001, -0.1);
  }

  private double[] readSum(NodeConfig site, FloatTensors model) throws Exception {
    try (TrainingInput input = TrainingInput.wrap(model)) {
      double[] sum = new double[model.values().length];
      ((CommandTrainer) runTrial(site).trainer()).streamSum(input, 1).read(0, sum, 0, sum.length);
      return sum;
    }
  }

  @Test
  void patientUnitNeverReplacesAResultByZero() throws Exception {
    extraSettings = "privacy.unit = 'patient'\nmodel.server_rate = 1\n";
    NodeConfig site = createSite("none", "");
    RoundSpec spec = RoundSpec.createForWarmUp(site.getRoster(), 3);
    Duration duration = Duration.ofMillis(20);
    var schedule = ReleaseSchedule.create(duration, 3);
    float[] sum = {30, 0, 0};
    Trainer slowTrainer =
        (_, _) -> {
          Thread.sleep(duration);
          return sum;
        };
    try (var training =
        new Training(
            site,
            new TrainingPlan(slowTrainer, MODEL.layout(), duration, /* sharesCores= */ false))) {
      Training.PatientResult result =
          training.computePatientSum(TrainingInput.wrap(MODEL), spec, schedule);

      assertThat(result.outcome()).isEqualTo(TrainingOutcome.LATE);
      assertRotatedSum(result, spec, 100);
      assertThat(training.getDuration()).hasMillis(80);

      sum[1] = Float.NaN;
      assertThatThrownBy(
              () -> training.computePatientSum(TrainingInput.wrap(MODEL), spec, schedule))
          .isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void patientSumIsScaledByTheSitesWeight() throws Exception {
    extraSettings = "privacy.unit = 'patient'\nmodel.server_rate = 1\n";
    siteWeight = 0.25;
    NodeConfig site = createSite("none", "");
    RoundSpec spec = RoundSpec.createForWarmUp(site.getRoster(), 3);
    Duration duration = Duration.ofMinutes(1);
    Trainer trainer = (_, _) -> new float[] {30, 0, 0};
    try (var training =
        new Training(
            site, new TrainingPlan(trainer, MODEL.layout(), duration, /* sharesCores= */ false))) {
      Training.PatientResult result =
          training.computePatientSum(
              TrainingInput.wrap(MODEL), spec, ReleaseSchedule.create(duration, 3));

      assertRotatedSum(result, spec, 25);
    }
  }

  @Test
  void roundDeletesOnlyTheRunsThatHaveEnded() throws Exception {
    NodeConfig site =
        createSite("none", COPY_TRAINED + "; cd; mkdir copy; touch copy/rows; chmod 0 copy");
    Trainer trainer = SiteNode.createTrainer(site);
    Path runs = getTrainerDirectory(site);
    long otherPid = ProcessHandle.current().parent().orElseThrow().pid();
    Path doctorRun = Files.createDirectory(runs.resolve("run-" + otherPid + "-1"));
    Files.createDirectory(runs.resolve("run-1234"));

    try (var trial = new RunDirectory(runs)) {
      trial.createDirectory();
      var _ = trainer.computeUpdate(MODEL, 1, TimeBudget.createUnlimited());

      try (var remaining = Files.list(runs)) {
        assertThat(remaining.filter(Files::isDirectory))
            .containsExactlyInAnyOrder(doctorRun, trial.getPath());
      }
    }
  }

  @Test
  void deletedDirectoryIsCreatedAgainAndAnUnusableOneIsNoTrainerFailure() throws Exception {
    NodeConfig site = createSite("none", COPY_TRAINED);
    Trainer trainer = SiteNode.createTrainer(site);
    Files.delete(getTrainerDirectory(site));
    Path obstacle = Files.createFile(getTrainerDirectory(site));

    assertThatThrownBy(() -> trainer.computeUpdate(MODEL, 1, TimeBudget.createUnlimited()))
        .isInstanceOf(TrainerSetupException.class);

    Files.delete(obstacle);
    assertThat(trainer.computeUpdate(MODEL, 2, TimeBudget.createUnlimited())).hasSize(3);
  }

  @Test
  void dataDirectoryInsideTheRecordsDirectoryIsNotMonitored() throws Exception {
    recordsPath = "federation";
    NodeConfig site = createSite("none", COPY_TRAINED);
    TrainingPlan plan = runTrial(site);

    try (Ledger ledger = Ledger.open(site.getDataDirectory(), "north-site-0");
        var training = new Training(site, plan)) {
      SnapshotWatcher monitor =
          SnapshotWatcher.create(site, training, new Semaphore(1)).orElseThrow();
      ledger.probeLog();
      monitor.pollRecords(System.nanoTime());
      assertThat(monitor.getState()).isEqualTo(RecordsState.CURRENT);

      try (var _ = Files.newOutputStream(site.getDataDirectory().resolveSibling("part.csv"))) {
        monitor.pollRecords(System.nanoTime());
        assertThat(monitor.getState()).isEqualTo(RecordsState.UNAVAILABLE);
      }
    }
  }

  /** A site declines for free only after a {@link TrainerSetupException}. */
  @ParameterizedTest
  @CsvSource({
    "none, code",
    "bubblewrap, code",
    "none, bash",
    "bubblewrap, bash",
    "bubblewrap, data"
  })
  void processThatCannotBeCreatedIsASetupFailure(String sandbox, String missingName)
      throws Exception {
    program = Files.createSymbolicLink(code.resolve("bash"), Path.of("/bin/bash")).toString();
    Path data = Files.createDirectory(directory.resolve("data"));
    NodeConfig site = createSite(sandbox, COPY_TRAINED, "read_paths = ['data']");
    TrainingPlan plan = runTrial(site);
    Path missing = Map.of("code", code, "bash", Path.of(program), "data", data).get(missingName);
    Path moved = Files.move(missing, directory.resolve("moved"));

    try (var training = new Training(site, plan)) {
      assertThatThrownBy(() -> plan.trainer().computeUpdate(MODEL, 1, TimeBudget.createUnlimited()))
          .isInstanceOf(TrainerSetupException.class);
      assertThatThrownBy(training::probeTrainer).isInstanceOf(TrainerSetupException.class);

      Files.move(moved, missing);
      training.probeTrainer();
    }
    assertThat(plan.trainer().computeUpdate(MODEL, 2, TimeBudget.createUnlimited())).hasSize(3);
  }

  /** The command may have read a record, so its failure must stay hidden. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "bubblewrap"})
  void commandCannotImitateASetupFailure(String sandbox) throws Exception {
    Trainer trainer = SiteNode.createTrainer(createSite(sandbox, "exit 127"));
    assertThatThrownBy(() -> trainer.computeUpdate(MODEL, 1, TimeBudget.createUnlimited()))
        .hasMessageContaining("status 127")
        .isNotInstanceOf(TrainerSetupException.class);
  }

  @Test
  void diskThatIsFullDuringTrainingDoesNotFailTheTrainer() throws Exception {
    String script =
        """
        echo started
        until [ -e disk-is-full ]; do sleep 0.01; done
        seq 100000
        seq 100000 >~/scratch
        """;
    NodeConfig site = createSite("bubblewrap", script + COPY_TRAINED);
    Path data = Files.createDirectories(site.getDataDirectory());

    assertThat(
            BubblewrapJvm.runMain(
                List.of("--size", 1 << 20, "--tmpfs", data),
                FullDiskMain.class,
                site.getFile(),
                code))
        .contains("[0.5, 0.0, -2.0]");
  }

  /** Fills the data directory's file system once the trainer runs, and prints the update. */
  static final class FullDiskMain {
    public static void main(String[] arguments) throws Exception {
      NodeConfig site = NodeConfig.load(Path.of(arguments[0]));
      Trainer trainer = SiteNode.createTrainer(site);
      var update =
          new FutureTask<>(() -> trainer.computeUpdate(MODEL, 1, TimeBudget.createUnlimited()));
      Thread.ofPlatform().daemon().start(update);
      waitUntil(() -> update.isDone() || CommandTrainer.getLogFile(site, 1).toFile().length() > 0);
      assertThatThrownBy(
              () -> Files.write(site.getDataDirectory().resolve("filler"), new byte[1 << 20]))
          .hasMessageContaining("No space");
      Files.createFile(Path.of(arguments[1], "disk-is-full"));
      System.out.println(Arrays.toString(update.get()));
    }

    private FullDiskMain() {}
  }

  private NodeConfig createSite(String sandbox, String script, String... trainerLines)
      throws IOException {
    assumeTrue(
        sandbox.equals("none") || TrainerSandbox.findBubblewrap().isPresent(),
        "bwrap is not on PATH");
    Files.writeString(code.resolve("train.sh"), script);
    String toml =
        """
        name = "test"
        privacy.planned_rounds = 2160
        model.initial = "code/initial"
        regions = [{ id = "north", sites = [{ csv = "%s", weight = %s }] }]
        [trainer]
        command = ["%s", "-e", "train.sh"]
        directory = "code"
        environment.OPTION = "value"
        sandbox = "%s"
        %s
        """
            .formatted(recordsPath, siteWeight, program, sandbox, String.join("\n", trainerLines));
    Path file = Files.writeString(directory.resolve("federation.toml"), extraSettings + toml);
    return Provisioner.create(FederationFile.load(file), directory.resolve("federation"))
        .loadNode("north-site-0");
  }

  private static TrainingPlan runTrial(NodeConfig site) throws IOException {
    return TrainerTrial.run(site, SiteNode.createTrainer(site), /* sharesCores= */ false);
  }

  private static Path getTrainerDirectory(NodeConfig site) {
    return site.getDataDirectory().resolve("trainer");
  }

  private static List<ProcessHandle> listSleepingProcesses() {
    return ProcessHandle.current()
        .descendants()
        .filter(process -> process.info().command().orElse("").endsWith("/sleep"))
        .toList();
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  private static FloatTensors createModel(List<Tensor> tensors, float... values) {
    return new FloatTensors(new TensorLayout(tensors), values, Map.of());
  }

  private void writeModel(String name, FloatTensors model) throws IOException {
    try (OutputStream output = Files.newOutputStream(code.resolve(name))) {
      Safetensors.writeFloats(output, model);
    }
  }

  /** {@code expectedValue} is the sum's only nonzero value, at index 0 and in clip norms. */
  private static void assertRotatedSum(
      Training.PatientResult result, RoundSpec spec, double expectedValue) throws IOException {
    double[] rotated = new double[spec.getPaddedLength()];
    rotated[0] = expectedValue * spec.getCalibration().getGrid();
    var rotation = new Rotation(rotated.length);
    rotation.rotateSpan(rotation.findSpan(0), rotated, 0);

    assertThat(RoundedUpdates.readValues(result.sum(), 3, spec.getCalibration().quantizationStep()))
        .isEqualTo(Arrays.stream(rotated).mapToLong(Math::round).toArray());
  }
}
