package org.nareva.aggregator.checkpoint;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import org.nareva.documents.Certificates;
import org.nareva.documents.HolderReports;
import org.nareva.protocol.v1.Certificate;
import org.nareva.protocol.v1.HolderReply;
import org.nareva.protocol.v1.Signed;

/**
 * An epoch that 5 key holders granted to one claim. They accept nothing from an earlier one.
 *
 * @param certificate the highest among the grants, or the default instance. Its chain contains
 *     every version that was served before the claim, unless {@link #followsSeeding}.
 * @param claim the serialized claim, which names the join nonces of the holders {@code emptyIds}
 */
public record Epoch(
    long number,
    List<HolderReply> grants,
    Certificate certificate,
    ByteString claim,
    List<String> emptyIds) {
  /** Returns whether no certificate has followed a seeding, so that a region may know more. */
  public boolean followsSeeding() {
    return Certificates.getCheckpoint(certificate).getEpoch()
        <= HolderReports.getSeedEpoch(Lists.transform(grants, HolderReports::getReport));
  }

  /** Returns each granting holder's value of a section that the claim requested. */
  public List<ByteString> getSections(String name) {
    return grants.stream()
        .map(grant -> grant.getSectionsOrDefault(name, ByteString.EMPTY))
        .toList();
  }

  /** Returns the highest round for which a spec may exist. */
  public long getKeyRound() {
    return HolderReports.getKeyRound(Lists.transform(grants, HolderReports::getReport));
  }

  List<Signed> getReports() {
    return Lists.transform(grants, HolderReply::getReport);
  }
}
