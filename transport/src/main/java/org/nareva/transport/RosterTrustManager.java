package org.nareva.transport;

import io.grpc.netty.shaded.io.netty.handler.ssl.ResumableX509ExtendedTrustManager;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.Roster;

/**
 * Checks the leaf certificate, whose key the handshake proves, against the roster's hashes. A
 * resumed session skips the check methods, so Netty calls the resume methods instead.
 */
final class RosterTrustManager extends X509ExtendedTrustManager
    implements ResumableX509ExtendedTrustManager {
  private final Supplier<Roster> roster;
  private final Predicate<Member> admitted;

  RosterTrustManager(Supplier<Roster> roster, Predicate<Member> admitted) {
    this.roster = roster;
    this.admitted = admitted;
  }

  private void checkChain(X509Certificate[] chain) throws CertificateException {
    if (chain.length == 0) {
      throw new CertificateException("peer sent no certificate");
    }
    Member peer =
        roster
            .get()
            .findCertificateOwner(chain[0])
            .orElseThrow(() -> new CertificateException("peer certificate is not in the roster"));
    chain[0].checkValidity();
    if (!admitted.test(peer)) {
      throw new CertificateException("peer " + peer.id() + " is not expected on this connection");
    }
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void resumeClientTrusted(X509Certificate[] chain, SSLEngine engine)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void resumeServerTrusted(X509Certificate[] chain, SSLEngine engine)
      throws CertificateException {
    checkChain(chain);
  }
}
