package org.nareva.config;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.operator.ContentSigner;

/**
 * A verified X.509 certificate by which a node's Ed25519 signing key certifies a P-256 TLS key.
 *
 * <p>The authority key identifier holds the signing key. Only that key identifies the node, through
 * the roster; the names in the certificate have no effect.
 */
public record TlsCertificate(ByteString signingKey, Instant notBefore, Instant notAfter) {
  /** A certificate is valid for this long before and after its issue, so clocks may differ. */
  public static final Duration VALIDITY_RADIUS = Duration.ofDays(90);

  static final Duration RENEWAL_INTERVAL = Duration.ofDays(1);
  private static final int MAX_ENCODED_SIZE = 1024;

  /** Exceeds the number of a region's sites. */
  private static final int MAX_CACHED_COUNT = 8192;

  /** By DER encoding. It saves a signature check for each call, frame and reconnection. */
  private static final Cache<ByteString, TlsCertificate> VERIFIED =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_COUNT).build();

  /** Generates a TLS key, and a certificate that is valid around {@code now}. */
  static PrivateKeyEntry issueCredentials(
      String id, Ed25519PrivateKeyParameters signingKey, Instant now) {
    X500Name name = new X500Name("CN=" + id);
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      byte[] encoded =
          new JcaX509v3CertificateBuilder(
                  name,
                  BigInteger.ONE,
                  Date.from(now.minus(VALIDITY_RADIUS)),
                  Date.from(now.plus(VALIDITY_RADIUS)),
                  name,
                  pair.getPublic())
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new AuthorityKeyIdentifier(Signatures.getPublicKey(signingKey).toByteArray()))
              .build(new Ed25519Signer(signingKey, new ByteArrayOutputStream()))
              .getEncoded();
      return new PrivateKeyEntry(pair.getPrivate(), new X509Certificate[] {parseX509(encoded)});
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot issue a TLS certificate for " + id, e);
    }
  }

  /** Checks the signature of {@code certificate}, but neither its validity period nor a roster. */
  public static TlsCertificate verify(X509Certificate certificate) throws CertificateException {
    return verify(certificate.getEncoded());
  }

  /** As {@link #verify(X509Certificate)}, for a DER encoding. */
  public static TlsCertificate verify(byte[] encoded) throws CertificateException {
    if (encoded.length > MAX_ENCODED_SIZE) {
      throw createIssuerException();
    }
    ByteString cacheKey = ByteString.copyFrom(encoded);
    TlsCertificate verified = VERIFIED.getIfPresent(cacheKey);
    if (verified == null) {
      verified = verifySignature(parseX509(encoded));
      VERIFIED.put(cacheKey, verified);
    }
    return verified;
  }

  public boolean isValidAt(Instant now) {
    return !now.isBefore(notBefore) && !now.isAfter(notAfter);
  }

  private static TlsCertificate verifySignature(X509Certificate certificate)
      throws CertificateException {
    ByteString signingKey = readIssuerKey(certificate);
    if (!Signatures.verifyRaw(
        signingKey, certificate.getTBSCertificate(), certificate.getSignature())) {
      throw createIssuerException();
    }
    return new TlsCertificate(
        signingKey, certificate.getNotBefore().toInstant(), certificate.getNotAfter().toInstant());
  }

  /** Returns an empty key if {@code certificate} names none. */
  private static ByteString readIssuerKey(X509Certificate certificate) throws CertificateException {
    byte[] extension = certificate.getExtensionValue(Extension.authorityKeyIdentifier.getId());
    if (extension == null) {
      return ByteString.EMPTY;
    }
    try {
      byte[] key =
          AuthorityKeyIdentifier.getInstance(ASN1OctetString.getInstance(extension).getOctets())
              .getKeyIdentifierOctets();
      return key == null ? ByteString.EMPTY : ByteString.copyFrom(key);
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new CertificateException("peer certificate has a malformed authority key", e);
    }
  }

  private static CertificateException createIssuerException() {
    return new CertificateException(
        "no signing key has issued the peer certificate: the peer runs a release before 0.5.0, or a proxy intercepts TLS");
  }

  static X509Certificate parseX509(byte[] encoded) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoded));
  }

  private record Ed25519Signer(Ed25519PrivateKeyParameters key, ByteArrayOutputStream message)
      implements ContentSigner {
    @Override
    public AlgorithmIdentifier getAlgorithmIdentifier() {
      return Signatures.ALGORITHM;
    }

    @Override
    public OutputStream getOutputStream() {
      return message;
    }

    @Override
    public byte[] getSignature() {
      return Signatures.signRaw(key, message.toByteArray());
    }
  }
}
