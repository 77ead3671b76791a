package org.nareva.aggregator.group;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.BindableService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.rounds.TierRole;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.CommittedRoster;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.RosterPublisher;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.ConfigException;
import org.nareva.config.Roster;
import org.nareva.config.RosterState;
import org.nareva.config.RosterStore;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.CertifiedRosterFile;
import org.nareva.protocol.v1.Reason;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;
import org.nareva.storage.ExponentialBackoff;
import org.nareva.transport.RosterService;

/**
 * Keeps this replica's rosters current.
 *
 * <p>The national leader commits each published roster, and a national replica activates it once
 * its log has no round under an earlier one. Every replica also exchanges rosters with its peers
 * and the next tier, for which it needs no leader.
 */
public final class RosterUpdates implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(5);
  private static final Duration IDLE_INTERVAL = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  @FunctionalInterface
  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final LocalReplica replica;
  private final GroupClient peers;
  private final AtomicBoolean exchangeRequested = new AtomicBoolean();
  private final List<Thread> threads = new ArrayList<>();

  public RosterUpdates(LocalReplica replica, TierRole role) {
    this.replica = replica;
    peers = new GroupClient(replica.config, replica.config.getSelf().group(), List.of());
    replica.config.addRosterListener(this::requestExchange);
    startLoop(
        "ExchangeRosters",
        () -> {
          exchangeRequested.set(false);
          peers.refreshRoster(INTERVAL);
          role.exchangeRosters(INTERVAL);
          Thread.sleep(RETRY_DELAY);
          Signal changes = replica.applied.viewChanged;
          if (!changes.waitUntil(exchangeRequested::get, INTERVAL)) {
            changes.waitUntil(this::mayLackRoster, IDLE_INTERVAL);
          }
        });
    if (replica.tier == Tier.NATIONAL) {
      startLoop("AdoptRoster", this::followState);
    }
  }

  public BindableService createService() {
    return new RosterService(
        replica.config.getRosters(), DurableFiles::write, this::requestExchange);
  }

  private void requestExchange() {
    exchangeRequested.set(true);
    replica.applied.viewChanged.raise();
    replica.applied.stateChanged.raise();
  }

  private boolean mayLackRoster() {
    return exchangeRequested.get()
        || !replica.group.isReady()
        || !replica.config.getRosters().getState().active().isCertified()
        || replica.group.findLeaderId().isEmpty()
        || replica.getRound().getRosterVersion() > replica.getRoster().getVersion();
  }

  /** Commits a serialized {@link CertifiedRosterFile}, if there is one. Repeating it succeeds. */
  public void publishRoster(ByteString file) throws IOException, InterruptedException {
    GroupState state = replica.readLinearizable();
    if (file.isEmpty()) {
      return;
    }
    RosterStore rosters = replica.config.getRosters();
    try {
      rosters.publishRoster(
          rosters.getState().parseRoster(CertifiedRosterFile.parseFrom(file)), DurableFiles::write);
    } catch (ConfigException | InvalidProtocolBufferException e) {
      throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
    }
    commitIfNewer(state, rosters.getState().published());
  }

  @Override
  public void close() {
    peers.close();
    threads.forEach(Thread::interrupt);
    // No write to the data directory may follow the release of its lock.
    threads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, INTERVAL));
  }

  private void followState() throws IOException, InterruptedException {
    Signal.Subscription change = replica.applied.viewChanged.subscribe();
    GroupState state = replica.getState();
    RosterStore rosters = replica.config.getRosters();
    CommittedRoster active = Rosters.getActive(state);
    CommittedRoster last = Rosters.getLast(state);
    if (active.getVersion() > replica.getRoster().getVersion()) {
      CertifiedRoster next = readCertified(active);
      if (next.isCertified()) {
        rosters.activateRoster(next, DurableFiles::write);
      } else {
        rosters.activateCommitted(next.roster().toBytes(), DurableFiles::write);
      }
    }
    if (last.getVersion() > rosters.getState().published().getCertifiedVersion()
        && last.getCertificate().getSignaturesCount() > 0) {
      rosters.publishRoster(readCertified(last), DurableFiles::write);
    }
    if (replica.group.isLeader()) {
      commitIfNewer(state, rosters.getState().published());
      certifyActiveRoster();
    }
    change.await(Rosters.hasPendingRoster(state) ? INTERVAL : IDLE_INTERVAL);
  }

  /**
   * After an upgrade, or if the nodes first started with a later roster than the first, nobody has
   * the certificate of the active roster. The key holders sign it only if they use it too.
   */
  private void certifyActiveRoster() throws IOException, InterruptedException {
    RosterStore rosters = replica.config.getRosters();
    RosterState current = rosters.getState();
    if (!current.active().isCertified()) {
      rosters.activateRoster(
          new RosterPublisher(replica.config, INTERVAL).certifyRoster(current.active().roster()),
          DurableFiles::write);
    }
  }

  private void commitIfNewer(GroupState state, CertifiedRoster next)
      throws IOException, InterruptedException {
    long lastVersion = Rosters.getLast(state).getVersion();
    if (next.getCertifiedVersion() <= lastVersion) {
      return;
    }
    BlobId file = replica.getPayloads().put(next.roster().toBytes()::writeTo);
    CommittedRoster.Builder entry =
        CommittedRoster.newBuilder()
            .setVersion(next.roster().getVersion())
            .setFile(Blobs.toRef(file))
            .setCertificate(next.certificate())
            .setPreviousVersion(lastVersion);
    replica.commit(Commands.forRound(0).setAddRoster(entry).build(), List.of(file));
  }

  private CertifiedRoster readCertified(CommittedRoster entry) throws IOException {
    return new CertifiedRoster(readRoster(replica, entry), entry.getCertificate());
  }

  public static Roster readRoster(LocalReplica replica, CommittedRoster entry) throws IOException {
    Path file = replica.getPayloads().getVerified(Blobs.toId(entry.getFile()));
    return replica.config.verifyRoster(ByteString.copyFrom(Files.readAllBytes(file)));
  }

  private void startLoop(String name, Step step) {
    threads.add(Thread.ofVirtual().name(name).start(() -> repeatStep(name, step)));
  }

  private void repeatStep(String name, Step step) {
    var backoff = new ExponentialBackoff(RETRY_DELAY, INTERVAL);
    try {
      while (true) {
        try {
          step.run();
          backoff.reset();
        } catch (IOException | RuntimeException e) {
          backoff.sleep();
          replica.listener.accept(new AggregatorEvent.StepFailed(name, e));
        }
      }
    } catch (InterruptedException e) {
      // The node is closing.
    }
  }
}
