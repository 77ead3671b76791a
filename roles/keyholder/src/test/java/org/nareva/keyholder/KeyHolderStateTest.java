package org.nareva.keyholder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.documents.testing.TestFederation.assertRefused;
import static org.nareva.documents.testing.TestFederation.getHeaders;
import static org.nareva.documents.testing.TestFederation.sumMasked;
import static org.nareva.documents.testing.TestFederation.sumReleases;
import static org.nareva.keyholder.TestRound.ROUND;
import static org.nareva.keyholder.TestRound.createDelivery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.documents.testing.TestFederation;
import org.nareva.documents.testing.TestFederation.Contribution;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.ShareSum;
import org.nareva.protocol.v1.Signed;

/** Rounds with an honest aggregator. The floor is 12 of 18 sites. */
class KeyHolderStateTest {
  private static TestFederation federation;

  private final TestRound round = new TestRound(federation);
  private final KeyHolderState holder = round.holders.getFirst();
  private final List<Contribution> listed = round.contributions.subList(1, 18);
  private final ByteString manifest = round.createManifest(listed);
  private final ByteString manifestHash = Hashes.compute(manifest);

  @BeforeAll
  static void provision(@TempDir Path directory) {
    federation = new TestFederation(directory, 3000, 8, List.of(9, 9));
  }

  @Test
  void fiveHoldersUnmaskExactlyTheListedSites() throws IOException {
    round.deliverAllShares();
    Approvals approvals = round.collectApprovals(manifest, 2, 7).build();
    Map<Integer, int[]> shareSums = new HashMap<>();
    for (int index = 2; index < 7; index++) {
      ShareSum sum = round.holders.get(index).unmask(manifestHash, approvals);
      shareSums.put(index + 1, sum.getValuesList().stream().mapToInt(Integer::intValue).toArray());
    }

    int[] total = sumMasked(round.spec, listed);
    var keySum =
        TestFederation.unmaskTotal(total.clone(), shareSums, round.spec, getHeaders(listed), total);

    assertThat(keySum).isPresent();
    assertThat(total).isEqualTo(sumReleases(listed));
  }

  @Test
  void newLeaderCanRepeatEveryCallAfterUnmasking() {
    round.deliverAllShares();
    round.deliverAllShares();
    Approvals approvals = round.collectApprovals(manifest, 0, 7).build();
    ShareSum sum = holder.unmask(manifestHash, approvals);

    assertThat(round.getRoundKeys(ROUND)).isEqualTo(round.spec.getMessage().getRoundKeysList());
    round.deliverAllShares();
    assertThat(round.collectApprovals(manifest, 0, 7).build()).isEqualTo(approvals);
    assertThat(holder.unmask(manifestHash, approvals)).isEqualTo(sum);
    assertThat(holder.getStatus().getUnmasked()).isTrue();
  }

  @Test
  void approvesOnceTheMissingSharesArrive() {
    holder.deliverShares(createDelivery(round.spec, 0, listed.subList(0, 8)));
    assertRefused(Reason.MISSING_SHARES, () -> holder.approve(manifest));
    assertThat(holder.getStatus().getApproved()).isFalse();

    holder.deliverShares(createDelivery(round.spec, 0, listed.subList(8, 17)));
    holder.approve(manifest);

    assertThat(holder.getStatus().getApproved()).isTrue();
  }

  @Test
  void namesSiteWhoseSignedShareCannotBeOpened() {
    // The site signs a copy of another site's share, which is bound to that site's id.
    ByteString copiedShare = listed.getFirst().shares().getSealedShares(0);
    Signed document =
        federation.signHeader(
            round.contributions.getFirst().getHeader().toBuilder()
                .setShareHashes(0, Hashes.compute(copiedShare))
                .build());
    ShareDelivery delivery =
        createDelivery(round.spec, 0, round.contributions).toBuilder()
            .setHeaders(0, document)
            .setSealedShares(0, copiedShare)
            .build();
    List<Signed> documents = delivery.getHeadersList();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(holder.deliverShares(delivery).getUnopenableSitesList())
          .containsExactly("region-0-site-0");
    }
    assertRefused(
        Reason.INVALID_SHARES,
        () -> holder.approve(TestFederation.createManifest(round.spec.getBytes(), documents)));
    holder.approve(manifest);
    assertThat(holder.getStatus().getApproved()).isTrue();
  }

  @Test
  void laterRoundErasesTheEarlierOne() {
    round.deliverAllShares();
    Approvals approvals = round.collectApprovals(manifest, 0, 7).build();

    holder.getRoundKey(ROUND + 1);

    assertRefused(Reason.ROUND_CLOSED, () -> holder.getRoundKey(ROUND));
    assertRefused(Reason.UNKNOWN_ROUND_KEY, () -> holder.approve(manifest));
    assertRefused(Reason.NOT_FOUND, () -> holder.unmask(manifestHash, approvals));
  }

  @Test
  void refusesMalformedRequests() {
    ShareDelivery delivery = createDelivery(round.spec, 0, listed);

    assertRefused(Reason.MALFORMED, () -> holder.getRoundKey(0));
    assertRefused(
        Reason.MALFORMED,
        () -> holder.deliverShares(delivery.toBuilder().clearSealedShares().build()));
    assertRefused(
        Reason.MALFORMED, () -> holder.deliverShares(createDelivery(round.spec, 0, List.of())));
    assertRefused(Reason.MALFORMED, () -> holder.approve(ByteString.copyFrom(new byte[1 << 20])));
  }
}
