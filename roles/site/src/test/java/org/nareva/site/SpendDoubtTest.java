package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.nareva.site.TestFederation.SITE_ID;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.config.EnrolmentRequest;
import org.nareva.config.FederationFile;
import org.nareva.config.Format1Renewal;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodeDirectory;
import org.nareva.config.NodePlan;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterDraft;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.UnrecordedRounds;
import org.nareva.site.ledger.HighWaterMark;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerSchema;
import org.nareva.site.ledger.SpendDoubt;
import org.nareva.site.ledger.SpendDoubt.Resolution;
import org.nareva.site.ledger.SpendReconciler;
import org.nareva.site.ledger.SqlConnection;
import org.nareva.storage.DurableFiles;

/** Each test starts with a stopped site that has delivered round 1. */
@Timeout(120)
class SpendDoubtTest {
  private SiteFixture site;
  private long cost;

  @BeforeEach
  void deliverFirstRound(@TempDir Path directory) throws Exception {
    site = new SiteFixture(directory, 3000, Duration.ofMinutes(5));
    site.startSite();
    site.completeRound(1);
    site.stopSite();
    site.publishView(1, Phase.PHASE_ENDED);
    cost = readTotal();
  }

  @AfterEach
  void stopSite() {
    site.close();
  }

  @ParameterizedTest
  @CsvSource({"CONFIRMED, 2", "ACCEPTED, 3"})
  void declinesAtNoCostUntilTheOperatorChooses(Resolution resolution, int costCount)
      throws Exception {
    site.region.setUnrecordedRounds(createSecondRound());
    site.startSite();
    assertDeclines(3);

    Ledger.resolveDoubt(site.dataDirectory, resolution);

    site.completeRound(4);
    assertThat(readTotal()).isEqualTo(costCount * cost);
    assertThat(Ledger.readContents(site.dataDirectory).doubts())
        .extracting(SpendDoubt::resolution)
        .containsExactly(resolution);
    assertThatThrownBy(() -> Ledger.resolveDoubt(site.dataDirectory, resolution))
        .hasMessageContaining("not in doubt");
  }

  @Test
  void interruptedRoundCostsAnIntactLedgerNothing() throws Exception {
    site.region.setUnrecordedRounds(createSecondRound().setIsInterrupted(true));
    site.startSite();

    site.completeRound(3);

    assertThat(readTotal()).isEqualTo(2 * cost);
  }

  @ParameterizedTest
  @CsvSource({"ledger.*", "'{ledger,spend}.*'", "spend.*"})
  void doubtOfALostLedgerSurvivesAdoptionAndRestart(String lostFiles) throws Exception {
    site.region.setUnrecordedRounds(createSecondRound().setIsInterrupted(true));
    deleteFiles(lostFiles);
    Ledger.open(site.dataDirectory, SITE_ID).close(); // A start that does not reach the region.
    site.startSite();
    site.awaitEvent(SiteEvent.SpendInDoubt.class);
    site.stopSite();

    site.startSite();

    assertDeclines(3);
  }

  @Test
  void format2LedgerKeepsItsAssumedSpendAndItsRemovalKeepsTheSignedTotal() throws Exception {
    LedgerEntry assumed =
        LedgerEntry.createAssumed(SITE_ID, cost, new SpendDoubt(2, 2, 2 * cost, "", null));
    Path data = site.dataDirectory;
    try (var database =
        new SqlConnection(data.resolve(Ledger.FILE_NAME), SqlConnection.Mode.READ_WRITE)) {
      LedgerSchema.insertEntry(database, assumed);
      database.executeUpdate("DROP TABLE doubts");
      database.executeUpdate("DROP TABLE terms");
      database.executeUpdate("PRAGMA user_version = 2");
    }
    HighWaterMark.writeEntry(data, assumed);
    Files.move(data.resolve(HighWaterMark.FILE_NAME), data.resolve("ledger.hwm"));
    try (Ledger migrated = Ledger.open(data, SITE_ID)) {
      assertThat(migrated.getState().totalSpent()).isEqualTo(2 * cost);
    }

    deleteFiles("ledger.*");
    site.region.clearHighestHeader();
    site.startSite();
    site.completeRound(3);

    assertThat(readTotal()).isEqualTo(2 * cost);
    assertThat(Ledger.readContents(data).computeAssumedSpend()).isZero();
  }

  @Test
  void acceptedSpendIsNotLimitedByThePresentCap() throws Exception {
    site.region.setUnrecordedRounds(createSecondRound().setLastRound(10));
    site.startSite();
    assertDeclines(11);

    Ledger.resolveDoubt(site.dataDirectory, Resolution.ACCEPTED);

    assertThat(readTotal()).isEqualTo(10 * cost);
  }

  @Test
  void doubtsALossThatIsFoundAfterItsRoundHasClosedAgain() throws Exception {
    site.publishView(2, Phase.PHASE_ENDED);
    site.startSite();
    site.region.awaitAcknowledgement();
    site.publishView(3, Phase.PHASE_OPEN);
    site.awaitEvent(SiteEvent.ModelDownloaded.class);

    site.region.setUnrecordedRounds(createSecondRound().setMayBeReused(true));
    site.region.publishView(
        site.federation.createView(3, Phase.PHASE_COLLECTING).toBuilder()
            .setLastLostRound(2)
            .build(),
        site.federation.model);

    assertThat(site.region.awaitDecline(3)).isEqualTo(Reason.SPEND_IN_DOUBT);
    assertThat(site.region.reports.getLast().getDeliveredRound()).isOne();
    assertThat(Ledger.readState(site.dataDirectory).getMaxTotal()).isGreaterThanOrEqualTo(2 * cost);
  }

  @Test
  void format3LedgerKeepsItsReleasesAndRecordsTheTermsOfNewOnes() throws Exception {
    try (var database =
        new SqlConnection(
            site.dataDirectory.resolve(Ledger.FILE_NAME), SqlConnection.Mode.READ_WRITE)) {
      database.executeUpdate("DROP TABLE terms");
      database.executeUpdate("PRAGMA user_version = 3");
    }
    LedgerEntry expected = site.readLedger().getFirst();

    site.startSite();
    site.completeRound(2);

    assertThat(site.readLedger()).hasSize(2).startsWith(expected);
    assertThat(Ledger.readContents(site.dataDirectory).termsByRound())
        .isEqualTo(Map.of(2L, TestFederation.TERMS));
  }

  @ParameterizedTest
  @CsvSource({Ledger.FILE_NAME, HighWaterMark.FILE_NAME})
  void federationWithTheSameNamesAndOtherKeysRefusesTheFile(
      String fileName, @TempDir Path directory) throws Exception {
    try (var other = new SiteFixture(directory, 3000, Duration.ofMinutes(5))) {
      Path file = Files.createDirectories(other.dataDirectory).resolve(fileName);
      Files.copy(site.dataDirectory.resolve(fileName), file);

      assertThatThrownBy(other::startSite)
          .hasMessageContaining(file + " belongs to another federation");
      assertThat(file).hasSameBinaryContentAs(site.dataDirectory.resolve(fileName));
    }
  }

  @Test
  void lostLedgerCountsAReleaseWhoseHeaderNoAggregatorReturns() throws Exception {
    var header = Optional.of(site.readLedger().getFirst().signedHeader());
    site.region.keyHolders = nonce -> site.federation.createHolderAnswers(nonce, header);
    deleteFiles("{ledger,spend}.*");
    site.region.clearHighestHeader();
    site.startSite();
    site.completeRound(2);

    assertThat(readTotal()).isEqualTo(2 * cost);
  }

  @ParameterizedTest
  @CsvSource({"omit", "repeat", "replay"})
  void lostLedgerPaysNothingIfTheAggregatorsHideAHoldersAnswer(String method) throws Exception {
    var header = Optional.of(site.readLedger().getFirst().signedHeader());
    Signed oldAnswer =
        site.federation
            .createHolderAnswers(ByteString.copyFromUtf8("old"), Optional.empty())
            .getFirst();
    site.region.keyHolders =
        nonce -> {
          List<Signed> answers =
              new ArrayList<>(site.federation.createHolderAnswers(nonce, header));
          switch (method) {
            case "omit" -> answers.removeFirst();
            case "repeat" -> answers.set(0, answers.getLast());
            default -> answers.set(0, oldAnswer);
          }
          return answers;
        };
    deleteFiles("{ledger,spend}.*");
    site.region.clearHighestHeader();
    site.startSite();

    site.publishView(2, Phase.PHASE_COLLECTING);

    assertThat(site.region.awaitDecline(2)).isEqualTo(Reason.TOO_FEW_KEY_HOLDERS);
    assertThat(site.readLedger()).isEmpty();
  }

  @Test
  void headerThatOneHolderInventsIsIgnored() throws Exception {
    var forged =
        Optional.of(
            SiteHeader.sign(
                site.federation.nodes.loadNode("keyholder-0").getIdentity(),
                site.readLedger().getFirst().getHeader().toBuilder()
                    .setTotalSpent(99 * cost)
                    .build()));
    site.region.keyHolders = nonce -> site.federation.createHolderAnswers(nonce, forged);
    site.startSite();
    site.completeRound(2);

    assertThat(readTotal()).isEqualTo(2 * cost);
  }

  @Test
  void headerUnderARenewedKeyWaitsForItsRosterWithoutADoubt() throws Exception {
    NodeConfig config = site.federation.site;
    Roster renewed = signRenewal();
    site.region.setHighestHeader(signSecondRelease(renewed.findMember(SITE_ID).orElseThrow()));
    site.startSite();
    site.publishView(3, Phase.PHASE_COLLECTING);
    site.awaitEvent(SiteEvent.Declined.class);
    assertThat(Ledger.readContents(site.dataDirectory).doubts()).isEmpty();
    assertThat(readTotal()).isEqualTo(cost);

    config.getRosters().activateCommitted(renewed.toBytes(), DurableFiles::write);
    site.publishView(3, Phase.PHASE_ENDED);
    site.awaitEvent(SiteEvent.TotalAdopted.class);

    assertThat(readTotal()).isEqualTo(2 * cost);
    assertThat(Ledger.readContents(site.dataDirectory).doubts()).isEmpty();
  }

  @Test
  void siteThatWasRemovedWaitsForTheRosterOfItsRenewalWithoutADoubt(@TempDir Path directory)
      throws Exception {
    NodeConfig config = site.federation.site;
    RootKey root = RootKey.load(site.federation.nodes.getRootKeyFile());
    NodeDirectory node = NodeDirectory.open(config.getFile());
    // A roster must keep 8 sites in the region.
    NodePlan ninthSite =
        FederationFile.createLocal(config.getRoster().getSettings(), List.of(9), 3, 3)
            .nodes()
            .stream()
            .filter(plan -> config.getRoster().findMember(plan.id()).isEmpty())
            .findAny()
            .orElseThrow();
    Path request =
        NodeDirectory.create(directory.resolve("site"), null, ninthSite, root.getPublicKey());
    var removal = new RosterDraft(root, site.federation.nodes.getRosterFile());
    removal.addMember(EnrolmentRequest.read(request));
    removal.setOrganization(ninthSite.id(), "ninth");
    removal.setOrganization(SITE_ID, "first");
    removal.removeMember(SITE_ID);
    removal.signRoster(directory.resolve("roster-2"));
    var enrolment = new RosterDraft(root, directory.resolve("roster-2"));
    enrolment.addMember(EnrolmentRequest.read(node.renewKeys()));
    Roster outdated = enrolment.signRoster(directory.resolve("roster-3"));
    config.getRosters().activateCommitted(outdated.toBytes(), DurableFiles::write);
    assertThat(config.getRoster().wasSiteRemoved(SITE_ID)).isTrue();
    EnrolmentRequest renewal = EnrolmentRequest.read(node.renewKeys());
    site.region.setHighestHeader(signSecondRelease(renewal.member()));

    site.startSite();
    site.publishView(3, Phase.PHASE_COLLECTING);
    site.awaitEvent(SiteEvent.Declined.class);

    List<SpendDoubt> doubts = Ledger.readContents(site.dataDirectory).doubts();
    assertSoftly(softly -> softly.assertThat(doubts).isEmpty());
  }

  /** An operator can resolve a doubt, but no newer roster will list that key. */
  @Test
  void headerUnderAKeyThatFormat1ReplacedRaisesADoubt() throws Exception {
    NodeConfig config = site.federation.site;
    site.region.setHighestHeader(signSecondRelease(config.getSelf()));
    Path request = NodeDirectory.open(config.getFile()).renewKeys();
    Roster renewed =
        Format1Renewal.signRoster(
            RootKey.load(site.federation.nodes.getRootKeyFile()),
            config.getRoster(),
            EnrolmentRequest.read(request).member());
    assertThat(config.getRosters().activateCommitted(renewed.toBytes(), DurableFiles::write))
        .isTrue();
    deleteFiles("{ledger.db*,spend.hwm}");

    site.startSite();
    site.publishView(3, Phase.PHASE_COLLECTING);
    Reason reason = site.awaitEvent(SiteEvent.Declined.class).refusal().getReason();

    Files.delete(config.getFile().resolveSibling("signing.key"));
    site.publishView(4, Phase.PHASE_COLLECTING);
    assertThat(site.awaitEvent(SiteEvent.Declined.class).refusal().getReason())
        .isEqualTo(Reason.SPEND_IN_DOUBT);
    assertSoftly(softly -> softly.assertThat(reason).isEqualTo(Reason.SPEND_IN_DOUBT));
  }

  @Test
  void headerForgedWithAReplacedKeyIsNotAdopted() throws Exception {
    NodeConfig config = site.federation.site;
    Signed forged =
        SiteHeader.sign(
            config.getIdentity(),
            site.readLedger().getFirst().getHeader().toBuilder()
                .setRound(2)
                .setTotalSpent(TestFederation.PLANNED_ROUNDS * cost)
                .build());
    var reconciler = new SpendReconciler(SITE_ID, signRenewal(), cost);

    SpendReconciler.Result result =
        reconciler.reconcileLedger(
            Ledger.readState(site.dataDirectory),
            /* hasLostEntries= */ false,
            SpendRecord.newBuilder().addHeaders(forged).build(),
            Instant.now().toString());

    assertSoftly(softly -> softly.assertThat(result.adoptedEntries()).isEmpty());
    assertThat(result.doubt().maxTotal()).isEqualTo(TestFederation.PLANNED_ROUNDS * cost);
  }

  private Signed signSecondRelease(Member signer) throws Exception {
    return SiteHeader.sign(
        site.federation.site.findIdentity(signer).orElseThrow(),
        site.readLedger().getFirst().getHeader().toBuilder()
            .setRound(2)
            .setTotalSpent(2 * cost)
            .build());
  }

  private Roster signRenewal() throws IOException {
    Path request = NodeDirectory.open(site.federation.site.getFile()).renewKeys();
    Path rosterFile = site.federation.nodes.getRosterFile();
    var draft = new RosterDraft(RootKey.load(site.federation.nodes.getRootKeyFile()), rosterFile);
    draft.replaceMember(EnrolmentRequest.read(request));
    return draft.signRoster(rosterFile.resolveSibling("roster-2"));
  }

  private UnrecordedRounds.Builder createSecondRound() {
    return UnrecordedRounds.newBuilder().setFirstRound(2).setLastRound(2).setMaxCost(cost);
  }

  private void assertDeclines(long round) throws Exception {
    site.publishView(round, Phase.PHASE_COLLECTING);
    assertThat(site.awaitEvent(SiteEvent.Declined.class).refusal().getReason())
        .isEqualTo(Reason.SPEND_IN_DOUBT);
    assertThat(readTotal()).isEqualTo(cost);
  }

  private void deleteFiles(String glob) throws IOException {
    try (var files = Files.newDirectoryStream(site.dataDirectory, glob)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  private long readTotal() throws IOException {
    return Ledger.readState(site.dataDirectory).totalSpent();
  }
}
