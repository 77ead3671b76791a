package org.nareva.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocator;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;
import io.grpc.netty.shaded.io.netty.handler.codec.DecoderException;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;

/** A resumed TLS session has no certificate exchange, but must still be checked. */
class SessionResumptionTest {
  private static final String CLIENT_ID = "region-0-site-0";
  private static final String SERVER_ID = "region-0-replica-0";

  private final Set<String> removedIds = new HashSet<>();
  private NodeConfig clientConfig;
  private SslContext serverContext;

  @BeforeEach
  void provisionFederation(@TempDir Path directory) throws SSLException {
    Settings settings = Settings.create(10, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    FederationDirectory federation =
        Provisioner.create(FederationFile.createLocal(settings, List.of(1), 1, 1), directory);
    clientConfig = federation.loadNode(CLIENT_ID);
    NodeConfig server = federation.loadNode(SERVER_ID);
    serverContext =
        configureTrust(SslContextBuilder.forServer(Tls.createKeyManager(server.getIdentity())))
            .clientAuth(ClientAuth.REQUIRE)
            .build();
  }

  @ParameterizedTest
  @ValueSource(strings = {CLIENT_ID, SERVER_ID})
  void removedPeerCannotResumeSession(String removedId) throws SSLException {
    SslContext context = createClientBuilder().build();

    assertRefusedAfterRemoval(
        removedId, () -> context.newHandler(ByteBufAllocator.DEFAULT, "localhost", 1));
  }

  /** gRPC constructs its handler from an engine, and such a handler reports no resumption. */
  @Test
  void removedServerCannotResumeGrpcSession() {
    SslContext context = Tls.buildContext(createClientBuilder());

    assertRefusedAfterRemoval(
        SERVER_ID,
        () -> new SslHandler(context.newEngine(ByteBufAllocator.DEFAULT, "localhost", 1)));
  }

  private void assertRefusedAfterRemoval(String removedId, Supplier<SslHandler> clientHandlers) {
    assertThat(performHandshake(clientHandlers.get())).isTrue();
    assertThat(performHandshake(clientHandlers.get())).isTrue();

    removedIds.add(removedId);

    assertThat(performHandshake(clientHandlers.get())).isFalse();
  }

  private SslContextBuilder createClientBuilder() {
    return configureTrust(
        SslContextBuilder.forClient().keyManager(Tls.createKeyManager(clientConfig.getIdentity())));
  }

  private SslContextBuilder configureTrust(SslContextBuilder builder) {
    return builder
        .trustManager(
            Tls.createTrustManager(
                clientConfig::getRoster, peer -> !removedIds.contains(peer.id())))
        .protocols("TLSv1.3");
  }

  /** Returns whether both ends accept. The server's first write carries its session tickets. */
  private boolean performHandshake(SslHandler clientHandler) {
    SslHandler serverHandler = serverContext.newHandler(ByteBufAllocator.DEFAULT);
    var client = new EmbeddedChannel(clientHandler);
    var server = new EmbeddedChannel(serverHandler);
    var _ = server.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
    try {
      while (forwardRecords(client, server) || forwardRecords(server, client)) {
        // Each pass delivers one flight.
      }
    } catch (DecoderException _) {
      return false;
    }
    return clientHandler.handshakeFuture().isSuccess()
        && serverHandler.handshakeFuture().isSuccess();
  }

  private static boolean forwardRecords(EmbeddedChannel source, EmbeddedChannel target) {
    boolean hasRecords = !source.outboundMessages().isEmpty();
    while (!source.outboundMessages().isEmpty()) {
      target.writeInbound(source.<Object>readOutbound());
    }
    return hasRecords && target.isOpen();
  }
}
