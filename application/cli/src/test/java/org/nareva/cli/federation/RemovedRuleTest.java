package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.NodeConfig;

class RemovedRuleTest {
  @Test
  void siteKeepsNoRecordsForATaskWithoutARule(@TempDir Path directory) throws Exception {
    try (var federation = new TaskFederation(directory, "patient", List.of(8), 1)) {
      NodeConfig site = federation.nodes.directory.loadNode("region-0-site-0");
      String policyWithoutRule = Files.readString(site.getPolicyFile());
      TaskFederation.joinTask(federation.path, "study", "--share=0.1");
      federation.nodes.resumeTraining();
      federation.awaitFinish("main", 2);
      // No round follows the task's last one, so its end deletes nothing.
      federation.requireSuccess(
          "task", "add", federation.writeTask("study", 2, TaskFederation.READMISSION));
      federation.awaitFinish("study", 2);
      Path snapshots = site.getTasksDirectory().resolve("study/records");
      assertThat(snapshots.resolve("current")).exists();

      Files.writeString(site.getPolicyFile(), policyWithoutRule);

      InProcessFederation.waitUntil(() -> Files.exists(snapshots), exists -> !exists);
      assertThat(runCommand("records", "import", site.getFile()).status()).isZero();
      assertThat(snapshots).doesNotExist();
    }
  }
}
