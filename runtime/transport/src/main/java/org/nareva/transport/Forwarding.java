package org.nareva.transport;

import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;

/**
 * The headers and rules by which a call reaches a replica through one of its peers, the relay. The
 * relay and the destination both apply the rules, each under its own roster.
 */
public final class Forwarding {
  /** From the caller to the relay: the id of the replica that must handle the call. */
  static final Metadata.Key<String> DESTINATION =
      Metadata.Key.of("nareva-forward-to", Metadata.ASCII_STRING_MARSHALLER);

  /** From the relay to the destination: the certificate with which the caller authenticated. */
  static final Metadata.Key<byte[]> ORIGIN =
      Metadata.Key.of("nareva-origin-bin", Metadata.BINARY_BYTE_MARSHALLER);

  private Forwarding() {}

  /** Returns a channel whose calls go through {@code relay} to its peer {@code destinationId}. */
  public static Channel createChannel(Channel relay, String destinationId) {
    Metadata headers = new Metadata();
    headers.put(DESTINATION, destinationId);
    return ClientInterceptors.intercept(relay, MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  /**
   * Returns whether calls of {@code origin} may be forwarded within the group of {@code replica}.
   * Operators and the group's own replicas are excluded, so that no relay can act as one.
   */
  public static boolean isPermitted(Roster roster, Member origin, Member replica) {
    return switch (origin.role()) {
      case SITE -> roster.isHost(replica, origin.group());
      case REGION -> replica.role() == Role.NATIONAL;
      case NATIONAL -> replica.role() == Role.REGION;
      case KEY_HOLDER, OPERATOR -> false;
    };
  }

  static boolean arePeers(Member first, Member second) {
    return first.role().isAggregator()
        && first.role() == second.role()
        && first.group().equals(second.group())
        && !first.id().equals(second.id());
  }
}
