package org.nareva.aggregator.readers;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.nareva.client.ReaderExchange;
import org.nareva.client.ReaderStore;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;

/**
 * Fetches the changes of readers that this replica has missed, from its peers and the national
 * replicas. The operator sends each change to every replica itself, so this only repairs.
 */
final class ReaderSync implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(10);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final NodeConfig config;
  private final ReaderStore store;
  private final CountDownLatch firstExchange = new CountDownLatch(1);
  private final Thread thread;

  ReaderSync(NodeConfig config, ReaderStore store) {
    this.config = config;
    this.store = store;
    thread = Thread.startVirtualThread(this::runExchanges);
  }

  /** Waits until each source has answered or failed once, since the disk may be old or empty. */
  void awaitFirstExchange() throws InterruptedException {
    firstExchange.await();
  }

  private void runExchanges() {
    Member self = config.getSelf();
    Predicate<Member> isSource =
        replica -> replica.role() == Role.NATIONAL || replica.group().equals(self.group());
    try {
      // After a restore of the national group, only the regions have the list.
      exchangeLists(listReplicas(isSource.or(_ -> self.role() == Role.NATIONAL)));
      firstExchange.countDown();
      while (true) {
        Thread.sleep(INTERVAL);
        List<Member> sources = listReplicas(isSource);
        if (!sources.isEmpty()) {
          exchangeLists(List.of(sources.get(ThreadLocalRandom.current().nextInt(sources.size()))));
        }
      }
    } catch (InterruptedException _) {
      // The replica stops, and has closed its read API.
      firstExchange.countDown();
    }
  }

  /** Keeps no connection, since each national replica would hold one for every regional replica. */
  private void exchangeLists(List<Member> replicas) throws InterruptedException {
    try (var exchange = new ReaderExchange(config, store, TIMEOUT)) {
      exchange.exchangeLists(replicas);
    }
  }

  private List<Member> listReplicas(Predicate<Member> filter) {
    return config.getRoster().getMembers().stream()
        .filter(
            member -> member.role().isAggregator() && !member.id().equals(config.getSelf().id()))
        .filter(filter)
        .toList();
  }

  /** No write to the data directory may follow the release of its lock. */
  @Override
  public void close() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread, TIMEOUT);
  }
}
