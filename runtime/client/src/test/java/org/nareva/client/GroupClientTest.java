package org.nareva.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.client.FakeGroup.Step;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.documents.VersionSignatures;
import org.nareva.privacy.Budget;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;

@Timeout(60)
class GroupClientTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;
  private FakeGroup group;
  private GroupClient client;
  private ByteString content;
  private BlobRef blob;
  private Offer offer;
  private Path payload;
  private NodeConfig site;

  @BeforeEach
  void startGroup() throws IOException {
    Duration siteTimeout = Duration.ofMillis(900);
    var schedule =
        new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, siteTimeout, siteTimeout, 0, false);
    Settings settings = Settings.create(2048, new Budget(8, 1e-6, 5), 8, schedule);
    FederationDirectory federation =
        Provisioner.create(
            FederationFile.createLocal(settings, List.of(8), 3, 3), directory.resolve("nodes"));
    group = new FakeGroup(federation);
    group.electLeader(0, 1);
    site = federation.loadNode("region-0-site-0");
    client = new GroupClient(site, "region-0", List.of());

    byte[] bytes = new byte[3 * MEBIBYTE + 17];
    new Random(1).nextBytes(bytes);
    content = ByteString.copyFrom(bytes);
    group.blob = content;
    blob = BlobRef.newBuilder().setHash(Hashes.compute(bytes)).setSize(bytes.length).build();
    offer = Offer.newBuilder().setRound(7).setPayload(blob).build();
    payload = Files.write(directory.resolve("payload"), bytes);
  }

  @AfterEach
  void stopGroup() {
    client.close();
    group.close();
  }

  @Test
  void findsLeaderBesideStoppedAndPausedReplicas() throws Exception {
    group.stopReplica(0);
    group.pauseReplica(1);
    group.electLeader(2, 5);

    assertThat(fetchLeaderTerm()).isEqualTo(5);
  }

  @Test
  void followsStoppedLeadersSuccessor() throws Exception {
    assertThat(fetchLeaderTerm()).isEqualTo(1);
    group.stopReplica(0);
    group.electLeader(1, 2);

    assertThat(fetchLeaderTerm()).isEqualTo(2);
  }

  @Test
  void leavesPausedLeaderForHigherTerm() throws Exception {
    assertThat(fetchLeaderTerm()).isEqualTo(1);
    // The election follows the report's arrival, so that no earlier probe can see the new leader.
    runOnce(
        step -> step.name().equals("report"),
        () -> {
          group.pauseReplica(0);
          group.electLeader(2, 2);
        });

    assertThat(fetchLeaderTerm()).isEqualTo(2);
    assertThat(group.getSteps("report")).extracting(Step::replicaIndex).containsExactly(0, 0, 2);
  }

  @Test
  void idleSubscriptionSendsAChangedReportAndLeavesAPausedLeader() throws Exception {
    try (var subscription = new RoundSubscription(site, client, () -> {})) {
      subscription.start();
      subscription.awaitView(view -> view.getRound() == 1);
      group.pauseReplica(0);
      group.electLeader(1, 2);

      subscription.updateReport(report -> report.setFinishedRound(1));

      assertThat(subscription.awaitView(view -> view.getRound() > 1, TIMEOUT).getRound())
          .isGreaterThan(1);
      assertThat(group.getSteps("report").getLast().replicaIndex()).isOne();
    }
  }

  @Test
  void keepsSlowCallDespiteClaimWithLowerTerm() throws Exception {
    group.electLeader(0, 5);
    assertThat(fetchLeaderTerm()).isEqualTo(5);
    group.electLeader(1, 4);
    var probes = new CountDownLatch(3);
    group.hook =
        step -> {
          if (step.name().equals("report")) {
            Uninterruptibles.awaitUninterruptibly(probes);
          } else if (step.replicaIndex() == 1) {
            probes.countDown();
          }
        };

    assertThat(fetchLeaderTerm()).isEqualTo(5);
    assertThat(group.getSteps("report")).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_LEADER", "BUSY", "ROUND_NOT_READY", "STORAGE_FAILURE"})
  void retriesRetryableRefusal(Reason reason) throws Exception {
    refuseOnce(step -> step.name().equals("report"), reason);

    assertThat(fetchLeaderTerm()).isEqualTo(1);
    assertThat(group.getSteps("report")).hasSize(2);
  }

  @Test
  void namesTheRefusalOfUpgradedReplicasInsteadOfTheEarlierFailure() throws Exception {
    group.hook =
        step -> {
          if (!group.getSteps("reserve").isEmpty()) {
            boolean isProbe = step.name().equals("status");
            throw new RefusedException(isProbe ? Reason.PROTOCOL_MISMATCH : Reason.NOT_LEADER, "");
          }
        };
    assertThat(client.reachesLeader(TIMEOUT)).isTrue();

    assertThatThrownBy(
            () ->
                client.callLeader(AggregatorGrpc.getReserveMethod(), offer, Duration.ofSeconds(2)))
        .hasMessageContaining("PROTOCOL_MISMATCH");
  }

  @Test
  void throwsFinalRefusalDuringUpload() {
    refuseOnce(step -> step.offset() == MEBIBYTE, Reason.ROUND_CLOSED);

    assertRefused(() -> client.deliver(offer, payload), Reason.ROUND_CLOSED);
    assertThat(group.getSteps("reserve")).hasSize(1);
  }

  @Test
  void endsBlockedCallOnInterrupt() {
    Thread caller = Thread.currentThread();
    runOnce(
        step -> step.name().equals("report"),
        () -> {
          group.pauseReplica(0);
          caller.interrupt();
        });

    assertThatThrownBy(this::fetchLeaderTerm).isInstanceOf(InterruptedException.class);
  }

  @Test
  void endsBlockedCallOnClose() {
    runOnce(
        step -> step.name().equals("report"),
        () -> {
          group.pauseReplica(0);
          client.close();
        });

    assertThatThrownBy(this::fetchLeaderTerm).isInstanceOf(UnavailableException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesUploadAtNewLeader(boolean paused) throws Exception {
    runOnce(step -> step.offset() == MEBIBYTE, () -> replaceLeader(paused));

    assertThat(client.deliver(offer, payload).getPayload()).isEqualTo(blob);
    assertThat(group.uploaded).isEqualTo(content);
    assertThat(group.getSteps("reserve"))
        .containsExactly(new Step(0, "reserve", 0), new Step(1, "reserve", MEBIBYTE));
  }

  @Test
  void sendsEmptyChunkWhenGroupHasAllBytes() throws Exception {
    group.uploaded = content;

    assertThat(client.deliver(offer, payload).getRound()).isEqualTo(7);
    assertThat(group.getSteps("upload")).containsExactly(new Step(0, "upload", content.size()));
  }

  @Test
  void recoversLostReceiptWithoutPayload() throws Exception {
    runOnce(
        step -> step.name().equals("receipt"),
        () -> {
          assertThat(payload.toFile().delete()).isTrue();
          replaceLeader(false);
        });

    assertThat(client.deliver(offer, payload)).isEqualTo(group.receipt);
    assertThat(group.getSteps("accept")).hasSize(1);
  }

  @Test
  void uploadsAgainWhenGroupsPrefixWasCorrupt() throws Exception {
    group.uploaded = ByteString.copyFrom(new byte[1000]);

    client.deliver(offer, payload);

    assertThat(group.uploaded).isEqualTo(content);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -1})
  void reportsCorruptOrTruncatedPayload(int sizeChange) throws Exception {
    Files.write(payload, new byte[content.size() + sizeChange]);

    assertThatThrownBy(() -> client.deliver(offer, payload)).isInstanceOf(IOException.class);
  }

  @Test
  void doesNotRetryFinalHashMismatch() {
    refuseOnce(step -> step.name().equals("accept"), Reason.HASH_MISMATCH);

    assertRefused(() -> client.deliver(offer, payload), Reason.HASH_MISMATCH);
    assertThat(group.getSteps("reserve")).hasSize(1);
  }

  @Test
  void doesNotSendCorruptPayloadTwice() throws Exception {
    Files.write(payload, new byte[content.size()]);

    assertThatThrownBy(() -> client.deliver(offer, payload)).isInstanceOf(IOException.class);
    assertThat(group.getSteps("reserve")).hasSize(1);
  }

  @Test
  void resumesDownloadWhenLeaderIsPausedAndReplaced() throws Exception {
    fetchLeaderTerm();
    runOnce(step -> step.offset() == MEBIBYTE, () -> replaceLeader(true));

    assertThat(downloadBlob(0)).isEqualTo(content);
    assertThat(group.getSteps("download").getLast().offset()).isPositive();
  }

  @Test
  void resumesDownloadAtFollowerThatHasTheBlob() throws Exception {
    fetchLeaderTerm();
    group.replicas.get(1).blobMissing = true;
    runOnce(
        step -> step.offset() == MEBIBYTE,
        () -> {
          group.electLeader(0, 0);
          throw new IllegalStateException("the replica failed");
        });

    assertThat(downloadBlob(FakeGroup.CHUNK_SIZE))
        .isEqualTo(content.substring(FakeGroup.CHUNK_SIZE));
    assertThat(group.getSteps("download")).extracting(Step::replicaIndex).containsExactly(0, 1, 2);
  }

  @Test
  void keepsProgressingDownloadAcrossLeaderChange() throws Exception {
    fetchLeaderTerm();
    ByteString.Output output = ByteString.newOutput();
    client.download(
        blob,
        0,
        data -> {
          if (output.size() == 0) {
            replaceLeader(false);
            try {
              assertThat(fetchLeaderTerm()).isEqualTo(2);
            } catch (InterruptedException failure) {
              throw new IOException(failure);
            }
          }
          ByteString.copyFrom(data).writeTo(output);
        });

    assertThat(output.toByteString()).isEqualTo(content);
    assertThat(group.getSteps("download")).containsExactly(new Step(0, "download", 0));
  }

  /** gRPC releases a call's buffers when it closes the call. */
  @Test
  void closesAbandonedDownloadWhoseConnectionIsLostWithUnreadChunks() throws Exception {
    group.blob = content.substring(0, 8 * FakeGroup.CHUNK_SIZE);
    var closure = new CountDownLatch(1);
    ClientInterceptor observer =
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            ClientCall<Q, R> call = next.newCall(method, options);
            return method.equals(AggregatorGrpc.getDownloadMethod())
                ? observeClosure(call, closure)
                : call;
          }
        };
    try (var observed = new GroupClient(site, "region-0", List.of(observer))) {
      Upstream.Sink sink =
          _ -> {
            // The unread chunks arrive meanwhile. Without them, the test passes trivially.
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
            group.stopReplica(0);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
            throw new IOException("the disk is full");
          };
      assertThatThrownBy(() -> observed.download(blob, 0, sink)).hasMessage("the disk is full");

      assertThat(closure.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    }
  }

  private static <Q, R> ClientCall<Q, R> observeClosure(
      ClientCall<Q, R> call, CountDownLatch closure) {
    return new SimpleForwardingClientCall<>(call) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onClose(Status status, Metadata trailers) {
                closure.countDown();
                super.onClose(status, trailers);
              }
            },
            headers);
      }
    };
  }

  @Test
  void treatsLeadersNotFoundAsFinal() {
    group.replicas.forEach(replica -> replica.blobMissing = true);

    assertRefused(() -> downloadBlob(0), Reason.NOT_FOUND);
    assertRefused(() -> client.getVersion(OptionalLong.of(3), TIMEOUT), Reason.NOT_FOUND);
  }

  @Test
  void refusesVersionWithoutNationalMajority() {
    publishVersion("national-0", "national-0", "region-0-replica-0");

    assertThatThrownBy(() -> client.getVersion(OptionalLong.empty(), Duration.ofSeconds(3)))
        .hasMessageContaining("2 are required");
  }

  private ByteString publishVersion(String... signerIds) {
    var nodes = new FederationDirectory(directory.resolve("nodes"));
    ByteString record =
        Version.newBuilder()
            .setFederation(nodes.loadOperator().getRoster().getFederation())
            .build()
            .toByteString();
    SignedVersion.Builder signed = SignedVersion.newBuilder().setRecord(record);
    for (String id : signerIds) {
      signed.addSignatures(VersionSignatures.sign(nodes.loadNode(id).getIdentity(), record));
    }
    group.signedVersion = signed.build();
    return record;
  }

  @Test
  void readsVersionWithoutLeader() throws Exception {
    group.electLeader(0, 0);
    group.replicas.get(0).blobMissing = true;

    ByteString record = publishVersion("national-0", "national-2");

    assertThat(client.getVersion(OptionalLong.of(0), TIMEOUT)).isEqualTo(record);
    assertThat(group.getSteps("version")).extracting(Step::offset).containsOnly(0L);
  }

  @Test
  void boundsCallsByTheirTimeout() {
    group.replicas.forEach(replica -> replica.paused = true);
    Duration timeout = Duration.ofMillis(400);

    assertThatThrownBy(() -> client.getVersion(OptionalLong.empty(), timeout))
        .isInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> client.control(ControlRequest.getDefaultInstance(), timeout))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("region-0");
  }

  @Test
  void reportsStatusOfEachReplica() throws Exception {
    group.stopReplica(1);

    assertThat(client.getStatuses(TIMEOUT).values())
        .extracting(Optional::isPresent)
        .containsExactly(true, false, true);
  }

  private long fetchLeaderTerm() throws InterruptedException {
    var term = new AtomicLong();
    try {
      client.subscribe(
          new Upstream.Subscriber() {
            @Override
            public ChildReport takeReport() {
              return ChildReport.newBuilder().setIntervalMillis(Integer.MAX_VALUE).build();
            }

            @Override
            public boolean hasNewReport() {
              return false;
            }

            @Override
            public void handleView(RoundView view) {
              term.set(view.getRound());
              throw new CancellationException();
            }
          });
    } catch (CancellationException _) {
      // The first view has arrived.
    }
    return term.get();
  }

  private ByteString downloadBlob(long offset) throws IOException, InterruptedException {
    ByteString.Output output = ByteString.newOutput();
    client.download(blob, offset, data -> ByteString.copyFrom(data).writeTo(output));
    return output.toByteString();
  }

  private void replaceLeader(boolean paused) {
    if (paused) {
      group.pauseReplica(0);
    } else {
      group.electLeader(0, 0);
    }
    group.electLeader(1, 2);
  }

  private void runOnce(Predicate<Step> trigger, Runnable action) {
    var fired = new AtomicBoolean();
    group.hook =
        step -> {
          if (trigger.test(step) && !fired.getAndSet(true)) {
            action.run();
          }
        };
  }

  private void refuseOnce(Predicate<Step> trigger, Reason reason) {
    runOnce(
        trigger,
        () -> {
          throw new RefusedException(reason, "scripted");
        });
  }

  private static void assertRefused(ThrowingCallable call, Reason reason) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            RefusedException.class, refusal -> assertThat(refusal.getReason()).isEqualTo(reason));
  }
}
