package org.nareva.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nareva.config.FileStamp;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.storage.DurableFiles;
import org.nareva.transport.Tls;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a running node the rosters that its ordinary connections cannot deliver: one that an
 * administrator has installed, and one from {@link RosterRecovery}.
 */
public final class RosterWatcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RosterWatcher.class);

  /**
   * Files are polled, because inotify allows a user only 128 processes and misses mounted files.
   */
  private static final Duration INTERVAL = Duration.ofSeconds(3);

  /** While a roster waits for a round's end, since the next round can follow at once. */
  private static final Duration WAITING_INTERVAL = Duration.ofMillis(100);

  /** A replica has no leader during its start or an election, although the round continues. */
  private static final Duration PENDING_ROSTER_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration EXCHANGE_TIMEOUT = Duration.ofSeconds(30);

  /** A state of the installed roster file, and the round in progress when it was first seen. */
  private record Installation(FileStamp stamp, OptionalLong round) {}

  @FunctionalInterface
  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final NodeConfig config;
  private final Supplier<OptionalLong> roundInProgress;
  private final BooleanSupplier hasLeader;
  private final Thread fileThread;
  private final Thread recoveryThread;
  private final long startNanos = System.nanoTime();
  private @Nullable Installation installation;
  private @Nullable FileStamp adoptedStamp;
  private long announcedVersion;
  private long roundSeenAtNanos = System.nanoTime();

  private RosterWatcher(
      NodeConfig config, Supplier<OptionalLong> roundInProgress, BooleanSupplier hasLeader) {
    this.hasLeader = hasLeader;
    this.config = config;
    this.roundInProgress = roundInProgress;
    fileThread = createLoop("use its roster and keys", this::reloadFiles);
    recoveryThread =
        createLoop(
            "exchange rosters",
            () -> {
              config.getPeers().awaitAuthenticationFailure();
              new RosterRecovery(config, EXCHANGE_TIMEOUT).exchangeRosters();
            });
  }

  /**
   * Starts watching.
   *
   * @param roundInProgress the round that a change of this node's roster would refuse, or in which
   *     it would waste a release; an installed roster waits for its end
   */
  public static RosterWatcher start(NodeConfig config, Supplier<OptionalLong> roundInProgress) {
    return start(config, roundInProgress, () -> true);
  }

  /** For a replica, which still reports its last round while {@code hasLeader} is false. */
  public static RosterWatcher start(
      NodeConfig config, Supplier<OptionalLong> roundInProgress, BooleanSupplier hasLeader) {
    var watcher = new RosterWatcher(config, roundInProgress, hasLeader);
    watcher.fileThread.start();
    watcher.recoveryThread.start();
    return watcher;
  }

  /** Starts only {@link RosterRecovery}, for a command that a renewal can overtake. */
  public static RosterWatcher startRecovery(NodeConfig config) {
    var watcher = new RosterWatcher(config, OptionalLong::empty, () -> true);
    watcher.recoveryThread.start();
    return watcher;
  }

  private void reloadFiles() throws IOException, InterruptedException {
    Path file = config.getInstalledRosterFile();
    FileStamp stamp = FileStamp.read(file);
    if (!stamp.equals(adoptedStamp)) {
      Roster roster = config.readRoster(file);
      if (roundInProgress.get().isPresent()) {
        config.storeDeferredRoster(roster, DurableFiles::write);
      }
      while (isWaitingForRound(stamp, roster)
          && roster.getVersion() > config.getRoster().getVersion()
          && !config.isRosterUrgent(roster)) {
        Thread.sleep(WAITING_INTERVAL);
        if (!FileStamp.read(file).equals(stamp)) {
          return;
        }
      }
      if (config.adoptRoster(roster.toBytes(), DurableFiles::write)) {
        LOGGER.info(
            "{} now uses roster {} from {}", config.getSelf().id(), roster.getVersion(), file);
      }
      adoptedStamp = stamp;
    }
    config.reloadIdentity();
    announceUrgentRoster();
  }

  /** The node may have started with the roster, which its peers then deferred as not urgent. */
  private void announceUrgentRoster() throws IOException {
    Roster roster = config.getRoster();
    if (roster.getVersion() > announcedVersion && config.isRosterUrgent(roster)) {
      announcedVersion = roster.getVersion();
      config.notifyRosterListeners();
    }
  }

  private boolean isWaitingForRound(FileStamp stamp, Roster roster) {
    OptionalLong round = roundInProgress.get();
    boolean isRejoiningRound =
        config.wasRosterDeferredAtStart(roster)
            && System.nanoTime() - startNanos < PENDING_ROSTER_TIMEOUT.toNanos();
    // A restart is an administrator's way to apply a roster in a group without a leader.
    if (round.isPresent()
        && (!config.isBehindRosterInstalledAtStart() || hasLeader.getAsBoolean())) {
      roundSeenAtNanos = System.nanoTime();
    }
    if (isRejoiningRound || installation == null || !installation.stamp().equals(stamp)) {
      installation = new Installation(stamp, round);
    }
    boolean mayBeInRound =
        config.mayAwaitActivation(roster)
            ? System.nanoTime() - roundSeenAtNanos < PENDING_ROSTER_TIMEOUT.toNanos()
            : round.isPresent() && round.equals(installation.round());
    return (isRejoiningRound || mayBeInRound) && !isBlockedByExpiry(Instant.now());
  }

  /** Also true if this node has expired, since it would never learn that its round has ended. */
  private boolean isBlockedByExpiry(Instant now) {
    return config.getRoster().getKeyHolders().stream()
            .filter(holder -> Tls.findExpiredCertificate(config, holder, now).isEmpty())
            .count()
        < Roster.KEY_THRESHOLD;
  }

  private Thread createLoop(String action, Step step) {
    return Thread.ofVirtual()
        .name(config.getSelf().id() + "-roster-watcher")
        .unstarted(() -> repeatStep(action, step));
  }

  private void repeatStep(String action, Step step) {
    String lastFailure = "";
    try {
      while (true) {
        Thread.sleep(INTERVAL);
        try {
          step.run();
          lastFailure = "";
        } catch (IOException | RuntimeException e) {
          if (!e.toString().equals(lastFailure)) {
            lastFailure = e.toString();
            LOGGER.warn("{} cannot {}: {}", config.getSelf().id(), action, lastFailure);
          }
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /** No write to the data directory follows this call. */
  @Override
  public void close() {
    fileThread.interrupt();
    recoveryThread.interrupt();
    Uninterruptibles.joinUninterruptibly(fileThread);
    Uninterruptibles.joinUninterruptibly(recoveryThread);
    prepareRestart();
  }

  /**
   * A stopping replica must not leave its restart token with a peer that its next start refuses.
   * Any other roster may have been installed since the last poll.
   */
  private void prepareRestart() {
    Member self = config.getSelf();
    if (!self.role().isAggregator()) {
      return;
    }
    try {
      Roster installed = config.readRoster(config.getInstalledRosterFile());
      List<Member> peers = config.getRoster().getReplicas(self.group());
      if (installed.getReplicas(self.group()).stream()
          .anyMatch(peer -> peer.isRevoked() && !peers.contains(peer))) {
        config.adoptRoster(installed.toBytes(), DurableFiles::write);
      } else if (self.role() == Role.REGION && roundInProgress.get().isPresent()) {
        config.storeDeferredRoster(installed, DurableFiles::write);
      }
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.warn("{} cannot use its installed roster: {}", self.id(), e.toString());
    }
  }
}
