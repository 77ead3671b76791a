package org.nareva.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.replication.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.replication.TestCluster.Node;
import org.nareva.storage.BlobId;

/** Seeded faults under continuous writes and reads. The system property lengthens the run. */
class RandomFaultTest {
  private static final int FAULT_COUNT = Integer.getInteger("nareva.faultCount", 6);

  @TempDir Path directory;
  private final Map<String, BlobId> confirmed = new ConcurrentHashMap<>();
  private volatile boolean running = true;

  @Test
  void threeReplicasKeepEveryConfirmedCommandAndPayload() throws Exception {
    runFaults(3, /* restartsMajority= */ false);
  }

  @Test
  void fiveReplicasKeepEveryConfirmedCommandAndPayload() throws Exception {
    runFaults(5, /* restartsMajority= */ false);
  }

  @Test
  void majorityRestartsKeepEveryConfirmedCommandAndPayload() throws Exception {
    runFaults(3, /* restartsMajority= */ true);
  }

  private void runFaults(int size, boolean restartsMajority) throws Exception {
    SplittableRandom random = new SplittableRandom(size);
    try (TestCluster cluster = TestCluster.start(directory, size)) {
      for (Node node : cluster.nodes) {
        node.backUpDisk();
      }
      Future<Integer> writer = Futures.startTask(() -> writeUntilStopped(cluster));
      Future<Integer> reader = Futures.startTask(() -> readUntilStopped(cluster));
      try {
        for (int index = 0; index < FAULT_COUNT; index++) {
          Node target =
              random.nextBoolean()
                  ? cluster.awaitLeader()
                  : cluster.nodes.get(random.nextInt(size));
          if (restartsMajority) {
            restartMajority(cluster, target, index % 3);
          } else {
            injectFault(cluster, target, index % 6);
          }
          waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.group.isReady()));
          awaitProgress();
        }
      } finally {
        running = false;
      }
      assertThat(writer.get()).isPositive();
      assertThat(reader.get()).isPositive();

      Node leader = cluster.commit("last");
      for (Node node : cluster.nodes) {
        node.awaitCommand("last");
        waitUntil(() -> node.state.getCommands().equals(leader.state.getCommands()));
        assertThat(new HashSet<>(node.state.getCommands())).containsAll(confirmed.keySet());
        waitUntil(() -> confirmed.values().stream().allMatch(node.getPayloads()::contains));
        assertThat(node.group.getTermination()).isNotDone();
      }
    }
  }

  private void injectFault(TestCluster cluster, Node target, int kind) throws Exception {
    switch (kind) {
      case 0 -> target.wipeDisk();
      case 1 -> target.rollBackDisk();
      case 2 -> target.setIsolated(true);
      case 3 -> target.links.values().forEach(link -> link.setCut(true));
      case 4 -> target.stop();
      default -> {
        cluster.nodes.forEach(Node::stop);
        target.rollBackDisk();
        for (Node node : cluster.getOthers(target)) {
          node.start();
        }
      }
    }
    if (kind == 2 || kind == 3) {
      awaitProgress();
      target.setIsolated(false);
    } else {
      target.start();
    }
  }

  /** The other two replicas must continue while {@code absent} is down. */
  private void restartMajority(TestCluster cluster, Node absent, int kind) throws Exception {
    absent.stop();
    List<Node> restarted = cluster.getOthers(absent).subList(0, kind == 0 ? 2 : 1);
    if (kind == 2) {
      awaitProgress(); // Both others now have every commit of the absent one.
      restarted.getFirst().rollBackDisk();
    }
    restarted.forEach(Node::stop);
    for (Node node : restarted) {
      node.start();
    }
    awaitProgress();
    absent.start();
  }

  private void awaitProgress() throws InterruptedException {
    int count = confirmed.size();
    waitUntil(() -> confirmed.size() > count + 3);
  }

  private int writeUntilStopped(TestCluster cluster) throws Exception {
    for (int index = 0; running; index++) {
      byte[] content = TestCluster.createContent(index, 20_000);
      try {
        Node leader = cluster.awaitLeader();
        BlobId id = leader.getPayloads().put(output -> output.write(content));
        String command = TestState.formatCommand("use", id);
        leader.propose(command, id).get();
        confirmed.put(command, id);
      } catch (IOException | ExecutionException expected) {
        // The outcome is unknown, so nothing is promised about this command.
      }
      Thread.sleep(20);
    }
    return confirmed.size();
  }

  private int readUntilStopped(TestCluster cluster) throws InterruptedException {
    int readCount = 0;
    for (int index = 0; running; index++) {
      Node node = cluster.nodes.get(index % cluster.nodes.size());
      Set<String> expected = Set.copyOf(confirmed.keySet());
      ReplicaGroup group = node.group;
      TestState state = node.state;
      try {
        group.awaitLinearizable().get();
        if (group.isReady()) {
          assertThat(Set.copyOf(state.getCommands()).containsAll(expected)).isTrue();
          readCount++;
        }
      } catch (ExecutionException e) {
        assertThat(e).hasCauseInstanceOf(NotLeaderException.class);
      }
      Thread.sleep(20);
    }
    return readCount;
  }
}
