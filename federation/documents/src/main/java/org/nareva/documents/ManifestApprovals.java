package org.nareva.documents;

import static org.nareva.documents.Documents.require;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.Approval;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

/** Key holders' signatures on a manifest. The manifest's hash covers its spec and round keys. */
public final class ManifestApprovals {
  private static final String DOMAIN = "nareva.approval.v1";

  private ManifestApprovals() {}

  public static Signed sign(Identity holder, ByteString manifestHash) {
    return holder.sign(
        DOMAIN,
        Approval.newBuilder().setHolderId(holder.getId()).setManifestHash(manifestHash).build());
  }

  /** Verifies that a key holder of the roster approved this manifest. */
  public static Approval verifyOne(Signed signed, ByteString manifestHash, Roster roster) {
    Approval approval = Documents.parseBody(Approval.parser(), signed, "approval");
    Member holder =
        Documents.getMember(
            roster, approval.getHolderId(), Role.KEY_HOLDER, Reason.INVALID_SIGNATURE);
    checkApproval(signed, approval, holder, manifestHash);
    return approval;
  }

  /**
   * Verifies that 5 distinct holders of the spec approved this manifest. An approval in the name of
   * any other holder is not counted; an invalid one in the name of a spec's holder is refused.
   */
  public static void verify(Approvals approvals, ByteString manifestHash, RoundSpec spec) {
    require(
        approvals.getApprovalsCount() <= Roster.KEY_HOLDER_COUNT,
        Reason.MALFORMED,
        "there are %d approvals; the limit is %d",
        approvals.getApprovalsCount(),
        Roster.KEY_HOLDER_COUNT);
    Set<String> holderIds = new HashSet<>();
    for (Signed signed : approvals.getApprovalsList()) {
      Approval approval = Documents.parseBody(Approval.parser(), signed, "approval");
      for (HolderKey key : spec.getHolderKeys()) {
        if (key.holder().id().equals(approval.getHolderId())) {
          checkApproval(signed, approval, key.holder(), manifestHash);
          holderIds.add(approval.getHolderId());
        }
      }
    }
    require(
        holderIds.size() >= Roster.KEY_THRESHOLD,
        Reason.TOO_FEW_APPROVALS,
        "%d distinct holders of the spec approved the manifest; %d are required",
        holderIds.size(),
        Roster.KEY_THRESHOLD);
  }

  private static void checkApproval(
      Signed signed, Approval approval, Member holder, ByteString manifestHash) {
    Documents.requireSignature(holder, DOMAIN, signed);
    require(
        approval.getManifestHash().equals(manifestHash),
        Reason.CONFLICTING_MANIFEST,
        "the approval of %s is for another manifest",
        holder.id());
  }
}
