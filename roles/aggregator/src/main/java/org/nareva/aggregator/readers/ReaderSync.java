package org.nareva.aggregator.readers;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.nareva.client.ReaderExchange;
import org.nareva.client.ReaderStore;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderList;
import org.nareva.config.Role;

/**
 * Confirms this replica's readers after its start, and then repairs missed changes: its own, and at
 * the national tier those of the key holders, which dial nobody.
 */
final class ReaderSync implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(10);
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final NodeConfig config;
  private final ReaderStore store;
  private final CountDownLatch firstExchange = new CountDownLatch(1);
  private final Semaphore retryRequests = new Semaphore(0);
  private final Thread thread;

  ReaderSync(NodeConfig config, ReaderStore store) {
    this.config = config;
    this.store = store;
    thread = Thread.startVirtualThread(this::runExchanges);
  }

  /** Returns whether the list is {@link ReaderStore#isCurrent current}, after trying once more. */
  boolean confirmList() throws InterruptedException {
    firstExchange.await();
    if (!store.isCurrent()) {
      retryRequests.release();
    }
    return store.awaitCurrent(TIMEOUT.dividedBy(2));
  }

  private void runExchanges() {
    Member self = config.getSelf();
    boolean isNational = self.role() == Role.NATIONAL;
    Predicate<Member> isHolder = server -> server.role() == Role.KEY_HOLDER;
    Predicate<Member> isTrusted = server -> ReaderList.trustsSender(self, server);
    // Key holders admit no regional replica.
    Predicate<Member> canConfirm =
        isTrusted.or(
            isNational ? isHolder : server -> config.getRoster().isHost(server, self.group()));
    try {
      // After the loss of the national group and of the key holders, only the regions have the
      // list.
      exchangeLists(listServers(canConfirm.or(_ -> isNational)));
      firstExchange.countDown();
      while (!store.isCurrent()) {
        Thread.sleep(MIN_INTERVAL);
        var _ = retryRequests.tryAcquire(INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        var _ = retryRequests.drainPermits();
        exchangeLists(listServers(canConfirm));
      }
      while (true) {
        Thread.sleep(INTERVAL);
        List<Member> servers = new ArrayList<>(selectRandomServer(isTrusted));
        if (isNational) {
          servers.addAll(listServers(isHolder));
          servers.addAll(selectRandomServer(server -> server.role() == Role.REGION));
        }
        exchangeLists(servers);
      }
    } catch (InterruptedException _) {
      // The replica stops, and has closed its read API.
      firstExchange.countDown();
    }
  }

  /** Returns one server, or none if none matches. */
  private List<Member> selectRandomServer(Predicate<Member> filter) {
    List<Member> servers = listServers(filter);
    return servers.isEmpty()
        ? servers
        : List.of(servers.get(ThreadLocalRandom.current().nextInt(servers.size())));
  }

  /** Keeps no connection, since each national replica would hold one for every regional replica. */
  private void exchangeLists(List<Member> servers) throws InterruptedException {
    try (var exchange = new ReaderExchange(config, store, TIMEOUT)) {
      exchange.exchangeLists(servers);
    }
  }

  private List<Member> listServers(Predicate<Member> filter) {
    return config.getRoster().getMembers().stream()
        .filter(member -> member.role().isAggregator() || member.role() == Role.KEY_HOLDER)
        .filter(member -> !member.id().equals(config.getSelf().id()))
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
