package org.nareva.aggregator.signing;

import com.google.protobuf.ByteString;
import org.nareva.aggregator.v1.Summary;
import org.nareva.config.Identity;
import org.nareva.config.Roster;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.Signed;

/** A region's signature on its summary, which national followers receive through their leader. */
public final class SummarySignatures {
  private static final String DOMAIN = "nareva.summary.v2";

  private SummarySignatures() {}

  public static ReplicaSignature signSummary(Identity replica, BlobRef payload, RoundSpec spec) {
    return ReplicaSignature.newBuilder()
        .setReplicaId(replica.getId())
        .setSignature(replica.sign(DOMAIN, createBody(payload, spec)).getSignature())
        .build();
  }

  /** Refuses unless a replica of one of the region's hosts signed it for {@code spec}. */
  public static void verifySummary(Summary summary, RoundSpec spec, Roster roster) {
    Signed signed =
        Signed.newBuilder()
            .setBody(createBody(summary.getPayload(), spec))
            .setSignature(summary.getSignature().getSignature())
            .build();
    if (roster
        .findMember(summary.getSignature().getReplicaId())
        .filter(member -> roster.isHost(member, summary.getRegionId()))
        .filter(member -> member.verify(DOMAIN, signed))
        .isEmpty()) {
      throw new RefusedException(
          Reason.INVALID_SIGNATURE,
          "no replica of " + summary.getRegionId() + " or of its standbys signed its summary");
    }
  }

  private static ByteString createBody(BlobRef payload, RoundSpec spec) {
    return spec.getHash().concat(payload.getHash());
  }
}
