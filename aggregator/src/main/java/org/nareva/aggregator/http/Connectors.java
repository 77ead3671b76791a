package org.nareva.aggregator.http;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.nareva.protocol.config.ConfigException;
import org.nareva.protocol.config.HttpConfig;

/** Creates the read API's listening socket, with TLS if the configuration has a certificate. */
final class Connectors {
  /** The key store exists only in memory. */
  private static final String KEY_STORE_PASSWORD = "";

  private Connectors() {}

  static ServerConnector create(Server server, HttpConfiguration http, HttpConfig config) {
    SslContextFactory.Server tls = null;
    if (config.certificate() != null && config.key() != null) {
      tls = new SslContextFactory.Server();
      tls.setKeyStore(loadKeyStore(config.certificate(), config.key()));
      tls.setKeyStorePassword(KEY_STORE_PASSWORD);
      http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    }
    ServerConnector connector =
        new ServerConnector(
            server,
            /* acceptors= */ 0,
            /* selectors= */ 1,
            AbstractConnectionFactory.getFactories(tls, new HttpConnectionFactory(http)));
    connector.setHost(config.listen().host());
    connector.setPort(config.listen().port());
    return connector;
  }

  private static KeyStore loadKeyStore(Path certificateFile, Path keyFile) {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      Certificate[] chain =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(input)
              .toArray(Certificate[]::new);
      KeyStore store = KeyStore.getInstance("PKCS12");
      store.load(null, null);
      store.setKeyEntry("http", readPrivateKey(keyFile), KEY_STORE_PASSWORD.toCharArray(), chain);
      return store;
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException(
          "cannot load the HTTP certificate %s with key %s: %s"
              .formatted(certificateFile, keyFile, e.getMessage()),
          e);
    }
  }

  private static PrivateKey readPrivateKey(Path file) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
        Object key = block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block;
        if (key instanceof PrivateKeyInfo info) {
          return new JcaPEMKeyConverter().getPrivateKey(info);
        }
      }
    }
    throw new IOException("the file has no unencrypted PEM private key");
  }
}
