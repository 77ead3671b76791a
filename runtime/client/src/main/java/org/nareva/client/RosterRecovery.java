package org.nareva.client;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.nareva.config.CertificateExpiry;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.KeyHolderGrpc;
import org.nareva.protocol.v1.KeyHolderStatusRequest;
import org.nareva.transport.RosterChannels;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the newer roster between this node and each server with which authentication has failed.
 *
 * <p>After a renewal, a node with the old roster and one with the new refuse each other, so the
 * ordinary exchange cannot reach the node that needs it most. This node does not know which of its
 * certificates the server's roster lists, and tries each valid one.
 */
public record RosterRecovery(NodeConfig config, Duration timeout) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RosterRecovery.class);

  /** Returns when every attempt has ended. Does nothing if no authentication has failed. */
  public void exchangeRosters() throws InterruptedException {
    List<Member> servers =
        config.getPeers().drainAuthenticationFailures().stream()
            .flatMap(id -> config.getRoster().findMember(id).stream())
            .toList();
    if (servers.isEmpty()) {
      return;
    }
    Member self = config.getSelf();
    // During a round, a national minority may be new machines, whose roster is not active yet.
    boolean requiresUrgent =
        config.isRosterDeferred()
            && servers.stream().filter(server -> server.role() == Role.NATIONAL).count()
                <= config.getRoster().getReplicas(Roster.NATIONAL_GROUP).size() / 2;
    List<Callable<Object>> attempts = new ArrayList<>();
    for (Identity identity : listValidIdentities()) {
      for (Member server : servers) {
        if (server.role() == Role.KEY_HOLDER) {
          if (self.role() == Role.NATIONAL) {
            attempts.add(() -> sendRoster(server, identity));
          }
        } else if (self.role() == Role.NATIONAL
            || server.role() == Role.NATIONAL
            || server.group().equals(self.group())) {
          attempts.add(Executors.callable(() -> fetchRoster(server, identity, requiresUrgent)));
        }
      }
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      executor.invokeAll(attempts);
    }
  }

  /** Returns whether {@code holder} answered, and now has this node's roster or a higher one. */
  public boolean updateKeyHolder(Member holder) {
    return listValidIdentities().stream().anyMatch(identity -> sendRoster(holder, identity));
  }

  private List<Identity> listValidIdentities() {
    Instant now = Instant.now();
    return config.listIdentities().stream()
        .filter(each -> !CertificateExpiry.of(each.getId(), each.getCertificate()).isExpired(now))
        .toList();
  }

  private void fetchRoster(Member replica, Identity identity, boolean requiresUrgent) {
    List<X509Certificate> certificates = new CopyOnWriteArrayList<>();
    ManagedChannel channel =
        RosterChannels.openToReplica(config, replica, identity, certificates::add);
    try {
      new RosterFetcher(config)
          .fetchRoster(
              new Replica(replica.id(), channel),
              timeout,
              requiresUrgent,
              received ->
                  certificates.forEach(each -> requireListedSender(replica, each, received)));
    } finally {
      channel.shutdownNow();
    }
  }

  /**
   * The root's signature does not show that a roster was published, so its sender must be a
   * replica.
   */
  private void requireListedSender(Member replica, X509Certificate certificate, Roster received) {
    if (Stream.of(config.getRoster(), received)
        .flatMap(roster -> roster.findCertificateOwner(certificate).stream())
        .noneMatch(owner -> owner.role().isAggregator())) {
      throw new IllegalArgumentException(
          "neither the current roster nor roster %d lists the certificate at the address of %s as a replica's"
              .formatted(received.getVersion(), replica.id()));
    }
  }

  private boolean sendRoster(Member holder, Identity identity) {
    Roster roster = config.getRoster();
    if (!config.maySendToKeyHolders(roster)) {
      return false;
    }
    ManagedChannel channel = RosterChannels.openToKeyHolder(config, holder, identity);
    try {
      var stub = KeyHolderGrpc.newBlockingStub(channel).withDeadlineAfter(timeout);
      if (stub.getStatus(KeyHolderStatusRequest.getDefaultInstance()).getRosterVersion()
          < roster.getVersion()) {
        var _ = stub.setRoster(config.createRosterFile(roster));
      }
      return true;
    } catch (StatusRuntimeException e) {
      LOGGER.debug("{} cannot send the roster to {}", identity.getId(), holder.id(), e);
      return false;
    } finally {
      channel.shutdownNow();
    }
  }
}
