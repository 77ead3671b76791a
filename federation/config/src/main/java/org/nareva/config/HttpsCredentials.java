package org.nareva.config;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.encoders.DecoderException;
import org.jspecify.annotations.Nullable;

/**
 * The read API's certificate chain and key, read again when either file has changed. A renewal
 * replaces the files one at a time, so the last matching pair stays in use until they match again.
 * Thread-safe.
 */
public final class HttpsCredentials {
  private final Path certificateFile;
  private final Path keyFile;
  private List<FileStamp> loadedStamps = List.of();
  private @Nullable PrivateKeyEntry entry;
  private @Nullable String reloadFailure;

  HttpsCredentials(Path certificateFile, Path keyFile) {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
  }

  /**
   * Returns the newest usable key and chain.
   *
   * @throws ConfigException if the files have never been usable
   */
  public synchronized PrivateKeyEntry loadEntry() {
    try {
      List<FileStamp> stamps = List.of(FileStamp.read(certificateFile), FileStamp.read(keyFile));
      if (entry == null || !stamps.equals(loadedStamps)) {
        entry = readEntry();
        loadedStamps = stamps;
      }
      reloadFailure = null;
    } catch (IOException
        | GeneralSecurityException
        | IllegalArgumentException
        | DecoderException e) {
      reloadFailure =
          "cannot load the HTTP certificate %s with key %s: %s"
              .formatted(certificateFile, keyFile, e.getMessage());
      if (entry == null) {
        throw new ConfigException(reloadFailure, e);
      }
    }
    return entry;
  }

  /** Returns the expiry of the certificate that a new connection gets. */
  public Instant loadExpiry() {
    return ((X509Certificate) loadEntry().getCertificate()).getNotAfter().toInstant();
  }

  /** Returns why the last load kept an earlier pair. */
  public synchronized Optional<String> findReloadFailure() {
    return Optional.ofNullable(reloadFailure);
  }

  private PrivateKeyEntry readEntry() throws IOException, GeneralSecurityException {
    X509Certificate[] chain;
    try (InputStream input = Files.newInputStream(certificateFile)) {
      chain =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(input)
              .toArray(X509Certificate[]::new);
    }
    PrivateKey key = readPrivateKey();
    if (chain.length == 0 || !KeyPairs.isMatching(key, chain[0].getPublicKey())) {
      throw new GeneralSecurityException("the key is not that of the first certificate");
    }
    return new PrivateKeyEntry(key, chain);
  }

  private PrivateKey readPrivateKey() throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(keyFile))) {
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
