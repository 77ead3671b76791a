package org.nareva.documents;

import static org.nareva.documents.Documents.require;

import com.google.protobuf.ByteString;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundKey;
import org.nareva.protocol.v1.Signed;

/** A key holder's signed public key for one round. */
public final class RoundKeys {
  private static final String DOMAIN = "nareva.round-key.v1";

  private RoundKeys() {}

  public static Signed sign(Identity holder, Roster roster, long round, ByteString publicKey) {
    return holder.sign(
        DOMAIN,
        RoundKey.newBuilder()
            .setFederation(roster.getFederation())
            .setRound(round)
            .setHolderId(holder.getId())
            .setPublicKey(publicKey)
            .build());
  }

  /** Verifies that a key holder of the roster signed a well-formed key for {@code round}. */
  public static RoundKey verify(Signed signed, Roster roster, long round) {
    RoundKey key = Documents.parseBody(RoundKey.parser(), signed, "round key");
    Member holder =
        Documents.getMember(roster, key.getHolderId(), Role.KEY_HOLDER, Reason.INVALID_SPEC);
    Documents.requireSignature(holder, DOMAIN, signed);
    require(
        key.getFederation().equals(roster.getFederation()) && key.getRound() == round,
        Reason.INVALID_SPEC,
        "the round key of %s is not for round %d of federation %s",
        holder.id(),
        round,
        roster.getFederation());
    require(
        ShareSealing.isValidPublicKey(key.getPublicKey()),
        Reason.INVALID_SPEC,
        "the round key of %s is not a valid X-Wing public key",
        holder.id());
    return key;
  }
}
