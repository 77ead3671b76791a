package org.nareva.aggregator;

import io.grpc.BindableService;
import io.grpc.ServerInterceptor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.RosterUpdates;
import org.nareva.aggregator.health.HealthMonitor;
import org.nareva.aggregator.health.LeaderStep;
import org.nareva.aggregator.health.LinkService;
import org.nareva.aggregator.health.StatusHandlers;
import org.nareva.aggregator.http.BatchedVersions;
import org.nareva.aggregator.http.Dashboard;
import org.nareva.aggregator.http.ReadApi;
import org.nareva.aggregator.http.ReplicaDashboardSource;
import org.nareva.aggregator.readers.ReaderAccess;
import org.nareva.aggregator.rounds.AdoptedRegions;
import org.nareva.aggregator.rounds.Aggregation;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rounds.LeaderLoop;
import org.nareva.aggregator.rounds.NationalRole;
import org.nareva.aggregator.rounds.RegionalRole;
import org.nareva.aggregator.rounds.RoundAgeRecorder;
import org.nareva.aggregator.rounds.TierRole;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.rpc.OperatorHandlers;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.transfers.Downloads;
import org.nareva.aggregator.transfers.KernelWarmUp;
import org.nareva.aggregator.transfers.RunningSum;
import org.nareva.aggregator.transfers.UploadChunkMarshaller;
import org.nareva.aggregator.versions.VersionHandlers;
import org.nareva.client.ReaderService;
import org.nareva.client.ReaderStore;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.storage.DurableFiles;
import org.nareva.transport.RpcServer;

/** A running replica of a regional or the national aggregator group. */
public final class AggregatorNode implements AutoCloseable {
  /** In closing order. */
  private final Deque<Runnable> closers = new ArrayDeque<>();

  private final LocalReplica replica;
  private Supplier<ReplicaStatus> status = ReplicaStatus::getDefaultInstance;
  private Predicate<LeaderStep> stepChecker = _ -> false;

  private volatile Supplier<Optional<String>> metrics = Optional::empty;

  private AggregatorNode(LocalReplica replica) {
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
    AggregatorNode node = new AggregatorNode(new LocalReplica(config, options));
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
    return replica.group.isLeader() && stepChecker.test(LeaderStep.UPSTREAM);
  }

  /** Returns, within 2 s, whether this replica has caught up and its disk works. */
  public boolean checkReadiness() {
    return stepChecker.test(LeaderStep.DISK) && getStatus().getReady();
  }

  /** Has the read API serve the Prometheus text of {@code scraper} at {@code /metrics}. */
  public void serveMetrics(Supplier<String> scraper) {
    metrics = () -> Optional.of(scraper.get());
  }

  @Override
  public synchronized void close() {
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }

  private void startServices(AggregatorOptions options) throws IOException {
    replica.config.getRosters().storeFirstRoster(DurableFiles::write);
    if (replica.tier == Tier.NATIONAL) {
      closers.push(new RoundAgeRecorder(replica)::close);
    }
    ChildMonitor children = new ChildMonitor(replica);
    RunningSum sum = new RunningSum(replica);
    TierRole role =
        replica.tier == Tier.NATIONAL
            ? new NationalRole(replica, children)
            : new RegionalRole(replica, sum, children);
    closers.push(role::close);
    if (replica.tier == Tier.REGIONAL) {
      closers.push(
          Thread.ofVirtual().name("follower-sum").start(sum::accumulateAsFollower)::interrupt);
    }
    RosterUpdates rosters = new RosterUpdates(replica, role);
    closers.push(rosters::close);
    HealthMonitor health = new HealthMonitor(replica, role, children);
    closers.push(health::close);
    FileSource files = role.openFileSource();
    closers.push(files::close);
    // Members have their own queues, apart from those of the read API.
    BatchedVersions versions = new BatchedVersions(role.getVersionSource());
    closers.push(versions::close);
    var marshaller = new UploadChunkMarshaller();
    var downloads = new Downloads(replica, files);
    var aggregation = new Aggregation(replica, role, sum, children);
    var adopted = new AdoptedRegions(replica, role, marshaller, downloads);
    Authorizer authorizer = aggregation.authorizer;
    MethodBinder binder = aggregation.bindMethods(marshaller, downloads);
    new VersionHandlers(authorizer, versions).bindMethods(binder);
    new OperatorHandlers(replica, authorizer, rosters).bindMethods(binder);
    var statusHandlers = new StatusHandlers(replica, role, children, adopted, health);
    statusHandlers.bindMethods(binder, authorizer);
    binder.routeCalls(adopted::findBinder);
    List<ServerInterceptor> interceptors = new ArrayList<>(options.interceptors());
    interceptors.addFirst(marshaller);
    List<BindableService> services = new ArrayList<>(role.getServices());
    services.addFirst(binder);
    services.add(rosters.createService());
    ReaderStore readers = ReaderStore.open(replica.config);
    services.add(new ReaderService(readers));
    Supplier<OptionalDouble> saturatedRate =
        () ->
            DoubleStream.concat(
                    downloads.findSaturatedRate().stream(),
                    role.findUploadMeter().stream()
                        .flatMapToDouble(
                            meter -> meter.findSaturatedRate(System.nanoTime()).stream()))
                .min();
    services.add(new LinkService(replica, authorizer, health, saturatedRate));
    closers.push(RpcServer.start(replica.config, services, interceptors)::close);
    status = statusHandlers::createStatus;
    stepChecker = health::checkStep;
    Dashboard dashboard =
        replica.tier == Tier.NATIONAL
            ? new Dashboard(replica.config, new ReplicaDashboardSource(files, replica))
            : null;
    var access = new ReaderAccess(replica.config, readers, replica.recovery::getEverWaivedIds);
    closers.push(access::close);
    closers.push(
        ReadApi.start(
                replica.config,
                access,
                role.getVersionSource(),
                files,
                dashboard,
                () -> metrics.get())
            ::close);
    closers.push(new LeaderLoop(aggregation, adopted)::close);
    KernelWarmUp.startOnce(replica.getRoster().getSettings().dimension());
  }
}
