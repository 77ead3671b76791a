package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.documents.ShareSealing;
import org.nareva.masking.Keystream;
import org.nareva.masking.Ring;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.RoundView;

class FaultySiteTest {
  private static final String SITE_ID = "region-0-site-0";

  @TempDir Path directory;

  @Test
  void randomPayloadAndInconsistentSharesCauseRefusalsAndThenAPause() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(9), 1, 3);
        var site = startWithScriptedSite(federation)) {
      ScriptedSite.Draft randomPayload = site.joinRound(1);
      Random random = new Random(1);
      int modulus = randomPayload.spec.getMessage().getModulus();
      Arrays.setAll(randomPayload.values, _ -> random.nextInt(modulus));
      site.deliver(randomPayload);

      ScriptedSite.Draft inconsistent = site.joinRound(2);
      for (int holderIndex = 0; holderIndex < 3; holderIndex++) {
        replaceShareWithRandom(inconsistent, holderIndex);
      }
      site.deliver(inconsistent);

      ReplicaStatus status = federation.awaitRoundEnd(2);
      assertThat(status.getRecentRoundsList())
          .extracting(result -> result.getRefusal().getReason())
          .containsExactly(Reason.INTEGRITY_FAILURE, Reason.INTEGRITY_FAILURE);
      assertThat(status.getLatestVersion()).isZero();
      assertThat(status.getPaused()).isTrue();

      federation.resumeTraining();
      site.deliver(site.joinRound(3));
      assertThat(federation.awaitResult(3).getVersion()).isEqualTo(1);
    }
  }

  @Test
  void siteWithRandomPayloadsIsFoundAndBarredWhileTrainingContinues() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(12), 1, 60);
        var site = startWithScriptedSite(federation)) {
      // A round without this site does not wait for it, so the next view may skip a round.
      RoundView view = site.awaitPhase(1, Phase.PHASE_OPEN);
      while (!view.getBarredSitesList().contains(SITE_ID)) {
        if (!view.containsSuspendedSites(SITE_ID)) {
          ScriptedSite.Draft draft = site.joinRound(view.getRound());
          Random random = new Random(view.getRound());
          Arrays.setAll(draft.values, _ -> random.nextInt(draft.spec.getMessage().getModulus()));
          site.deliver(draft);
        }
        view = site.awaitPhase(view.getRound() + 1, Phase.PHASE_OPEN);
      }

      int round = (int) view.getRound();
      assertThat(federation.awaitResult(round).getSiteCount()).isEqualTo(11);
      assertThat(Consortium.runSuccessfully("status", federation.directory.path()))
          .contains("suspected of 1 suspended site: " + SITE_ID + ".");
    }
  }

  @Test
  void twoWrongSharesAreOutvotedByTheOtherFive() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1);
        var site = startWithScriptedSite(federation)) {
      ScriptedSite.Draft draft = site.joinRound(1);
      replaceShareWithRandom(draft, 0);
      replaceShareWithRandom(draft, 3);
      site.deliver(draft);
      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
    }
  }

  @Test
  void unopenableSharesExcludeTheRegionAndBarTheSiteUntilItIsReadmitted() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(9, 20), 1, 3);
        var site = startWithScriptedSite(federation)) {
      ScriptedSite.Draft draft = site.joinRound(1);
      Collections.rotate(draft.shares, 1);
      federation.control(ControlRequest.newBuilder().setSetPaused(true));
      site.deliver(draft);
      RoundResult first = federation.awaitResult(1);
      assertThat(first.getSiteCount()).isEqualTo(20);
      assertThat(first.getRefusedChildrenOrThrow("region-0").getDetail()).contains(SITE_ID);

      // Round 2 cannot end, and round 3 cannot open, before the stopped site returns.
      federation.stopNode("region-0-site-1");
      federation.resumeTraining();
      assertRefused(() -> site.joinRound(2), Reason.SITE_BARRED);
      federation.control(ControlRequest.newBuilder().setReadmitSite(SITE_ID));
      federation.startNode("region-0-site-1");
      assertThat(federation.awaitResult(2).getSiteCount()).isEqualTo(28);
      site.deliver(site.joinRound(3));
      assertThat(federation.awaitResult(3).getSiteCount()).isEqualTo(29);
    }
  }

  @Test
  void regionLeavesOutOnlyTheSiteWhoseOfferOrPayloadIsInvalid() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(9), 1, 5);
        var site = startWithScriptedSite(federation)) {
      ScriptedSite.Draft wrongFingerprint = site.joinRound(1);
      wrongFingerprint.headerEdit =
          header -> header.setFingerprint(0, header.getFingerprint(0) / 2 + 1);
      assertRefused(() -> site.deliver(wrongFingerprint), Reason.FINGERPRINT_MISMATCH);

      ScriptedSite.Draft underpaid = site.joinRound(2);
      underpaid.headerEdit = header -> header.setCost(header.getCost() - 1);
      assertRefused(() -> site.deliver(underpaid), Reason.INVALID_HEADER);

      ScriptedSite.Draft oversized = site.joinRound(3);
      oversized.headerEdit = header -> header.getPayloadBuilder().setSize(1L << 40);
      assertRefused(() -> site.deliver(oversized), Reason.INVALID_HEADER);

      ScriptedSite.Draft rolledBack = site.joinRound(4);
      rolledBack.headerEdit = header -> header.setTotalSpent(header.getCost());
      Offer stale = site.writeOffer(rolledBack);
      assertRefused(() -> site.region.deliver(stale, site.payloadFile), Reason.STALE_TOTAL);

      ScriptedSite.Draft valid = site.joinRound(5);
      assertRefused(() -> site.region.deliver(stale, site.payloadFile), Reason.ROUND_CLOSED);
      site.deliver(valid);

      assertThat(federation.awaitRoundEnd(5).getRecentRoundsList())
          .extracting(RoundResult::getSiteCount)
          .containsExactly(8, 8, 8, 8, 9);
    }
  }

  static ScriptedSite startWithScriptedSite(InProcessFederation federation) throws Exception {
    federation.startNodes(SITE_ID);
    federation.resumeTraining();
    return new ScriptedSite(federation, SITE_ID);
  }

  private static void replaceShareWithRandom(ScriptedSite.Draft draft, int holderIndex) {
    int[] share =
        new Random(holderIndex)
            .ints(Ring.DEGREE, 0, draft.spec.getMessage().getModulus())
            .toArray();
    ByteString publicKey = draft.spec.getHolderKeys().get(holderIndex).publicKey();
    draft.shares.set(
        holderIndex,
        ShareSealing.seal(draft.spec, SITE_ID, publicKey, share, Keystream.createSecret()));
  }

  private static void assertRefused(ThrowingCallable call, Reason reason) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(call)
        .extracting(RefusedException::getReason)
        .isEqualTo(reason);
  }
}
