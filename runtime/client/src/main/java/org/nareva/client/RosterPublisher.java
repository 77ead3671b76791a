package org.nareva.client;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.KeyHolderGrpc;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RosterCertificate;
import org.nareva.protocol.v1.RosterVoteRequest;

/**
 * The quorum calls that publish a roster. Each may be repeated, and throws {@link RefusedException}
 * if it misses its quorum within {@code timeout}: MALFORMED if a server refused the roster.
 */
public record RosterPublisher(NodeConfig config, Duration timeout) {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** How long a server that answers gets to confirm, once a quorum has. */
  private static final Duration LINGER = Duration.ofSeconds(2);

  /** Collects the votes of 5 of the key holders that {@code roster} lists. */
  public CertifiedRoster certifyRoster(Roster roster) throws InterruptedException {
    var request = RosterVoteRequest.newBuilder().setContent(roster.toBytes()).build();
    var exchange = new RosterExchange(config, timeout);
    Map<String, ByteString> signatures =
        callQuorum(
            "key holders signed roster " + roster.getVersion(),
            roster.getKeyHolders(),
            Roster.KEY_THRESHOLD,
            Duration.ZERO,
            holder -> {
              ByteString signature =
                  exchange.callServer(
                      holder,
                      roster,
                      (channel, _) ->
                          KeyHolderGrpc.newBlockingStub(channel)
                              .withDeadlineAfter(timeout)
                              .signRoster(request)
                              .getSignature());
              if (!CertifiedRoster.isValidVote(roster, holder, signature)) {
                throw new RefusedException(Reason.INVALID_SIGNATURE, "its signature is invalid");
              }
              return signature;
            });
    return new CertifiedRoster(
        roster, RosterCertificate.newBuilder().putAllSignatures(signatures).build());
  }

  /** Returns once 5 key holders store this node's published roster. */
  public void storeAtKeyHolders() throws InterruptedException {
    storeAtQuorum("key holders", getPublished().getKeyHolders(), Roster.KEY_THRESHOLD);
  }

  /** Returns once a majority of a group stores this node's published roster. */
  public void storeAtGroup(String groupId) throws InterruptedException {
    List<Member> replicas = getPublished().getReplicas(groupId);
    // A revoked replica cannot confirm, and in a group of 1 or 2 the others are no majority.
    long keptCount = replicas.stream().filter(each -> !each.isRevoked()).count();
    storeAtQuorum(
        "replicas of group " + groupId,
        replicas,
        (int) Math.min(keptCount, replicas.size() / 2 + 1));
  }

  private void storeAtQuorum(String name, List<Member> servers, int quorumSize)
      throws InterruptedException {
    long version = getPublished().getVersion();
    var exchange = new RosterExchange(config, timeout);
    var _ =
        callQuorum(
            name + " stored roster " + version,
            servers,
            quorumSize,
            LINGER,
            server -> {
              if (exchange.exchangeWithServer(server).getPublishedVersion() < version) {
                throw new RefusedException(Reason.ROUND_NOT_READY, "it has not fetched it yet");
              }
              return version;
            });
  }

  private Roster getPublished() {
    return config.getRosters().getState().published().roster();
  }

  /** Calls all unrevoked {@code servers} at once, and each again until it succeeds or refuses. */
  private <T> Map<String, T> callQuorum(
      String effect,
      List<Member> servers,
      int quorumSize,
      Duration linger,
      Function<Member, T> call)
      throws InterruptedException {
    Map<String, T> results = new ConcurrentHashMap<>();
    Map<String, RefusedException> failures = new ConcurrentHashMap<>();
    BlockingQueue<Member> finished = new LinkedBlockingQueue<>();
    List<Thread> threads =
        servers.stream()
            .filter(server -> !server.isRevoked())
            .map(
                server ->
                    Thread.startVirtualThread(
                        () -> {
                          try {
                            while (!results.containsKey(server.id())) {
                              try {
                                results.put(server.id(), call.apply(server));
                                failures.remove(server.id());
                              } catch (RefusedException e) {
                                failures.put(server.id(), e);
                                if (e.getReason() == Reason.MALFORMED
                                    || (e.getReason() == Reason.BUSY
                                        && results.size() >= quorumSize)) {
                                  return;
                                }
                                Thread.sleep(RETRY_DELAY);
                              }
                            }
                          } catch (InterruptedException _) {
                            // The caller has its answer.
                          } finally {
                            finished.add(server);
                          }
                        }))
            .toList();
    try {
      long endNanos = System.nanoTime() + timeout.toNanos();
      for (int count = 0; count < threads.size(); count++) {
        if (results.size() >= quorumSize) {
          endNanos = Math.min(endNanos, System.nanoTime() + linger.toNanos());
        }
        if (finished.poll(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS) == null) {
          break;
        }
      }
      if (results.size() < quorumSize) {
        throw new RefusedException(
            failures.values().stream().anyMatch(e -> e.getReason() == Reason.MALFORMED)
                ? Reason.MALFORMED
                : Reason.BUSY,
            "%d %s, and %d are required; failed: %s"
                .formatted(
                    results.size(),
                    effect,
                    quorumSize,
                    new TreeMap<>(
                        Maps.transformValues(failures, e -> e.getRefusal().getDetail()))));
      }
      return Map.copyOf(results);
    } finally {
      threads.forEach(Thread::interrupt);
    }
  }
}
