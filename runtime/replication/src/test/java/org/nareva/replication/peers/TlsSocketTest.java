package org.nareva.replication.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.replication.TestCluster.CREDENTIALS;

import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class TlsSocketTest {
  private static final int MAX_RECORD_COUNT = 3;

  @Test
  void refusesToEncryptPastTheRecordLimitOfItsKey() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var listener = ServerSocketChannel.open().bind(address);
        var clientChannel = SocketChannel.open(listener.getLocalAddress());
        var serverChannel = listener.accept()) {
      TlsSocket client = startTls(clientChannel, SslContextBuilder.forClient());
      TlsSocket server =
          startTls(serverChannel, SslContextBuilder.forServer(CREDENTIALS.keyManager()));
      try {
        while (!client.continueHandshake()) {
          server.continueHandshake();
        }

        var records = ByteBuffer.allocate(MAX_RECORD_COUNT * TlsSocket.MAX_PLAINTEXT_SIZE);
        assertThat(client.write(records)).isTrue();
        assertThatThrownBy(() -> client.write(ByteBuffer.allocate(1)))
            .isInstanceOf(SSLException.class)
            .hasMessageContaining("limit of 3 records");
      } finally {
        client.release();
        server.release();
      }
    }
  }

  private static TlsSocket startTls(SocketChannel channel, SslContextBuilder builder)
      throws IOException {
    channel.configureBlocking(false);
    var context =
        builder.sslProvider(SslProvider.OPENSSL).trustManager(CREDENTIALS.trustManager()).build();
    var engine = context.newEngine(Frame.ALLOCATOR, "localhost", channel.socket().getPort());
    var socket = new TlsSocket(channel, engine, MAX_RECORD_COUNT);
    socket.startHandshake();
    return socket;
  }
}
