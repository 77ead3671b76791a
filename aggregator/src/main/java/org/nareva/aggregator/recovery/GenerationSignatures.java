package org.nareva.aggregator.recovery;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.config.Identity;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.ChainUpdate;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

/** Binds a chain's head to its generation, so that a region cannot make an old chain look newer. */
public final class GenerationSignatures {
  private static final String DOMAIN = "nareva.generation.v2";

  private GenerationSignatures() {}

  public static ChainUpdate signUpdate(Identity sender, ChainUpdate update) {
    ByteString body = createBody(update.getHead(), update.getGeneration());
    ChainUpdate.Builder signed = update.toBuilder();
    signed
        .getHeadBuilder()
        .getSenderSignatureBuilder()
        .setReplicaId(sender.getId())
        .setSignature(sender.sign(DOMAIN, body).getSignature());
    return signed.build();
  }

  /**
   * Refuses unless a national replica of {@code roster} sent {@code head} in {@code generation}.
   */
  static void verifyGeneration(ChainHead head, long generation, Roster roster) {
    Signed signed =
        Signed.newBuilder()
            .setBody(createBody(head, generation))
            .setSignature(head.getSenderSignature().getSignature())
            .build();
    if (roster
        .findMember(head.getSenderSignature().getReplicaId())
        .filter(member -> member.role() == Role.NATIONAL && member.verify(DOMAIN, signed))
        .isEmpty()) {
      throw new RefusedException(
          Reason.INVALID_SIGNATURE,
          "no national replica signed the head for generation " + generation);
    }
  }

  private static ByteString createBody(ChainHead head, long generation) {
    ByteBuffer prefix =
        ByteBuffer.allocate(2 * Long.BYTES + 1)
            .putLong(generation)
            .putLong(head.getVersion().getRosterVersion())
            .put((byte) ((head.getIsLatest() ? 1 : 0) | (head.getUsesHalfQuorum() ? 2 : 0)));
    return ByteString.copyFrom(prefix.array()).concat(head.getVersion().getRecord());
  }
}
