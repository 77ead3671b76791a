package org.nareva.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.grpc.ClientInterceptor;
import io.grpc.Grpc;
import io.grpc.HttpConnectProxiedSocketAddress;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.ssl.OpenSsl;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.config.Address;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.RootKey;
import org.nareva.config.RosterDraft;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ControlReply;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.SpendRequest;
import org.nareva.protocol.v1.StatusRequest;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.protocol.v1.VersionReply;
import org.nareva.protocol.v1.VersionRequest;

@Timeout(60)
class RpcServerTest {
  private static final String SITE_ID = "region-0-site-0";
  private static final String SERVER_ID = "region-0-replica-0";

  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final AtomicInteger admittedCallCount = new AtomicInteger();
  private final AtomicInteger chunkCount = new AtomicInteger();
  private final Semaphore blockedCalls = new Semaphore(0);
  private final Semaphore startedUploads = new Semaphore(0);
  private final CompletableFuture<Throwable> uploadCancellation = new CompletableFuture<>();
  private volatile SSLSession session;
  private FederationFile plan;
  private FederationDirectory federation;
  private RpcServer server;

  private final class Service extends AggregatorGrpc.AggregatorImplBase {
    @Override
    public void getStatus(StatusRequest request, StreamObserver<ReplicaStatus> response) {
      response.onNext(
          ReplicaStatus.newBuilder()
              .setNodeId(Callers.getCaller().id())
              .setReady(Thread.currentThread().isVirtual())
              .build());
      response.onCompleted();
    }

    @Override
    public void getSpend(SpendRequest request, StreamObserver<SpendRecord> response) {
      blockedCalls.release();
    }

    @Override
    public void control(ControlRequest request, StreamObserver<ControlReply> response) {
      Callers.require(caller -> caller.role() == Role.OPERATOR);
      response.onNext(ControlReply.getDefaultInstance());
      response.onCompleted();
    }

    @Override
    public void getVersion(VersionRequest request, StreamObserver<VersionReply> response) {
      response.onError(new RefusedException(Reason.NOT_LEADER, "€".repeat(100_000)));
    }

    @Override
    public StreamObserver<UploadChunk> upload(StreamObserver<Receipt> response) {
      startedUploads.release();
      return new StreamObserver<>() {
        @Override
        public void onNext(UploadChunk chunk) {
          chunkCount.incrementAndGet();
          throw new RefusedException(Reason.WRONG_OFFSET, Callers.getCaller().id());
        }

        @Override
        public void onError(Throwable failure) {
          uploadCancellation.complete(failure);
        }

        @Override
        public void onCompleted() {}
      };
    }
  }

  private final class SessionRecorder implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      admittedCallCount.incrementAndGet();
      session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
      return next.startCall(call, headers);
    }
  }

  @BeforeEach
  void provisionFederation() throws IOException {
    Settings settings = Settings.create(10, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    plan = FederationFile.createLocal(settings, List.of(1), 2, 1);
    federation = Provisioner.create(plan, directory.resolve("a"));
    server = startServer(federation.loadNode(SERVER_ID));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  private RpcServer startServer(NodeConfig config) throws IOException {
    RpcServer started =
        RpcServer.start(config, List.of(new Service()), List.of(new SessionRecorder()));
    resources.add(started);
    return started;
  }

  private ManagedChannel registerChannel(ManagedChannel channel) {
    resources.add(channel::shutdownNow);
    return channel;
  }

  private ManagedChannel openChannel(NodeConfig client, String serverId) {
    return registerChannel(
        Channels.open(client, client.getRoster().findMember(serverId).orElseThrow()));
  }

  private ManagedChannel openSiteChannel() {
    return openChannel(federation.loadNode(SITE_ID), SERVER_ID);
  }

  /** Opens a channel that trusts the server, so that only the server can refuse. */
  private ManagedChannel openCustomChannel(SslContextBuilder tls) throws SSLException {
    return openCustomChannel(tls, List.of(new ProtocolVersion.ClientCheck(SITE_ID, SERVER_ID)));
  }

  private ManagedChannel openCustomChannel(
      SslContextBuilder tls, List<ClientInterceptor> interceptors) throws SSLException {
    NodeConfig config = federation.loadNode(SERVER_ID);
    tls.trustManager(Tls.createTrustManager(config::getRoster, _ -> true));
    return registerChannel(
        NettyChannelBuilder.forAddress(config.getApiListenAddress().toSocketAddress())
            .sslContext(tls.build())
            .intercept(interceptors)
            .build());
  }

  private static SslContextBuilder createClientTls(Identity identity) {
    return GrpcSslContexts.forClient().keyManager(Tls.createKeyManager(identity));
  }

  private static ReplicaStatus getStatus(ManagedChannel channel) {
    return AggregatorGrpc.newBlockingStub(channel).getStatus(StatusRequest.getDefaultInstance());
  }

  private static Reason getReason(Throwable failure) {
    return Refusals.find(failure).orElseThrow().getReason();
  }

  private void assertConnectionRefused(ManagedChannel channel) {
    assertThat(Status.fromThrowable(catchThrowable(() -> getStatus(channel))).getCode())
        .isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(admittedCallCount).hasValue(0);
  }

  private static Throwable uploadChunks(ManagedChannel channel, int count, int size) {
    CompletableFuture<Throwable> outcome = new CompletableFuture<>();
    StreamObserver<UploadChunk> chunks =
        AggregatorGrpc.newStub(channel)
            .upload(
                new StreamObserver<>() {
                  @Override
                  public void onNext(Receipt receipt) {}

                  @Override
                  public void onError(Throwable failure) {
                    outcome.complete(failure);
                  }

                  @Override
                  public void onCompleted() {
                    outcome.cancel(false);
                  }
                });
    for (int index = 0; index < count; index++) {
      chunks.onNext(UploadChunk.newBuilder().setData(ByteString.copyFrom(new byte[size])).build());
    }
    return outcome.join();
  }

  @Test
  void identifiesCallerOverBoringSslAndTls13() {
    ReplicaStatus status = getStatus(openSiteChannel());

    assertThat(status.getNodeId()).isEqualTo(SITE_ID);
    assertThat(status.getReady()).as("handler thread is virtual").isTrue();
    assertThat(session.getProtocol()).isEqualTo("TLSv1.3");
    assertThat(session.getClass().getName()).contains("OpenSsl");
    assertThat(OpenSsl.versionString()).isEqualTo("BoringSSL");
  }

  @Test
  void bothEndsAdvertiseLargeFrames() throws SSLException {
    NodeConfig site = federation.loadNode(SITE_ID);
    Channel socket = EventLoops.createChannel();
    ManagedChannel channel =
        registerChannel(
            NettyChannelBuilder.forAddress(
                    federation.loadNode(SERVER_ID).getApiListenAddress().toSocketAddress())
                .sslContext(Tls.createClientContext(site, SERVER_ID))
                .eventLoopGroup(EventLoops.GROUP)
                .intercept(new ProtocolVersion.ClientCheck(SITE_ID, SERVER_ID))
                .channelFactory(() -> socket, InetSocketAddress.class)
                .build());
    getStatus(channel);
    getStatus(channel);
    Http2ConnectionHandler http2 = socket.pipeline().get(Http2ConnectionHandler.class);

    assertThat(http2.encoder().configuration().frameSizePolicy().maxFrameSize())
        .isEqualTo(FrameSizeHandler.MAX_FRAME_SIZE);
    assertThat(http2.decoder().localSettings().maxFrameSize())
        .isEqualTo(FrameSizeHandler.MAX_FRAME_SIZE);
  }

  @Test
  void admitsCustomClientWithListedCertificate() throws SSLException {
    Identity identity = federation.loadNode(SITE_ID).getIdentity();

    assertThat(getStatus(openCustomChannel(createClientTls(identity))).getNodeId())
        .isEqualTo(SITE_ID);
  }

  @Test
  void refusesClientOfProtocolVersion1() throws SSLException {
    Identity identity = federation.loadNode(SITE_ID).getIdentity();

    assertThatThrownBy(() -> getStatus(openCustomChannel(createClientTls(identity), List.of())))
        .hasMessageContaining("PROTOCOL_MISMATCH")
        .hasMessageEndingWith("upgrade Nareva on " + SITE_ID);
    assertThat(admittedCallCount).hasValue(0);
  }

  /** Its key holders would refuse a spec of mechanism 5 only after the sites have paid. */
  @Test
  void refusesClientOfProtocolVersion4() throws SSLException {
    SslContextBuilder tls = createClientTls(federation.loadNode(SITE_ID).getIdentity());
    var headers = new Metadata();
    headers.put(Metadata.Key.of("nareva-protocol", Metadata.ASCII_STRING_MARSHALLER), "4");
    var channel =
        openCustomChannel(tls, List.of(MetadataUtils.newAttachHeadersInterceptor(headers)));

    assertThatThrownBy(() -> getStatus(channel)).hasMessageContaining("PROTOCOL_MISMATCH");
    assertThat(admittedCallCount).hasValue(0);
  }

  @Test
  void refusesServerOfProtocolVersion1() throws IOException {
    NodeConfig config = federation.loadNode(SERVER_ID);
    server.close();
    Server oldServer =
        NettyServerBuilder.forAddress(config.getApiListenAddress().toSocketAddress())
            .sslContext(Tls.createServerContext(config))
            .addService(
                new AggregatorGrpc.AggregatorImplBase() {
                  @Override
                  public void getStatus(
                      StatusRequest request, StreamObserver<ReplicaStatus> response) {
                    response.onNext(ReplicaStatus.newBuilder().setLeader(true).build());
                    response.onCompleted();
                  }
                })
            .build()
            .start();
    resources.add(oldServer::shutdownNow);

    Throwable failure = catchThrowable(() -> getStatus(openSiteChannel()));

    assertThat(getReason(failure)).isEqualTo(Reason.PROTOCOL_MISMATCH);
    assertThat(failure).hasMessageEndingWith("upgrade Nareva on " + SERVER_ID);
  }

  @Test
  void refusesClientOfAnotherAuthority() throws SSLException {
    NodeConfig foreignSite = Provisioner.create(plan, directory.resolve("b")).loadNode(SITE_ID);

    assertConnectionRefused(openCustomChannel(createClientTls(foreignSite.getIdentity())));
  }

  @Test
  void refusesServerOfAnotherAuthority() throws IOException {
    server.close();
    startServer(Provisioner.create(plan, directory.resolve("b")).loadNode(SERVER_ID));

    assertThatThrownBy(() -> getStatus(openSiteChannel()))
        .hasRootCauseMessage("peer certificate is not in the roster");
  }

  @Test
  void refusesUnlistedCertificateWithListedName() throws SSLException {
    assertConnectionRefused(openCustomChannel(createClientTls(Identity.generate(SITE_ID))));
  }

  @Test
  void refusesClientWithoutCertificate() throws SSLException {
    assertConnectionRefused(openCustomChannel(GrpcSslContexts.forClient()));
  }

  @Test
  void refusesTls12() throws SSLException {
    Identity identity = federation.loadNode(SITE_ID).getIdentity();

    assertConnectionRefused(openCustomChannel(createClientTls(identity).protocols("TLSv1.2")));
  }

  @Test
  void refusesListedServerAtAddressOfAnother() throws IOException {
    Address address = federation.loadNode(SERVER_ID).getApiListenAddress();
    server.close();
    FederationDirectory misrouted =
        Provisioner.create(
            plan.mapNodes(node -> node.withDial(Map.of("region-0-replica-1", address), Map.of())),
            directory.resolve("b"));
    startServer(misrouted.loadNode(SERVER_ID));

    assertThatThrownBy(
            () -> getStatus(openChannel(misrouted.loadNode(SITE_ID), "region-0-replica-1")))
        .hasRootCauseMessage("peer " + SERVER_ID + " is not expected on this connection");
  }

  @Test
  void refusesSiteAtServersWithLargeMessageLimit() throws IOException {
    for (String serverId : List.of("national-0", "keyholder-0")) {
      startServer(federation.loadNode(serverId));
      ManagedChannel channel = openChannel(federation.loadNode(SITE_ID), serverId);

      assertThat(getReason(catchThrowable(() -> getStatus(channel))))
          .isEqualTo(Reason.UNAUTHORIZED);
    }
    assertThat(admittedCallCount).hasValue(0);
  }

  @Test
  void authorizesByRole() {
    ControlRequest request = ControlRequest.getDefaultInstance();
    var operator =
        AggregatorGrpc.newBlockingStub(openChannel(federation.loadOperator(), SERVER_ID));
    var site = AggregatorGrpc.newBlockingStub(openSiteChannel());

    assertThat(operator.control(request)).isNotNull();
    assertThat(getReason(catchThrowable(() -> site.control(request))))
        .isEqualTo(Reason.UNAUTHORIZED);
  }

  @Test
  void deliversRefusalWithOversizedDetail() {
    var site = AggregatorGrpc.newBlockingStub(openSiteChannel());

    assertThat(
            getReason(catchThrowable(() -> site.getVersion(VersionRequest.getDefaultInstance()))))
        .isEqualTo(Reason.NOT_LEADER);
  }

  @Test
  void cancelsStreamObserverAfterItsRefusal() {
    Throwable failure = uploadChunks(openSiteChannel(), 3, 256 << 10);

    assertThat(Refusals.find(failure).orElseThrow()).hasMessage("WRONG_OFFSET: " + SITE_ID);
    assertThat(Status.fromThrowable(uploadCancellation.join()).getCode())
        .isEqualTo(Status.Code.CANCELLED);
    assertThat(chunkCount).hasValue(1);
  }

  @Test
  void refusesOversizedMessageUnread() {
    Throwable failure = uploadChunks(openSiteChannel(), 1, 300 << 10);

    assertThat(Status.fromThrowable(failure).getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(chunkCount).hasValue(0);
  }

  @Test
  void limitsConcurrentCallsOfSiteAcrossConnections() throws InterruptedException {
    ManagedChannel channel = openSiteChannel();
    List<ManagedChannel> others = List.of(openSiteChannel(), openSiteChannel());
    for (int index = 0; index < ServerLimits.MAX_CALLS_PER_SITE; index++) {
      var _ =
          AggregatorGrpc.newFutureStub(others.get(index % 2))
              .getSpend(SpendRequest.getDefaultInstance());
    }
    blockedCalls.acquire(ServerLimits.MAX_CALLS_PER_SITE);

    assertThat(getReason(catchThrowable(() -> getStatus(channel)))).isEqualTo(Reason.BUSY);

    others.forEach(ManagedChannel::shutdownNow);
    int successCount = 0;
    while (successCount < 3 * ServerLimits.MAX_CALLS_PER_SITE) {
      successCount += catchThrowable(() -> getStatus(channel)) == null ? 1 : 0;
    }
  }

  /** In 60 s, gRPC's own backoff allows only 9 attempts. */
  @Test
  void reconnectsWithoutBackoff() throws IOException {
    NodeConfig config = federation.loadNode(SERVER_ID);
    server.close();
    ManagedChannel channel = openSiteChannel();
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(config.getApiListenAddress().toSocketAddress());
      listener.setSoTimeout(20_000);
      for (int attempt = 0; attempt < 12; attempt++) {
        var _ = AggregatorGrpc.newFutureStub(channel).getStatus(StatusRequest.getDefaultInstance());
        listener.accept().close();
      }
    }
    startServer(config);

    var stub =
        AggregatorGrpc.newBlockingStub(channel)
            .withWaitForReady()
            .withDeadlineAfter(30, TimeUnit.SECONDS);
    assertThat(stub.getStatus(StatusRequest.getDefaultInstance()).getNodeId()).isEqualTo(SITE_ID);
  }

  @Test
  void tunnelsThroughConnectProxy() throws Exception {
    NodeConfig site = federation.loadNode(SITE_ID);
    NodeConfig target = federation.loadNode(SERVER_ID);
    Address address = target.getApiListenAddress();
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      ManagedChannel channel =
          registerChannel(
              Channels.open(
                  site,
                  target.getSelf(),
                  destination ->
                      HttpConnectProxiedSocketAddress.newBuilder()
                          .setProxyAddress(proxy.getLocalSocketAddress())
                          .setTargetAddress((InetSocketAddress) destination)
                          .build()));
      var status =
          AggregatorGrpc.newFutureStub(channel).getStatus(StatusRequest.getDefaultInstance());
      try (Socket client = proxy.accept();
          Socket upstream = new Socket(address.host(), address.port())) {
        BufferedReader request =
            new BufferedReader(
                new InputStreamReader(client.getInputStream(), StandardCharsets.UTF_8));
        assertThat(request.lines().takeWhile(line -> !line.isEmpty()))
            .startsWith("CONNECT " + address + " HTTP/1.1");
        client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        var _ =
            threads.submit(() -> client.getInputStream().transferTo(upstream.getOutputStream()));
        var _ =
            threads.submit(() -> upstream.getInputStream().transferTo(client.getOutputStream()));

        assertThat(status.get().getNodeId()).isEqualTo(SITE_ID);
      }
    }
  }

  @Test
  void namesAddressThatIsInUse() {
    NodeConfig config = federation.loadNode(SERVER_ID);

    assertThatThrownBy(() -> startServer(config))
        .hasMessageContaining("cannot listen on " + config.getApiListenAddress());
  }

  @ParameterizedTest
  @ValueSource(ints = {-89, 89})
  void admitsAClientWhoseClockIsWrongByDays(int dayCount) throws SSLException {
    assertThat(findCallFailure(openCustomChannel(createSkewedTls(() -> dayCount)))).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {-91, 91})
  void refusesAClientOutsideTheValidityPeriodUntilItsClockIsCorrected(int dayCount)
      throws SSLException {
    var skewDayCount = new AtomicInteger(dayCount);
    SslContextBuilder tls = createSkewedTls(skewDayCount::get);
    assertConnectionRefused(openCustomChannel(tls));

    skewDayCount.set(0);

    assertThat(findCallFailure(openCustomChannel(tls))).isNull();
  }

  private SslContextBuilder createSkewedTls(IntSupplier skewDayCount) {
    Identity site = federation.loadNode(SITE_ID).getIdentity();
    return GrpcSslContexts.forClient()
        .keyManager(
            Tls.createKeyManager(
                () ->
                    site.getTlsCredentials(
                        Instant.now().plus(Duration.ofDays(skewDayCount.getAsInt())))));
  }

  @ParameterizedTest
  @ValueSource(strings = {SITE_ID, SERVER_ID})
  void revocationEndsAStreamInProgress(String revokedId) throws Exception {
    NodeConfig serverConfig = federation.loadNode(SERVER_ID);
    NodeConfig siteConfig = federation.loadNode(SITE_ID);
    server.close();
    startServer(serverConfig);
    ManagedChannel channel = openChannel(siteConfig, SERVER_ID);
    var stream = AggregatorGrpc.newBlockingV2Stub(channel).upload();
    startedUploads.acquire();
    var draft =
        new RosterDraft(RootKey.load(federation.getRootKeyFile()), federation.getRosterFile());
    draft.revokeMember(revokedId);

    (revokedId.equals(SITE_ID) ? serverConfig : siteConfig)
        .getRosters()
        .activateCommitted(draft.signRoster(directory.resolve("roster-2")).toBytes(), Files::write);

    assertThat(Status.fromThrowable(uploadCancellation.get(20, TimeUnit.SECONDS)).getCode())
        .isEqualTo(Status.Code.CANCELLED);
    assertThat(catchThrowable(stream::read)).hasMessageStartingWith("UNAVAILABLE");
  }

  private static Throwable findCallFailure(ManagedChannel channel) {
    return catchThrowable(() -> getStatus(channel));
  }

  @Test
  void rosterChannelCarriesNoOtherCall() {
    NodeConfig site = federation.loadNode(SITE_ID);
    Member replica = site.getRoster().findMember(SERVER_ID).orElseThrow();
    assertThat(
            findCallFailure(
                registerChannel(
                    RosterChannels.openChannel(
                        site, replica, site.getIdentity(), site.getRoster(), _ -> {}))))
        .hasMessageContaining("does not permit");
  }
}
