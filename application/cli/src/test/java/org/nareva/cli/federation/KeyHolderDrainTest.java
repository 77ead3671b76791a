package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.keyholder.KeyHolderEvent;
import org.nareva.replication.Futures;

class KeyHolderDrainTest {
  @Test
  void restartOfAllHoldersInPaidRoundWastesNoRelease(@TempDir Path directory) throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      var deliveries = new CountDownLatch(1);
      federation.keyHolderListener =
          (_, event) -> {
            if (event instanceof KeyHolderEvent.SharesDelivered) {
              deliveries.countDown();
            }
          };
      federation.isMethodBlocked = "Approve"::equals;
      federation.startNodes();
      federation.resumeTraining();
      deliveries.await();

      // The round can spare one key.
      restartHolder(federation, 0);
      CompletableFuture<Integer> restarts =
          Futures.startTask(
              () -> {
                for (int index = 1; index < 7; index++) {
                  restartHolder(federation, index);
                }
                return 6;
              });
      waitUntil(() -> !federation.getKeyHolder("keyholder-1").isReady());
      Thread.sleep(2500); // Two reports, either of which could release the holder.
      assertThat(federation.getKeyHolder("keyholder-0").isReady()).isFalse();
      assertThat(restarts).isNotDone();
      federation.isMethodBlocked = _ -> false;

      assertThat(federation.awaitResult(1).getVersion()).isEqualTo(1);
      assertThat(restarts.get()).isEqualTo(6);
      waitUntil(federation.getKeyHolder("keyholder-0")::isReady);
    }
  }

  private static void restartHolder(InProcessFederation federation, int index) throws Exception {
    String id = "keyholder-" + index;
    federation.getKeyHolder(id).drain();
    federation.stopNode(id);
    federation.startNode(id);
  }
}
