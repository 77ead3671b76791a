package org.nareva.documents;

import static org.nareva.documents.Documents.require;

import com.google.protobuf.ByteString;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.OperatorApproval;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.VersionOrBuilder;

/**
 * An operator's signature on a supplied or republished version. It covers the predecessor's hash,
 * so it is valid at only one position in the chain and cannot be replayed.
 */
public final class OperatorApprovals {
  private static final String DOMAIN = "nareva.operator-approval.v2";

  private OperatorApprovals() {}

  public static Signed sign(Identity operator, VersionOrBuilder version) {
    return operator.sign(DOMAIN, createApproval(version));
  }

  /** Verifies that {@code version}'s operator is in {@code roster} and approved that version. */
  public static void verify(VersionOrBuilder version, Roster roster) {
    Member operator =
        Documents.getMember(
            roster, version.getOperatorId(), Role.OPERATOR, Reason.INVALID_SIGNATURE);
    Signed signed = version.getOperatorApproval();
    Documents.requireSignature(operator, DOMAIN, signed);
    require(
        Documents.parseBody(OperatorApproval.parser(), signed, "operator approval")
            .equals(createApproval(version)),
        Reason.INVALID_SIGNATURE,
        "the approval of %s is for another version",
        operator.id());
  }

  /**
   * Returns whether an approved_version, if any, is an earlier one and has an operator to sign it.
   */
  public static boolean hasValidApprovedVersion(Version version) {
    long approved = version.getApprovedVersion();
    return approved == 0
        || (version.getOrigin() == Version.Origin.REPUBLISHED
            && version.getFormatVersion() > 1
            && approved > 0
            && approved < version.getNumber());
  }

  /** Returns the hash of the record that {@code signed} must follow, without verifying it. */
  public static ByteString getPreviousHash(Signed signed) {
    return Documents.parseBody(OperatorApproval.parser(), signed, "operator approval")
        .getPreviousHash();
  }

  private static OperatorApproval createApproval(VersionOrBuilder version) {
    return OperatorApproval.newBuilder()
        .setFederation(version.getFederation())
        .setOperatorId(version.getOperatorId())
        .setRequestId(version.getRequestId())
        .setPreviousHash(version.getPreviousHash())
        .setOriginValue(version.getOriginValue())
        .setRepublishedVersion(version.getRepublishedVersion())
        .setApprovedVersion(version.getApprovedVersion())
        .setWeights(version.getWeights())
        .setTaskId(version.getTask().getId())
        .build();
  }
}
