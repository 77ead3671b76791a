package org.nareva.bench.cluster;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.nareva.bench.control.WorkDirectory;
import org.nareva.client.ReaderTls;
import org.nareva.config.Address;

/** One run's token and self-signed certificate for the read API of every replica. */
record ReadCredentials(String token, KeyPair keys, X509Certificate certificate) {
  /** The certificate never expires, so no clock matters. */
  static ReadCredentials generate(Collection<Address> hosts) throws IOException {
    var name = new X500Name("CN=bench");
    GeneralName[] hostNames =
        hosts.stream()
            .map(Address::host)
            .map(
                host ->
                    new GeneralName(
                        InetAddresses.isInetAddress(host)
                            ? GeneralName.iPAddress
                            : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      KeyPair keys = generator.generateKeyPair();
      var holder =
          new JcaX509v3CertificateBuilder(
                  name,
                  BigInteger.ONE,
                  Date.from(Instant.EPOCH),
                  Date.from(Instant.parse("9999-01-01T00:00:00Z")),
                  name,
                  keys.getPublic())
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hostNames))
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
      return new ReadCredentials(
          UUID.randomUUID().toString(),
          keys,
          new JcaX509CertificateConverter().getCertificate(holder));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot create the read API's certificate", e);
    }
  }

  void writeFiles(Path directory) throws IOException {
    try (var certificateFile = createPemWriter(directory.resolve(WorkDirectory.HTTP_CERTIFICATE));
        var keyFile = createPemWriter(directory.resolve(WorkDirectory.HTTP_KEY))) {
      certificateFile.writeObject(certificate);
      keyFile.writeObject(new PemObject("PRIVATE KEY", keys.getPrivate().getEncoded()));
    }
  }

  /** Returns a context that trusts only this certificate. */
  SSLContext createClientContext() throws IOException {
    try {
      return ReaderTls.createContext(List.of(certificate));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create the readers' TLS context", e);
    }
  }

  private static JcaPEMWriter createPemWriter(Path file) throws IOException {
    return new JcaPEMWriter(Files.newBufferedWriter(file));
  }
}
