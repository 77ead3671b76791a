package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.config.Member;
import org.nareva.keyholder.KeyHolderNode;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ShareDeliveryReply;

/** Key holders report unopenable shares, falsely or truly, while others are slow or down. */
class FaultyKeyHolderTest {
  private static final String SITE_ID = "region-0-site-0";
  private static final String OTHER_SITE_ID = "region-1-site-0";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"8, 0", "1, 1"})
  void falseReportsExcludeNobodyWhileTwoHonestHoldersAreSlow(int firstCount, int secondCount)
      throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 2);
        var _ = startHolder(federation, 0, _ -> reportSites(federation, firstCount));
        var _ = startHolder(federation, 1, _ -> reportSites(federation, secondCount));
        var _ = startHolder(federation, 2, FaultyKeyHolderTest::delayReply);
        var _ = startHolder(federation, 3, FaultyKeyHolderTest::delayReply)) {
      startOtherNodes(federation, 4);

      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
      assertThat(federation.awaitResult(2).getSiteCount()).isEqualTo(8);
    }
  }

  @Test
  void siteIsIncludedWhileFiveHoldersOpenItsSharesAndIsOtherwiseSuspended() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(9, 20), 1, 3);
        var site = new ScriptedSite(federation, SITE_ID)) {
      federation.startNodesAndStop(List.of("keyholder-0"), SITE_ID);
      federation.resumeTraining();

      site.deliver(corruptShares(site.joinRound(1), 0));
      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(29);

      site.deliver(corruptShares(site.joinRound(2), 0, 1));
      assertThat(federation.awaitResult(2).getSiteCount()).isEqualTo(20);

      assertThatThrownBy(() -> site.joinRound(3))
          .hasMessageContaining("SITE_SUSPENDED: " + SITE_ID + " is suspended through round 6");
      assertThat(federation.awaitResult(3).getSiteCount()).isEqualTo(28);
    }
  }

  @Test
  void sitesOfTwoRegionsThatTogetherDisableThreeHoldersCostOneRound() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(9, 9), 1, 2);
        var site = new ScriptedSite(federation, SITE_ID);
        var otherSite = new ScriptedSite(federation, OTHER_SITE_ID)) {
      startOtherNodes(federation, 0, SITE_ID, OTHER_SITE_ID);
      otherSite.awaitPhase(1, Phase.PHASE_OPEN);
      otherSite.checkIn();

      site.deliver(corruptShares(site.joinRound(1), 0, 1));
      otherSite.deliver(corruptShares(otherSite.joinRound(1), 2));
      assertThat(federation.awaitResult(1).getRefusal().getReason())
          .isEqualTo(Reason.TOO_FEW_KEY_HOLDERS);

      if (site.awaitPhase(2, Phase.PHASE_OPEN).toString().contains(SITE_ID)) {
        otherSite.deliver(corruptShares(otherSite.joinRound(2), 2));
      } else {
        site.deliver(corruptShares(site.joinRound(2), 0, 1));
      }
      assertThat(federation.awaitResult(2).getSiteCount()).isEqualTo(17);
    }
  }

  /** Starts training without the first {@code holderCount} key holders and {@code siteIds}. */
  private static void startOtherNodes(
      InProcessFederation federation, int holderCount, String... siteIds) throws Exception {
    Stream<String> holderIds =
        federation.roster.getKeyHolders().stream().limit(holderCount).map(Member::id);
    federation.startNodes(Stream.concat(holderIds, Arrays.stream(siteIds)).toArray(String[]::new));
    federation.resumeTraining();
  }

  private static ScriptedSite.Draft corruptShares(ScriptedSite.Draft draft, int... keyIndexes) {
    for (int index : keyIndexes) {
      draft.shares.set(index, ByteString.copyFrom(new byte[draft.shares.get(index).size()]));
    }
    return draft;
  }

  private static ShareDeliveryReply reportSites(InProcessFederation federation, int siteCount) {
    return ShareDeliveryReply.newBuilder()
        .addAllUnopenableSites(
            federation.roster.getSites().stream().limit(siteCount).map(Member::id).toList())
        .build();
  }

  private static ShareDeliveryReply delayReply(ShareDeliveryReply reply) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
    return reply;
  }

  private static KeyHolderNode startHolder(
      InProcessFederation federation, int index, UnaryOperator<ShareDeliveryReply> replyMapper)
      throws IOException {
    var interceptor = new ReplyInterceptor<>(ShareDeliveryReply.class, replyMapper);
    String holderId = federation.roster.getKeyHolders().get(index).id();
    return KeyHolderNode.start(
        federation.directory.loadNode(holderId), List.of(interceptor), _ -> {});
  }
}
