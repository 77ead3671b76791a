package org.nareva.documents;

import com.google.protobuf.ByteString;
import org.nareva.protocol.v1.BlobPage;
import org.nareva.protocol.v1.CertificateRequest;
import org.nareva.protocol.v1.ClaimRequest;
import org.nareva.protocol.v1.HolderReply;
import org.nareva.protocol.v1.JoinRequest;
import org.nareva.protocol.v1.Proposal;
import org.nareva.protocol.v1.SectionRequest;
import org.nareva.protocol.v1.Vote;

/**
 * The calls of the service {@code Checkpoints} that a national replica makes at one key holder.
 * Each may throw {@link org.nareva.protocol.RefusedException}.
 */
public interface CheckpointHolder {
  HolderReply claimEpoch(ClaimRequest request);

  Vote joinHolders(JoinRequest request);

  Vote signCheckpoint(Proposal proposal);

  Vote storeCertificate(CertificateRequest request);

  Vote storeSection(SectionRequest request);

  long getCertifiedCount();

  BlobPage readBlobs(ByteString hash);
}
