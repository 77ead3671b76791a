package org.nareva.aggregator.http;

import java.security.GeneralSecurityException;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;
import org.nareva.config.HttpConfig;
import org.nareva.config.HttpsCredentials;
import org.nareva.transport.Tls;

/** Creates the read API's listening socket, with TLS if the configuration has a certificate. */
final class Connectors {
  /** By default a slow reader takes 4 MiB of the kernel's TCP memory, which rounds also need. */
  private static final int SEND_BUFFER_SIZE = 256 << 10;

  private Connectors() {}

  static ServerConnector create(
      Server server, HttpConfig config, @Nullable HttpsCredentials credentials) {
    HttpConfiguration http = new HttpConfiguration();
    http.setSendServerVersion(false);
    http.setHeaderCacheSize(0); // Each connection would have its own cache in the heap.
    SslContextFactory.Server tls = null;
    if (credentials != null) {
      tls = new SslContextFactory.Server();
      tls.setSslContext(createContext(credentials));
      http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    }
    ConnectionFactory[] factories =
        AbstractConnectionFactory.getFactories(tls, new HttpConnectionFactory(http));
    if (factories[0] instanceof SslConnectionFactory encryption) {
      // Each slow reader would keep an unsent TLS record in the heap.
      encryption.setDirectBuffersForEncryption(true);
    }
    ServerConnector connector =
        new ServerConnector(server, /* acceptors= */ 1, /* selectors= */ 1, factories);
    connector.setHost(config.listen().host());
    connector.setPort(config.listen().port());
    connector.setAcceptQueueSize(ReadApi.MAX_CONNECTIONS);
    connector.setAcceptedSendBufferSize(SEND_BUFFER_SIZE);
    ConnectionLimiter.install(connector);
    return connector;
  }

  private static SSLContext createContext(HttpsCredentials credentials) {
    var _ = credentials.loadEntry(); // Unusable files must stop the start-up.
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(new KeyManager[] {Tls.createKeyManager(credentials::loadEntry)}, null, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a TLS context", e);
    }
  }
}
