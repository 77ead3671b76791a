package org.nareva.aggregator.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.RosterUpdates;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.RecoveryPlanner;
import org.nareva.aggregator.state.RecoveryPlanner.Answer;
import org.nareva.aggregator.state.RecoveryQuorum;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.unmasking.KeyHolders;
import org.nareva.aggregator.v1.FinishRecovery;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.RestoreRecords;
import org.nareva.aggregator.v1.WitnessedPrefix;
import org.nareva.aggregator.versions.FileRepair;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.config.ConfigException;
import org.nareva.config.Roster;
import org.nareva.config.RosterRules;
import org.nareva.documents.Versions;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.ChainPage;
import org.nareva.protocol.v1.ChainPageRequest;
import org.nareva.protocol.v1.WitnessGrpc;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt of a national leader to recover what the regions know and its group does not. {@link
 * RecoveryPlanner} decides. Every step is safe to repeat, also by another leader.
 */
public final class NationalRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(NationalRecovery.class);

  /** How long the other regions may take after a quorum. They may have evidence of a loss. */
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration SITE_ROUND_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FILE_RETRY_DELAY = Duration.ofSeconds(1);
  private static final String WAIVER_ADVICE =
      "; start each that is down, check the disks and network of each that runs, or see 'nareva waive --help'";
  private static final String CLAIM_DETAIL =
      "waiting until half of the regions store its generation";

  @FunctionalInterface
  private interface FileCheck {
    /** Returns the nodes that may have a missing file, or none once the check is complete. */
    Set<String> checkFiles() throws IOException, InterruptedException;
  }

  private final LocalReplica replica;
  private final RegionClients regions;
  private final Witnesses witnesses;
  private final KeyHolders keyHolders;
  private final FileRepair files;
  private final InvalidVersions invalidVersions;
  private final Map<BlobRef, Roster> rostersByFile = new ConcurrentHashMap<>();
  private final List<Long> reportedRounds = new ArrayList<>();

  public NationalRecovery(
      LocalReplica replica,
      RegionClients regions,
      Witnesses witnesses,
      KeyHolders keyHolders,
      FileRepair files,
      InvalidVersions invalidVersions) {
    this.invalidVersions = invalidVersions;
    this.files = files;
    this.replica = replica;
    this.regions = regions;
    this.witnesses = witnesses;
    this.keyHolders = keyHolders;
  }

  public void recoverGroup(long term) throws IOException, InterruptedException {
    GroupState before = replica.readLinearizable();
    RecoveryQuorum quorum = collectAnswers(before);
    Collection<Answer> answers = quorum.answers();
    replica.confirmation.setDetail(CLAIM_DETAIL);
    awaitRosterCommit();
    long generation = RecoveryPlanner.computeGeneration(before, answers, Instant.now());
    witnesses.claimGeneration(generation, STRAGGLER_TIMEOUT);
    Optional<Answer> source = RecoveryPlanner.selectChain(before, replica.getRoster(), answers);
    if (source.isPresent()) {
      restoreRecords(source.get().page());
    }
    for (Answer answer : answers) {
      restoreSignatures(answer.page().getHead());
    }
    List<ByteString> recovered = replica.getState().getVersionsList();
    invalidVersions.discardRejected();
    replica.confirmation.setDetail("checking the files of every version");
    repeatFileCheck(files::checkVersions);
    // A region that causes a recovery of a running group must prove that with a signed record.
    boolean mayBeRestored = source.isPresent() || replica.confirmation.getConfirmedTerm() < term;
    FinishRecovery finish =
        RecoveryPlanner.planFinish(
            replica.getState(),
            replica.getRoster(),
            generation,
            mayBeRestored ? answers : List.of(),
            keyHolders.fetchRounds());
    if (quorum.findWaiverRisk().isPresent() && finish.getPauseCause().isEmpty()) {
      finish =
          finish.toBuilder()
              .setPauseCause("a waived region may store a later version or a pause")
              .build();
    }
    replica.commit(
        Commands.createRecovery(RecoveryCommand.newBuilder().setFinish(finish)),
        RecordChains.getFiles(finish.getRestoredVersion()).stream().map(Blobs::toId).toList());
    restorePendingRoster(answers);
    repeatFileCheck(files::checkRound);
    replica.dataLossMarker.deleteMarker();
    replica.confirmation.confirmTerm(term);
    // After a restart, a region may be the source of an unwitnessed record that the group has too.
    if (before.getRecovery().getInProgress()
        || !before.getVersionsList().equals(recovered)
        || finish.getUsedRound() > 0) {
      LOGGER.warn(
          "the national group was behind the regions: it had {} versions and now has {}, of which"
              + " {} have lost their files; the next round is {}",
          before.getVersionsCount(),
          replica.getState().getVersionsCount(),
          Rounds.parseVersion(finish.getRestoredVersion()).getLostVersionsCount(),
          Math.max(finish.getUsedRound(), before.getRound().getNumber()) + 1);
    }
  }

  private RecoveryQuorum collectAnswers(GroupState state) throws IOException, InterruptedException {
    try (var survey =
        new RegionSurvey<Answer>(replica, "ReadChain", id -> fetchAnswer(state, id))) {
      while (true) {
        if (!survey.waitUntil(_ -> checkQuorum(createQuorum(state, survey)), STRAGGLER_TIMEOUT)) {
          PendingRosters.adoptForAwaitedNodes(replica, survey.getUnansweredIds());
          // A region's new leader may have reached its peers since its answer.
          survey.refreshReplies(answer -> answer.page().getIsConfirmed());
          continue;
        }
        survey.waitUntil(
            _ ->
                !checkQuorum(createQuorum(state, survey))
                    || replica.confirmation.getWaivedIds().containsAll(survey.getUnansweredIds()),
            STRAGGLER_TIMEOUT);
        if (!survey.getUnansweredIds().isEmpty()) {
          reportedRounds.addAll(keyHolders.fetchRounds());
          reportedRounds.addAll(fetchSiteRounds(survey.getReplies().keySet()));
        }
        // A straggler may have sent a roster with other regions, or evidence of a loss.
        RecoveryQuorum quorum = createQuorum(state, survey);
        if (checkQuorum(quorum)) {
          if (!quorum.listUnansweredIds().isEmpty()) {
            LOGGER.warn(
                "recovering without {}; an operator waived {}",
                quorum.listUnansweredIds(),
                replica.confirmation.getWaivedIds());
          }
          return quorum;
        }
      }
    }
  }

  /** Sites may have connected since their region's answer. */
  private Collection<Long> fetchSiteRounds(Set<String> regionIds) throws InterruptedException {
    try (var survey =
        new RegionSurvey<Long>(
            replica,
            "ReadChain",
            id -> fetchPage(regions.getClient(id), Long.MAX_VALUE).getSiteRound())) {
      survey.waitUntil(replies -> replies.keySet().containsAll(regionIds), SITE_ROUND_TIMEOUT);
      return survey.getReplies().values();
    }
  }

  private RecoveryQuorum createQuorum(GroupState state, RegionSurvey<Answer> survey) {
    // An answer's roster is adopted before the answer is listed.
    List<Answer> answers = List.copyOf(survey.getReplies().values());
    return new RecoveryQuorum(
        state,
        replica.getRoster(),
        answers,
        replica.confirmation.mayHaveLostEntries(replica.dataLossMarker.isPresent()),
        reportedRounds);
  }

  /** Returns whether enough regions have answered, and updates the progress that operators see. */
  private boolean checkQuorum(RecoveryQuorum quorum) {
    TermConfirmation confirmation = replica.confirmation;
    boolean isComplete =
        quorum.isComplete(confirmation.getWaivedIds(), confirmation.getAcceptedLossIds());
    Optional<String> risk = quorum.findWaiverRisk();
    confirmation.setWaiverRisk(risk.orElse(""));
    if (quorum.listUnansweredIds().isEmpty()) {
      confirmation.setDetail(CLAIM_DETAIL);
      return isComplete;
    }
    confirmation.setDetail(
        "no answer from "
            + quorum.listUnansweredIds()
            + (isComplete
                ? ", which get at most " + STRAGGLER_TIMEOUT.toSeconds() + " s"
                : risk.map(", which may have the only copy of a served version, since "::concat)
                        .orElse(", and too few others")
                    + WAIVER_ADVICE));
    return isComplete;
  }

  private void repeatFileCheck(FileCheck check) throws IOException, InterruptedException {
    for (Set<String> ids = check.checkFiles(); !ids.isEmpty(); ids = check.checkFiles()) {
      String risk = new TreeSet<>(ids) + " may have the only copy of a missing file";
      replica.confirmation.setWaiverRisk(risk);
      replica.confirmation.setDetail(risk + WAIVER_ADVICE);
      PendingRosters.adoptForAwaitedNodes(replica, ids);
      Thread.sleep(FILE_RETRY_DELAY);
    }
  }

  /** Reads and verifies one region's chain, and adopts the roster under which it was signed. */
  private Answer fetchAnswer(GroupState state, String regionId)
      throws IOException, InterruptedException {
    GroupClient region = regions.getClient(regionId);
    WitnessedPrefix witnessed = state.getRecovery().getWitnessed();
    ChainPage page = fetchPage(region, witnessed.getCount());
    if (!RecoveryPlanner.isPlausible(state, page.getStatus(), Instant.now())) {
      throw new IOException("region " + regionId + " states an impossible round or generation");
    }
    ChainPage.Builder answer = page.toBuilder().clearRecords();
    answer.getControlsBuilder().clearSenderSignature();
    if (page.getStatus().getRecordCount() > 0) {
      Roster roster = ChainHeads.verifyHead(replica, page.getHead(), region);
      GenerationSignatures.verifyGeneration(
          page.getHead(), page.getStatus().getGeneration(), roster);
      if (GenerationSignatures.hasValidSignature(
          page.getControls(), page.getStatus().getGeneration(), roster)) {
        answer.setControls(page.getControls());
      }
      rostersByFile.put(page.getHead().getRoster(), roster);
      replica.config.recordPublishedRoster(roster);
      replica.config.adoptRoster(roster.toBytes(), roster.getHash(), DurableFiles::write);
      List<ByteString> records = fetchRecords(region, page, witnessed.getCount());
      if (RecordChains.isContinuation(
          state.getVersionsList().subList(0, (int) witnessed.getCount()), records)) {
        answer.addAllRecords(records);
      }
    } else {
      answer.clearHead();
    }
    if (page.hasPendingRoster()) {
      BlobRef file = page.getPendingRoster();
      rostersByFile.put(file, ChainHeads.fetchRoster(replica, file, region));
    }
    return new Answer(regionId, answer.build());
  }

  /** Returns the records from {@code firstNumber} to the head of {@code firstPage}. */
  private static List<ByteString> fetchRecords(
      GroupClient region, ChainPage firstPage, long firstNumber)
      throws IOException, InterruptedException {
    ByteString headRecord = firstPage.getHead().getVersion().getRecord();
    long expectedCount = Versions.parse(headRecord).getNumber() + 1 - firstNumber;
    if (expectedCount <= 0) {
      return List.of();
    }
    List<ByteString> page = firstPage.getRecordsList();
    List<ByteString> records = new ArrayList<>(page);
    while (records.size() < expectedCount && !page.isEmpty()) {
      page = fetchPage(region, firstNumber + records.size()).getRecordsList();
      records.addAll(page);
    }
    if (records.size() != expectedCount || !records.getLast().equals(headRecord)) {
      throw new IOException("a region's records do not end in its signed record");
    }
    return records;
  }

  private static ChainPage fetchPage(GroupClient region, long firstNumber)
      throws InterruptedException {
    ChainPageRequest request = ChainPageRequest.newBuilder().setFirstNumber(firstNumber).build();
    return region.callLeader(WitnessGrpc.getReadChainMethod(), request, Witnesses.CALL_TIMEOUT);
  }

  /** {@link RosterUpdates} commits the roster that this replica has adopted. */
  private void awaitRosterCommit() throws IOException, InterruptedException {
    replica.applied.viewChanged.raise();
    long version = replica.getRoster().getVersion();
    if (!replica.applied.stateChanged.waitUntil(
        () -> Rosters.getLast(replica.getState()).getVersion() >= version,
        Witnesses.CALL_TIMEOUT)) {
      throw new IOException("roster " + version + " is not committed yet");
    }
  }

  /** Publishes the highest roster again that was waiting for a round's end. */
  private void restorePendingRoster(Collection<Answer> answers)
      throws IOException, InterruptedException {
    GroupState state = replica.getState();
    Optional<Roster> pending =
        answers.stream()
            .filter(answer -> answer.page().hasPendingRoster())
            .map(
                answer ->
                    Objects.requireNonNull(rostersByFile.get(answer.page().getPendingRoster())))
            .filter(roster -> roster.getVersion() > Rosters.getLast(state).getVersion())
            .max(Comparator.comparingLong(Roster::getVersion));
    if (pending.isEmpty()) {
      return;
    }
    try {
      RosterRules.requireInstallable(
          RosterUpdates.readRoster(replica, Rosters.getLast(state)), pending.get());
    } catch (ConfigException e) {
      LOGGER.warn("ignoring a region's pending roster: {}", e.getMessage());
      return;
    }
    RosterUpdates.commitRoster(replica, state, pending.get());
  }

  /** Adopts {@code head} if it signs a record that the group has, but has not seen witnessed. */
  private void restoreSignatures(ChainHead head) throws IOException, InterruptedException {
    GroupState state = replica.getState();
    ByteString record = head.getVersion().getRecord();
    if (RecordChains.containsRecord(state.getVersionsList(), record)
        && StoredFiles.isDiscardable(state, Versions.parse(record).getNumber())
        && head.getVersion().getRosterVersion()
            >= state.getRecovery().getWitnessed().getRosterVersion()) {
      restoreRecords(ChainPage.newBuilder().setHead(head).addRecords(record).build());
    }
  }

  private void restoreRecords(ChainPage chain) throws IOException, InterruptedException {
    ChainHead head = chain.getHead();
    Roster roster = Objects.requireNonNull(rostersByFile.get(head.getRoster()));
    for (int index = 0; index < chain.getRecordsCount(); ) {
      List<ByteString> page = RecordChains.getPage(chain.getRecordsList(), index);
      BlobId rosterFile = replica.getPayloads().put(roster.toBytes()::writeTo);
      var restore = RestoreRecords.newBuilder().addAllRecords(page).setHead(head);
      replica.commit(
          Commands.createRecovery(RecoveryCommand.newBuilder().setRestoreRecords(restore)),
          List.of(rosterFile));
      index += page.size();
    }
  }
}
