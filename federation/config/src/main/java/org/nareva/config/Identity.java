package org.nareva.config;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.nareva.protocol.v1.Signed;

/** A node's private keys: ECDSA P-256 for TLS and Ed25519 for documents. Thread-safe. */
public final class Identity {
  private static final String CERTIFICATE_FILE = "tls.crt";
  private static final String TLS_KEY_FILE = "tls.key";
  private static final String SIGNING_KEY_FILE = "signing.key";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final String id;
  private final PrivateKey tlsKey;
  private final X509Certificate certificate;
  private final Ed25519PrivateKeyParameters signingKey;

  private Identity(
      String id,
      PrivateKey tlsKey,
      X509Certificate certificate,
      Ed25519PrivateKeyParameters signingKey) {
    this.id = id;
    this.tlsKey = tlsKey;
    this.certificate = certificate;
    this.signingKey = signingKey;
  }

  /** Generates new keys and a self-signed certificate that does not expire. */
  public static Identity generate(String id) {
    return generate(id, CertificateExpiry.NEVER);
  }

  public static Identity generate(String id, Instant expiry) {
    X500Name name = new X500Name("CN=" + Member.requireId(id));
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      KeyPair pair = generator.generateKeyPair();
      byte[] certificate =
          new JcaX509v3CertificateBuilder(
                  name,
                  BigInteger.ONE,
                  Date.from(Instant.EPOCH),
                  Date.from(expiry),
                  name,
                  pair.getPublic())
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate()))
              .getEncoded();
      return new Identity(
          id,
          pair.getPrivate(),
          parseCertificate(certificate),
          new Ed25519PrivateKeyParameters(RANDOM));
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new IllegalStateException("cannot generate keys for " + id, e);
    }
  }

  static Identity load(String id, Path directory) {
    return new Identity(
        id,
        PemFiles.read(
            directory.resolve(TLS_KEY_FILE),
            der -> KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der))),
        PemFiles.read(directory.resolve(CERTIFICATE_FILE), Identity::parseCertificate),
        PemFiles.readSigningKey(directory.resolve(SIGNING_KEY_FILE)));
  }

  static boolean hasCertificateOf(Path directory, Member member) {
    try {
      return Member.computeCertificateHash(
              PemFiles.read(directory.resolve(CERTIFICATE_FILE), Identity::parseCertificate))
          .equals(member.certificateHash());
    } catch (ConfigException _) {
      return false;
    }
  }

  void save(Path directory) throws IOException {
    PemFiles.writePrivateKey(directory.resolve(TLS_KEY_FILE), tlsKey.getEncoded());
    PemFiles.writeCertificate(directory.resolve(CERTIFICATE_FILE), certificate);
    PemFiles.writeSigningKey(directory.resolve(SIGNING_KEY_FILE), signingKey);
  }

  public String getId() {
    return id;
  }

  public PrivateKey getTlsKey() {
    return tlsKey;
  }

  public X509Certificate getCertificate() {
    return certificate;
  }

  public ByteString getPublicSigningKey() {
    return Signatures.getPublicKey(signingKey);
  }

  /** Returns whether the TLS key is the one that the certificate certifies. */
  public boolean hasMatchingTlsKey() {
    return KeyPairs.isMatching(tlsKey, certificate.getPublicKey());
  }

  /** Signs the serialized {@code body}. The result is deterministic. */
  public Signed sign(String domain, MessageLite body) {
    return sign(domain, body.toByteString());
  }

  /** Returns whether these keys signed {@code signed} in {@code domain}. */
  public boolean verify(String domain, Signed signed) {
    return Signatures.verify(getPublicSigningKey(), domain, signed);
  }

  public Signed sign(String domain, ByteString body) {
    return Signatures.sign(signingKey, domain, body);
  }

  static X509Certificate parseCertificate(byte[] der) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
  }
}
