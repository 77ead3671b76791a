package org.nareva.transport;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.security.KeyStore.PrivateKeyEntry;
import java.time.Instant;
import java.util.function.Consumer;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.config.RosterExcerpt;
import org.nareva.config.TlsCertificate;

/** Opens channels that carry only rosters, between nodes whose rosters may refuse each other. */
public final class RosterChannels {
  private RosterChannels() {}

  /**
   * Accepts any node's certificate, and passes its signing key to {@code keyListener}. The server
   * authenticates {@code identity} by its own roster, or by the {@link RosterExcerpt} of {@code
   * roster}.
   */
  public static ManagedChannel openChannel(
      NodeConfig config,
      Member server,
      Identity identity,
      Roster roster,
      Consumer<ByteString> keyListener) {
    Instant now = Instant.now();
    PrivateKeyEntry entry =
        RosterExcerpt.isListed(config.getSelf().role())
            ? RosterExcerpt.createCredentials(roster, identity, now)
            : identity.getTlsCredentials(now);
    return Channels.dialMember(
        config,
        server,
        ProxySettings.parse(System.getenv()),
        Tls.createClientContext(
            Tls.createKeyManager(() -> entry),
            chain -> keyListener.accept(TlsCertificate.verify(chain[0]).signingKey())),
        new MethodFilter(),
        new StallPolicy());
  }

  private record MethodFilter() implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      if (!AdmissionInterceptor.ROSTER_METHODS.contains(method.getFullMethodName())) {
        throw new IllegalArgumentException(
            "a roster channel does not permit " + method.getFullMethodName());
      }
      return next.newCall(method, options);
    }
  }
}
