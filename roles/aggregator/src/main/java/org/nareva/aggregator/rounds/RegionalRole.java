package org.nareva.aggregator.rounds;

import com.google.common.collect.Sets;
import io.grpc.BindableService;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import org.nareva.aggregator.copies.CopyService;
import org.nareva.aggregator.copies.VersionFileCopier;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.http.VersionSource;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.transfers.RunningSum;
import org.nareva.aggregator.versions.RegionalVersions;
import org.nareva.aggregator.watermarks.RegisterCall;
import org.nareva.client.GroupClient;
import org.nareva.client.TransferMonitor;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.WatermarkRegistersGrpc;
import org.nareva.replication.Futures;

/** A regional group: the rounds of its own region, and its copies of the saved versions. */
public final class RegionalRole extends RegionalRounds implements TierRole {
  /** How long an acknowledgement proves a connection. An upload can delay the next by seconds. */
  private static final Duration CONNECTED_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration WATERMARK_TIMEOUT = Duration.ofSeconds(5);

  private final LocalReplica replica;
  private final RegionalVersions versions;
  private final VersionFileCopier copier;

  public RegionalRole(LocalReplica replica, RunningSum sum, ChildMonitor children) {
    super(replica, sum, children, new ReentrantLock());
    this.replica = replica;
    RegisterCall watermarkStore =
        request ->
            national.callLeader(
                WatermarkRegistersGrpc.getUpdateRegisterMethod(), request, WATERMARK_TIMEOUT);
    replica.group.getWatermarks().setStore(watermarkStore);
    copier = new VersionFileCopier(replica, national, () -> getSubscription().getView());
    versions = new RegionalVersions(replica, national);
  }

  @Override
  public VersionSource getVersionSource() {
    return versions;
  }

  @Override
  public FileSource openFileSource() throws IOException {
    return versions.openFileSource();
  }

  @Override
  public List<BindableService> getServices() {
    return List.of(new CopyService(replica, copier), new HostService(replica));
  }

  @Override
  public Set<Action> decide(
      AppliedState.TimedState timed, long activeSinceNanos, Liveness liveness, PolicyClock clock) {
    return Sets.union(
        super.decide(timed, activeSinceNanos, liveness, clock),
        Set.of(new Action.CopyVersionFiles()));
  }

  @Override
  public void perform(Action action) throws IOException, InterruptedException {
    if (action instanceof Action.CopyVersionFiles) {
      copier.copyFiles();
    } else {
      super.perform(action);
    }
  }

  @Override
  public boolean reachesUpstream(Duration timeout) throws InterruptedException {
    if (getSubscription().isConnected(CONNECTED_TIMEOUT)) {
      return true;
    }
    if (!replica.group.isLeader() || replica.getRound().getNumber() == 0) {
      return national.reachesLeader(timeout);
    }
    // On a slow link, each call on the leader's own connections waits behind its summary.
    try (var unloaded = new GroupClient(replica.config, Roster.NATIONAL_GROUP, List.of())) {
      return Futures.awaitSuccesses(
          List.of(national, unloaded), 1, client -> client.reachesLeader(timeout));
    }
  }

  @Override
  public Optional<TransferMonitor> findUpstreamTransfers() {
    return Optional.of(national.getTransfers());
  }

  @Override
  public void exchangeRosters(Duration timeout) throws InterruptedException {
    national.refreshRoster(timeout);
  }
}
