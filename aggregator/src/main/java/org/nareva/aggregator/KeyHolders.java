package org.nareva.aggregator;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.RoundKeys;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.KeyHolderGrpc;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.KeyHolderStatusRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RosterFile;
import org.nareva.protocol.v1.RoundKeyRequest;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.Signed;
import org.nareva.transport.Channels;
import org.nareva.transport.Refusals;

/** The national tier's connections to the key holders. */
final class KeyHolders implements AutoCloseable {
  /** The deadline of a call that makes a holder verify or add the shares of many sites. */
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration KEY_TIMEOUT = Duration.ofSeconds(3);

  /** How long a summary's acceptance waits for the slowest holders once 5 have answered. */
  private static final Duration RELAY_LINGER = Duration.ofMillis(100);

  private final NodeConfig config;
  private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();

  KeyHolders(NodeConfig config) {
    this.config = config;
  }

  /** Returns the valid keys of the holders that answer in time, in roster order. */
  List<Signed> fetchRoundKeys(long round) throws InterruptedException {
    Roster roster = config.getRoster();
    List<Member> holders = roster.getKeyHolders();
    RoundKeyRequest request =
        RoundKeyRequest.newBuilder().setRound(round).setRosterVersion(roster.getVersion()).build();
    return callAll(
        holders.size(),
        KEY_TIMEOUT,
        index -> {
          Member holder = holders.get(index);
          Signed key = fetchRoundKey(holder, request, roster);
          if (!RoundKeys.verify(key, roster, round).getHolderId().equals(holder.id())) {
            throw new RefusedException(Reason.INVALID_SPEC, holder.id() + " sent another's key");
          }
          return key;
        });
  }

  /** Sends the roster to each holder that has a lower one, and drops removed holders' channels. */
  void updateRosters() throws InterruptedException {
    Roster roster = config.getRoster();
    channels.forEach(
        (id, channel) -> {
          if (roster.findMember(id).isEmpty() && channels.remove(id, channel)) {
            channel.shutdownNow();
          }
        });
    if (roster.getVersion() == 1) {
      return;
    }
    List<Member> holders = roster.getKeyHolders();
    KeyHolderStatusRequest request = KeyHolderStatusRequest.getDefaultInstance();
    callAll(
        holders.size(),
        KEY_TIMEOUT,
        index -> {
          Member holder = holders.get(index);
          KeyHolderStatus status = call(holder, KEY_TIMEOUT, stub -> stub.getStatus(request));
          return status.getRosterVersion() < roster.getVersion()
              ? sendRoster(holder, roster)
              : status;
        });
  }

  /** Returns whether 5 holders answer within {@code timeout}. */
  boolean reachesThreshold(Duration timeout) throws InterruptedException {
    List<Member> holders = config.getRoster().getKeyHolders();
    KeyHolderStatusRequest request = KeyHolderStatusRequest.getDefaultInstance();
    List<KeyHolderStatus> statuses =
        callAll(
            holders.size(),
            Duration.ZERO,
            index -> call(holders.get(index), timeout, stub -> stub.getStatus(request)));
    return statuses.size() >= Roster.KEY_THRESHOLD;
  }

  private Signed fetchRoundKey(Member holder, RoundKeyRequest request, Roster roster) {
    try {
      return call(holder, KEY_TIMEOUT, stub -> stub.getRoundKey(request));
    } catch (RefusedException e) {
      if (e.getReason() != Reason.ROUND_NOT_READY) {
        throw e;
      }
      sendRoster(holder, roster);
      return call(holder, KEY_TIMEOUT, stub -> stub.getRoundKey(request));
    }
  }

  private KeyHolderStatus sendRoster(Member holder, Roster roster) {
    RosterFile file = RosterFile.newBuilder().setContent(roster.toBytes()).build();
    return call(holder, CALL_TIMEOUT, stub -> stub.setRoster(file));
  }

  /**
   * Gives each holder its shares of a summary, and returns the sites whose shares cannot be opened.
   *
   * <p>A holder that does not answer gets the shares again before it approves. One that opens none
   * of a region's 8 or more sites is taken to be faulty itself, if 5 others opened some.
   */
  Set<String> relayShares(RoundSpec spec, List<Signed> headers, ShareBundle shares)
      throws InterruptedException {
    List<List<String>> replies =
        callAll(
            spec.getHolderKeys().size(),
            RELAY_LINGER,
            index -> deliverShares(spec, index, headers, shares));
    List<List<String>> credibleReplies =
        replies.stream().filter(sites -> sites.size() < headers.size()).toList();
    Set<String> unopenableSites = new TreeSet<>();
    (credibleReplies.size() >= Roster.KEY_THRESHOLD ? credibleReplies : replies)
        .forEach(unopenableSites::addAll);
    return unopenableSites;
  }

  /**
   * Sends the holder at {@code keyIndex} of the spec its shares, and returns what it cannot open.
   */
  List<String> deliverShares(
      RoundSpec spec, int keyIndex, List<Signed> headers, ShareBundle shares) {
    ShareDelivery.Builder delivery =
        ShareDelivery.newBuilder().setSpec(spec.getBytes()).addAllHeaders(headers);
    shares.getSitesList().forEach(site -> delivery.addSealedShares(site.getSealedShares(keyIndex)));
    Member holder = spec.getHolderKeys().get(keyIndex).holder();
    List<String> reported =
        call(holder, CALL_TIMEOUT, stub -> stub.deliverShares(delivery.build()))
            .getUnopenableSitesList();
    return shares.getSitesList().stream()
        .map(site -> site.getSiteId())
        .filter(reported::contains)
        .toList();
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

  /**
   * Runs {@code count} calls at once and returns the successful results in index order. Once 5 have
   * succeeded it waits at most {@code linger} for the others, which then continue unobserved.
   */
  private static <T> List<T> callAll(int count, Duration linger, IntFunction<T> call)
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
                      } catch (RefusedException e) {
                        // A holder that is down or refuses is left out; the caller counts the rest.
                      } finally {
                        queue.add(new Reply<>(index, result));
                      }
                    }));
    Map<Integer, T> results = new TreeMap<>();
    long lingerEndNanos = 0;
    for (int received = 0; received < count; received++) {
      boolean hasThreshold = results.size() >= Roster.KEY_THRESHOLD;
      Reply<T> reply =
          hasThreshold
              ? queue.poll(lingerEndNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
              : queue.take();
      if (reply == null) {
        break;
      }
      reply.result().ifPresent(result -> results.put(reply.index(), result));
      if (!hasThreshold) {
        lingerEndNanos = System.nanoTime() + linger.toNanos();
      }
    }
    return new ArrayList<>(results.values());
  }
}
