package org.nareva.config;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.nareva.protocol.v1.RootKeyRotation;
import org.nareva.protocol.v1.RosterDocument;
import org.nareva.protocol.v1.Signed;

/** The consortium's offline key, which signs rosters, its successor and emergency orders. */
public final class RootKey {
  private final Ed25519PrivateKeyParameters key;
  private final KeyOrigin origin;

  private RootKey(Ed25519PrivateKeyParameters key, KeyOrigin origin) {
    this.key = key;
    this.origin = origin;
  }

  /** Generates a key into {@code file}, which must not exist. */
  public static RootKey create(Path file) throws IOException {
    ConfigException.require(!Files.exists(file), "%s exists; name a new file", file);
    RootKey root = generate(KeyOrigin.ENROLMENT);
    root.save(file);
    return root;
  }

  static RootKey generate(KeyOrigin origin) {
    return new RootKey(new Ed25519PrivateKeyParameters(new SecureRandom()), origin);
  }

  public static RootKey load(Path file) {
    String text = PemFiles.readText(file);
    KeyOrigin origin =
        Stream.of(KeyOrigin.INIT, KeyOrigin.ENROLMENT)
            .filter(candidate -> text.contains(formatOrigin(candidate)))
            .findFirst()
            .orElse(KeyOrigin.UNKNOWN);
    return new RootKey(PemFiles.readSigningKey(file), origin);
  }

  public static ByteString parsePublicKey(String hex) {
    ConfigException.require(
        hex.strip().matches("\\p{XDigit}{64}"), "a root public key has 64 hexadecimal digits");
    return ByteString.copyFrom(HexFormat.of().parseHex(hex.strip()));
  }

  public ByteString getPublicKey() {
    return Signatures.getPublicKey(key);
  }

  public Signed signDocument(String domain, ByteString body) {
    return Signatures.sign(key, domain, body);
  }

  /** Returns whether the current root key of {@code roster} signed {@code document}. */
  public static boolean verifyDocument(Roster roster, String domain, Signed document) {
    return Signatures.verify(roster.getRootPublicKeys().getLast(), domain, document);
  }

  /** The origin precedes the PEM block, as explanatory text (RFC 7468, section 2). */
  void save(Path file) throws IOException {
    ConfigFiles.createPrivate(file, formatOrigin(origin) + "\n" + PemFiles.encodeSigningKey(key));
  }

  private static String formatOrigin(KeyOrigin origin) {
    return "Origin: " + origin.toField();
  }

  /** {@code signer} is this key, or the one that replaces it. */
  Roster signNextRoster(
      Roster previous,
      RootKey signer,
      String federation,
      Settings settings,
      List<Member> members,
      RosterDocument additions) {
    if (signer.equals(this)) {
      return RosterSigner.signNext(
          previous,
          key,
          previous.getRootKeyOrigin(),
          Optional.empty(),
          federation,
          settings,
          members,
          additions);
    }
    RootKeyRotation rotation =
        RootKeyRotation.newBuilder()
            .setPreviousPublicKey(getPublicKey())
            .setNextPublicKey(signer.getPublicKey())
            .setFirstRosterVersion(previous.getVersion() + 1)
            .build();
    Signed document = Signatures.sign(key, RootKeyChain.DOMAIN, rotation.toByteString());
    return RosterSigner.signNext(
        previous,
        signer.key,
        signer.origin,
        Optional.of(document),
        federation,
        settings,
        members,
        additions);
  }

  Roster signRoster(String federation, long version, Settings settings, List<Member> members) {
    return signRoster(federation, version, settings, members, RosterDocument.getDefaultInstance());
  }

  Roster signRoster(
      String federation,
      long version,
      Settings settings,
      List<Member> members,
      RosterDocument additions) {
    return RosterSigner.sign(key, origin, federation, version, settings, members, additions);
  }
}
