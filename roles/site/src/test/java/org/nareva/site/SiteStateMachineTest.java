package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.site.TestFederation.SITE_ID;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nareva.config.SitePolicy;
import org.nareva.documents.RoundKeys;
import org.nareva.documents.ShareSealing;
import org.nareva.documents.SiteHeader;
import org.nareva.documents.Versions;
import org.nareva.masking.Keystream;
import org.nareva.privacy.Budget;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerState;
import org.nareva.site.ledger.TrainingOutcome;

/** Shows a site that is ready to draw in round 5 what a dishonest region could show it. */
class SiteStateMachineTest {
  private static TestFederation federation;
  private static RoundView validView;

  private SitePolicy policy = federation.site.getPolicy();
  private LedgerState ledger = LedgerState.EMPTY;
  private RoundView view = validView;
  private RoundProgress progress = RoundProgress.start(5).withModel(validView.getModel());

  @BeforeAll
  static void createFederation(@TempDir Path directory) {
    federation = new TestFederation(directory, 3000, Duration.ofMinutes(5));
    validView = federation.createView(5, Phase.PHASE_COLLECTING);
  }

  @Test
  void drawsForValidSpecOnTopOfTotal() {
    ledger = createLedger(4, 1000);

    assertThat(decideAction())
        .isInstanceOfSatisfying(
            SiteAction.Draw.class,
            draw ->
                assertThat(draw.totalSpent())
                    .isEqualTo(1000 + draw.spec().getCalibration().getCost()));
  }

  @Test
  void downloadsOnlyTheTrainingModelOfASignedVersion() {
    progress = RoundProgress.start(5);
    BlobRef model = validView.getModel();
    BlobRef other = TestFederation.createBlobRef(ByteString.copyFromUtf8("other"));
    view =
        withBaseVersion(
            federation.signVersion(Version.newBuilder().setWeights(other).setTrainingCopy(model)));
    assertThat(decideAction())
        .isEqualTo(
            new SiteAction.Download(model, Versions.parse(view.getBaseVersion().getRecord())));

    view = withBaseVersion(federation.signVersion(Version.newBuilder().setWeights(other)));
    assertDeclined(Reason.INVALID_MODEL);
    view = withBaseVersion(validView.getBaseVersion().toBuilder().removeSignatures(0).build());
    assertDeclined(Reason.INVALID_SIGNATURE);
    view = validView.toBuilder().clearBaseVersion().build();
    assertDeclined(Reason.INVALID_SIGNATURE);
  }

  private static RoundView withBaseVersion(SignedVersion base) {
    return validView.toBuilder().setBaseVersion(base).build();
  }

  @Test
  void declinesRoundThatItsLedgerRecordsAsClosed() {
    ledger = ledger.withClosedRound(5);
    assertDeclined(Reason.POLICY_VIOLATION);
  }

  @Test
  void declinesTooLittleNoise() throws IOException {
    editSpec(spec -> spec.setSigma(spec.getSigma() - 1));
    assertDeclined(Reason.INVALID_SPEC);
  }

  @Test
  void declinesOtherModel() throws IOException {
    editSpec(spec -> spec.setModelHash(Hashes.compute(new byte[1])));
    assertDeclined(Reason.INVALID_SPEC);
  }

  @Test
  void declinesSpecOfOtherRound() {
    ByteString oldSpec = federation.createView(4, Phase.PHASE_COLLECTING).getSpec();
    view = view.toBuilder().setSpec(oldSpec).build();
    assertDeclined(Reason.INVALID_SPEC);
  }

  @Test
  void declinesRoundKeysOfOtherRound() throws IOException {
    editSpec(spec -> spec.clearRoundKeys().addAllRoundKeys(federation.createRoundKeys(4)));
    assertDeclined(Reason.INVALID_SPEC, Reason.INVALID_SIGNATURE);
  }

  @Test
  void declinesSubstitutedRoundKey() throws IOException {
    Signed substitute =
        RoundKeys.sign(
            federation.nodes.loadNode("national-0").getIdentity(),
            federation.roster,
            5,
            ShareSealing.generateKeyPair(Keystream.createSecret()).getPublicKey());
    editSpec(spec -> spec.setRoundKeys(0, substitute));
    assertDeclined(Reason.INVALID_SPEC, Reason.INVALID_SIGNATURE);
  }

  @Test
  void declinesCostAboveOwnAllowance() {
    policy = new SitePolicy(new Budget(8, 1e-6, TestFederation.PLANNED_ROUNDS + 1), 8);
    assertDeclined(Reason.POLICY_VIOLATION);
  }

  @Test
  void declinesFloorBelowOwnMinimum() {
    policy = new SitePolicy(policy.budget(), 9);
    assertDeclined(Reason.POLICY_VIOLATION);
  }

  @Test
  void declinesExactlyWhenAllowanceExceedsRemainingBudget() {
    long lastAffordableTotal = policy.budget().getCap() - policy.budget().getAllowance();
    ledger = createLedger(4, lastAffordableTotal);
    assertThat(decideAction()).isInstanceOf(SiteAction.Draw.class);

    ledger = createLedger(4, lastAffordableTotal + 1);
    assertDeclined(Reason.BUDGET_EXHAUSTED);
  }

  @Test
  void neverDrawsAtOrBelowRecordedRound() {
    ledger = createLedger(5, 1000);
    assertThat(decideAction()).isEqualTo(new SiteAction.Deliver(ledger.lastEntry()));

    ledger = createLedger(6, 1000);
    assertDeclined(Reason.POLICY_VIOLATION);
  }

  @Test
  void checksInExactlyWhileItCanPayForAnyValidSpec() {
    var machine = new SiteStateMachine(SITE_ID, federation.roster, policy);
    long lastAffordableTotal = policy.budget().getCap() - policy.budget().getAllowance();

    assertThat(machine.isWilling(createLedger(4, lastAffordableTotal), progress)).isTrue();
    assertThat(machine.isWilling(createLedger(4, lastAffordableTotal + 1), progress)).isFalse();
  }

  @Test
  void doesNotCheckInWithAnAllowanceBelowThatOfTheRoster() {
    policy = new SitePolicy(new Budget(8, 1e-6, TestFederation.PLANNED_ROUNDS + 1), 8);

    assertThat(new SiteStateMachine(SITE_ID, federation.roster, policy).isWilling(ledger, progress))
        .isFalse();
  }

  @Test
  void checkInStatesTheLowestAcceptedFloor() {
    var machine =
        new SiteStateMachine(SITE_ID, federation.roster, new SitePolicy(policy.budget(), 9));

    assertThat(machine.createCheckIn(ledger, progress).getSiteCountsByMinFloorMap())
        .containsOnlyKeys(9);
  }

  @Test
  void declinesWhenBarred() {
    view =
        view.toBuilder()
            .setChildRefusal(RefusedException.createRefusal(Reason.SITE_BARRED, ""))
            .build();
    assertDeclined(Reason.SITE_BARRED);
  }

  @ParameterizedTest
  @EnumSource(names = {"PHASE_DEADLINE_PASSED", "PHASE_SEALED", "PHASE_ENDED"})
  void finishesClosedRound(Phase phase) {
    view = view.toBuilder().setPhase(phase).build();
    assertThat(decideAction()).isInstanceOf(SiteAction.Finish.class);
  }

  @Test
  void adoptsOnlyOwnHigherHeader() {
    ledger = createLedger(3, 1000);
    setHighestHeader(createHeader(SITE_ID, 4, 2000));
    assertThat(decideAction()).isEqualTo(new SiteAction.Adopt(view.getHighestHeader()));

    setHighestHeader(createHeader(SITE_ID, 2, 500));
    assertThat(decideAction()).isInstanceOf(SiteAction.Draw.class);

    Signed foreign = createHeader("region-0-site-1", 4, 2000);
    setHighestHeader(foreign);
    assertDeclined(Reason.INVALID_HEADER);

    setHighestHeader(foreign.toBuilder().setBody(createHeader(SITE_ID, 4, 2000).getBody()).build());
    assertDeclined(Reason.INVALID_SIGNATURE);
  }

  /** A site that was removed and enrolled again has keys that did not sign its highest header. */
  @Test
  void ignoresUnverifiableHeaderThatLedgerCovers() {
    ledger = createLedger(3, 1000);
    Signed otherKey = createHeader("region-0-site-1", 3, 1000);
    setHighestHeader(
        otherKey.toBuilder().setBody(createHeader(SITE_ID, 3, 1000).getBody()).build());

    assertThat(decideAction()).isInstanceOf(SiteAction.Draw.class);
  }

  @Test
  void ledgerRefusesReleaseThatDoesNotContinueIt(@TempDir Path directory) throws IOException {
    try (Ledger stored = Ledger.open(directory, SITE_ID)) {
      stored.recordRelease(
          createHeader(SITE_ID, 2, 100), 200, TrainingOutcome.SUCCEEDED, TestFederation.TERMS);
      for (Signed invalid :
          new Signed[] {createHeader(SITE_ID, 2, 200), createHeader(SITE_ID, 3, 100)}) {
        assertThatThrownBy(
                () ->
                    stored.recordRelease(
                        invalid, 200, TrainingOutcome.SUCCEEDED, TestFederation.TERMS))
            .isInstanceOf(IllegalStateException.class);
      }
      Signed next = createHeader(SITE_ID, 3, 200);
      assertThatThrownBy(
              () ->
                  stored.recordRelease(next, 199, TrainingOutcome.SUCCEEDED, TestFederation.TERMS))
          .hasMessageContaining("cap 199");
      stored.recordRelease(next, 200, TrainingOutcome.SUCCEEDED, TestFederation.TERMS);

      assertThat(Ledger.readState(directory)).isEqualTo(stored.getState());
      assertThat(Ledger.readEntries(directory)).hasSize(2);
    }
  }

  @Test
  void ledgerRefusesOtherSiteAndOtherFormat(@TempDir Path parent) throws Exception {
    Path directory = Files.createDirectory(parent.resolve("data #1 100%"));
    Ledger.open(directory, SITE_ID).close();
    assertThatThrownBy(() -> Ledger.open(directory, "other")).hasMessageContaining(SITE_ID);

    try (var connection =
            DriverManager.getConnection("jdbc:sqlite:" + directory.resolve(Ledger.FILE_NAME));
        var statement = connection.createStatement()) {
      statement.execute("PRAGMA user_version = 5");
    }
    assertThatThrownBy(() -> Ledger.open(directory, SITE_ID))
        .hasMessageContaining("format version 5");
  }

  private SiteAction decideAction() {

    return new SiteStateMachine(SITE_ID, federation.roster, policy)
        .decideAction(ledger, view, progress);
  }

  private void assertDeclined(Reason... reasons) {
    assertThat(decideAction())
        .isInstanceOfSatisfying(
            SiteAction.Decline.class,
            decline -> assertThat(reasons).contains(decline.refusal().getReason()));
  }

  private void editSpec(UnaryOperator<Spec.Builder> edit) throws IOException {
    Spec spec = edit.apply(Spec.parseFrom(view.getSpec()).toBuilder()).build();
    view = view.toBuilder().setSpec(spec.toByteString()).build();
  }

  private void setHighestHeader(Signed header) {
    view = view.toBuilder().setHighestHeader(header).build();
  }

  private static LedgerState createLedger(long round, long totalSpent) {
    return LedgerState.EMPTY.withEntry(
        new LedgerEntry(
            LedgerEntry.Origin.DRAWN, createHeader(SITE_ID, round, totalSpent), "", null));
  }

  private static Signed createHeader(String siteId, long round, long totalSpent) {
    return SiteHeader.sign(
        federation.nodes.loadNode(siteId).getIdentity(),
        Header.newBuilder()
            .setFederation(federation.roster.getFederation())
            .setSiteId(siteId)
            .setRound(round)
            .setSpecHash(Hashes.compute(validView.getSpec()))
            .setPayload(validView.getModel())
            .setCost(100)
            .setTotalSpent(totalSpent)
            .build());
  }
}
