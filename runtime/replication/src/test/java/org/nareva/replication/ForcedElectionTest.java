package org.nareva.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.nareva.replication.TestCluster.ELECTION_WINDOW;
import static org.nareva.replication.TestCluster.assertRemainsTrue;
import static org.nareva.replication.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.LogWorkerBlocker;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.replication.TestCluster.Node;
import org.nareva.replication.consensus.EntryFormat;
import org.nareva.replication.peers.PeerNetwork;
import org.opentest4j.MultipleFailuresError;

/** The elections that {@code FailoverMonitor} starts, which bypass the checks of Ratis's timer. */
@Isolated("Ratis's injection points are global")
class ForcedElectionTest {
  private static final String BEFORE_APPEND = "RaftServerImpl.appendEntries";
  private static final String DURING_APPEND = "RaftServerImpl.appendEntries.logComplete";
  private static final String BEFORE_ELECTION = "RaftServerImpl.startLeaderElection";
  private static final String BEFORE_VOTE = "RaftServerImpl.requestVote";

  private static final String LOG_WORKER_START = "SegmentedRaftLogWorker.runWorker";

  @TempDir Path directory;

  @AfterEach
  void removeHooks() {
    List.of(BEFORE_APPEND, DURING_APPEND, BEFORE_ELECTION, BEFORE_VOTE, LOG_WORKER_START)
        .forEach(CodeInjectionForTesting::remove);
  }

  @Test
  void followerDoesNotStandForElectionDuringAnAppend() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      Node successor = cluster.getOthers(leader).getFirst();
      var appendThread = new CompletableFuture<Thread>();
      var blocked = new AtomicBoolean();
      var resumed = new CompletableFuture<Boolean>();
      installHook(
          BEFORE_APPEND,
          (id, arguments) -> {
            if (id.equals(successor.id) && hasCommand((AppendEntriesRequestProto) arguments[1])) {
              appendThread.complete(Thread.currentThread());
            }
          });
      installHook(
          DURING_APPEND,
          (_, _) -> {
            if (Thread.currentThread().equals(appendThread.getNow(null))) {
              blocked.set(true);
              resumed.join();
            }
          });

      try {
        TestCluster.setCut(leader, cluster.getOthers(leader, successor).getFirst(), true);
        var _ = leader.propose("in flight");
        waitUntil(blocked::get);
        leader.stop();
        assertRemainsTrue(() -> !successor.group.isLeader(), ELECTION_WINDOW);
      } finally {
        resumed.complete(true);
      }
      assertThat(cluster.commit("next").state.getCommands()).contains("in flight", "next");
    }
  }

  @Test
  void isolatedCandidateStopsRaisingItsTerm() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      var isolated = new CompletableFuture<Node>();
      var initialTerm = new CompletableFuture<Long>();
      installHook(
          BEFORE_ELECTION,
          (id, _) -> {
            for (Node node : cluster.nodes) {
              if (node.id.equals(id) && isolated.complete(node)) {
                node.setIsolated(true);
                initialTerm.complete(node.group.getTerm());
              }
            }
          });

      // After a long pause, Ratis's own timer can elect a leader first.
      while (!initialTerm.isDone()) {
        Node leader = cluster.awaitLeader();
        leader.stop();
        waitUntil(() -> initialTerm.isDone() || cluster.findLeader().isPresent());
        if (!initialTerm.isDone()) {
          leader.start();
          waitUntil(leader.group::isReady);
        }
      }
      Node candidate = isolated.join();
      // A pause of this process can let Ratis repeat the election once.
      long maxTerm = initialTerm.join() + 2;
      assertRemainsTrue(() -> candidate.group.getTerm() <= maxTerm, ELECTION_WINDOW);

      candidate.setIsolated(false);
      assertThat(cluster.commit("healed").state.getCommands()).endsWith("healed");
    }
  }

  @Test
  void foreignDiskIsNotAdmittedDuringElectionOfItsLastTerm() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node voter = cluster.awaitLeader();
      Node candidate = cluster.getOthers(voter).getFirst();
      Node returned = cluster.getOthers(voter).getLast();
      long term = voter.group.getTerm() + 1;
      returned.stop();
      // In its own history, the disk has one more entry, and then the first one of that term.
      TestLogs.appendEntries(returned.getDirectory(), EntryFormat.encode(new byte[1], -1), 1);
      TestLogs.appendFirstEntryOfTerm(returned.getDirectory(), term);
      returned.setIsolated(true);
      returned.start();
      TestLink voteLink = candidate.links.get(voter.id);
      installHook(BEFORE_VOTE, (_, _) -> voteLink.setCut(true)); // Delays only the reply.

      voter.group.transferLeadership(candidate.id);
      waitUntil(() -> voter.group.getTerm() >= term);
      CodeInjectionForTesting.remove(BEFORE_VOTE);
      returned.setIsolated(false);
      assertRemainsTrue(() -> !returned.group.isReady(), Duration.ofSeconds(1));
      voteLink.setCut(false);

      waitUntil(() -> returned.group.findRefusal().isPresent() || returned.group.isReady());
      // If the vote has timed out, the group has no entry of that term, and so no conflict.
      assertThat(returned.group.isReady() && returned.group.getTerm() == term).isFalse();
    }
  }

  @Test
  void leaderWhoseDiskHangsBeforeItsFirstCommitIsReplaced() throws Exception {
    Map<String, Object> logQueues = new ConcurrentHashMap<>();
    installHook(LOG_WORKER_START, (id, arguments) -> logQueues.put(id, arguments[0]));
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      Node hanging = cluster.getOthers(leader).getFirst();
      var resumed = new CompletableFuture<Boolean>();
      LogWorkerBlocker.blockUntil(logQueues.get(hanging.id), resumed);
      try {
        leader.group.transferLeadership(hanging.id);
        waitUntil(() -> leader.group.findLeaderId().equals(Optional.of(hanging.id)));

        cluster.awaitLeader(hanging).propose("later").get();
      } finally {
        resumed.complete(true);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "Ratis repeats an expired forced election without a pre-vote",
      withExceptions = MultipleFailuresError.class)
  void pausedCandidateDoesNotDeposeAHealthyLeader() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      Node candidate = cluster.getOthers(leader).getFirst();
      Node third = cluster.getOthers(leader).getLast();
      long initialTerm = leader.group.getTerm();
      installHook(
          BEFORE_ELECTION,
          (id, _) -> {
            if (id.equals(candidate.id)) {
              candidate.setIsolated(true);
            }
          });
      long healthyTerm;
      // Like a pause, these monitors stop the candidate's vote requests and their timeouts.
      synchronized (getControlConnection(candidate, leader)) {
        synchronized (getControlConnection(candidate, third)) {
          leader.group.transferLeadership(candidate.id);
          waitUntil(
              () -> cluster.nodes.stream().allMatch(node -> node.group.getTerm() > initialTerm));
          long endNanos = System.nanoTime() + ELECTION_WINDOW.multipliedBy(6).toNanos();
          do {
            Thread.sleep(10);
            healthyTerm = cluster.awaitLeader(candidate).group.getTerm();
          } while (candidate.group.getTerm() <= healthyTerm && System.nanoTime() - endNanos < 0);
        }
      }
      candidate.setIsolated(false);
      cluster.commit("resumed");
      candidate.awaitCommand("resumed");

      long extraElectionCount = candidate.group.getTerm() - healthyTerm;
      assertSoftly(softly -> softly.assertThat(extraElectionCount).isZero());
    }
  }

  private static Object getControlConnection(Node source, Node target) throws IOException {
    PeerNetwork network =
        FieldSupport.EXTRACTION.fieldValue("network", PeerNetwork.class, source.group);
    return FieldSupport.EXTRACTION.fieldValue("control", Object.class, network.getPeer(target.id));
  }

  private static boolean hasCommand(AppendEntriesRequestProto request) {
    return request.getEntriesList().stream().anyMatch(LogEntryProto::hasStateMachineLogEntry);
  }

  /** {@code hook} receives the replica's id and the injection point's arguments. */
  private static void installHook(String injectionPoint, BiConsumer<String, Object[]> hook) {
    CodeInjectionForTesting.put(
        injectionPoint,
        (localId, _, arguments) -> {
          hook.accept(String.valueOf(localId), arguments);
          return true;
        });
  }
}
