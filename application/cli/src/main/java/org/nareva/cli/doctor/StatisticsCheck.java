package org.nareva.cli.doctor;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.nareva.cli.model.ModelDownload;
import org.nareva.client.UnavailableException;
import org.nareva.config.NodeConfig;
import org.nareva.config.Optimizer;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Role;
import org.nareva.config.Settings;
import org.nareva.model.evaluation.RecordsComparison;
import org.nareva.protocol.RefusedException;
import org.nareva.site.records.SnapshotStore;
import org.nareva.tensors.FloatTensors;

/**
 * The doctor's comparison of a site's snapshot with the latest version. It sends nothing of them.
 */
final class StatisticsCheck {
  private static final String SUBJECT = "national statistics";

  private StatisticsCheck() {}

  /**
   * Returns nothing unless {@code config} is a site that trains on a CSV file under the patient
   * unit.
   */
  static List<Diagnosis> checkRecords(NodeConfig config, Duration timeout)
      throws InterruptedException {
    Settings settings = config.getRoster().getSettings();
    if (config.getSelf().role() != Role.SITE
        || settings.optimizer() != Optimizer.NEWTON
        || settings.records() == null
        || !(config.getRecords() instanceof RecordsConfig.Csv)) {
      return List.of();
    }
    try (var preview = SnapshotStore.createPreview(config)) {
      FloatTensors model =
          ModelDownload.readBuiltIn(
              config,
              target -> ModelDownload.saveWeights(config, OptionalLong.empty(), target, timeout));
      List<String> findings =
          RecordsComparison.compareFile(
                  preview.openSnapshot().directory(), settings.records(), model)
              .orElse(null);
      if (findings == null) {
        return List.of(Diagnosis.pass(SUBJECT, "none yet; run doctor again after the next round"));
      }
      return findings.isEmpty()
          ? List.of(Diagnosis.pass(SUBJECT, "the records resemble the other hospitals'"))
          : findings.stream().map(finding -> Diagnosis.warn(SUBJECT, finding)).toList();
    } catch (IOException | UnavailableException | RefusedException e) {
      return List.of(Diagnosis.warn(SUBJECT, "the records were not compared: " + e.getMessage()));
    }
  }
}
