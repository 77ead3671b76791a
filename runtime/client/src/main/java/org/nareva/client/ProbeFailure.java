package org.nareva.client;

import com.google.common.base.Throwables;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.net.ConnectException;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.transport.Channels;
import org.nareva.transport.Refusals;

/** Why a server gave no status, and what that proves about the server. */
public record ProbeFailure(State state, String cause) {
  public enum State {
    /** Its host refused the connection, so nothing listens on its port. */
    DOWN,

    /** It runs a release with another protocol version. */
    OUTDATED,
    /** Nothing answered. It may be running. */
    UNREACHABLE,
    /** This node could not authenticate to it, or it refused the call. It may be healthy. */
    UNKNOWN;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static ProbeFailure classify(NodeConfig config, Member server, Throwable failure) {
    Throwable root = Throwables.getRootCause(failure);
    String message = Objects.requireNonNullElse(root.getMessage(), root.toString());
    // A connect timeout is a ConnectException too, and with a proxy the refusal is the proxy's.
    if (root instanceof ConnectException
        && message.contains("Connection refused")
        && !Channels.isProxied(config, server)) {
      return new ProbeFailure(State.DOWN, "connection refused");
    }
    Optional<RefusedException> refusal = Refusals.find(failure);
    if (refusal.isPresent()) {
      boolean isOutdated = refusal.get().getReason() == Reason.PROTOCOL_MISMATCH;
      return new ProbeFailure(
          isOutdated ? State.OUTDATED : State.UNKNOWN, refusal.get().getRefusal().getDetail());
    }
    boolean isTimeout =
        root instanceof SslHandshakeTimeoutException
            || Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED;
    if (!isTimeout
        && Throwables.getCausalChain(failure).stream().anyMatch(SSLException.class::isInstance)) {
      return new ProbeFailure(
          State.UNKNOWN,
          "the TLS handshake failed, as it does while the server uses a roster with other keys: "
              + message);
    }
    return new ProbeFailure(State.UNREACHABLE, isTimeout ? "timeout" : message);
  }
}
