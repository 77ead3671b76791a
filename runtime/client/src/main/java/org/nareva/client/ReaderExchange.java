package org.nareva.client;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.ArrayList;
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
import org.nareva.config.ReaderList;
import org.nareva.protocol.v1.ReaderSet;
import org.nareva.protocol.v1.ReadersGrpc;
import org.nareva.protocol.v1.Signed;
import org.nareva.transport.Channels;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges this node's reader list with those of replicas, in both directions. */
public final class ReaderExchange implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderExchange.class);
  private static final int MAX_REPLY_SIZE = 16 << 20;

  /** Fits the message limit of a regional replica. */
  private static final int MAX_ENTRIES_PER_REQUEST = 500;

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
   * Calls all {@code replicas} at once, and returns the list that each then stores, by id. Omits
   * those that fail. One thread at a time may call.
   */
  @CanIgnoreReturnValue
  public Map<String, ReaderSet> exchangeLists(List<Member> replicas) throws InterruptedException {
    Map<String, ReaderSet> listsById = new ConcurrentHashMap<>();
    List<Callable<Object>> calls = new ArrayList<>();
    for (Member replica : replicas) {
      calls.add(
          Executors.callable(
              () -> {
                try {
                  listsById.put(replica.id(), exchangeList(replica));
                } catch (RuntimeException e) {
                  LOGGER.debug("cannot exchange readers with {}", replica.id(), e);
                }
              }));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      threads.invokeAll(calls);
    }
    return listsById;
  }

  private ReaderSet exchangeList(Member replica) {
    ReaderSet remote = sendEntries(replica, List.of());
    if (remote.getDigest().equals(store.getList().getDigest())) {
      return remote;
    }
    Set<ByteString> remoteBodies =
        remote.getEntriesList().stream().map(Signed::getBody).collect(Collectors.toSet());
    List<Signed> missing =
        store.getList().toMessage().getEntriesList().stream()
            .filter(entry -> !remoteBodies.contains(entry.getBody()))
            .toList();
    for (List<Signed> entries : Lists.partition(missing, MAX_ENTRIES_PER_REQUEST)) {
      remote = sendEntries(replica, entries);
    }
    return remote;
  }

  /** Merges and returns the replica's list. */
  private ReaderSet sendEntries(Member replica, List<Signed> entries) {
    ReaderList local = store.getList();
    ReaderSet reply =
        ReadersGrpc.newBlockingStub(
                channelsById.computeIfAbsent(replica.id(), _ -> Channels.open(config, replica)))
            .withDeadlineAfter(timeout)
            .withMaxInboundMessageSize(MAX_REPLY_SIZE)
            .exchangeReaders(
                ReaderSet.newBuilder().setDigest(local.getDigest()).addAllEntries(entries).build());
    store.mergeEntries(reply.getEntriesList(), replica);
    return reply.getDigest().equals(local.getDigest()) ? local.toMessage() : reply;
  }

  @Override
  public void close() {
    channelsById.values().forEach(ManagedChannel::shutdownNow);
  }
}
