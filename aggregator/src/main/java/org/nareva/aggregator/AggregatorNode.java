package org.nareva.aggregator;

import io.grpc.ServerInterceptor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.nareva.aggregator.http.BatchedVersions;
import org.nareva.aggregator.http.Dashboard;
import org.nareva.aggregator.http.ReadApi;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.aggregator.state.Tier;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.transport.RpcServer;

/** A running replica of a regional or the national aggregator group. */
public final class AggregatorNode implements AutoCloseable {
  /** In closing order. */
  private final Deque<Runnable> closers = new ArrayDeque<>();

  private final Replica replica;
  private Supplier<ReplicaStatus> status = ReplicaStatus::getDefaultInstance;
  private BooleanSupplier reachesUpstream = () -> false;

  private AggregatorNode(Replica replica) {
    this.replica = replica;
    closers.push(replica::close);
  }

  /** Starts the replica that {@code config} describes. Does not wait for its peers. */
  public static AggregatorNode start(NodeConfig config, AggregatorOptions options)
      throws IOException {
    if (config.getSelf().role() == Role.NATIONAL) {
      // Any replica may be the first leader, so a missing or wrong file must stop it now.
      var _ = config.readInitialModel();
    }
    AggregatorNode node = new AggregatorNode(new Replica(config, options));
    try {
      node.startServices(options);
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  /**
   * Completes when the replica stops, exceptionally after a failure that needs a restart. The
   * process must then exit with a non-zero status.
   */
  public CompletableFuture<Void> getTermination() {
    return replica.group.getTermination();
  }

  /** Returns what this replica would answer to an operator's {@code GetStatus}. */
  public ReplicaStatus getStatus() {
    return status.get();
  }

  /** Returns whether this replica leads, and reaches the national leader or else 5 key holders. */
  public boolean reachesUpstream() {
    return reachesUpstream.getAsBoolean();
  }

  @Override
  public synchronized void close() {
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }

  private void startServices(AggregatorOptions options) throws IOException {
    Presence presence = new Presence(replica.tier);
    RunningSum sum = new RunningSum(replica);
    TierDuties duties =
        replica.tier == Tier.NATIONAL
            ? new NationalDuties(replica, presence, sum)
            : new RegionalDuties(replica, presence, sum);
    closers.push(duties::close);
    Intake intake = new Intake(replica, duties);
    Uploads uploads = new Uploads(replica, intake, presence);
    RosterUpdates rosters = new RosterUpdates(replica, duties);
    closers.push(rosters::close);
    Handover handover = new Handover(replica, duties, presence);
    closers.push(handover::close);
    SlowLeaderMonitor slowLeaderMonitor = new SlowLeaderMonitor(replica);
    closers.push(slowLeaderMonitor::close);
    FileSource files = duties.openFileSource();
    closers.push(files::close);
    // Members have their own queues, apart from those of the read API.
    BatchedVersions versions = new BatchedVersions(duties);
    closers.push(versions::close);
    AggregatorService service =
        new AggregatorService(
            replica,
            duties,
            presence,
            intake,
            uploads,
            new Downloads(replica, files),
            versions,
            rosters,
            handover);
    var marshaller = new UploadChunkMarshaller();
    List<ServerInterceptor> interceptors = new ArrayList<>(options.interceptors());
    interceptors.addFirst(marshaller);
    closers.push(
        RpcServer.start(
                replica.config,
                List.of(marshaller.install(service), duties.getService(), slowLeaderMonitor),
                interceptors)
            ::close);
    status = service::createStatus;
    reachesUpstream = handover::probeUpstream;
    Dashboard dashboard =
        replica.tier == Tier.NATIONAL
            ? new Dashboard(replica.config, new ReplicaDashboardSource(replica))
            : null;
    closers.push(ReadApi.start(replica.config, duties, files, dashboard)::close);
    closers.push(new LeaderLoop(replica, duties, sum, uploads, handover)::close);
  }
}
