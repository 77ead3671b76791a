package org.nareva.aggregator.recovery;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.nareva.config.Identity;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.ChainUpdate;
import org.nareva.protocol.v1.ControlState;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.Signed;

/** Binds a head and controls to their generation, so that a region cannot make them look newer. */
public final class GenerationSignatures {
  private static final String DOMAIN = "nareva.generation.v2";

  private static final String CONTROLS_DOMAIN = "nareva.controls.v4";

  private GenerationSignatures() {}

  public static ChainUpdate signUpdate(Identity sender, ChainUpdate update) {
    ChainUpdate.Builder signed = update.toBuilder();
    signed
        .getHeadBuilder()
        .setSenderSignature(
            signBody(sender, DOMAIN, createBody(update.getHead(), update.getGeneration())));
    signed
        .getControlsBuilder()
        .setSenderSignature(
            signBody(
                sender, CONTROLS_DOMAIN, createBody(update.getControls(), update.getGeneration())));
    return signed.build();
  }

  /**
   * Refuses unless a national replica of {@code roster} sent {@code head} in {@code generation}.
   */
  static void verifyGeneration(ChainHead head, long generation, Roster roster) {
    if (!isSigned(roster, DOMAIN, createBody(head, generation), head.getSenderSignature())) {
      throw new RefusedException(
          Reason.INVALID_SIGNATURE,
          "no national replica signed the head for generation " + generation);
    }
  }

  /** Returns whether a national replica of {@code roster} sent {@code controls}. */
  static boolean hasValidSignature(ControlState controls, long generation, Roster roster) {
    return isSigned(
        roster, CONTROLS_DOMAIN, createBody(controls, generation), controls.getSenderSignature());
  }

  private static ReplicaSignature signBody(Identity sender, String domain, ByteString body) {
    return ReplicaSignature.newBuilder()
        .setReplicaId(sender.getId())
        .setSignature(sender.sign(domain, body).getSignature())
        .build();
  }

  private static boolean isSigned(
      Roster roster, String domain, ByteString body, ReplicaSignature signature) {
    Signed signed =
        Signed.newBuilder().setBody(body).setSignature(signature.getSignature()).build();
    return roster
        .findMember(signature.getReplicaId())
        .filter(member -> member.role() == Role.NATIONAL && member.verify(domain, signed))
        .isPresent();
  }

  /** No site id contains a line break. */
  private static ByteString createBody(ControlState controls, long generation) {
    ByteBuffer prefix =
        ByteBuffer.allocate(2 * Long.BYTES + 1)
            .putLong(generation)
            .putLong(controls.getRevision())
            .put((byte) (controls.getPaused() ? 1 : 0));
    return ByteString.copyFrom(prefix.array())
        .concat(ByteString.copyFromUtf8(String.join("\n", controls.getBarredSitesList())));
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
