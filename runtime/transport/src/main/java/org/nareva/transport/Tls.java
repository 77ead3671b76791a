package org.nareva.transport;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.OpenSsl;
import io.grpc.netty.shaded.io.netty.handler.ssl.OpenSslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.nareva.config.CertificateExpiry;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.config.RosterExcerpt;
import org.nareva.transport.LeafTrustManager.LeafCheck;

/** Mutual TLS in which the roster, not a certificate chain or a host name, identifies the peer. */
public final class Tls {
  private Tls() {}

  public static X509ExtendedKeyManager createKeyManager(Identity identity) {
    return createKeyManager(() -> createKeyEntry(identity));
  }

  /** Follows the renewals of the node's certificate. */
  public static X509ExtendedKeyManager createKeyManager(NodeConfig config) {
    return createKeyManager(() -> createKeyEntry(config.getIdentity()));
  }

  /** Calls {@code currentEntry} in each handshake. */
  public static X509ExtendedKeyManager createKeyManager(Supplier<PrivateKeyEntry> currentEntry) {
    return new RenewableKeyManager(currentEntry);
  }

  private static PrivateKeyEntry createKeyEntry(Identity identity) {
    return new PrivateKeyEntry(
        identity.getTlsKey(), new X509Certificate[] {identity.getCertificate()});
  }

  /** Trusts a valid certificate if the current roster pins it for an {@code admitted} member. */
  public static X509ExtendedTrustManager createTrustManager(
      Supplier<Roster> roster, Predicate<Member> admitted) {
    return new LeafTrustManager(chain -> authenticatePeer(roster.get(), chain[0], admitted));
  }

  /** Also records each member's certificate, valid or not. */
  private static X509ExtendedTrustManager createRecordingTrustManager(
      NodeConfig config, LeafCheck check) {
    return new LeafTrustManager(
        chain -> {
          config
              .getRoster()
              .findCertificateOwner(chain[0])
              .ifPresent(owner -> config.getPeers().recordCertificate(owner, chain[0]));
          check.checkCertificate(chain);
        });
  }

  static Member authenticatePeer(Roster roster, X509Certificate leaf, Predicate<Member> admitted)
      throws CertificateException {
    Member peer =
        roster
            .findCertificateOwner(leaf)
            .orElseThrow(() -> new CertificateException("peer certificate is not in the roster"));
    CertificateExpiry expiry = CertificateExpiry.of(peer.id(), leaf);
    Instant now = Instant.now();
    if (expiry.isExpired(now)) {
      throw new CertificateExpiredException(expiry.describeState(now));
    }
    leaf.checkValidity(Date.from(now));
    if (!admitted.test(peer)) {
      throw new CertificateException("peer " + peer.id() + " is not expected on this connection");
    }
    return peer;
  }

  /** Returns the valid national replica or operator that only a newer roster lists. */
  static Optional<Member> findNewerMember(NodeConfig config, X509Certificate[] chain) {
    Roster roster = config.getRoster();
    if (roster.findCertificateOwner(chain[0]).isPresent()) {
      return Optional.empty();
    }
    return RosterExcerpt.findLeafOwner(roster, chain)
        .filter(replica -> !CertificateExpiry.of(replica.id(), chain[0]).isExpired(Instant.now()));
  }

  /** Returns this node's certificate if it has expired, or else {@code peer}'s if that has. */
  public static Optional<CertificateExpiry> findExpiredCertificate(
      NodeConfig config, Member peer, Instant now) {
    return Optional.of(config.getCertificateExpiry())
        .filter(own -> own.isExpired(now))
        .or(() -> config.getPeers().findExpiry(peer).filter(other -> other.isExpired(now)));
  }

  static SslContext createServerContext(NodeConfig config) {
    LeafCheck clientCheck =
        chain -> {
          if (findNewerMember(config, chain).isEmpty()) {
            authenticatePeer(config.getRoster(), chain[0], _ -> true);
          }
        };
    return buildContext(
        SslContextBuilder.forServer(createKeyManager(config))
            .clientAuth(ClientAuth.REQUIRE)
            .trustManager(createRecordingTrustManager(config, clientCheck)));
  }

  static SslContext createClientContext(NodeConfig config, String serverId) {
    return buildContext(
        SslContextBuilder.forClient()
            .keyManager(createKeyManager(config))
            .trustManager(
                createRecordingTrustManager(
                    config,
                    chain ->
                        authenticatePeer(
                            config.getRoster(),
                            chain[0],
                            member -> member.id().equals(serverId)))));
  }

  static SslContext createClientContext(X509ExtendedKeyManager keys, LeafCheck serverCheck) {
    return buildContext(
        SslContextBuilder.forClient()
            .keyManager(keys)
            .trustManager(new LeafTrustManager(serverCheck)));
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
      return new BatchingSslContext(context);
    } catch (SSLException e) {
      throw new IllegalStateException("cannot create a TLS context", e);
    }
  }
}
