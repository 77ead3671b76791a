package org.nareva.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.config.FileStamp;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.RosterStore;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the rosters that a running node's ordinary connections cannot deliver. */
public final class RosterWatcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RosterWatcher.class);
  private static final Duration INTERVAL = Duration.ofSeconds(3);
  private static final Duration EXCHANGE_TIMEOUT = Duration.ofSeconds(10);

  private final NodeConfig config;
  private final RosterStore rosters;
  private final RosterExchange exchange;
  private final Thread thread;
  private @Nullable FileStamp supersededStamp;

  private RosterWatcher(NodeConfig config) {
    this.config = config;
    rosters = config.getRosters();
    exchange = new RosterExchange(config, EXCHANGE_TIMEOUT);
    thread =
        Thread.ofVirtual()
            .name(config.getSelf().id() + "-roster-watcher")
            .unstarted(this::repeatExchanges);
  }

  public static RosterWatcher start(NodeConfig config) {
    var watcher = new RosterWatcher(config);
    watcher.thread.start();
    return watcher;
  }

  private void repeatExchanges() {
    String lastFailure = "";
    try {
      while (true) {
        try {
          rosters.storeFirstRoster(DurableFiles::write);
          rosters.reloadIdentity();
          exchange.exchangeAfterFailures();
          exchange.exchangeWithServers(listInstalledServers());
          lastFailure = "";
        } catch (IOException | RuntimeException e) {
          if (!e.toString().equals(lastFailure)) {
            lastFailure = e.toString();
            LOGGER.warn("{} cannot update its roster: {}", config.getSelf().id(), lastFailure);
          }
        }
        Thread.sleep(INTERVAL);
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /**
   * A newer installed roster has no effect, but its addresses may be the only ones that still work.
   * The file is polled, because inotify allows a user only 128 processes and misses mounted files.
   */
  private List<Member> listInstalledServers() throws IOException {
    FileStamp stamp = FileStamp.read(rosters.getInstalledFile());
    Role role = config.getSelf().role();
    if (stamp.equals(supersededStamp) || role == Role.KEY_HOLDER) {
      return List.of();
    }
    Roster installed = config.readRoster(rosters.getInstalledFile());
    if (installed.getVersion() <= config.getRoster().getVersion()) {
      supersededStamp = stamp;
      return List.of();
    }
    return installed.findMember(config.getSelf().id()).stream()
        .map(self -> role == Role.SITE ? self.group() : Roster.NATIONAL_GROUP)
        .flatMap(groupId -> installed.getReplicas(groupId).stream())
        .toList();
  }

  @Override
  public void close() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
