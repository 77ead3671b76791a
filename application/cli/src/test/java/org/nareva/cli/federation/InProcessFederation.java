package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.fail;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.AggregatorNode;
import org.nareva.aggregator.AggregatorOptions;
import org.nareva.aggregator.copies.RegionalCopies;
import org.nareva.client.GroupClient;
import org.nareva.client.ReaderStore;
import org.nareva.client.RegionClient;
import org.nareva.client.RosterWatcher;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodePlan;
import org.nareva.config.Provisioner;
import org.nareva.config.ReaderChange;
import org.nareva.config.ReaderScope;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.keyholder.KeyHolderEvent;
import org.nareva.keyholder.KeyHolderNode;
import org.nareva.model.Trainer;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Release;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.Version;
import org.nareva.site.SiteEvent;
import org.nareva.site.SiteNode;
import org.nareva.site.SiteProcess;
import org.nareva.site.training.TrainerTrial;
import org.nareva.site.training.TrainingPlan;
import org.nareva.storage.DurableFiles;
import org.nareva.tensors.TensorLayout;
import org.nareva.transport.Callers;

/** The real roles in one JVM, over real sockets and disks. Training starts paused. */
final class InProcessFederation implements AutoCloseable {
  static final int DIMENSION = 3000;
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration TRAINING_DURATION = Duration.ofMillis(100);

  /** A release that a site's ledger has committed. */
  record Payment(long round, String siteId) {}

  final FederationDirectory directory;
  final Roster roster;

  /** The values that each site masked last, by round and site id. It may not have paid for them. */
  final Map<Long, Map<String, int[]>> releases = new ConcurrentHashMap<>();

  final List<Payment> payments = new CopyOnWriteArrayList<>();

  volatile BiConsumer<String, AggregatorEvent> aggregatorListener = (_, _) -> {};
  volatile BiConsumer<String, KeyHolderEvent> keyHolderListener = (_, _) -> {};

  /** Counts a site once in each round. */
  final AtomicInteger receiptCount = new AtomicInteger();

  volatile boolean trainersCrash;

  /** Whether sites that start from now on train on their records. */
  volatile boolean usesBuiltInTrainer;

  /** API calls between two nodes fail while this holds for them in either order. */
  volatile BiPredicate<Member, Member> isLinkCut = (_, _) -> false;

  /** API calls fail while this holds for their method's name. */
  volatile Predicate<String> isMethodBlocked = _ -> false;

  /** Receives the method's name of each API call, after its admission and before its handler. */
  volatile Consumer<String> callListener = _ -> {};

  /** Replaces each response of a server, except in a subscription. */
  volatile UnaryOperator<Object> responseFilter = response -> response;

  /** A running node that has been revoked can no longer load its configuration. */
  private final Map<String, RosterWatcher> rosterWatchers = new ConcurrentHashMap<>();

  private final Map<String, NodeConfig> startedConfigs = new ConcurrentHashMap<>();

  private final GroupClient operator;
  private final Map<String, AutoCloseable> nodes = new ConcurrentHashMap<>();
  private final FederationDiagnostics diagnostics = new FederationDiagnostics(nodes);
  private final Set<Payment> deliveredPayments = ConcurrentHashMap.newKeySet();

  /** While set, no key holder approves a manifest, so a sealed round does not end. */
  private volatile boolean holdsRound;

  InProcessFederation(Path path, List<Integer> regionSizes, int replicaCount, int roundCount)
      throws IOException {
    this(path, regionSizes, replicaCount, roundCount, UnaryOperator.identity());
  }

  InProcessFederation(
      Path path,
      List<Integer> regionSizes,
      int replicaCount,
      int roundCount,
      UnaryOperator<NodePlan> nodeMapper)
      throws IOException {
    this(provision(path, regionSizes, replicaCount, roundCount, nodeMapper));
  }

  InProcessFederation(FederationDirectory directory) {
    this.directory = directory;
    roster = directory.loadOperator().getRoster();
    operator = new GroupClient(directory.loadOperator(), Roster.NATIONAL_GROUP, List.of());
  }

  private static FederationDirectory provision(
      Path path,
      List<Integer> regionSizes,
      int replicaCount,
      int roundCount,
      UnaryOperator<NodePlan> nodeMapper) {
    Schedule schedule =
        new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, roundCount, true);
    Settings settings = Settings.create(DIMENSION, new Budget(8, 1e-6, roundCount), 8, schedule);
    return Provisioner.create(
        FederationFile.createLocal(settings, regionSizes, replicaCount, replicaCount)
            .mapNodes(nodeMapper),
        path.resolve("federation"));
  }

  /** Starts every node except {@code excludedIds}, which the test plays itself. */
  void startNodes(String... excludedIds) throws IOException {
    for (Member member : roster.getMembers()) {
      if (member.role() != Role.OPERATOR && !Arrays.asList(excludedIds).contains(member.id())) {
        startNode(member.id());
      }
    }
  }

  /** Stores a reader with every scope at the key holders, which must not have started. */
  void storeReader(String token) throws IOException {
    NodeConfig signer = directory.loadOperator();
    ReaderChange addition =
        ReaderChange.signAddition(
            signer, "test", token, List.of(ReaderScope.values()), Instant.EPOCH);
    for (Member holder : roster.getKeyHolders()) {
      ReaderStore store = ReaderStore.open(directory.loadNode(holder.id()));
      store.mergeEntries(List.of(addition.signed()), signer.getSelf());
      store.markCurrent();
    }
  }

  /** Starts every node, and stops {@code serverIds} after the first start, which needs them. */
  void startNodesAndStop(List<String> serverIds, String... excludedIds) throws Exception {
    startNodes(excludedIds);
    getLatestVersion();
    for (String id : serverIds) {
      stopNode(id);
    }
  }

  /** No version is served without them. */
  void startKeyHolders() throws IOException {
    for (Member holder : roster.getKeyHolders()) {
      startNode(holder.id());
    }
  }

  void startNode(String id) throws IOException {
    NodeConfig config = directory.loadNode(id);
    startedConfigs.put(id, config);
    List<ServerInterceptor> interceptors = List.of(createLinkFilter(config.getSelf()));
    nodes.put(
        id,
        switch (config.getSelf().role()) {
          case SITE -> startSite(config);
          case KEY_HOLDER ->
              KeyHolderNode.start(
                  config, interceptors, event -> keyHolderListener.accept(id, event));
          default ->
              AggregatorNode.start(
                  config,
                  new AggregatorOptions(
                      event -> {
                        diagnostics.recordEvent(id, event);
                        RandomDelays.delayNode();
                        aggregatorListener.accept(id, event);
                      },
                      interceptors));
        });
    // A node that missed its own renewal can fetch that roster in no other way.
    Roster installed = config.readRoster(config.getRosters().getInstalledFile());
    if (installed.getVersion() > config.getRoster().getVersion()) {
      rosterWatchers.put(id, RosterWatcher.start(config));
    }
  }

  NodeConfig getStartedConfig(String id) {
    return startedConfigs.get(id);
  }

  AggregatorNode getAggregator(String id) {
    return (AggregatorNode) nodes.get(id);
  }

  KeyHolderNode getKeyHolder(String id) {
    return (KeyHolderNode) nodes.get(id);
  }

  Version getVersion(long number) throws Exception {
    return Version.parseFrom(operator.getVersion(OptionalLong.of(number), TIMEOUT));
  }

  Version getLatestVersion() throws Exception {
    return Version.parseFrom(operator.getVersion(OptionalLong.empty(), TIMEOUT));
  }

  /** Returns those of {@code files} that the running region {@code regionId} has copied. */
  Set<BlobRef> findCopiedFiles(String regionId, List<BlobRef> files) throws InterruptedException {
    try (var region = new GroupClient(directory.loadNode("national-0"), regionId, List.of())) {
      var _ = region.reachesLeader(TIMEOUT);
      return RegionalCopies.queryFiles(region, files);
    }
  }

  void stopNode(String id) throws Exception {
    RandomDelays.delayNode();
    Optional.ofNullable(rosterWatchers.remove(id)).ifPresent(RosterWatcher::close);
    nodes.remove(id).close();
  }

  /** Empties the data directories of the stopped nodes {@code ids}. */
  void deleteData(List<String> ids) throws IOException {
    for (String id : ids) {
      DurableFiles.deleteRecursively(getStartedConfig(id).getDataDirectory());
    }
  }

  void control(ControlRequest.Builder request) throws InterruptedException {
    operator.control(request.build(), TIMEOUT);
    RandomDelays.delayTest();
  }

  void resumeTraining() throws InterruptedException {
    control(ControlRequest.newBuilder().setSetPaused(false));
  }

  /**
   * Runs the next round, or the one in progress, and returns its result once its version is served.
   * Training is paused before that round ends, so no key is requested for a further one.
   */
  RoundResult runOneRound() throws InterruptedException {
    Set<Phase> idlePhases = Set.of(Phase.PHASE_IDLE, Phase.PHASE_ENDED);
    holdsRound = true;
    resumeTraining();
    awaitLeaderStatus(status -> !idlePhases.contains(status.getView().getPhase()));
    control(ControlRequest.newBuilder().setSetPaused(true));
    holdsRound = false;
    return awaitLeaderStatus(
            status ->
                status.getView().getPhase() == Phase.PHASE_ENDED
                    && status.getRecentRoundsList().getLast().getVersion()
                        <= status.getLatestVersion())
        .getRecentRoundsList()
        .getLast();
  }

  /** Returns once {@code siteCount} sites have paid for {@code round}. */
  void awaitPayments(long round, int siteCount) throws Exception {
    waitUntil(
        () -> payments.stream().filter(payment -> payment.round() == round).count(),
        paymentCount -> paymentCount >= siteCount);
  }

  /** Returns the id of a running replica that leads group {@code groupId}. */
  String awaitLeaderId(String groupId) throws Exception {
    return waitUntil(
            () ->
                roster.getReplicas(groupId).stream()
                    .flatMap(replica -> Stream.ofNullable(getAggregator(replica.id())))
                    .map(AggregatorNode::getStatus)
                    .filter(ReplicaStatus::getLeader)
                    .findAny(),
            Optional::isPresent)
        .orElseThrow()
        .getNodeId();
  }

  /**
   * Returns the national leader's status once {@code round} has ended and its version is served.
   */
  ReplicaStatus awaitRoundEnd(long round) throws InterruptedException {
    return awaitLeaderStatus(
        status ->
            status.getRecentRoundsCount() >= round
                && status.getRecentRoundsList().stream()
                    .limit(round)
                    .allMatch(result -> result.getVersion() <= status.getLatestVersion()));
  }

  ReplicaStatus awaitLeaderStatus(Predicate<ReplicaStatus> condition) throws InterruptedException {
    long endNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      Optional<ReplicaStatus> status =
          operator.getStatuses(Duration.ofSeconds(5)).values().stream()
              .flatMap(Optional::stream)
              .filter(replica -> replica.getLeader() && condition.test(replica))
              .findAny();
      if (status.isPresent()) {
        RandomDelays.delayTest();
        return status.get();
      }
      Thread.sleep(50);
    }
    return fail(
        "no national leader had the expected status within %s%s",
        TIMEOUT, FederationDiagnostics.describeOpenFederations());
  }

  /** Does not wait until the round's version is served. */
  RoundResult awaitCommittedResult(int round) throws InterruptedException {
    return awaitLeaderStatus(status -> status.getRecentRoundsCount() >= round)
        .getRecentRounds(round - 1);
  }

  RoundResult awaitResult(int round) throws InterruptedException {
    return awaitRoundEnd(round).getRecentRounds(round - 1);
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    waitUntil(condition, Boolean::booleanValue);
  }

  /** Returns the first value of {@code source} that satisfies {@code condition}. */
  static <T> T waitUntil(Callable<T> source, Predicate<T> condition) throws Exception {
    long endNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      T value = source.call();
      if (condition.test(value)) {
        RandomDelays.delayTest();
        return value;
      }
      if (System.nanoTime() - endNanos > 0) {
        fail(
            "the condition did not hold within %s; last value: %s%s",
            TIMEOUT, value, FederationDiagnostics.describeOpenFederations());
      }
      Thread.sleep(100);
    }
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  URI getHttpUri(String replicaId) {
    return URI.create(
        "http://"
            + startedConfigs.computeIfAbsent(replicaId, directory::loadNode).getHttp().listen());
  }

  @Override
  public void close() {
    diagnostics.close();
    operator.close();
    new ArrayList<>(nodes.keySet())
        .parallelStream()
            .forEach(
                id -> {
                  try {
                    stopNode(id);
                  } catch (Exception e) {
                    throw new IllegalStateException("cannot stop " + id, e);
                  }
                });
  }

  private <Q, R> ServerCall<Q, R> filterResponses(ServerCall<Q, R> call) {
    return new SimpleForwardingServerCall<>(call) {
      @Override
      @SuppressWarnings("unchecked") // A filter keeps the response's type.
      public void sendMessage(R response) {
        super.sendMessage((R) responseFilter.apply(response));
      }
    };
  }

  private ServerInterceptor createLinkFilter(Member server) {
    return new ServerInterceptor() {
      @Override
      public <Q, R> ServerCall.Listener<Q> interceptCall(
          ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        RandomDelays.delayNode();
        Member caller = Callers.getCaller();
        String method = call.getMethodDescriptor().getBareMethodName();
        callListener.accept(method);
        BooleanSupplier isBlocked =
            () ->
                isLinkCut.test(server, caller)
                    || isLinkCut.test(caller, server)
                    || isMethodBlocked.test(method)
                    || (holdsRound && "Approve".equals(method));
        if (isBlocked.getAsBoolean()) {
          call.close(Status.UNAVAILABLE, new Metadata());
          return new ServerCall.Listener<>() {};
        }
        if (!"Subscribe".equals(call.getMethodDescriptor().getBareMethodName())) {
          return next.startCall(filterResponses(call), headers);
        }
        // A subscription outlives the start of a fault: it loses its views, and then ends.
        var isBroken = new AtomicBoolean();
        var filteredCall =
            new SimpleForwardingServerCall<Q, R>(call) {
              @Override
              public void sendMessage(R message) {
                isBroken.compareAndSet(false, isBlocked.getAsBoolean());
                if (!isBroken.get()) {
                  super.sendMessage(message);
                }
              }
            };
        return new SimpleForwardingServerCallListener<>(next.startCall(filteredCall, headers)) {
          @Override
          public void onMessage(Q message) {
            if (isBroken.get() || isBlocked.getAsBoolean()) {
              super.onHalfClose();
            } else {
              super.onMessage(message);
            }
          }
        };
      }
    };
  }

  private AutoCloseable startSite(NodeConfig config) throws IOException {
    String id = config.getSelf().id();
    var upstream = new RegionClient(config);
    Trainer stub =
        (model, round) -> {
          if (trainersCrash) {
            throw new IOException("the trainer crashed");
          }
          float[] update = new float[model.length];
          update[Math.floorMod(id.hashCode() + round, model.length)] = 1;
          return update;
        };
    Trainer trainer = usesBuiltInTrainer ? SiteNode.createTrainer(config) : stub;
    Duration duration = usesBuiltInTrainer ? Duration.ofSeconds(1) : TRAINING_DURATION;
    TensorLayout layout = TrainerTrial.run(config, trainer, /* sharesCores= */ true).layout();
    SiteNode site =
        SiteNode.start(
            config,
            new SiteProcess(1),
            new TrainingPlan(trainer, layout, duration, /* sharesCores= */ true),
            upstream,
            event -> {
              diagnostics.recordEvent(id, event);
              if (event instanceof SiteEvent.Recorded) {
                payments.add(new Payment(event.round(), id));
              } else if (event instanceof SiteEvent.Delivered) {
                if (deliveredPayments.add(new Payment(event.round(), id))) {
                  receiptCount.incrementAndGet();
                }
              } else if (event instanceof SiteEvent.ValuesMasked masked) {
                int length = Release.getLength(config.getRoster().getSettings().dimension());
                int[] release =
                    releases
                        .computeIfAbsent(masked.round(), _ -> new ConcurrentHashMap<>())
                        .computeIfAbsent(id, _ -> new int[length]);
                // A later task's release can be longer.
                if (masked.start() + masked.count() <= length) {
                  System.arraycopy(masked.values(), 0, release, masked.start(), masked.count());
                }
              }
            });
    return () -> {
      site.close();
      upstream.close();
    };
  }
}
