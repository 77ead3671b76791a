package org.nareva.config;

import com.google.common.base.Enums;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.ReaderEntry;
import org.nareva.protocol.v1.Signed;

/** The addition or revocation of one reader, with a valid signature of the key that it names. */
public record ReaderChange(Signed signed, ReaderEntry entry) {
  private static final String DOMAIN = "nareva.reader.v1";
  private static final int MAX_SIZE = 512;

  public static ReaderChange signAddition(
      NodeConfig operator, String name, String token, Collection<ReaderScope> scopes, Instant now) {
    return signEntry(
        operator,
        ReaderEntry.newBuilder()
            .setName(Member.requireId(name))
            .setTokenHash(hashToken(token))
            .addAllScopes(scopes.stream().distinct().sorted().map(Enum::name).toList()),
        now);
  }

  public ReaderChange signRevocation(NodeConfig operator, Instant now) {
    return signEntry(operator, entry.toBuilder().clearScopes().setIsRevocation(true), now);
  }

  private static ReaderChange signEntry(
      NodeConfig operator, ReaderEntry.Builder builder, Instant now) {
    Identity identity = operator.getIdentity();
    ReaderEntry entry =
        builder
            .setFederation(operator.getRoster().getFederation())
            .setOperatorKey(identity.getPublicSigningKey())
            .setTime(now.getEpochSecond())
            .build();
    return new ReaderChange(identity.sign(DOMAIN, entry), entry);
  }

  /** Returns empty if {@code signed} is malformed or has an invalid signature. */
  static Optional<ReaderChange> parseSigned(Signed signed) {
    try {
      ReaderEntry entry = ReaderEntry.parseFrom(signed.getBody());
      Member.requireId(entry.getName());
      return signed.getSerializedSize() <= MAX_SIZE
              && Signatures.verify(entry.getOperatorKey(), DOMAIN, signed)
          ? Optional.of(new ReaderChange(signed, entry))
          : Optional.empty();
    } catch (InvalidProtocolBufferException | ConfigException _) {
      return Optional.empty();
    }
  }

  /** A generated token has 256 random bits, so its hash needs neither a salt nor stretching. */
  public static ByteString hashToken(String token) {
    return Hashes.compute(ByteString.copyFromUtf8(token));
  }

  public String getName() {
    return entry.getName();
  }

  public List<ReaderScope> listScopes() {
    return entry.getScopesList().stream()
        .flatMap(name -> Enums.getIfPresent(ReaderScope.class, name).toJavaUtil().stream())
        .toList();
  }

  /** Returns whether the signer is an operator of {@code roster} whom no revocation followed. */
  public boolean isAuthorizedBy(Roster roster) {
    ByteString key = entry.getOperatorKey();
    return entry.getFederation().equals(roster.getFederation())
        && !roster.isRevoked(key)
        && roster.getOperators().stream()
            .filter(operator -> !roster.isRevoked(operator.signingKey()))
            .anyMatch(
                operator ->
                    operator.signingKey().equals(key)
                        || operator.formerSigningKeys().contains(key));
  }

  /** Omits the token's hash. */
  @Override
  public String toString() {
    return entry.getIsRevocation()
        ? "reader " + getName() + " is revoked"
        : "reader " + getName() + " has the scopes " + listScopes();
  }
}
