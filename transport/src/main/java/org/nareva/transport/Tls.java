package org.nareva.transport;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.OpenSsl;
import io.grpc.netty.shaded.io.netty.handler.ssl.OpenSslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.nareva.protocol.config.Identity;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Roster;

/** Mutual TLS in which the roster, not a certificate chain or a host name, identifies the peer. */
public final class Tls {
  private Tls() {}

  public static X509ExtendedKeyManager createKeyManager(Identity identity) {
    return new IdentityKeyManager(identity);
  }

  /** Trusts a certificate if the current roster pins it for an {@code admitted} member. */
  public static X509ExtendedTrustManager createTrustManager(
      Supplier<Roster> roster, Predicate<Member> admitted) {
    return new RosterTrustManager(roster, admitted);
  }

  static SslContext createServerContext(NodeConfig config) {
    return buildContext(
        SslContextBuilder.forServer(createKeyManager(config.getIdentity()))
            .clientAuth(ClientAuth.REQUIRE)
            .trustManager(createTrustManager(config::getRoster, _ -> true)));
  }

  static SslContext createClientContext(NodeConfig config, String serverId) {
    return buildContext(
        SslContextBuilder.forClient()
            .keyManager(createKeyManager(config.getIdentity()))
            .trustManager(
                createTrustManager(config::getRoster, member -> member.id().equals(serverId))));
  }

  static SslContext buildContext(SslContextBuilder builder) {
    if (!OpenSsl.isAvailable()) {
      throw new IllegalStateException(
          "cannot load BoringSSL; java.io.tmpdir must be writable and not mounted noexec",
          OpenSsl.unavailabilityCause());
    }
    try {
      var context =
          (OpenSslContext)
              GrpcSslContexts.configure(builder, SslProvider.OPENSSL).protocols("TLSv1.3").build();
      // Under gRPC a resumed session never reaches the trust manager, so a client resumes none.
      context.sessionContext().setSessionCacheEnabled(false);
      return context;
    } catch (SSLException e) {
      throw new IllegalStateException("cannot create a TLS context", e);
    }
  }
}
