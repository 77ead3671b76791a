package org.nareva.site.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.records.RecordsInput;
import org.nareva.site.records.RecordsImport;
import org.nareva.site.records.SnapshotStore;
import org.nareva.site.records.SnapshotTrainer;

@Timeout(120)
class TrainerTrialTest {
  private static final String HEADER = "patient,readmitted,ward,stay\n";

  @TempDir Path directory;

  @Test
  void smallerRecordsFileEndsTheRetriesOfASlowTrial() throws Exception {
    NodeConfig config = createSite();
    var _ = writeRecords(400_000);
    var store = new SnapshotStore(config);
    SnapshotTrainer slowTrainer = SnapshotTrainer.load(config, store.openSnapshot());
    var _ =
        RecordsImport.importRecords(
            config, Optional.of(new RecordsInput.File(writeRecords(10))), _ -> {});

    TrainingPlan plan = TrainerTrial.runWithRetries(config, slowTrainer, /* sharesCores= */ true);

    try (var trainer = (SnapshotTrainer) plan.trainer()) {
      assertThat(trainer.getSnapshot().manifest().recordCount()).isEqualTo(10);
    }
  }

  private Path writeRecords(int patientCount) throws Exception {
    var text = new StringBuilder(HEADER);
    for (int index = 0; index < patientCount; index++) {
      text.append(index + 1).append(',').append(index % 2).append(",A,12\n");
    }
    return Files.writeString(directory.resolve("records.csv"), text);
  }

  /** Under the patient unit, the built-in trainer has no cutoff. */
  private NodeConfig createSite() throws Exception {
    String text =
        """
        name = "test"
        privacy.planned_rounds = 2160
        model.dimension = 1000
        privacy.unit = "patient"
        records = { label = "readmitted", patient_id = "patient", categorical = ["ward"], numeric = ["stay"] }
        regions = [{ id = "north", sites = [{ csv = "records.csv" }, {}, {}, {}, {}, {}, {}, {}] }]
        """;
    var federation = FederationFile.load(Files.writeString(directory.resolve("f.toml"), text));
    NodeConfig config =
        Provisioner.create(federation, directory.resolve("nodes")).loadNode("north-site-0");
    Files.writeString(
        config.getPolicyFile(), "training_duration = '4ms'\n", StandardOpenOption.APPEND);
    return NodeConfig.load(config.getFile());
  }
}
