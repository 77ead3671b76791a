package org.nareva.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderChange;
import org.nareva.config.ReaderList;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.ReaderSet;
import org.nareva.protocol.v1.ReadersGrpc;
import org.nareva.protocol.v1.Signed;
import org.nareva.transport.Channels;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges this node's reader list with those of servers, in both directions. */
public final class ReaderExchange implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderExchange.class);
  private static final int MAX_REPLY_SIZE = 16 << 20;

  /** Their entries fit the message limit of a regional replica. */
  private static final int MAX_TOKENS_PER_REQUEST = 150;

  /** Two key holders may be dishonest, so an entry that this many have is genuine. */
  private static final int MIN_HOLDER_COUNT = Roster.KEY_HOLDER_COUNT - Roster.KEY_THRESHOLD + 1;

  private final NodeConfig config;
  private final ReaderStore store;
  private final Duration timeout;
  private final Map<String, ManagedChannel> channelsById = new ConcurrentHashMap<>();

  /** {@code timeout} applies to each call. */
  public ReaderExchange(NodeConfig config, ReaderStore store, Duration timeout) {
    this.config = config;
    this.store = store;
    this.timeout = timeout;
  }

  /**
   * Calls all {@code servers} at once, and returns the list that each then stores, by id. Omits
   * those that fail. The store is current once 5 current key holders or a current replica have
   * answered. One thread at a time may call.
   */
  @CanIgnoreReturnValue
  public Map<String, ReaderSet> exchangeLists(List<Member> servers) throws InterruptedException {
    Map<String, ReaderSet> listsById = new ConcurrentHashMap<>();
    List<Callable<Object>> calls = new ArrayList<>();
    for (Member server : servers) {
      calls.add(
          Executors.callable(
              () -> {
                try {
                  listsById.put(server.id(), exchangeList(server));
                } catch (RuntimeException e) {
                  LOGGER.debug("cannot exchange readers with {}", server.id(), e);
                }
              }));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      threads.invokeAll(calls);
    }
    mergeQuorum(servers, listsById);
    return listsById;
  }

  private void mergeQuorum(List<Member> servers, Map<String, ReaderSet> listsById) {
    Multiset<Signed> holderEntries = HashMultiset.create();
    int holderCount = 0;
    boolean hasCurrentReplica = false;
    for (Member server : servers) {
      ReaderSet list = listsById.get(server.id());
      if (list != null && server.role() == Role.KEY_HOLDER) {
        holderCount += list.getIsCurrent() ? 1 : 0;
        list.getEntriesList().stream()
            .filter(entry -> !store.getList().hasEntry(entry))
            .distinct()
            .forEach(holderEntries::add);
      } else if (list != null && list.getIsCurrent()) {
        hasCurrentReplica |= list.getEntriesList().stream().allMatch(store.getList()::hasEntry);
      }
    }
    mergeInMemory(
        Multisets.filter(holderEntries, entry -> holderEntries.count(entry) >= MIN_HOLDER_COUNT)
            .elementSet(),
        /* isTrusted= */ true);
    if (hasCurrentReplica || holderCount >= Roster.KEY_THRESHOLD) {
      store.markCurrent();
    }
  }

  /** A node whose disk fails still enforces what it has learned. */
  private void mergeInMemory(Collection<Signed> entries, boolean isTrusted) {
    try {
      store.mergeEntries(entries, isTrusted);
    } catch (UncheckedIOException e) {
      LOGGER.warn("{}: cannot store the readers: {}", config.getSelf().id(), "" + e.getCause());
    }
  }

  private ReaderSet exchangeList(Member server) {
    ReaderSet remote = sendEntries(server, List.of());
    if (remote.getDigest().equals(store.getList().getDigest())) {
      return remote;
    }
    Set<ByteString> remoteBodies =
        remote.getEntriesList().stream().map(Signed::getBody).collect(Collectors.toSet());
    // A receiver judges a token's addition and revocation together.
    Map<ByteString, List<Signed>> missingByToken =
        store.getList().listChanges().stream()
            .filter(change -> !remoteBodies.contains(change.signed().getBody()))
            .collect(
                Collectors.groupingBy(
                    change -> change.entry().getTokenHash(),
                    Collectors.mapping(ReaderChange::signed, Collectors.toList())));
    for (List<List<Signed>> tokens :
        Iterables.partition(missingByToken.values(), MAX_TOKENS_PER_REQUEST)) {
      remote = sendEntries(server, tokens.stream().flatMap(List::stream).toList());
    }
    return remote;
  }

  /** Merges and returns the server's list. */
  private ReaderSet sendEntries(Member server, List<Signed> entries) {
    boolean isCurrent =
        store.isCurrent(); // Read first, so that it describes the list that is sent.
    ReaderList local = store.getList();
    ReaderSet reply =
        ReadersGrpc.newBlockingStub(
                channelsById.computeIfAbsent(server.id(), _ -> Channels.open(config, server)))
            .withDeadlineAfter(timeout)
            .withMaxInboundMessageSize(MAX_REPLY_SIZE)
            .exchangeReaders(
                ReaderSet.newBuilder()
                    .setDigest(local.getDigest())
                    .setIsCurrent(isCurrent)
                    .addAllEntries(entries)
                    .build());
    mergeInMemory(reply.getEntriesList(), ReaderList.trustsSender(config.getSelf(), server));
    return reply.getDigest().equals(local.getDigest())
        ? local.toMessage().toBuilder().setIsCurrent(reply.getIsCurrent()).build()
        : reply;
  }

  @Override
  public void close() {
    channelsById.values().forEach(ManagedChannel::shutdownNow);
  }
}
