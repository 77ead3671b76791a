package org.nareva.documents;

import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

/** Bounded parsing and the checks that all documents share. */
final class Documents {
  /** The limit on a signed header, round key or approval, in bytes. */
  static final int MAX_SIGNED_SIZE = 2048;

  private static final int MAX_QUOTED_LENGTH = 80;

  private Documents() {}

  @FormatMethod
  static void require(boolean condition, Reason reason, String format, Object... arguments) {
    if (!condition) {
      throw new RefusedException(reason, String.format(format, arguments));
    }
  }

  static <T> T parse(Parser<T> parser, ByteString bytes, long maxSize, String name) {
    requireSize(bytes.size(), maxSize, name);
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new RefusedException(Reason.MALFORMED, name + " cannot be parsed: " + e.getMessage());
    }
  }

  /** Parses the body of a signed document without verifying its signature. */
  static <T> T parseBody(Parser<T> parser, Signed signed, String name) {
    requireSize(signed.getSerializedSize(), MAX_SIGNED_SIZE, name);
    return parse(parser, signed.getBody(), MAX_SIGNED_SIZE, name);
  }

  static void requireSize(long size, long maxSize, String name) {
    require(
        size <= maxSize, Reason.MALFORMED, "%s has %d bytes; the limit is %d", name, size, maxSize);
  }

  static Member getMember(Roster roster, String id, Role role, Reason reason) {
    return roster
        .findMember(id)
        .filter(member -> member.role() == role)
        .orElseThrow(
            () -> new RefusedException(reason, quote(id) + " is not a " + role + " in the roster"));
  }

  static void requireSignature(Member signer, String domain, Signed signed) {
    require(
        signer.verify(domain, signed),
        Reason.INVALID_SIGNATURE,
        "the %s signature of %s is invalid",
        domain,
        signer.id());
  }

  /** Truncates an untrusted identifier and replaces control characters, for use in a refusal. */
  static String quote(String untrusted) {
    String prefix = untrusted.substring(0, Math.min(untrusted.length(), MAX_QUOTED_LENGTH));
    return "'" + prefix.replaceAll("[^\\p{Print}]", "?") + "'";
  }
}
