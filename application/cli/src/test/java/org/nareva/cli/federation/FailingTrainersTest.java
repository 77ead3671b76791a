package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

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
import org.nareva.protocol.v1.FailureCount;
import org.nareva.protocol.v1.ReplicaStatus;

class FailingTrainersTest {
  /** Fills its last block, so the failure coordinate needs another. */
  private static final int DIMENSION = 2048;

  @Test
  void trainingPausesAfterOneRoundOfCrashesAndContinuesAfterAResume(@TempDir Path directory)
      throws Exception {
    Duration timeout = InProcessFederation.TIMEOUT;
    var schedule = new Schedule(Duration.ZERO, timeout, timeout, timeout, timeout, 2, true);
    // With this epsilon, 8 failures are 40 deviations of the noise.
    Settings settings = Settings.create(DIMENSION, new Budget(200, 1e-6, 2), 8, schedule);
    try (var federation =
        new InProcessFederation(
            Provisioner.create(
                FederationFile.createLocal(settings, List.of(8), 1, 1), directory))) {
      federation.startNodes();
      federation.trainersCrash = true;
      federation.resumeTraining();

      ReplicaStatus status = federation.awaitRoundEnd(1);
      assertFailureCount(status, 8);
      assertThat(status.getPauseCause()).contains("trainers fail");
      assertThat(status.getFailureEvidence()).isOne();

      federation.trainersCrash = false;
      federation.resumeTraining();

      status = federation.awaitRoundEnd(2);
      assertFailureCount(status, 0);
      assertThat(status.getPaused()).isFalse();
    }
  }

  private static void assertFailureCount(ReplicaStatus status, int expected) {
    FailureCount count = status.getRecentRoundsList().getLast().getFailureCount();
    assertThat(count.getStandardDeviation()).isBetween(0.15, 0.25);
    assertThat(count.getEstimate()).isCloseTo(expected, within(1.5));
  }
}
