package org.nareva.documents;

import static org.nareva.documents.Documents.require;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.nareva.config.FormerNationalGroups;
import org.nareva.config.Identity;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;

/**
 * National replicas' signatures on a version's record.
 *
 * <p>A verifier counts only the keys of the newest roster that it knows, however old the record is.
 * A revoked key therefore signs nothing, and the national group signs old records again after its
 * keys change. Only a reseed also accepts {@link #hasFormerMajority}.
 */
public final class VersionSignatures {
  private static final String DOMAIN = "nareva.version.v2";

  private VersionSignatures() {}

  public static ReplicaSignature sign(Identity replica, ByteString record) {
    return ReplicaSignature.newBuilder()
        .setReplicaId(replica.getId())
        .setSignature(replica.sign(DOMAIN, record).getSignature())
        .build();
  }

  /**
   * Returns the record of {@code signed} if a majority of {@code roster}'s national replicas signed
   * it. Other signatures are not counted.
   *
   * @throws RefusedException with INVALID_SIGNATURE or MALFORMED
   */
  public static Version verify(SignedVersion signed, Roster roster) {
    Version version = Versions.parse(signed.getRecord());
    long signerCount =
        roster.getReplicas(Roster.NATIONAL_GROUP).stream()
            .flatMap(
                replica ->
                    signed.getSignaturesList().stream()
                        .filter(signature -> signature.getReplicaId().equals(replica.id()))
                        .limit(1))
            .filter(signature -> isValid(signature, signed.getRecord(), roster))
            .count();
    require(
        signerCount >= getQuorumSize(roster),
        Reason.INVALID_SIGNATURE,
        "version %d has valid signatures of %d national replicas of roster %d; %d are required",
        version.getNumber(),
        signerCount,
        roster.getVersion(),
        getQuorumSize(roster));
    require(
        version.getFederation().equals(roster.getFederation()),
        Reason.INVALID_SIGNATURE,
        "version %d belongs to federation %s",
        version.getNumber(),
        Documents.quote(version.getFederation()));
    return version;
  }

  /**
   * Returns whether a majority of a former national group signed {@code signed}, with keys that
   * {@code roster} has not revoked, or {@code roster} itself lists the record as adoptable.
   *
   * @param minRosterVersion excludes the groups that this roster version had already replaced
   */
  public static boolean hasFormerMajority(
      SignedVersion signed, Roster roster, long minRosterVersion) {
    Map<String, Signed> signatures = new HashMap<>();
    for (ReplicaSignature signature : signed.getSignaturesList()) {
      signatures.putIfAbsent(signature.getReplicaId(), toSigned(signature, signed.getRecord()));
    }
    return Versions.parse(signed.getRecord()).getFederation().equals(roster.getFederation())
        && (FormerNationalGroups.hasMajority(roster, minRosterVersion, DOMAIN, signatures)
            || FormerNationalGroups.listAdoptableHashes(roster)
                .contains(Hashes.compute(signed.getRecord())));
  }

  private static Signed toSigned(ReplicaSignature signature, ByteString record) {
    return Signed.newBuilder().setBody(record).setSignature(signature.getSignature()).build();
  }

  /** Returns whether a national replica of {@code roster} made {@code signature}. */
  public static boolean isValid(ReplicaSignature signature, ByteString record, Roster roster) {
    Signed signed = toSigned(signature, record);
    return roster
        .findMember(signature.getReplicaId())
        .filter(member -> member.role() == Role.NATIONAL && member.verify(DOMAIN, signed))
        .isPresent();
  }

  public static int getQuorumSize(Roster roster) {
    return roster.getReplicas(Roster.NATIONAL_GROUP).size() / 2 + 1;
  }
}
