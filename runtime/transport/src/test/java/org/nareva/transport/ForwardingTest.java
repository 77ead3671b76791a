package org.nareva.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.StatusRequest;
import org.opentest4j.MultipleFailuresError;

@Timeout(60)
class ForwardingTest {
  private static final List<RpcServer> SERVERS = new ArrayList<>();
  private static FederationFile plan;
  private static FederationDirectory federation;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    Settings settings = Settings.create(2048, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    plan = FederationFile.createLocal(settings, List.of(8, 8, 8, 8), 3, 3);
    federation = Provisioner.create(plan, directory.resolve("nodes"));
    for (String id :
        List.of(
            "region-0-replica-0",
            "region-0-replica-1",
            "national-0",
            "national-1",
            "keyholder-0")) {
      var service =
          new AggregatorGrpc.AggregatorImplBase() {
            @Override
            public void getStatus(StatusRequest request, StreamObserver<ReplicaStatus> response) {
              response.onNext(
                  ReplicaStatus.newBuilder()
                      .setNodeId(Callers.getCaller().id() + " at " + id)
                      .build());
              response.onCompleted();
            }
          };
      SERVERS.add(RpcServer.start(federation.loadNode(id), List.of(service), List.of()));
    }
  }

  @AfterAll
  static void stopServers() {
    SERVERS.forEach(RpcServer::close);
  }

  @ParameterizedTest
  @CsvSource({
    "region-0-site-0, region-0-replica-1, region-0-replica-0, region-0-site-0 at region-0-replica-0",
    "national-2, region-0-replica-1, region-0-replica-0, national-2 at region-0-replica-0",
    "region-1-replica-0, national-1, national-0, region-1-replica-0 at national-0",
    "region-3-site-0, region-0-replica-1, region-0-replica-0, region-3-site-0 at region-0-replica-0",
    "operator, national-1, national-0, PERMISSION_DENIED",
    "national-2, national-1, national-0, PERMISSION_DENIED",
    "region-1-site-0, region-0-replica-1, region-0-replica-0, PERMISSION_DENIED",
    "region-0-site-0, region-0-replica-1, national-0, INVALID_ARGUMENT",
    "region-0-site-0, region-0-replica-1, region-0-replica-1, INVALID_ARGUMENT",
    "region-0-replica-0, national-1, keyholder-0, INVALID_ARGUMENT"
  })
  void forwardsOnlyPermittedCallersAndOnlyToPeers(
      String callerId, String relayId, String destinationId, String expected) {
    Metadata headers = new Metadata();
    headers.put(Forwarding.DESTINATION, destinationId);

    assertThat(callServer(callerId, relayId, headers)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "region-0-replica-2, region-0-replica-0, region-0-site-1, region-0-site-1 at region-0-replica-0",
    "region-0-site-0, region-0-replica-0, region-0-site-1, PERMISSION_DENIED",
    "region-1-replica-0, region-0-replica-0, region-0-site-1, PERMISSION_DENIED",
    "national-1, region-0-replica-0, region-0-site-1, PERMISSION_DENIED",
    "region-0-replica-0, national-0, region-1-replica-0, PERMISSION_DENIED",
    "national-1, national-0, operator, PERMISSION_DENIED",
    "national-1, national-0, national-2, PERMISSION_DENIED",
    "national-1, keyholder-0, national-2, PERMISSION_DENIED"
  })
  void acceptsOnlyPermittedOriginsAndOnlyFromPeers(
      String callerId, String serverId, String originId, String expected) throws Exception {
    byte[] certificate =
        federation
            .loadNode(originId)
            .getIdentity()
            .getTlsCredentials(Instant.now())
            .getCertificate()
            .getEncoded();

    assertThat(callWithOrigin(callerId, serverId, certificate)).isEqualTo(expected);
  }

  @Test
  void refusesOriginCertificateThatIsUnlistedOrMalformed(@TempDir Path directory) throws Exception {
    NodeConfig unlisted =
        Provisioner.create(plan, directory.resolve("nodes")).loadNode("region-0-replica-0");

    for (byte[] certificate :
        List.of(
            unlisted.getIdentity().getTlsCredentials(Instant.now()).getCertificate().getEncoded(),
            new byte[3])) {
      assertThat(callWithOrigin("national-1", "national-0", certificate))
          .isEqualTo("PERMISSION_DENIED");
    }
  }

  @Test
  @ExpectedToFail(
      value = "a forwarded call carries only its origin's public certificate",
      withExceptions = MultipleFailuresError.class)
  void followerCannotCallInTheNameOfASiteThatSentNothing() throws Exception {
    byte[] certificate =
        federation
            .loadNode("region-0-site-7")
            .getIdentity()
            .getTlsCredentials(Instant.now())
            .getCertificate()
            .getEncoded();

    String reply = callWithOrigin("region-0-replica-2", "region-0-replica-0", certificate);

    assertSoftly(softly -> softly.assertThat(reply).doesNotContain("region-0-site-7"));
  }

  private static String callWithOrigin(String callerId, String serverId, byte[] certificate) {
    Metadata headers = new Metadata();
    headers.put(Forwarding.ORIGIN, certificate);
    return callServer(callerId, serverId, headers);
  }

  /** Returns the handler's reply, or the name of the status code. */
  private static String callServer(String callerId, String serverId, Metadata headers) {
    NodeConfig caller = federation.loadNode(callerId);
    ManagedChannel channel =
        Channels.open(caller, caller.getRoster().findMember(serverId).orElseThrow());
    try {
      return AggregatorGrpc.newBlockingStub(channel)
          .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
          .getStatus(StatusRequest.getDefaultInstance())
          .getNodeId();
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode().name();
    } finally {
      channel.shutdownNow();
    }
  }
}
