package org.nareva.protocol.config;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;

/** The consortium's offline key, which signs rosters and nothing else. */
public final class RootKey {
  private final Ed25519PrivateKeyParameters key;

  private RootKey(Ed25519PrivateKeyParameters key) {
    this.key = key;
  }

  /** Generates a key into {@code file}, which must not exist. */
  public static RootKey create(Path file) throws IOException {
    ConfigException.require(!Files.exists(file), "%s exists; name a new file", file);
    RootKey root = generate();
    root.save(file);
    return root;
  }

  static RootKey generate() {
    return new RootKey(new Ed25519PrivateKeyParameters(new SecureRandom()));
  }

  public static RootKey load(Path file) {
    return new RootKey(PemFiles.readSigningKey(file));
  }

  public static ByteString parsePublicKey(String hex) {
    ConfigException.require(
        hex.strip().matches("\\p{XDigit}{64}"), "a root public key has 64 hexadecimal digits");
    return ByteString.copyFrom(HexFormat.of().parseHex(hex.strip()));
  }

  public ByteString getPublicKey() {
    return Signatures.getPublicKey(key);
  }

  void save(Path file) throws IOException {
    PemFiles.writeSigningKey(file, key);
  }

  Roster signNextRoster(
      Roster previous, String federation, Settings settings, List<Member> members) {
    return previous.signNext(key, federation, settings, members);
  }

  Roster signRoster(String federation, long version, Settings settings, List<Member> members) {
    return Roster.sign(key, federation, version, settings, members);
  }
}
