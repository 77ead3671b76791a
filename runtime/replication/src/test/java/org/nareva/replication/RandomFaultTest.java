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
import org.apache.ratis.util.function.CheckedConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

  /**
   * Each fault strikes at a random time in the growth from 3 to 5 replicas, or in a later shrink.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void changesOfTheVotersKeepEveryConfirmedCommandAndPayload(int kind) throws Exception {
    SplittableRandom random = new SplittableRandom(kind + FAULT_COUNT);
    runUnderLoad(
        3,
        cluster -> {
          List<Node> added = List.of(cluster.addNode(), cluster.addNode());
          cluster.listReplicas(cluster.nodes);
          for (Node node : added) {
            node.start();
          }
          // A new replica has no old disk.
          Node target = kind == 1 || kind == 5 ? cluster.nodes.getFirst() : cluster.awaitLeader();
          waitUntil(() -> added.stream().anyMatch(node -> node.group.isReady()));
          Thread.sleep(random.nextInt(100));
          injectFault(cluster, target, kind);
          cluster.awaitVoters(cluster.nodes);

          List<Node> removed = List.of(cluster.nodes.get(1), cluster.nodes.get(2));
          cluster.nodes.removeAll(removed);
          cluster.listReplicas(cluster.nodes);
          for (Node node : removed) {
            node.close();
          }
          Thread.sleep(random.nextInt(1500));
          // Until the removals are committed, every remaining replica is needed.
          injectFault(cluster, cluster.nodes.getFirst(), kind == 2 || kind == 3 ? 4 : kind);
          cluster.awaitVoters(cluster.nodes);
          awaitProgress();
        });
  }

  private void runFaults(int size, boolean restartsMajority) throws Exception {
    SplittableRandom random = new SplittableRandom(size);
    runUnderLoad(
        size,
        cluster -> {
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
        });
  }

  private void runUnderLoad(int size, CheckedConsumer<TestCluster, Exception> faults)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, size)) {
      for (Node node : cluster.nodes) {
        node.backUpDisk();
      }
      Future<Integer> writer = Futures.startTask(() -> writeUntilStopped(cluster));
      Future<Integer> reader = Futures.startTask(() -> readUntilStopped(cluster));
      try {
        faults.accept(cluster);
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
      List<Node> started = cluster.nodes.stream().filter(each -> each.group != null).toList();
      Node node = started.get(index % started.size());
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
