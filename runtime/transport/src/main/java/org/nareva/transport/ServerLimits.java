package org.nareva.transport;

import java.util.Set;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;

/**
 * Who may call a server, and how much one caller can make it buffer. gRPC has one message limit for
 * each server, so only the servers that sites cannot call accept large messages.
 */
public record ServerLimits(Set<Role> callerRoles, int maxMessageSize, int maxCallsPerConnection) {
  /** The most payload bytes in one message of an upload. */
  public static final int MAX_UPLOAD_CHUNK_SIZE = 256 << 10;

  /** On a site's slow link, a heartbeat's reply may wait behind a whole window. */
  private static final int CLIENT_WINDOW = 1 << 20;

  /**
   * A version waits for a region's download of its aggregate or of a summary: 200 MB/s at a round
   * trip of 20 ms.
   */
  private static final int LARGE_CLIENT_WINDOW = 8 << 20;

  /**
   * A region buffers a window for each upload that waits for a disk or a follower. Its sites share
   * this size, within the two limits. The smaller one allows 40 Mbit/s at a round trip of 30 ms.
   */
  private static final int TOTAL_REGIONAL_WINDOW = 32 << 20;

  private static final int MIN_REGIONAL_WINDOW = 256 << 10;

  /**
   * Fills a link of 100 Mbit/s at that round trip. A failover repeats the window, a queued chunk, a
   * stored one and the followers' lag, which must stay under 2 MiB.
   */
  private static final int MAX_REGIONAL_WINDOW = 896 << 10;

  /** Summaries and key shares cross a wide-area link on a round's critical path. */
  private static final int NATIONAL_FLOW_CONTROL_WINDOW = 4 << 20;

  private static final int TOTAL_NATIONAL_WINDOW = 512 << 20;

  /** Over all of one site's connections, including lost ones that keepalive has yet to close. */
  static final int MAX_CALLS_PER_SITE = 32;

  /** Returns the unread bytes that the node's server buffers for one call. */
  static int getFlowControlWindow(NodeConfig config) {
    Member self = config.getSelf();
    if (self.role() == Role.KEY_HOLDER) {
      return NATIONAL_FLOW_CONTROL_WINDOW;
    }
    if (self.role() == Role.NATIONAL) {
      int regionCount = Math.max(1, config.getRoster().getRegionIds().size());
      return Math.clamp(
          TOTAL_NATIONAL_WINDOW / regionCount, MIN_REGIONAL_WINDOW, NATIONAL_FLOW_CONTROL_WINDOW);
    }
    int siteCount = Math.max(1, config.getRoster().getSites(self.group()).size());
    return Math.clamp(TOTAL_REGIONAL_WINDOW / siteCount, MIN_REGIONAL_WINDOW, MAX_REGIONAL_WINDOW);
  }

  /** Returns the unread bytes that {@code client} buffers for one call to {@code server}. */
  static int getClientWindow(Member client, Member server) {
    return client.role() == Role.OPERATOR
            || (client.role() == Role.REGION && server.role().isAggregator())
        ? LARGE_CLIENT_WINDOW
        : CLIENT_WINDOW;
  }

  static ServerLimits getForRole(Role role) {
    return switch (role) {
      case REGION ->
          new ServerLimits(
              Set.of(Role.SITE, Role.REGION, Role.NATIONAL, Role.OPERATOR),
              MAX_UPLOAD_CHUNK_SIZE + (16 << 10),
              16);
      // A region's offer, at under 1 KiB for each site.
      case NATIONAL ->
          new ServerLimits(Set.of(Role.REGION, Role.NATIONAL, Role.OPERATOR), 16 << 20, 64);
      // A manifest, or one region's shares at 10 KiB for each site.
      case KEY_HOLDER -> new ServerLimits(Set.of(Role.NATIONAL, Role.OPERATOR), 64 << 20, 16);
      case SITE, OPERATOR -> throw new IllegalArgumentException("role " + role + " has no server");
    };
  }
}
