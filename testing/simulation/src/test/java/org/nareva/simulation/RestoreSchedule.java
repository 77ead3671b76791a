package org.nareva.simulation;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.GroupTransitions;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.RecoveryPlanner;
import org.nareva.aggregator.state.RecoveryPlanner.Answer;
import org.nareva.aggregator.state.RecoveryQuorum;
import org.nareva.aggregator.state.RecoveryTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.state.WitnessPolicy;
import org.nareva.aggregator.state.WitnessPolicy.Acknowledgement;
import org.nareva.aggregator.state.WitnessQuorum;
import org.nareva.aggregator.state.WitnessTransitions;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Initialize;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.RestoreRecords;
import org.nareva.aggregator.v1.WitnessCommand;
import org.nareva.config.Roster;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.ChainPage;
import org.nareva.protocol.v1.ChainUpdate;
import org.nareva.protocol.v1.ChainUpdateReply;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;

/**
 * One seeded schedule of publications, backups and restores, on the real transitions and policies.
 * Each step of a recovery is a step of the schedule, so a further restore can interrupt it.
 */
final class RestoreSchedule {
  /** A planted bug, which must make a reader see a reused number or an older latest version. */
  enum Bug {
    SERVE_BEFORE_RECOVERY,
    SERVE_UNWITNESSED_VERSION,
    RECOVER_FROM_ONE_REGION,
    SKIP_WAIT_FOR_OTHER_REGIONS,
    SERVE_BEFORE_ADOPTED_RECORD_IS_WITNESSED,
    SELECT_CHAIN_WITHOUT_GENERATION,
    KEEP_OWN_RECORDS
  }

  private static final int STEP_COUNT = 3000;
  private static final int FAULT_FREE_STEP_COUNT = 1000;

  private record Message(
      Leadership sender, String regionId, long firstNumber, ChainUpdate update) {}

  /** What the national leader holds in memory, from a start of the whole group to the next. */
  private static final class Leadership {
    final Map<String, Answer> answers = new LinkedHashMap<>();
    final Set<String> claimedIds = new HashSet<>();
    final Set<String> intactIds = new HashSet<>();
    final Map<String, Long> retryNumbers = new HashMap<>();
    final Map<String, Acknowledgement> acknowledgements = new HashMap<>();
    long generation;
    boolean hasRestoredRecords;
    boolean confirmed;
  }

  final Map<String, Long> counters = new TreeMap<>();

  /** Whether a key holder reports a round. None does before round 1, or after all restarted. */
  boolean hasKeyHolderRound = true;

  private final SplittableRandom random;
  private final Roster roster;
  private final @Nullable Bug bug;
  private final Map<String, GroupState> regions = new HashMap<>();
  private final Set<String> unreachableIds = new HashSet<>();
  private final Set<String> restoredIds = new HashSet<>();
  private final Set<String> confirmedIds = new HashSet<>();

  private final Map<String, GroupState> regionBackups = new HashMap<>();
  private final List<GroupState> backups = new ArrayList<>(List.of(GroupTransitions.INITIAL_STATE));
  private final List<Message> messages = new ArrayList<>();
  private GroupState national = GroupTransitions.INITIAL_STATE;
  private Leadership leadership = new Leadership();
  private List<ByteString> servedChain = List.of();
  private boolean hasLostData;
  private Instant now = Instant.EPOCH;
  private @Nullable String violation;

  RestoreSchedule(long seed, Roster roster, @Nullable Bug bug) {
    random = new SplittableRandom(seed);
    this.roster = roster;
    this.bug = bug;
    roster.getRegionIds().forEach(id -> regions.put(id, GroupTransitions.INITIAL_STATE));
  }

  /** Returns the first violation. */
  Optional<String> runSchedule() {
    for (int step = 0; step < STEP_COUNT && violation == null; step++) {
      injectEvent(selectElement(roster.getRegionIds()));
      runStep(selectElement(roster.getRegionIds()));
    }
    unreachableIds.clear();
    for (int step = 0; step < FAULT_FREE_STEP_COUNT && violation == null; step++) {
      runStep(selectElement(roster.getRegionIds()));
    }
    require(
        servedChain.equals(national.getVersionsList())
            && regions.values().stream()
                .allMatch(region -> region.getWitness().getRecordsList().equals(servedChain)),
        "progress: the chain is not served, or not stored by every region");
    return Optional.ofNullable(violation);
  }

  private void injectEvent(String regionId) {
    switch (random.nextInt(150)) {
      case 0, 1, 2, 3, 4, 5, 6, 7, 8, 9 -> national = maySave() ? saveVersion(national) : national;
      // A backup's log can end in an entry that its group discards, and a restored group commits.
      case 10, 11 ->
          backups.add(maySave() && random.nextBoolean() ? saveVersion(national) : national);
      case 12, 13 -> {
        national = random.nextBoolean() ? backups.getLast() : selectElement(backups);
        leadership = new Leadership();
        hasLostData = true;
        incrementCounter(national.getVersionsCount() == 0 ? "empty start" : "restore");
      }
      case 14 -> leadership = new Leadership();
      case 15 -> restoreRegion(regionId, GroupTransitions.INITIAL_STATE);
      case 16, 17, 18, 19 -> unreachableIds.add(regionId);
      case 20, 21, 22, 23, 24, 25, 26, 27, 28, 29 -> unreachableIds.remove(regionId);
      case 30 -> regionBackups.put(regionId, getRegion(regionId));
      case 31 -> restoreRegion(regionId, regionBackups.getOrDefault(regionId, getRegion(regionId)));
      case 32 -> confirmedIds.remove(regionId); // A restart or an election.
      default -> {}
    }
  }

  /** Fewer regions than a write quorum are without their data at any time. */
  private void restoreRegion(String regionId, GroupState backup) {
    if (restoredIds.size() + 1 < WitnessQuorum.computeWriteSize(regions.size())) {
      restoredIds.add(regionId);
      confirmedIds.remove(regionId);
      regions.put(regionId, backup);
      messages.removeIf(message -> message.regionId().equals(regionId));
      incrementCounter(backup.hasWitness() ? "region restored" : "region wiped");
    }
  }

  private void runStep(String regionId) {
    now = now.plusSeconds(1);
    if (!messages.isEmpty()) {
      Message message = selectElement(messages);
      if (random.nextInt(10) > 0) {
        messages.remove(message);
      }
      deliverMessage(message);
    }
    if (!leadership.confirmed) {
      advanceRecovery(regionId);
    } else if (national.getVersionsCount() == 0) {
      national = saveVersion(national);
    } else if (random.nextInt(4) > 0) {
      sendUpdate(regionId);
    } else {
      WitnessPolicy.decideWitnessed(
              national, roster, leadership.acknowledgements, national.getVersionsCount())
          .ifPresent(this::commitNational);
    }
    readLatest();
  }

  private void readLatest() {
    int latest = (int) WitnessPolicy.findLatestServed(national).orElse(-1);
    if (bug == Bug.SERVE_UNWITNESSED_VERSION) {
      latest = national.getVersionsCount() - 1;
    } else if (bug == Bug.SERVE_BEFORE_ADOPTED_RECORD_IS_WITNESSED) {
      latest = (int) national.getRecovery().getWitnessed().getCount() - 1;
    }
    if (latest < 0 || !(leadership.confirmed || bug == Bug.SERVE_BEFORE_RECOVERY)) {
      return;
    }
    List<ByteString> chain = national.getVersionsList().subList(0, latest + 1);
    require(chain.size() >= servedChain.size(), "P5: the latest version is older");
    require(
        chain.subList(0, Math.min(chain.size(), servedChain.size())).equals(servedChain),
        "P5: a served number has another record");
    require(RecoveryTransitions.hasFiles(national, latest), "the latest version has no files");
    servedChain = chain;
  }

  private void sendUpdate(String regionId) {
    long number = leadership.retryNumbers.getOrDefault(regionId, national.getVersionsCount() - 1L);
    List<ByteString> page = RecordChains.getPage(national.getVersionsList(), number);
    ChainHead head =
        ChainHead.newBuilder()
            .setVersion(
                SignedVersion.newBuilder()
                    .setRecord(page.getLast())
                    .setRosterVersion(roster.getVersion()))
            .build();
    messages.add(
        new Message(
            leadership, regionId, number, WitnessPolicy.createUpdate(national, page, head)));
  }

  /** A message may arrive twice, and after its sender has been replaced. */
  private void deliverMessage(Message message) {
    String regionId = message.regionId();
    if (unreachableIds.contains(regionId)) {
      return;
    }
    ChainUpdate update = message.update();
    List<ByteString> before = getRegion(regionId).getWitness().getRecordsList();
    commitRegional(regionId, WitnessCommand.newBuilder().setStoreChain(update));
    if (!before.isEmpty()
        && !getRegion(regionId).getWitness().getRecordsList().contains(before.getLast())) {
      incrementCounter("region discarded an unserved record");
    }
    ChainUpdateReply reply = WitnessTransitions.createReply(getRegion(regionId), update);
    Leadership sender = message.sender();
    if (reply.getStored()) {
      if (update.getHead().getIsLatest()) {
        restoredIds.remove(regionId);
        confirmedIds.add(regionId);
      }
      long count = message.firstNumber() + update.getEarlierRecordsCount() + 1;
      sender.retryNumbers.remove(regionId);
      sender.acknowledgements.put(
          regionId, new Acknowledgement(update.getGeneration(), count, roster.getVersion()));
    } else {
      WitnessPolicy.findRetryNumber(national, message.firstNumber(), reply.getStatus())
          .ifPresent(number -> sender.retryNumbers.merge(regionId, number, Math::min));
    }
  }

  private void advanceRecovery(String regionId) {
    List<Answer> answers = List.copyOf(leadership.answers.values());
    boolean isReachable = !unreachableIds.contains(regionId);
    if (leadership.generation == 0) {
      if (mayStopWaiting(answers)) {
        // Without a regional loss, the claims must suffice with a stopped clock.
        Instant clock = leadership.intactIds.size() == answers.size() ? Instant.EPOCH : now;
        leadership.generation = RecoveryPlanner.computeGeneration(national, answers, clock);
        incrementCounter(answers.size() < regions.size() ? "region omitted" : "all answered");
      } else if (isReachable
          && leadership.answers.putIfAbsent(regionId, fetchAnswer(regionId)) == null
          && !restoredIds.contains(regionId)) {
        leadership.intactIds.add(regionId);
      }
    } else if (!WitnessQuorum.create(national, roster).isWriteQuorum(leadership.claimedIds)) {
      if (isReachable) {
        commitRegional(
            regionId, WitnessCommand.newBuilder().setClaimGeneration(leadership.generation));
        leadership.claimedIds.add(regionId);
      }
    } else if (!leadership.hasRestoredRecords) {
      leadership.hasRestoredRecords = true;
      RecoveryPlanner.selectChain(national, roster, answers).ifPresent(this::restoreRecords);
    } else {
      finishRecovery(answers);
    }
  }

  /** The wait for the other regions may end at any step at which the real rule allows it. */
  private boolean mayStopWaiting(List<Answer> answers) {
    if (bug == Bug.RECOVER_FROM_ONE_REGION) {
      return !answers.isEmpty();
    }
    if (bug == Bug.SKIP_WAIT_FOR_OTHER_REGIONS) {
      return RecoveryPlanner.hasQuorum(national, roster, answers, Set.of());
    }
    // Only a key holder's round distinguishes this state from the federation's first start.
    boolean isFalseFirstStart =
        !servedChain.isEmpty()
            && national.getVersionsCount() == 0
            && answers.stream().allMatch(answer -> answer.page().getRecordsCount() == 0);
    List<Long> holderRounds = hasKeyHolderRound && isFalseFirstStart ? List.of(1L) : List.of();
    return new RecoveryQuorum(national, roster, answers, hasLostData, holderRounds)
        .isComplete(Set.of(), Set.of());
  }

  private Answer fetchAnswer(String regionId) {
    int witnessedCount = (int) national.getRecovery().getWitnessed().getCount();
    ChainPage.Builder page =
        WitnessTransitions.createPage(getRegion(regionId), witnessedCount).toBuilder();
    if (!RecordChains.isContinuation(
        national.getVersionsList().subList(0, witnessedCount), page.getRecordsList())) {
      page.clearRecords();
    }
    page.setIsConfirmed(confirmedIds.contains(regionId));
    if (bug == Bug.SELECT_CHAIN_WITHOUT_GENERATION) {
      page.getStatusBuilder().setGeneration(Long.MAX_VALUE);
    }
    return new Answer(regionId, page.build());
  }

  private void restoreRecords(Answer source) {
    List<ByteString> records = source.page().getRecordsList();
    if (!WitnessPolicy.isWitnessed(national, national.getVersionsCount() - 1L)
        && !records.contains(national.getVersionsList().getLast())) {
      if (bug == Bug.KEEP_OWN_RECORDS) {
        return;
      }
      incrementCounter("national group discarded an unserved record");
    }
    commitRecovery(
        RecoveryCommand.newBuilder()
            .setRestoreRecords(RestoreRecords.newBuilder().addAllRecords(records)));
  }

  private void finishRecovery(List<Answer> answers) {
    for (long number : national.getRecovery().getMissingVersionsList()) {
      if (random.nextInt(10) > 0) {
        commitRecovery(RecoveryCommand.newBuilder().setRestoreFiles(number));
      }
    }
    commitRecovery(
        RecoveryCommand.newBuilder()
            .setFinish(
                RecoveryPlanner.planFinish(
                    national, roster, leadership.generation, answers, List.of())));
    leadership.confirmed = true;
    hasLostData = false;
    Set<Long> listedNumbers = new HashSet<>();
    for (ByteString record : national.getVersionsList()) {
      Version version = Rounds.parseVersion(record);
      listedNumbers.addAll(version.getLostVersionsList());
      require(
          version.getOrigin() != Version.Origin.RESTORED || Versions.skipsOnlyLostVersions(version),
          "a restored version skips a version that it does not list");
    }
    require(
        listedNumbers.containsAll(national.getRecovery().getMissingVersionsList()),
        "the chain does not list a lost version");
    incrementCounter(listedNumbers.isEmpty() ? "recovery without a gap" : "recovery with a gap");
  }

  private boolean maySave() {
    return leadership.confirmed && WitnessPolicy.mayExtendChain(national);
  }

  private GroupState saveVersion(GroupState state) {
    ByteString id = ByteString.copyFromUtf8(Long.toString(random.nextLong()));
    Version.Builder version =
        Version.newBuilder()
            .setFormatVersion(Versions.FORMAT_VERSION)
            .setNumber(state.getVersionsCount())
            .setRequestId(id)
            .setWeights(BlobRef.newBuilder().setHash(id));
    Command.Builder command = Commands.forRound(0);
    if (state.getVersionsCount() == 0) {
      command.setInitialize(Initialize.newBuilder().setVersion(version.build().toByteString()));
    } else {
      version
          .setOrigin(Version.Origin.SUPPLIED)
          .setPreviousHash(Hashes.compute(state.getVersionsList().getLast()));
      command.setPublishModel(version.build().toByteString());
    }
    return GroupTransitions.apply(Tier.NATIONAL, state, command.build());
  }

  private void commitRecovery(RecoveryCommand.Builder command) {
    commitNational(Commands.createRecovery(command));
  }

  private void commitNational(Command command) {
    national = GroupTransitions.apply(Tier.NATIONAL, national, command);
  }

  private void commitRegional(String regionId, WitnessCommand.Builder command) {
    regions.put(
        regionId,
        GroupTransitions.apply(
            Tier.REGIONAL, getRegion(regionId), Commands.createWitness(command)));
  }

  private GroupState getRegion(String regionId) {
    return regions.getOrDefault(regionId, GroupTransitions.INITIAL_STATE);
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private void incrementCounter(String name) {
    counters.merge(name, 1L, Long::sum);
  }

  private void require(boolean condition, String description) {
    if (!condition && violation == null) {
      violation = description;
    }
  }
}
