package org.nareva.replication;

import static org.nareva.replication.TestCluster.waitUntil;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.nareva.replication.TestCluster.Node;

@Isolated("It occupies every carrier thread")
class BlockedCarriersTest {
  @TempDir Path directory;

  @Test
  void leadershipMovesWhileNoVirtualThreadRuns() throws Exception {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.commit("first");
      Node target = cluster.getOthers(leader).getFirst();
      try {
        var started = new CountDownLatch(scheduler.getParallelism());
        for (int count = 0; count < scheduler.getParallelism(); count++) {
          Thread.startVirtualThread(
              () -> {
                started.countDown();
                var _ = BlockingInitializer.RESULT;
              });
        }
        started.await();
        leader.group.transferLeadership(target.id);
        waitUntil(() -> cluster.findLeader(leader).isPresent());
      } finally {
        TEST_END.complete(true);
      }
    }
  }

  private static final CompletableFuture<Boolean> TEST_END = new CompletableFuture<>();

  /** A thread that waits for a class keeps its carrier, as one does in a blocked file operation. */
  private static final class BlockingInitializer {
    static final Boolean RESULT = TEST_END.join();
  }
}
