package org.nareva.documents;

import static org.nareva.documents.Documents.require;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Certificate;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.Signed;

/** The key holders' votes on checkpoints, and the national endorsements that precede them. */
public final class Certificates {
  /** What a holder's vote on a checkpoint states. */
  public enum Stage {
    /** The checkpoint extends what the holder has signed and stored. */
    SIGNED("nareva.checkpoint-signed.v1"),
    /** The holder has fsynced a certificate of the checkpoint, or a later one of its epoch. */
    STORED("nareva.checkpoint-stored.v1");

    private final String domain;

    Stage(String domain) {
      this.domain = domain;
    }
  }

  public static final Comparator<Checkpoint> ORDER =
      Comparator.comparingLong(Checkpoint::getEpoch).thenComparingLong(Checkpoint::getSequence);

  private static final String ENDORSEMENT_DOMAIN = "nareva.version-endorsement.v1";
  private static final int MAX_CHECKPOINT_SIZE = 1 << 20;

  private Certificates() {}

  /** Empty bytes yield the lowest checkpoint, which has no record. */
  public static Checkpoint parseCheckpoint(ByteString bytes) {
    return Documents.parse(Checkpoint.parser(), bytes, MAX_CHECKPOINT_SIZE, "the checkpoint");
  }

  /** Returns the checkpoint of {@code certificate} without verifying it. */
  public static Checkpoint getCheckpoint(Certificate certificate) {
    return parseCheckpoint(certificate.getCheckpoint());
  }

  public static ByteString signVote(Identity holder, Stage stage, ByteString checkpoint) {
    return holder.sign(stage.domain, checkpoint).getSignature();
  }

  public static boolean isValidVote(
      Member holder, Stage stage, ByteString checkpoint, ByteString signature) {
    return holder.verify(stage.domain, toSigned(checkpoint, signature));
  }

  /**
   * Returns the checkpoint of {@code certificate} if 5 holders of {@code roster} voted for it.
   *
   * @throws RefusedException with INVALID_SIGNATURE or MALFORMED
   */
  public static Checkpoint verify(Certificate certificate, Stage stage, Roster roster) {
    Checkpoint checkpoint = getCheckpoint(certificate);
    long voteCount =
        roster.getKeyHolders().stream()
            .filter(
                holder ->
                    isValidVote(
                        holder,
                        stage,
                        certificate.getCheckpoint(),
                        certificate.getSignaturesOrDefault(holder.id(), ByteString.EMPTY)))
            .count();
    require(
        voteCount >= Roster.KEY_THRESHOLD
            && checkpoint.getFederation().equals(roster.getFederation()),
        Reason.INVALID_SIGNATURE,
        "the certificate has valid %s votes of %d key holders of roster %d; %d are required",
        stage,
        voteCount,
        roster.getVersion(),
        Roster.KEY_THRESHOLD);
    return checkpoint;
  }

  /** States that {@code record} and its predecessors are valid. No reader accepts it. */
  public static ReplicaSignature signEndorsement(Identity replica, ByteString record) {
    return ReplicaSignature.newBuilder()
        .setReplicaId(replica.getId())
        .setSignature(replica.sign(ENDORSEMENT_DOMAIN, Hashes.compute(record)).getSignature())
        .build();
  }

  public static boolean isValidEndorsement(
      ReplicaSignature endorsement, ByteString recordHash, Roster roster) {
    Signed signed = toSigned(recordHash, endorsement.getSignature());
    return roster
        .findMember(endorsement.getReplicaId())
        .filter(
            member -> member.role() == Role.NATIONAL && member.verify(ENDORSEMENT_DOMAIN, signed))
        .isPresent();
  }

  /** Refuses unless a national majority of {@code roster} has endorsed the record. */
  public static void requireEndorsements(
      List<ReplicaSignature> endorsements, ByteString recordHash, Roster roster) {
    long replicaCount =
        endorsements.stream()
            .limit(roster.getReplicas(Roster.NATIONAL_GROUP).size())
            .filter(endorsement -> isValidEndorsement(endorsement, recordHash, roster))
            .map(ReplicaSignature::getReplicaId)
            .distinct()
            .count();
    require(
        replicaCount >= VersionSignatures.getQuorumSize(roster),
        Reason.INVALID_SIGNATURE,
        "the record has valid endorsements of %d national replicas of roster %d; %d are required",
        replicaCount,
        roster.getVersion(),
        VersionSignatures.getQuorumSize(roster));
  }

  private static Signed toSigned(ByteString body, ByteString signature) {
    return Signed.newBuilder().setBody(body).setSignature(signature).build();
  }
}
