package org.nareva.aggregator.transfers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class AcceptanceBatcherTest {
  private static final Duration UNREACHED_DELAY = Duration.ofDays(1);

  private final Set<String> awaitedSiteIds = ConcurrentHashMap.newKeySet();

  @Test
  void lastAwaitedSiteStartsTheCommitsOfAll() throws Exception {
    awaitedSiteIds.addAll(Set.of("first", "second", "last"));
    var batcher = new AcceptanceBatcher(() -> awaitedSiteIds, () -> UNREACHED_DELAY);
    FutureTask<?> first = startWaitingCommit(batcher, "first");
    FutureTask<?> second = startWaitingCommit(batcher, "second");
    assertThat(awaitedSiteIds).hasSize(3);

    batcher.commitInBatch("last", () -> awaitedSiteIds.remove("last"));
    first.get();
    second.get();

    assertThat(awaitedSiteIds).isEmpty();
  }

  @Test
  void fullBatchDoesNotWaitForTheOtherSites() throws Exception {
    awaitedSiteIds.add("absent");
    var batcher = new AcceptanceBatcher(() -> awaitedSiteIds, () -> UNREACHED_DELAY);
    List<FutureTask<?>> commits = new ArrayList<>();
    for (int index = 1; index < AcceptanceBatcher.MAX_BATCH_SIZE; index++) {
      commits.add(startWaitingCommit(batcher, "site-" + index));
    }

    batcher.commitInBatch("last", () -> {});

    assertThat(commits).allSatisfy(FutureTask::get);
  }

  @Test
  void commitsAfterTheMaximumDelayIfAnAwaitedSiteNeverArrives() throws Exception {
    awaitedSiteIds.addAll(Set.of("first", "absent"));
    Duration maxDelay = Duration.ofMillis(50);
    var batcher = new AcceptanceBatcher(() -> awaitedSiteIds, () -> maxDelay);
    long startNanos = System.nanoTime();

    batcher.commitInBatch("first", () -> awaitedSiteIds.remove("first"));

    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(maxDelay.toNanos());
    assertThat(awaitedSiteIds).containsExactly("absent");
  }

  @Test
  void siteWhoseCommitFailedIsAwaitedAgain() throws Exception {
    awaitedSiteIds.add("failing");
    var batcher = new AcceptanceBatcher(() -> awaitedSiteIds, () -> UNREACHED_DELAY);
    AcceptanceBatcher.Commit failure =
        () -> {
          throw new IllegalStateException("not the leader");
        };
    assertThatThrownBy(() -> batcher.commitInBatch("failing", failure))
        .hasMessage("not the leader");

    awaitedSiteIds.add("other");
    FutureTask<?> other = startWaitingCommit(batcher, "other");
    batcher.commitInBatch("failing", () -> awaitedSiteIds.remove("failing"));
    other.get();

    assertThat(awaitedSiteIds).isEmpty();
  }

  /** Returns once the commit waits for its batch, and fails if it has run instead. */
  private FutureTask<?> startWaitingCommit(AcceptanceBatcher batcher, String siteId)
      throws InterruptedException {
    var task =
        new FutureTask<>(
            () -> {
              batcher.commitInBatch(siteId, () -> awaitedSiteIds.remove(siteId));
              return siteId;
            });
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (thread.getState() != Thread.State.TIMED_WAITING && !task.isDone()) {
      Thread.sleep(1);
    }
    assertThat(task).isNotDone();
    return task;
  }
}
