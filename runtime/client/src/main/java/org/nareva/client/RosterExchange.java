package org.nareva.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.ConfigException;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.RosterExcerpt;
import org.nareva.config.RosterState;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RosterSet;
import org.nareva.protocol.v1.RostersGrpc;
import org.nareva.storage.DurableFiles;
import org.nareva.transport.Refusals;
import org.nareva.transport.RosterChannels;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's side of the exchange of certified rosters. Every node fetches them. National replicas
 * and operators also send them. A regional replica accepts no large message, and fetches such a
 * roster when it hears of it.
 */
public record RosterExchange(NodeConfig config, Duration timeout) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RosterExchange.class);

  /** Two rosters of the largest size. */
  private static final int MAX_REPLY_SIZE = 8 << 20;

  private static final int MAX_REGION_UPDATE_SIZE = 256 << 10;

  /**
   * Exchanges rosters on a channel that authenticates the server, and returns the server's
   * versions.
   *
   * @throws StatusRuntimeException if a call fails
   * @throws ConfigException if this node refuses the server's roster
   */
  public RosterSet exchangeOnChannel(Channel channel, Role serverRole) {
    return exchangeOnChannel(channel, serverRole, _ -> {});
  }

  /**
   * Exchanges rosters even if this node's roster and that of {@code server} refuse each other, as
   * after {@code enrol rekey}. Returns the server's versions.
   *
   * @throws RefusedException if the server does not answer, or either side refuses
   */
  public RosterSet exchangeWithServer(Member server) {
    RosterState state = config.getRosters().getState();
    Roster newest =
        state.published().isCertified() ? state.published().roster() : config.getRoster();
    return callServer(
        server,
        newest,
        (channel, serverKeys) ->
            exchangeOnChannel(
                channel, server.role(), reply -> requireListedServer(server, serverKeys, reply)));
  }

  /**
   * Exchanges rosters with each server with which authentication has failed since the last call.
   */
  public void exchangeAfterFailures() throws InterruptedException {
    Member self = config.getSelf();
    Predicate<Member> isSource =
        server ->
            RosterExcerpt.isListed(self.role())
                || server.role() == Role.NATIONAL
                || server.group().equals(self.group());
    exchangeWithServers(
        config.getPeers().drainAuthenticationFailures().stream()
            .flatMap(id -> config.getRoster().findMember(id).stream())
            .filter(isSource)
            .toList());
  }

  /** Runs {@link #exchangeWithServer} for all {@code servers} at once, and counts the successes. */
  @CanIgnoreReturnValue
  public int exchangeWithServers(List<Member> servers) throws InterruptedException {
    var successCount = new AtomicInteger();
    List<Thread> threads = new ArrayList<>();
    for (Member server : servers) {
      threads.add(
          Thread.startVirtualThread(
              () -> {
                try {
                  var _ = exchangeWithServer(server);
                  successCount.incrementAndGet();
                } catch (RefusedException e) {
                  LOGGER.debug("cannot exchange rosters with {}", server.id(), e);
                } catch (RuntimeException e) {
                  LOGGER.warn("cannot adopt the roster of {}: {}", server.id(), e.toString());
                }
              }));
    }
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } finally {
      threads.forEach(Thread::interrupt);
    }
    return successCount.get();
  }

  /** Returns the newest active roster of this node and of {@code servers}, and stores nothing. */
  public Roster fetchActiveRoster(List<Member> servers) {
    Roster newest = config.getRoster();
    List<CompletableFuture<Optional<Roster>>> replies =
        servers.stream()
            .map(
                server ->
                    CompletableFuture.supplyAsync(
                        () -> findLaterRoster(server), Thread::startVirtualThread))
            .toList();
    for (var reply : replies) {
      Roster roster = reply.join().orElse(newest);
      newest = roster.getVersion() > newest.getVersion() ? roster : newest;
    }
    return newest;
  }

  private Optional<Roster> findLaterRoster(Member server) {
    RosterState state = config.getRosters().getState();
    try {
      return callServer(
          server,
          config.getRoster(),
          (channel, _) ->
              Optional.of(sendRosters(channel, state.getVersions()))
                  .filter(RosterSet::hasActive)
                  .map(reply -> state.parseRoster(reply.getActive()))
                  .filter(CertifiedRoster::isCertified)
                  .map(CertifiedRoster::roster));
    } catch (RefusedException e) {
      LOGGER.debug("cannot fetch the roster of {}", server.id(), e);
      return Optional.empty();
    }
  }

  /**
   * Tries {@code call} with each signing key of this node, since the server's roster may list any
   * of them. {@code call} also gets the signing keys that the server presented.
   */
  <T> T callServer(Member server, Roster roster, BiFunction<Channel, List<ByteString>, T> call) {
    var failure = new RefusedException(Reason.UNAUTHORIZED, "this node has no key");
    for (Identity identity : listIdentities()) {
      List<ByteString> serverKeys = new CopyOnWriteArrayList<>();
      ManagedChannel channel =
          RosterChannels.openChannel(config, server, identity, roster, serverKeys::add);
      try {
        return call.apply(channel, serverKeys);
      } catch (StatusRuntimeException e) {
        failure =
            Refusals.find(e)
                .orElseGet(() -> new RefusedException(Reason.BUSY, e.getStatus().getCode().name()));
        if (serverKeys.isEmpty() || failure.getReason() == Reason.MALFORMED) {
          break;
        }
      } catch (ConfigException | UncheckedIOException e) {
        LOGGER.warn(
            "{} cannot use the rosters of {}: {}", identity.getId(), server.id(), e.toString());
        throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
      } finally {
        channel.shutdownNow();
      }
    }
    throw failure;
  }

  private RosterSet exchangeOnChannel(
      Channel channel, Role serverRole, Consumer<RosterSet> serverCheck) {
    RosterSet reply = sendRosters(channel, config.getRosters().getState().getVersions());
    serverCheck.accept(reply);
    long version = config.getRoster().getVersion();
    try {
      config.getRosters().receiveRosters(reply, /* knowsRounds= */ true, DurableFiles::write);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (config.getRoster().getVersion() != version) {
      LOGGER.info("{} now uses roster {}", config.getSelf().id(), config.getRoster().getVersion());
    }
    RosterSet update = config.getRosters().getState().createUpdate(reply);
    boolean maySend =
        RosterExcerpt.isListed(config.getSelf().role())
            && (serverRole != Role.REGION || update.getSerializedSize() <= MAX_REGION_UPDATE_SIZE);
    return maySend && (update.hasActive() || update.hasPublished())
        ? sendRosters(channel, update)
        : reply;
  }

  /** Does not inherit the gRPC context of a server handler that may be the caller. */
  private RosterSet sendRosters(Channel channel, RosterSet request) {
    Context previous = Context.ROOT.attach();
    try {
      return RostersGrpc.newBlockingStub(channel)
          .withDeadlineAfter(timeout)
          .withMaxInboundMessageSize(MAX_REPLY_SIZE)
          .exchangeRosters(request);
    } finally {
      Context.ROOT.detach(previous);
    }
  }

  /** A certificate shows that a roster is published, but only a server knows that it is active. */
  private void requireListedServer(Member server, List<ByteString> serverKeys, RosterSet reply) {
    RosterState state = config.getRosters().getState();
    List<ByteString> listed =
        Stream.concat(
                Stream.of(state.active(), state.published()),
                Stream.of(reply.getActive(), reply.getPublished())
                    .filter(file -> !file.getContent().isEmpty())
                    .map(state::parseRoster))
            .flatMap(each -> each.roster().findMember(server.id()).stream())
            .flatMap(
                entry -> Stream.of(entry.signingKey(), entry.keyMetadata().replacedSigningKey()))
            .toList();
    ConfigException.require(
        listed.containsAll(serverKeys),
        "no roster lists the signing key at the address of %s",
        server.id());
  }

  /** Starts with the keys in use. */
  private List<Identity> listIdentities() {

    Identity current = config.getIdentity();
    return Stream.concat(
            Stream.of(current),
            config.listIdentities().stream()
                .filter(each -> !each.getPublicSigningKey().equals(current.getPublicSigningKey())))
        .toList();
  }
}
