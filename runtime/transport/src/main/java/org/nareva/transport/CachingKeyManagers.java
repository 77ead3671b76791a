package org.nareva.transport;

import io.grpc.netty.shaded.io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import java.security.KeyStore;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.KeyManagerFactorySpi;
import javax.net.ssl.ManagerFactoryParameters;

/**
 * Has Netty convert each alias's key and chain for BoringSSL once, and not in every handshake.
 * journal/enrolment/self-issued-certificates.md has the gain.
 */
final class CachingKeyManagers extends KeyManagerFactorySpi {
  private final KeyManager manager;

  private CachingKeyManagers(KeyManager manager) {
    this.manager = manager;
  }

  /** An alias of {@code manager} must always name the same key. */
  static KeyManagerFactory createFactory(KeyManager manager) {
    return new OpenSslCachingX509KeyManagerFactory(
        new KeyManagerFactory(new CachingKeyManagers(manager), null, "nareva") {});
  }

  @Override
  protected void engineInit(KeyStore store, char[] password) {}

  @Override
  protected void engineInit(ManagerFactoryParameters parameters) {}

  @Override
  protected KeyManager[] engineGetKeyManagers() {
    return new KeyManager[] {manager};
  }
}
