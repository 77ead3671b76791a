package org.nareva.config;

import com.google.protobuf.ByteString;
import org.nareva.protocol.v1.CertifiedRosterFile;
import org.nareva.protocol.v1.RosterCertificate;
import org.nareva.protocol.v1.Signed;

/**
 * A roster and the proof that it is published. The root's signature alone also fits a draft.
 *
 * <p>A key holder signs one roster of each version, and two sets of 5 share an honest holder. So at
 * most one roster of each version has a certificate. Version 1 needs none.
 *
 * @param certificate empty for a roster that has only been installed
 */
public record CertifiedRoster(Roster roster, RosterCertificate certificate) {
  private static final String DOMAIN = "nareva.roster-certificate.v1";

  /** Throws {@link ConfigException} unless {@code certificate} is empty or valid. */
  public CertifiedRoster {
    ConfigException.require(
        certificate.getSignaturesCount() == 0
            || roster.getKeyHolders().stream()
                    .filter(
                        holder ->
                            isValidVote(
                                roster,
                                holder,
                                certificate.getSignaturesOrDefault(holder.id(), ByteString.EMPTY)))
                    .count()
                >= Roster.KEY_THRESHOLD,
        "fewer than %d key holders have signed the certificate of roster %d",
        Roster.KEY_THRESHOLD,
        roster.getVersion());
  }

  public static CertifiedRoster createUncertified(Roster roster) {
    return new CertifiedRoster(roster, RosterCertificate.getDefaultInstance());
  }

  public static ByteString signVote(Roster roster, Identity holder) {
    return holder.sign(DOMAIN, roster.getHash()).getSignature();
  }

  /** {@code holder} must be an entry of {@code roster}. */
  public static boolean isValidVote(Roster roster, Member holder, ByteString signature) {
    return holder.verify(
        DOMAIN, Signed.newBuilder().setBody(roster.getHash()).setSignature(signature).build());
  }

  public boolean isCertified() {
    return roster.getVersion() == 1 || certificate.getSignaturesCount() > 0;
  }

  /** Returns the roster's version, or 0 without a certificate. */
  public long getCertifiedVersion() {
    return isCertified() ? roster.getVersion() : 0;
  }

  public CertifiedRosterFile toMessage() {
    return CertifiedRosterFile.newBuilder()
        .setContent(roster.toBytes())
        .setCertificate(certificate)
        .build();
  }
}
