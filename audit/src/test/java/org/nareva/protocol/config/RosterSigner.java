package org.nareva.protocol.config;

import com.google.protobuf.ByteString;

/** Uses a test federation's root key, which only this package can read. */
public final class RosterSigner {
  private RosterSigner() {}

  public static ByteString getRootPublicKey(FederationDirectory directory) {
    return Signatures.getPublicKey(PemFiles.readSigningKey(directory.getRootKeyFile()));
  }

  /** Signs the members and settings of {@code roster} as another version. */
  public static Roster signVersion(FederationDirectory directory, Roster roster, long version) {
    return Roster.sign(
        PemFiles.readSigningKey(directory.getRootKeyFile()),
        roster.getFederation(),
        version,
        roster.getSettings(),
        roster.getMembers());
  }
}
