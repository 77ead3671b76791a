package org.nareva.aggregator.readers;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.nareva.client.ReaderExchange;
import org.nareva.client.ReaderStore;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderList;
import org.nareva.config.Role;
import org.nareva.config.Roster;

/**
 * Confirms this replica's readers after its start, and then repairs missed changes: its own, and at
 * the national tier those of the key holders, which dial nobody.
 */
final class ReaderSync implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(10);
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final NodeConfig config;
  private final ReaderStore store;
  private final CountDownLatch firstExchange = new CountDownLatch(1);
  private final Supplier<Set<String>> waivedIds;
  private final Thread thread;

  /** The servers whose lists this process has merged. */
  private final Set<String> answeredIds = ConcurrentHashMap.newKeySet();

  ReaderSync(NodeConfig config, ReaderStore store, Supplier<Set<String>> waivedIds) {
    this.waivedIds = waivedIds;
    this.config = config;
    this.store = store;
    thread = Thread.startVirtualThread(this::runExchanges);
  }

  /** Returns whether the list is {@link ReaderStore#isCurrent current}, after further attempts. */
  boolean confirmList() throws InterruptedException {
    firstExchange.await();
    for (int count = 0; count < MAX_ATTEMPT_COUNT && !store.isCurrent(); count++) {
      store.requestConfirmation();
      var _ = store.awaitCurrent(MIN_INTERVAL);
    }
    return store.isCurrent();
  }

  /** Returns what a replica whose list is not current waits for. */
  String describeWait() {
    return isNational() && hasHolderQuorum()
        ? "fewer than 5 key holders have kept the readers, so a majority of each of the groups %s must answer"
            .formatted(listSilentGroups())
        : "since its start, this replica has confirmed its readers with neither 5 key holders nor a confirmed replica";
  }

  private boolean isNational() {
    return config.getSelf().role() == Role.NATIONAL;
  }

  private boolean hasHolderQuorum() {
    return config.getRoster().getKeyHolders().stream().filter(this::hasAnswered).count()
        >= Roster.KEY_THRESHOLD;
  }

  private boolean hasAnswered(Member server) {
    return answeredIds.contains(server.id()) || server.id().equals(config.getSelf().id());
  }

  private List<String> listSilentGroups() {
    Roster roster = config.getRoster();
    return Stream.concat(Stream.of(Roster.NATIONAL_GROUP), roster.getRegionIds().stream())
        .filter(id -> !waivedIds.get().contains(id))
        .filter(
            id ->
                roster.getReplicas(id).stream().filter(this::hasAnswered).count()
                    <= roster.getReplicas(id).size() / 2)
        .toList();
  }

  /**
   * Emptied key holders cannot confirm a list. Every replica stores a confirmed revocation, so a
   * majority of each group stands in for them.
   */
  private void confirmWithAllGroups() throws InterruptedException {
    if (isNational() && !store.isCurrent() && hasHolderQuorum() && listSilentGroups().isEmpty()) {
      store.markCurrent();
      exchangeLists(listServers(server -> server.role() == Role.KEY_HOLDER));
    }
  }

  private void runExchanges() {
    Member self = config.getSelf();
    boolean isNational = isNational();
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
      confirmWithAllGroups();
      firstExchange.countDown();
      while (!store.isCurrent()) {
        Thread.sleep(MIN_INTERVAL);
        store.awaitConfirmationRequest(INTERVAL);
        exchangeLists(listServers(canConfirm));
        if (isNational && !store.isCurrent() && hasHolderQuorum()) {
          exchangeLists(
              listServers(server -> server.role() == Role.REGION && !hasAnswered(server)));
          confirmWithAllGroups();
        }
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
      answeredIds.addAll(exchange.exchangeLists(servers).keySet());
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
