package org.nareva.config;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Optional;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.nareva.protocol.v1.RosterDocument;
import org.nareva.protocol.v1.Signed;

/**
 * The root's separate signature on a roster's national replicas and operators. Unlike the roster,
 * it fits in a TLS handshake, so a server with an older roster can authenticate such a member under
 * its new keys. It may be from a draft, so it permits only calls that carry a roster.
 */
public final class RosterExcerpt {
  private static final String DOMAIN = "nareva.roster-excerpt.v1";

  /** Derived from a UUID, which needs no registration (ITU-T X.667). */
  private static final String EXTENSION_OID = "2.25.287886955416853805275582302655881503713";

  private RosterExcerpt() {}

  public static boolean isListed(Role role) {
    return role == Role.NATIONAL || role == Role.OPERATOR;
  }

  static Signed signExcerpt(Ed25519PrivateKeyParameters rootKey, RosterDocument roster) {
    RosterDocument.Builder excerpt =
        RosterDocument.newBuilder()
            .setFederation(roster.getFederation())
            .setVersion(roster.getVersion())
            .addAllRootKeyRotations(roster.getRootKeyRotationsList());
    roster.getMembersList().stream()
        .filter(member -> isListed(Role.valueOf(member.getRole())))
        .forEach(excerpt::addMembers);
    return Signatures.sign(rootKey, DOMAIN, excerpt.build().toByteString());
  }

  /**
   * Returns the credentials of {@code identity}, with a second certificate that holds the excerpt.
   */
  public static PrivateKeyEntry createCredentials(Roster roster, Identity identity, Instant now) {
    PrivateKeyEntry credentials = identity.getTlsCredentials(now);
    var leaf = (X509Certificate) credentials.getCertificate();
    try {
      byte[] copy =
          new JcaX509v3CertificateBuilder(
                  leaf,
                  leaf.getSerialNumber(),
                  leaf.getNotBefore(),
                  leaf.getNotAfter(),
                  leaf.getSubjectX500Principal(),
                  leaf.getPublicKey())
              .addExtension(
                  new ASN1ObjectIdentifier(EXTENSION_OID), false, roster.getExcerpt().toByteArray())
              .build(
                  new JcaContentSignerBuilder("SHA256withECDSA").build(credentials.getPrivateKey()))
              .getEncoded();
      return new PrivateKeyEntry(
          credentials.getPrivateKey(),
          new X509Certificate[] {leaf, TlsCertificate.parseX509(copy)});
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new IllegalStateException("cannot create a certificate for " + identity.getId(), e);
    }
  }

  /**
   * Returns the owner of {@code signingKey}, if {@code chain} has an excerpt newer than {@code
   * current}.
   */
  public static Optional<Member> findKeyOwner(
      Roster current, ByteString signingKey, X509Certificate[] chain) {
    byte[] extension = chain.length == 2 ? chain[1].getExtensionValue(EXTENSION_OID) : null;
    if (extension == null) {
      return Optional.empty();
    }
    try {
      Signed signed = Signed.parseFrom(ASN1OctetString.getInstance(extension).getOctets());
      RosterDocument excerpt = RosterDocument.parseFrom(signed.getBody());
      if (excerpt.getVersion() <= current.getVersion()
          || !excerpt.getFederation().equals(current.getFederation())) {
        return Optional.empty();
      }
      var rootKeys = RootKeyChain.verify(signed, current.getRootPublicKeys().getLast());
      current.getRootKeys().requireRotationsIn(rootKeys, excerpt.getVersion());
      RootKeyChain.requireSigned(Signatures.verify(rootKeys.keys().getLast(), DOMAIN, signed));
      return excerpt.getMembersList().stream()
          .map(Member::fromMessage)
          .filter(member -> member.signingKey().equals(signingKey))
          .filter(member -> !current.isRevoked(member.signingKey()))
          .findFirst();
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
