package org.nareva.transport;

import java.util.Set;
import org.nareva.protocol.config.Role;

/**
 * Who may call a server, and how much one caller can make it buffer. gRPC has one message limit for
 * each server, so only the servers that sites cannot call accept large messages.
 */
record ServerLimits(Set<Role> callerRoles, int maxMessageSize, int maxCallsPerConnection) {
  /**
   * Unread bytes that either end buffers for one call. gRPC renews the window when half of it is
   * used, and half fills a link of 100 Mbit/s with a round trip of 30 ms.
   */
  static final int FLOW_CONTROL_WINDOW = 768 << 10;

  /** Over all of one site's connections, including lost ones that keepalive has yet to close. */
  static final int MAX_CALLS_PER_SITE = 32;

  static ServerLimits getForRole(Role role) {
    return switch (role) {
      // An upload chunk of 256 KiB.
      case REGION ->
          new ServerLimits(
              Set.of(Role.SITE, Role.REGION, Role.NATIONAL, Role.OPERATOR), 272 << 10, 16);
      // A region's offer, at under 1 KiB for each site.
      case NATIONAL ->
          new ServerLimits(Set.of(Role.REGION, Role.NATIONAL, Role.OPERATOR), 16 << 20, 64);
      // A manifest, or one region's shares at 10 KiB for each site.
      case KEY_HOLDER -> new ServerLimits(Set.of(Role.NATIONAL, Role.OPERATOR), 64 << 20, 16);
      case SITE, OPERATOR -> throw new IllegalArgumentException("role " + role + " has no server");
    };
  }
}
