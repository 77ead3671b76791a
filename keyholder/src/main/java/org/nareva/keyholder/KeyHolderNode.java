package org.nareva.keyholder;

import io.grpc.ServerInterceptor;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Consumer;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Role;
import org.nareva.transport.RpcServer;

/** A running key holder. It stores only the roster; closing it loses the round in progress. */
public final class KeyHolderNode implements AutoCloseable {
  private final RpcServer server;

  private KeyHolderNode(RpcServer server) {
    this.server = server;
  }

  /** Starts serving at the node's API address. {@code listener} must be thread-safe. */
  public static KeyHolderNode start(
      NodeConfig config, List<ServerInterceptor> interceptors, Consumer<KeyHolderEvent> listener)
      throws IOException {
    if (config.getSelf().role() != Role.KEY_HOLDER) {
      throw new IllegalArgumentException(
          "node %s has role %s; expected KEY_HOLDER"
              .formatted(config.getSelf().id(), config.getSelf().role()));
    }
    var state = new KeyHolderState(config::getMembership, new SecureRandom());
    return new KeyHolderNode(
        RpcServer.start(
            config, List.of(new KeyHolderService(config, state, listener)), interceptors));
  }

  @Override
  public void close() {
    server.close();
  }
}
