package org.nareva.bench.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.nareva.bench.control.ControlChannel;
import org.nareva.bench.workload.WorkloadParser;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.StatusRequest;

class SiteSilencerTest {
  @Test
  void silentSiteOpensNoConnection() throws Exception {
    var silencer =
        new SiteSilencer(
            new RunnerConnection(
                new ControlChannel(InputStream.nullInputStream(), OutputStream.nullOutputStream()),
                WorkloadParser.parse("{\"regions\": [8]}".getBytes(UTF_8))));
    silencer.silenceRound(1);
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ManagedChannel channel =
          Grpc.newChannelBuilderForAddress(
                  "127.0.0.1", server.getLocalPort(), InsecureChannelCredentials.create())
              .build();
      try {
        var stub = AggregatorGrpc.newBlockingStub(channel).withInterceptors(silencer);

        assertThatThrownBy(() -> stub.getStatus(StatusRequest.getDefaultInstance()))
            .hasMessageContaining("DEADLINE_EXCEEDED");
        assertThat(channel.getState(false)).isEqualTo(ConnectivityState.IDLE);
      } finally {
        channel.shutdownNow();
      }
    }
  }
}
