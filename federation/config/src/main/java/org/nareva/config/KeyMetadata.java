package org.nareva.config;

import com.google.protobuf.ByteString;
import org.nareva.protocol.v1.RosterMember;

/**
 * What a roster says about a member's signing key besides pinning it.
 *
 * @param replacedSigningKey the key that the same node used before {@code enrol rekey}, or empty
 */
public record KeyMetadata(KeyOrigin origin, ByteString replacedSigningKey) {
  public static final KeyMetadata UNKNOWN = new KeyMetadata(KeyOrigin.UNKNOWN, ByteString.EMPTY);
  static final KeyMetadata REVOKED = new KeyMetadata(KeyOrigin.REVOCATION, ByteString.EMPTY);

  static KeyMetadata fromMessage(RosterMember message) {
    return new KeyMetadata(
        KeyOrigin.parseField(message.getKeyOrigin()), message.getReplacedSigningKey());
  }

  RosterMember.Builder writeTo(RosterMember.Builder message) {
    return message.setKeyOrigin(origin.toField()).setReplacedSigningKey(replacedSigningKey);
  }
}
