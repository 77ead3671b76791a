package org.nareva.keyholder;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.testing.TestFederation;
import org.nareva.documents.testing.TestFederation.Contribution;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.Signed;

/** Seven key holders that have issued their keys, and every site's contribution to that spec. */
final class TestRound {
  static final long ROUND = 2;

  final List<KeyHolderState> holders = new ArrayList<>();
  final RoundSpec spec;
  final List<Contribution> contributions;

  private final TestFederation federation;
  private int startCount;

  TestRound(TestFederation federation) {
    this.federation = federation;
    IntStream.range(0, 7).forEach(index -> holders.add(startHolder(index)));
    spec = federation.createSpec(ROUND, TestFederation.MODEL_HASH, getRoundKeys(ROUND));
    contributions = federation.createContributions(spec);
  }

  KeyHolderState startHolder(int index) {
    return new KeyHolderState(
        federation.getHolder(index),
        federation.getRoster(),
        TestFederation.createRandom("start " + startCount++));
  }

  List<Signed> getRoundKeys(long round) {
    return holders.stream().map(holder -> holder.getRoundKey(round)).toList();
  }

  static ShareDelivery createDelivery(RoundSpec spec, int holderIndex, List<Contribution> sites) {
    return ShareDelivery.newBuilder()
        .setSpec(spec.getBytes())
        .addAllHeaders(TestFederation.getDocuments(sites))
        .addAllSealedShares(
            sites.stream().map(site -> site.shares().getSealedShares(holderIndex)).toList())
        .build();
  }

  void deliverAllShares() {
    for (int index = 0; index < holders.size(); index++) {
      holders.get(index).deliverShares(createDelivery(spec, index, contributions));
    }
  }

  ByteString createManifest(List<Contribution> sites) {
    return TestFederation.createManifest(spec.getBytes(), TestFederation.getDocuments(sites));
  }

  /** Collects the approvals of the holders with an index in {@code [start, end)}. */
  Approvals.Builder collectApprovals(ByteString manifest, int start, int end) {
    return Approvals.newBuilder()
        .addAllApprovals(
            holders.subList(start, end).stream().map(holder -> holder.approve(manifest)).toList());
  }
}
