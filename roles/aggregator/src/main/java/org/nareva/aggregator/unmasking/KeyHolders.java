package org.nareva.aggregator.unmasking;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.nareva.aggregator.state.ShareVerdict;
import org.nareva.aggregator.state.WatermarkTransitions;
import org.nareva.client.RosterExchange;
import org.nareva.config.ConfigException;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.documents.RoundKeys;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.KeyHolderGrpc;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.KeyHolderStatusRequest;
import org.nareva.protocol.v1.KeyUsageReply;
import org.nareva.protocol.v1.KeyUsageReport;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RosterSet;
import org.nareva.protocol.v1.RoundKeyRequest;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.WatermarkRegister;
import org.nareva.protocol.v1.WatermarkRegistersGrpc;
import org.nareva.transport.Channels;
import org.nareva.transport.Refusals;

/** The national tier's connections to the key holders. */
public final class KeyHolders implements AutoCloseable {
  /** The deadline of a call that makes a holder verify or add the shares of many sites. */
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);

  public static final Duration KEY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STATUS_LINGER = Duration.ofMillis(500);

  /** How long a summary's acceptance waits for the slowest holders once 5 have answered. */
  private static final Duration RELAY_LINGER = Duration.ofMillis(100);

  /** By holder id, for the last spec. */
  private final Map<String, ShareQueue> shareQueues = new ConcurrentHashMap<>();

  private final NodeConfig config;
  private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();

  public KeyHolders(NodeConfig config) {
    this.config = config;
  }

  /**
   * Returns the valid keys of the holders that answer within {@code linger} of the fifth, in roster
   * order.
   */
  public List<Signed> fetchRoundKeys(long round, Duration linger) throws InterruptedException {
    Roster roster = config.getRoster();
    List<Member> holders = roster.getKeyHolders();
    RoundKeyRequest request =
        RoundKeyRequest.newBuilder().setRound(round).setRosterVersion(roster.getVersion()).build();
    return callAll(
        holders.size(),
        linger,
        index -> {
          Member holder = holders.get(index);
          Signed key = fetchRoundKey(holder, request);
          if (!RoundKeys.verify(key, roster, round).getHolderId().equals(holder.id())) {
            throw new RefusedException(Reason.INVALID_SPEC, holder.id() + " sent another's key");
          }
          return key;
        });
  }

  /**
   * Returns, for each key of {@code spec} whose holder answers, whether it still has that key. It
   * waits for every holder unless 5 have theirs.
   */
  public Map<Signed, Boolean> checkRoundKeys(RoundSpec spec) throws InterruptedException {
    List<Map.Entry<Signed, Boolean>> answers =
        callAll(
            spec.getHolderKeys().size(),
            replies -> replies.stream().filter(Map.Entry::getValue).count() >= Roster.KEY_THRESHOLD,
            RELAY_LINGER,
            index -> {
              Signed key = spec.getMessage().getRoundKeys(index);
              Member holder = spec.getHolderKeys().get(index).holder();
              KeyHolderStatus status = fetchStatus(holder, KEY_TIMEOUT);
              boolean hasKey = status.getKeyHash().equals(Hashes.compute(key.getBody()));
              if (hasKey && status.getHasFailedDisk()) {
                // It keeps its key, but releases no share sum until its disk works.
                throw new RefusedException(Reason.STORAGE_FAILURE, holder.id() + " cannot write");
              }
              return Map.entry(key, hasKey);
            });
    return ImmutableMap.copyOf(answers);
  }

  /**
   * Exchanges rosters with the holders, and counts those that answer within {@code linger} of the
   * fifth. Drops removed holders' channels.
   */
  public int exchangeRosters(Duration linger) throws InterruptedException {
    Roster roster = config.getRoster();
    channels.forEach(
        (id, channel) -> {
          if (roster.findMember(id).isEmpty() && channels.remove(id, channel)) {
            channel.shutdownNow();
          }
        });
    List<Member> holders = roster.getKeyHolders();
    return callAll(holders.size(), linger, index -> exchangeRosters(holders.get(index))).size();
  }

  /** Also reaches a holder that refuses this node, or is refused, until both have one roster. */
  private RosterSet exchangeRosters(Member holder) {
    var exchange = new RosterExchange(config, KEY_TIMEOUT);
    try {
      return call(
          holder,
          KEY_TIMEOUT,
          stub -> exchange.exchangeOnChannel(stub.getChannel(), Role.KEY_HOLDER));
    } catch (RefusedException | ConfigException | UncheckedIOException _) {
      return exchange.exchangeWithServer(holder);
    }
  }

  /** Returns the replies, as soon as 5 holders have accepted {@code request} or all have ended. */
  public List<WatermarkRegister> updateRegisters(WatermarkRegister request)
      throws InterruptedException {
    List<Member> holders = config.getRoster().getKeyHolders();
    return callAll(
        holders.size(),
        replies ->
            WatermarkTransitions.selectGrants(request, replies).size() >= Roster.KEY_THRESHOLD,
        Duration.ZERO,
        index ->
            call(
                holders.get(index),
                KEY_TIMEOUT,
                stub ->
                    ClientCalls.blockingUnaryCall(
                        stub.getChannel(),
                        WatermarkRegistersGrpc.getUpdateRegisterMethod(),
                        stub.getCallOptions(),
                        request)));
  }

  /** Sends {@code report} to every holder, and returns the replies by holder id. */
  Map<String, KeyUsageReply> reportKeyUsage(KeyUsageReport report, Set<String> stoppableIds)
      throws InterruptedException {
    List<Member> holders = config.getRoster().getKeyHolders();
    return ImmutableMap.copyOf(
        callAll(
            holders.size(),
            STATUS_LINGER,
            index -> {
              Member holder = holders.get(index);
              var request = report.toBuilder().setMayStop(stoppableIds.contains(holder.id()));
              return Map.entry(
                  holder.id(),
                  call(holder, KEY_TIMEOUT, stub -> stub.reportKeyUsage(request.build())));
            }));
  }

  /** Returns whether 5 holders answer within {@code timeout}. */
  public boolean reachesThreshold(Duration timeout) throws InterruptedException {
    List<Member> holders = config.getRoster().getKeyHolders();
    return callAll(holders.size(), Duration.ZERO, index -> fetchStatus(holders.get(index), timeout))
            .size()
        >= Roster.KEY_THRESHOLD;
  }

  /** Starts a call to each holder. The result lists those that fail or exceed {@code timeout}. */
  public CompletableFuture<List<String>> findUnreachableIds(Duration timeout) {
    Map<String, CompletableFuture<KeyHolderStatus>> calls = new TreeMap<>();
    KeyHolderStatusRequest request = KeyHolderStatusRequest.getDefaultInstance();
    for (Member holder : config.getRoster().getKeyHolders()) {
      calls.put(
          holder.id(),
          CompletableFuture.supplyAsync(
              // A channel keeps its last failure until it reconnects to a restarted holder.
              () -> call(holder, timeout, stub -> stub.withWaitForReady().getStatus(request)),
              Thread::startVirtualThread));
    }
    return CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) ->
                List.copyOf(
                    Maps.filterValues(calls, CompletableFuture::isCompletedExceptionally)
                        .keySet()));
  }

  private KeyHolderStatus fetchStatus(Member holder, Duration timeout) {
    return call(holder, timeout, KeyHolders::requestStatus);
  }

  private static KeyHolderStatus requestStatus(KeyHolderGrpc.KeyHolderBlockingStub stub) {
    return stub.getStatus(KeyHolderStatusRequest.getDefaultInstance());
  }

  private Signed fetchRoundKey(Member holder, RoundKeyRequest request) {
    try {
      return call(holder, KEY_TIMEOUT, stub -> stub.getRoundKey(request));
    } catch (RefusedException e) {
      if (e.getReason() != Reason.ROUND_NOT_READY) {
        throw e;
      }
      var _ = exchangeRosters(holder);
      return call(holder, KEY_TIMEOUT, stub -> stub.getRoundKey(request));
    }
  }

  /**
   * Gives each holder its shares of a summary, and returns the sites that each reports as
   * unopenable, by holder id. It waits for every holder unless 5 have opened all shares. One that
   * does not answer gets the shares again before it approves.
   */
  Map<String, Set<String>> relayShares(RoundSpec spec, List<Signed> headers, ShareBundle shares)
      throws InterruptedException {
    List<Map.Entry<String, Set<String>>> reports =
        callAll(
            spec.getHolderKeys().size(),
            replies ->
                ShareVerdict.hasCleanQuorum(replies.stream().map(Map.Entry::getValue).toList()),
            RELAY_LINGER,
            index ->
                Map.entry(
                    spec.getHolderKeys().get(index).holder().id(),
                    deliverShares(spec, index, headers, shares)));
    return ImmutableMap.copyOf(reports);
  }

  /**
   * Sends the holder at {@code keyIndex} of the spec the shares that it has not opened yet, and
   * returns the sites whose shares it cannot open.
   */
  Set<String> deliverShares(
      RoundSpec spec, int keyIndex, List<Signed> headers, ShareBundle shares) {
    Member holder = spec.getHolderKeys().get(keyIndex).holder();
    ShareQueue queue =
        shareQueues.compute(
            holder.id(),
            (_, last) ->
                last != null && last.spec.equals(spec.getBytes())
                    ? last
                    : new ShareQueue(
                        spec.getBytes(),
                        keyIndex,
                        batch -> call(holder, CALL_TIMEOUT, stub -> stub.deliverShares(batch))));
    try {
      return queue.deliverShares(headers, shares, CALL_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new RefusedException(Reason.BUSY, "the delivery was cancelled");
    }
  }

  /**
   * Makes one call.
   *
   * @throws RefusedException with the holder's refusal, or BUSY if it cannot be reached
   */
  <T> T call(
      Member holder, Duration timeout, Function<KeyHolderGrpc.KeyHolderBlockingStub, T> method) {
    ManagedChannel channel =
        channels.computeIfAbsent(holder.id(), _ -> Channels.open(config, holder));
    return callOnChannel(channel, timeout, method);
  }

  private static <T> T callOnChannel(
      ManagedChannel channel,
      Duration timeout,
      Function<KeyHolderGrpc.KeyHolderBlockingStub, T> method) {
    try {
      return method.apply(KeyHolderGrpc.newBlockingStub(channel).withDeadlineAfter(timeout));
    } catch (StatusRuntimeException e) {
      throw Refusals.find(e)
          .orElseGet(() -> new RefusedException(Reason.BUSY, e.getStatus().getCode().name()));
    }
  }

  @Override
  public void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  private static <T> List<T> callAll(int count, Duration linger, IntFunction<T> call)
      throws InterruptedException {
    return callAll(count, results -> results.size() >= Roster.KEY_THRESHOLD, linger, call);
  }

  /**
   * Runs {@code count} calls at once and returns the successful results in index order. Once they
   * satisfy {@code isQuorum} it waits at most {@code linger} for the others, which then continue
   * unobserved.
   */
  private static <T> List<T> callAll(
      int count, Predicate<Collection<T>> isQuorum, Duration linger, IntFunction<T> call)
      throws InterruptedException {
    record Reply<R>(int index, Optional<R> result) {}
    BlockingQueue<Reply<T>> queue = new LinkedBlockingQueue<>();
    IntStream.range(0, count)
        .forEach(
            index ->
                Thread.startVirtualThread(
                    () -> {
                      Optional<T> result = Optional.empty();
                      try {
                        result = Optional.of(call.apply(index));
                      } catch (RefusedException | IllegalArgumentException _) {
                        // A holder that is down, refuses or has an invalid address is left out.
                      } finally {
                        queue.add(new Reply<>(index, result));
                      }
                    }));
    Map<Integer, T> results = new TreeMap<>();
    long lingerEndNanos = 0;
    for (int received = 0; received < count; received++) {
      boolean hasQuorum = isQuorum.test(results.values());
      Reply<T> reply =
          hasQuorum
              ? queue.poll(lingerEndNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
              : queue.take();
      if (reply == null) {
        break;
      }
      reply.result().ifPresent(result -> results.put(reply.index(), result));
      if (!hasQuorum) {
        lingerEndNanos = System.nanoTime() + linger.toNanos();
      }
    }
    return new ArrayList<>(results.values());
  }
}
