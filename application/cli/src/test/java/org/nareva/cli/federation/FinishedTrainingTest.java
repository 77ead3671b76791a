package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Reason;

class FinishedTrainingTest {
  @Test
  void exhaustedFederationOpensOneRoundForEachResume(@TempDir Path directory) throws Exception {
    Duration timeout = InProcessFederation.TIMEOUT;
    Schedule schedule = new Schedule(Duration.ZERO, timeout, timeout, timeout, timeout, 0, true);
    Settings settings =
        Settings.create(InProcessFederation.DIMENSION, new Budget(8, 1e-6, 1), 8, schedule);
    try (var federation =
        new InProcessFederation(
            Provisioner.create(
                FederationFile.createLocal(settings, List.of(8), 1, 1), directory))) {
      federation.startNodes();

      for (int round = 2; round <= 3; round++) {
        federation.resumeTraining();

        assertThat(federation.awaitResult(round).getRefusal().getReason())
            .isEqualTo(Reason.BUDGET_EXHAUSTED);
        Thread.sleep(1000);
        assertThat(federation.awaitRoundEnd(round).getView().getRound()).isEqualTo(round);
      }
    }
  }
}
