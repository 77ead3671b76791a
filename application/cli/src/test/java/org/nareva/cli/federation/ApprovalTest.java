package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;

class ApprovalTest {
  @TempDir Path directory;

  @Test
  void approvalWaitsUntilTheCommittedVersionIsServed() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1);
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      federation.startNodes();
      Path operator = federation.directory.path();
      Consortium.runSuccessfully("model", "republish", operator, 0, "--timeout=120");
      var attemptCount = new AtomicInteger();
      // No region gets the round's files, so its version is not served.
      federation.isMethodBlocked =
          method -> {
            if (method.equals("PublishModel")) {
              attemptCount.incrementAndGet();
            }
            return method.equals("CopyVersion");
          };
      federation.resumeTraining();
      assertThat(federation.awaitCommittedResult(1).getVersion()).isEqualTo(2);

      var approval =
          CompletableFuture.supplyAsync(
              () -> CommandResult.runCommand("model", "approve", operator, 1, "--timeout=120"),
              executor);
      waitUntil(() -> approval.isDone() || attemptCount.get() > 10);
      federation.isMethodBlocked = _ -> false;

      assertThat(approval.get().status()).as("%s", approval.get()).isZero();
      assertThat(federation.getLatestVersion().getApprovedVersion()).isEqualTo(1);
    }
  }
}
