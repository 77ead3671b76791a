package org.nareva.config;

import com.google.protobuf.ByteString;
import tools.jackson.databind.node.ObjectNode;

/** Uses a test federation's root key, which only this package can read. */
public final class TestRootKey {
  private TestRootKey() {}

  public static ByteString getRootPublicKey(FederationDirectory directory) {
    return Signatures.getPublicKey(PemFiles.readSigningKey(directory.getRootKeyFile()));
  }

  /** Signs the members and settings of {@code roster} as another version. */
  public static Roster signVersion(FederationDirectory directory, Roster roster, long version) {
    return signVersion(directory, roster, version, roster.getSettings());
  }

  /** Signs a roster that, as in format 1, does not state the caps of its predecessors. */
  public static Roster signWithEpsilon(
      FederationDirectory directory, Roster roster, long version, double epsilon) {
    ObjectNode settings = Mappers.JSON.valueToTree(roster.getSettings());
    settings.withObjectProperty("budget").put("epsilon", epsilon);
    return signVersion(
        directory, roster, version, Mappers.JSON.treeToValue(settings, Settings.class));
  }

  private static Roster signVersion(
      FederationDirectory directory, Roster roster, long version, Settings settings) {
    return RootKey.load(directory.getRootKeyFile())
        .signRoster(roster.getFederation(), version, settings, roster.getMembers());
  }
}
