package org.nareva.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.checkpoint.CheckpointClient;
import org.nareva.aggregator.checkpoint.HolderCalls;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.documents.CheckpointHolder;

/** Which key holders a read of the latest version waits for. */
class ServedBoundTest {
  private static final long KNOWN_COUNT = 4;
  private static Roster roster;

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    roster =
        new Federation(directory.resolve("federation"), List.of(Roster.MIN_REGION_SITES)).roster;
  }

  @Test
  void newVersionAtFiveHoldersNeedsNoFurtherAnswer() throws Exception {
    var calls = new OrderedCalls(5L, 5L, 5L, 5L, 5L, 4L, 4L);

    assertThat(fetchBound(calls)).isEqualTo(5);
    assertThat(calls.remainingCounts()).hasSize(2);
  }

  @Test
  void twoHoldersCannotRaiseTheBound() throws Exception {
    assertThat(fetchBound(new OrderedCalls(99L, 99L, 4L, 4L, 4L, 4L, 4L))).isEqualTo(4);
  }

  @Test
  void twoHoldersCannotLowerTheBound() throws Exception {
    assertThat(fetchBound(new OrderedCalls(0L, 0L, 4L, 4L, 5L, 5L, 5L))).isEqualTo(5);
  }

  private static long fetchBound(HolderCalls calls) throws InterruptedException {
    return new CheckpointClient(calls, () -> roster, new SplittableRandom(1))
        .fetchServedBound(KNOWN_COUNT);
  }

  /** The holders answer with these counts in turn, until the caller has enough. */
  private record OrderedCalls(Queue<Long> remainingCounts) implements HolderCalls {
    OrderedCalls(Long... counts) {
      this(new ArrayDeque<>(List.of(counts)));
    }

    @Override
    public <T> Replies<T> callAll(
        List<Member> holders,
        BiFunction<Member, CheckpointHolder, T> call,
        Predicate<Collection<T>> isEnough,
        Duration linger) {
      var replies = new Replies<T>(new HashMap<>(), new HashMap<>());
      CheckpointHolder holder =
          Reflection.newProxy(CheckpointHolder.class, (_, _, _) -> remainingCounts.remove());
      for (Member member : holders) {
        if (!isEnough.test(replies.results().values())) {
          replies.results().put(member.id(), call.apply(member, holder));
        }
      }
      return replies;
    }
  }
}
