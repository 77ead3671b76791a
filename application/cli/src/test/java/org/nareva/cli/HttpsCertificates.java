package org.nareva.cli;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.nareva.client.ReaderTls;

/** Certificates for the HTTPS of a read API. */
public final class HttpsCertificates {
  private HttpsCertificates() {}

  /** Writes a self-signed certificate for localhost, and returns a context that trusts it. */
  public static SSLContext createCertificate(Path certificateFile, Path keyFile) throws Exception {
    PrivateKeyEntry credentials = createCredentials(Instant.now().plus(Duration.ofDays(90)));
    writePem(certificateFile, credentials.getCertificate());
    writePem(keyFile, new PemObject("PRIVATE KEY", credentials.getPrivateKey().getEncoded()));
    return ReaderTls.createContext(List.of(credentials.getCertificate()));
  }

  public static PrivateKeyEntry createCredentials(Instant expiry) throws Exception {
    var name = new X500Name("CN=localhost");
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    var holder =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(Instant.EPOCH),
                Date.from(expiry),
                name,
                keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
    return new PrivateKeyEntry(
        keys.getPrivate(),
        new Certificate[] {new JcaX509CertificateConverter().getCertificate(holder)});
  }

  public static void writePem(Path file, Object content) throws IOException {
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(content);
    }
  }
}
