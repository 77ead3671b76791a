package org.nareva.aggregator.transfers;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rounds.TierRole;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.documents.PayloadKind;
import org.nareva.replication.PayloadWriter;

/** Verifies one stored summary as that of many regions, whose key holders never answer. */
public final class BlockedShareRelays implements AutoCloseable {
  private final CompletableFuture<Boolean> keyHolderReply = new CompletableFuture<>();
  private final AtomicInteger relayCount = new AtomicInteger();
  private final List<Thread> threads = new ArrayList<>();

  public void startVerifications(LocalReplica replica, int regionCount) {
    TierRole role =
        Reflection.newProxy(
            TierRole.class,
            (_, _, _) -> {
              relayCount.incrementAndGet();
              return keyHolderReply.join();
            });
    PayloadWriter writer = Reflection.newProxy(PayloadWriter.class, (_, _, _) -> Path.of(""));
    var validator =
        new UploadValidator(replica, role, new ChildMonitor(replica), new SummaryQueue(replica));
    Round round = replica.getRound();
    for (int index = 0; index < regionCount; index++) {
      Child child = round.getChildren(0).toBuilder().setId("region-" + index).build();
      var fingerprint =
          new UploadFingerprint(
              writer, replica.getSpec(round.getSpec()), PayloadKind.SUMMARY, replica.work);
      var task =
          new FutureTask<>(
              () -> validator.acceptPayload(round, child, writer, fingerprint, () -> {}));
      threads.add(Thread.ofPlatform().daemon().start(task));
    }
  }

  public int getRelayCount() {
    return relayCount.get();
  }

  /** Counts the verifications that wait for the key holders or for a permit. */
  public long countBlocked() {
    return getRelayCount() + threads.stream().filter(BlockedShareRelays::isAwaitingPermit).count();
  }

  private static boolean isAwaitingPermit(Thread thread) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getClassName().equals(Semaphore.class.getName()));
  }

  @Override
  public void close() {
    keyHolderReply.cancel(false);
  }
}
