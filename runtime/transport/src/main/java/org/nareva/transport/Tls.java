package org.nareva.transport;

import com.google.protobuf.ByteString;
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
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.config.RosterExcerpt;
import org.nareva.config.TlsCertificate;
import org.nareva.transport.LeafTrustManager.LeafCheck;

/** Mutual TLS in which the roster, not a certificate chain or a host name, identifies the peer. */
public final class Tls {
  private Tls() {}

  public static X509ExtendedKeyManager createKeyManager(Identity identity) {
    return createIssuingKeyManager(() -> identity);
  }

  /** Also follows a replacement of the node's signing key. */
  public static X509ExtendedKeyManager createKeyManager(NodeConfig config) {
    return createIssuingKeyManager(config::getIdentity);
  }

  /** Calls {@code currentEntry} in each handshake. */
  public static X509ExtendedKeyManager createKeyManager(Supplier<PrivateKeyEntry> currentEntry) {
    return new RenewableKeyManager(currentEntry);
  }

  private static X509ExtendedKeyManager createIssuingKeyManager(Supplier<Identity> identity) {
    // The first certificate loads many classes, which must not delay an event loop.
    var _ = identity.get().getTlsCredentials(Instant.now());
    return createKeyManager(() -> identity.get().getTlsCredentials(Instant.now()));
  }

  /**
   * Trusts a valid certificate if the current roster lists its issuer as an {@code admitted}
   * member.
   */
  public static X509ExtendedTrustManager createTrustManager(
      Supplier<Roster> roster, Predicate<Member> admitted) {
    return new LeafTrustManager(chain -> authenticatePeer(roster.get(), chain[0], admitted));
  }

  private static void authenticatePeer(
      Roster roster, X509Certificate leaf, Predicate<Member> admitted) throws CertificateException {
    TlsCertificate certificate = TlsCertificate.verify(leaf);
    Member peer = getOwner(roster, certificate);
    requireValidPeriod(peer, certificate);
    if (!admitted.test(peer)) {
      throw new CertificateException("peer " + peer.id() + " is not expected on this connection");
    }
  }

  /** Ignores the validity period, since a connection may outlive it. */
  static Member getOwner(Roster roster, TlsCertificate certificate) throws CertificateException {
    return roster
        .findKeyOwner(certificate.signingKey())
        .orElseThrow(() -> new CertificateException("peer certificate is not in the roster"));
  }

  private static void requireValidPeriod(Member peer, TlsCertificate certificate)
      throws CertificateException {
    Instant now = Instant.now();
    if (!certificate.isValidAt(now)) {
      throw new CertificateExpiredException(
          "the certificate of %s is valid from %s to %s, but the local date is %s; correct the clock of one of the two machines"
              .formatted(
                  peer.id(),
                  certificate.notBefore(),
                  certificate.notAfter(),
                  LocalDate.ofInstant(now, ZoneOffset.UTC)));
    }
  }

  /** Returns the national replica or operator that only a newer roster lists. */
  static Optional<Member> findNewerMember(NodeConfig config, X509Certificate[] chain)
      throws CertificateException {
    Roster roster = config.getRoster();
    ByteString signingKey = TlsCertificate.verify(chain[0]).signingKey();
    return roster.findKeyOwner(signingKey).isPresent()
        ? Optional.empty()
        : RosterExcerpt.findKeyOwner(roster, signingKey, chain);
  }

  static SslContext createServerContext(NodeConfig config) {
    LeafCheck clientCheck =
        chain -> {
          Optional<Member> newer = findNewerMember(config, chain);
          if (newer.isPresent()) {
            requireValidPeriod(newer.get(), TlsCertificate.verify(chain[0]));
          } else {
            authenticatePeer(config.getRoster(), chain[0], _ -> true);
          }
        };
    return buildContext(
        SslContextBuilder.forServer(CachingKeyManagers.createFactory(createKeyManager(config)))
            .clientAuth(ClientAuth.REQUIRE)
            .trustManager(new LeafTrustManager(clientCheck)));
  }

  static SslContext createClientContext(NodeConfig config, String serverId) {
    return createClientContext(
        createKeyManager(config),
        chain ->
            authenticatePeer(config.getRoster(), chain[0], member -> member.id().equals(serverId)));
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
