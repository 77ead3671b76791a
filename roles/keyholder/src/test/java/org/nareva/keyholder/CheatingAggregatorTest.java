package org.nareva.keyholder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.documents.testing.TestFederation.MODEL_HASH;
import static org.nareva.documents.testing.TestFederation.assertRefused;
import static org.nareva.documents.testing.TestFederation.createRandom;
import static org.nareva.documents.testing.TestFederation.getDocuments;
import static org.nareva.keyholder.TestRound.ROUND;
import static org.nareva.keyholder.TestRound.createDelivery;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.documents.ManifestApprovals;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.ShareSealing;
import org.nareva.documents.SiteHeader;
import org.nareva.documents.testing.TestFederation;
import org.nareva.documents.testing.TestFederation.Contribution;
import org.nareva.masking.Ring;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.Signed;

/**
 * The test plays the aggregators, and signs for holders 5 and 6 where it needs dishonest ones. The
 * floor is 12 of 18 sites, in two regions of 9.
 */
class CheatingAggregatorTest {
  private static TestFederation federation;

  private final TestRound round = new TestRound(federation);
  private final RoundSpec spec = round.spec;
  private final List<Contribution> sites = round.contributions;
  private final KeyHolderState holder = round.holders.getFirst();
  private final ByteString allSites = round.createManifest(sites);
  private final ByteString allButOneSite = round.createManifest(sites.subList(1, 18));

  @BeforeAll
  static void provision(@TempDir Path directory) {
    federation = new TestFederation(directory, 100, 8, List.of(9, 9));
  }

  @Test
  void noSplitOfTheHoldersUnmasksTwoManifestsThatDifferByOneSite() {
    for (int split = 0; split <= 5; split++) {
      assertThat(countUnmaskedManifests(split, 5)).as("split %d", split).isEqualTo(1);
    }
  }

  /** The limit of the trust model, and proof that the test above can detect a break. */
  @Test
  void threeDishonestHoldersUnmaskBothManifests() {
    assertThat(countUnmaskedManifests(2, 4)).isEqualTo(2);
  }

  @Test
  void holderApprovesAndUnmasksNoSecondManifest() {
    round.deliverAllShares();
    holder.approve(allSites);
    Approvals otherApprovals = round.collectApprovals(allButOneSite, 1, 7).build();

    assertRefused(Reason.CONFLICTING_MANIFEST, () -> holder.approve(allButOneSite));
    for (ByteString manifest : List.of(allSites, allButOneSite)) {
      assertRefused(
          Reason.CONFLICTING_MANIFEST,
          () -> holder.unmask(Hashes.compute(manifest), otherApprovals));
    }
  }

  @Test
  void repeatedOrForgedApprovalsDoNotReachTheThreshold() {
    round.deliverAllShares();
    ByteString hash = Hashes.compute(allSites);
    Approvals four = round.collectApprovals(allSites, 0, 4).build();
    Signed repeated = four.getApprovals(0);
    Signed byAggregator = ManifestApprovals.sign(federation.getIdentity("national-0"), hash);
    Signed forged =
        ManifestApprovals.sign(federation.getHolder(4), hash).toBuilder()
            .setSignature(byAggregator.getSignature())
            .build();

    assertRefused(Reason.TOO_FEW_APPROVALS, () -> holder.unmask(hash, append(four, repeated)));
    assertRefused(Reason.TOO_FEW_APPROVALS, () -> holder.unmask(hash, append(four, byAggregator)));
    assertRefused(Reason.INVALID_SIGNATURE, () -> holder.unmask(hash, append(four, forged)));
    assertThat(holder.getStatus().getUnmasked()).isFalse();
  }

  @Test
  void approvalOfHolderOutsideTheSpecDoesNotCount() {
    RoundSpec fiveKeySpec =
        federation.createSpec(ROUND, MODEL_HASH, round.getRoundKeys(ROUND).subList(0, 5));
    Approvals approvals = signApprovals(Approvals.newBuilder(), allSites, 1);

    assertRefused(
        Reason.TOO_FEW_APPROVALS,
        () -> ManifestApprovals.verify(approvals, Hashes.compute(allSites), fiveKeySpec));
  }

  @Test
  void refusesListUnderTheFloor() {
    assertNotApproved(Reason.BELOW_FLOOR, round.createManifest(sites.subList(0, 9)));
  }

  @Test
  void refusesRegionOfSeven() {
    assertNotApproved(Reason.REGION_TOO_SMALL, round.createManifest(sites.subList(2, 18)));
  }

  @Test
  void refusesRepeatedSiteOrRegion() throws Exception {
    Manifest oneRegion = Manifest.parseFrom(round.createManifest(sites.subList(0, 9)));

    assertNotApproved(Reason.DUPLICATE_SITE, replaceFirstHeader(sites.get(1).document()));
    assertNotApproved(
        Reason.DUPLICATE_SITE,
        oneRegion.toBuilder().addRegions(oneRegion.getRegions(0)).build().toByteString());
  }

  @Test
  void refusesSiteThatTwoRegionsList() throws Exception {
    Manifest.Builder manifest = Manifest.parseFrom(allSites).toBuilder();
    manifest.getRegionsBuilder(1).setHeaders(0, manifest.getRegions(0).getHeaders(0));

    assertNotApproved(Reason.DUPLICATE_SITE, manifest.build().toByteString());
  }

  @Test
  void refusesInventedSite() {
    Header invented = sites.getFirst().getHeader().toBuilder().setSiteId("region-0-site-9").build();

    assertNotApproved(Reason.INVALID_HEADER, replaceFirstHeader(signAsAggregator(invented)));
  }

  @Test
  void refusesReplayFromAnEarlierRound() {
    RoundSpec earlier = federation.createSpec(1, MODEL_HASH, federation.createRoundKeys(1));
    List<Contribution> earlierSites = federation.createContributions(earlier);

    assertRefused(
        Reason.UNKNOWN_ROUND_KEY,
        () -> holder.deliverShares(createDelivery(earlier, 0, earlierSites)));
    assertRefused(
        Reason.INVALID_HEADER, () -> holder.deliverShares(createDelivery(spec, 0, earlierSites)));
    assertNotApproved(Reason.INVALID_HEADER, replaceFirstHeader(earlierSites.get(0).document()));
  }

  @Test
  void refusesDifferentSpecsForDifferentSites() {
    RoundSpec other =
        federation.createSpec(ROUND, Hashes.compute(MODEL_HASH), round.getRoundKeys(ROUND));
    List<Contribution> otherSites = federation.createContributions(other);

    assertNotApproved(Reason.INVALID_HEADER, replaceFirstHeader(otherSites.get(0).document()));
    assertNotApproved(
        Reason.INVALID_SPEC,
        TestFederation.createManifest(other.getBytes(), getDocuments(otherSites)));
    assertRefused(
        Reason.INVALID_SPEC, () -> holder.deliverShares(createDelivery(other, 0, otherSites)));
  }

  @Test
  void refusesSecondHeaderOfOneSite() {
    Contribution second = federation.createContribution(spec, "region-0-site-0", 1);

    assertNotApproved(Reason.MISSING_SHARES, replaceFirstHeader(second.document()));
    assertRefused(
        Reason.CONFLICTING_HEADER,
        () -> holder.deliverShares(createDelivery(spec, 0, List.of(second))));
  }

  @Test
  void refusesSpecWithTooLittleNoise() {
    ByteString weakened = spec.getMessage().toBuilder().setSigma(8).build().toByteString();
    ShareDelivery delivery = createDelivery(spec, 0, sites).toBuilder().setSpec(weakened).build();

    assertRefused(Reason.INVALID_SPEC, () -> holder.deliverShares(delivery));
    assertNotApproved(
        Reason.INVALID_SPEC, TestFederation.createManifest(weakened, getDocuments(sites)));
  }

  /** With shares of zero for all other sites, the share sum would be one site's share. */
  @Test
  void refusesSharesOfZeroInPlaceOfOtherSitesShares() {
    ByteString publicKey = spec.getHolderKeys().getFirst().publicKey();
    ByteString zeroShare =
        ShareSealing.seal(
            spec, "region-0-site-0", publicKey, new int[Ring.DEGREE], createRandom("zero"));
    ShareDelivery substituted =
        createDelivery(spec, 0, sites).toBuilder().setSealedShares(0, zeroShare).build();
    Header matchingHeader =
        sites.getFirst().getHeader().toBuilder()
            .setShareHashes(0, Hashes.compute(zeroShare))
            .build();
    // It reuses the signature of a header that the holder may already have verified.
    Signed forged =
        sites.getFirst().document().toBuilder().setBody(matchingHeader.toByteString()).build();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertRefused(Reason.INVALID_SHARES, () -> holder.deliverShares(substituted));
      assertRefused(
          Reason.INVALID_SIGNATURE,
          () -> holder.deliverShares(substituted.toBuilder().setHeaders(0, forged).build()));
      assertNotApproved(Reason.INVALID_SIGNATURE, replaceFirstHeader(forged));
    }
  }

  @Test
  void restartedHolderCannotApproveAgain() {
    round.deliverAllShares();
    holder.approve(allSites);
    KeyHolderState restarted = round.startHolder(0);

    assertRefused(Reason.UNKNOWN_ROUND_KEY, () -> restarted.approve(allButOneSite));
    Signed newKey = restarted.getRoundKey(ROUND);
    assertRefused(
        Reason.UNKNOWN_ROUND_KEY, () -> restarted.deliverShares(createDelivery(spec, 0, sites)));
    assertRefused(Reason.UNKNOWN_ROUND_KEY, () -> restarted.approve(allButOneSite));

    ByteString specWithNewKey =
        spec.getMessage().toBuilder().setRoundKeys(0, newKey).build().toByteString();
    assertRefused(
        Reason.INVALID_HEADER,
        () ->
            restarted.approve(TestFederation.createManifest(specWithNewKey, getDocuments(sites))));
  }

  @Test
  void shareThatMissedTheListCannotBeOpenedAfterApproval() {
    holder.deliverShares(createDelivery(spec, 0, sites.subList(1, 18)));
    holder.approve(allButOneSite);

    assertRefused(
        Reason.ROUND_CLOSED,
        () -> holder.deliverShares(createDelivery(spec, 0, sites.subList(0, 1))));
  }

  /**
   * Shows one manifest to the honest holders below {@code split} and the other to the rest. The
   * dishonest holders approve both and supply their own share sums.
   */
  private static int countUnmaskedManifests(int split, int honestCount) {
    TestRound attempt = new TestRound(federation);
    attempt.deliverAllShares();
    ByteString first = attempt.createManifest(attempt.contributions);
    ByteString second = attempt.createManifest(attempt.contributions.subList(1, 18));
    Approvals firstApprovals =
        signApprovals(attempt.collectApprovals(first, 0, split), first, honestCount);
    Approvals secondApprovals =
        signApprovals(attempt.collectApprovals(second, split, honestCount), second, honestCount);

    List<KeyHolderState> honest = attempt.holders.subList(0, honestCount);
    int requiredCount = 5 - (7 - honestCount);
    return (countShareSums(honest, first, firstApprovals) >= requiredCount ? 1 : 0)
        + (countShareSums(honest, second, secondApprovals) >= requiredCount ? 1 : 0);
  }

  private static int countShareSums(
      List<KeyHolderState> holders, ByteString manifest, Approvals approvals) {
    int count = 0;
    for (KeyHolderState state : holders) {
      try {
        state.unmask(Hashes.compute(manifest), approvals);
        count++;
      } catch (RefusedException e) {
        assertThat(e.getReason()).isIn(Reason.CONFLICTING_MANIFEST, Reason.TOO_FEW_APPROVALS);
      }
    }
    return count;
  }

  /** Adds the approvals of the holders from {@code firstIndex} on, bypassing their state. */
  private static Approvals signApprovals(
      Approvals.Builder approvals, ByteString manifest, int firstIndex) {
    for (int index = firstIndex; index < 7; index++) {
      approvals.addApprovals(
          ManifestApprovals.sign(federation.getHolder(index), Hashes.compute(manifest)));
    }
    return approvals.build();
  }

  private void assertNotApproved(Reason expected, ByteString manifest) {
    holder.deliverShares(createDelivery(spec, 0, sites));
    assertRefused(expected, () -> holder.approve(manifest));
    assertThat(holder.getStatus().getApproved()).isFalse();
  }

  private ByteString replaceFirstHeader(Signed replacement) {
    List<Signed> documents = new ArrayList<>(getDocuments(sites));
    documents.set(0, replacement);
    return TestFederation.createManifest(spec.getBytes(), documents);
  }

  private static Signed signAsAggregator(Header header) {
    return SiteHeader.sign(federation.getIdentity("national-0"), header);
  }

  private static Approvals append(Approvals approvals, Signed approval) {
    return approvals.toBuilder().addApprovals(approval).build();
  }
}
