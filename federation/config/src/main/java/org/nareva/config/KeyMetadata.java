package org.nareva.config;

import com.google.protobuf.ByteString;
import java.security.cert.X509Certificate;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.RosterMember;

/**
 * What a roster says about a member's keys besides pinning them.
 *
 * @param expiry null if the keys were listed in format 1 or are revoked
 * @param renewedCertificateHash the certificate that the same node used before {@code enrol renew},
 *     or empty
 */
public record KeyMetadata(
    KeyOrigin origin, @Nullable Instant expiry, ByteString renewedCertificateHash) {
  public static final KeyMetadata UNKNOWN =
      new KeyMetadata(KeyOrigin.UNKNOWN, null, ByteString.EMPTY);
  static final KeyMetadata REVOKED = new KeyMetadata(KeyOrigin.REVOCATION, null, ByteString.EMPTY);

  /** In every release, exactly the certificates of {@code init} have no expiry. */
  static KeyMetadata fromCertificate(X509Certificate certificate, ByteString renewedHash) {
    Instant expiry = certificate.getNotAfter().toInstant();
    return new KeyMetadata(
        expiry.equals(CertificateExpiry.NEVER) ? KeyOrigin.INIT : KeyOrigin.ENROLMENT,
        expiry,
        renewedHash);
  }

  static KeyMetadata fromMessage(RosterMember message) {
    long seconds = message.getCertificateExpiry();
    ConfigException.require(
        seconds >= 0 && seconds <= CertificateExpiry.NEVER.getEpochSecond(),
        "certificate_expiry of %s is out of range: %d",
        message.getId(),
        seconds);
    return new KeyMetadata(
        KeyOrigin.parseField(message.getKeyOrigin()),
        seconds == 0 ? null : Instant.ofEpochSecond(seconds),
        message.getRenewedCertificateHash());
  }

  RosterMember.Builder writeTo(RosterMember.Builder message) {
    return message
        .setKeyOrigin(origin.toField())
        .setCertificateExpiry(expiry == null ? 0 : expiry.getEpochSecond())
        .setRenewedCertificateHash(renewedCertificateHash);
  }
}
