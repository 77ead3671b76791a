package org.nareva.simulation;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.nareva.aggregator.checkpoint.CheckpointClient;
import org.nareva.aggregator.checkpoint.Epoch;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.CheckpointPolicy;
import org.nareva.aggregator.state.CheckpointPolicy.PreparedVersion;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.GroupTransitions;
import org.nareva.aggregator.state.RecoveryPolicy;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.ServedVersions;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.FinishRecovery;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Initialize;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.RestoreRecords;
import org.nareva.aggregator.v1.ServedPrefix;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.documents.Certificates;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Certificate;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Controls;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;

/**
 * One seeded schedule of publications, backups and restores, on the real holders, client, policies
 * and transitions. Two national groups run at once, each from any backup, and neither learns of the
 * other. One holder is rolled back at any time, and others are emptied.
 */
final class RestoreSchedule {
  /** A planted bug, which must make a reader see a reused number, or an older version or pause. */
  enum Bug {
    SERVE_BEFORE_STORING,
    READ_WITHOUT_HOLDERS,
    IGNORE_CERTIFIED_CONTROLS,
    ROLL_BACK_EVERY_HOLDER,
    EMPTIED_HOLDER_VOTES_AT_ONCE
  }

  private static final int STEP_COUNT = 250;
  private static final int FAULT_FREE_STEP_COUNT = 30;

  /** A national majority, with what its leader holds in memory. */
  private final class Group {
    final CheckpointClient client = new CheckpointClient(holders, () -> roster, random);
    final long term = ++lastTerm;
    GroupState state;
    Epoch epoch;
    boolean isConfirmed;
    boolean isInStep;
    Certificate certificate;
    Checkpoint stored;
    Checkpoint unstored;
    long sequence;

    Group(GroupState state) {
      this.state = state;
    }

    void commit(Command.Builder command) {
      state = GroupTransitions.apply(Tier.NATIONAL, state, command.build());
    }

    void commitRecovery(RecoveryCommand.Builder command) {
      commit(Commands.createRecovery(command).toBuilder());
    }
  }

  final Map<String, Long> counters = new TreeMap<>();

  private final SplittableRandom random;
  private final Federation federation;
  private final Roster roster;
  private final Bug bug;
  private final SimulatedHolders holders;
  private final Group[] groups = new Group[2];
  private final List<GroupState> backups = new ArrayList<>(List.of(GroupTransitions.INITIAL_STATE));
  private final List<Map<Member, Map<String, ByteString>>> holderBackups = new ArrayList<>();
  private List<ByteString> servedChain = List.of();
  private Checkpoint lastStored = Checkpoint.getDefaultInstance();
  private long lastTerm;
  private String violation;

  RestoreSchedule(long seed, Federation federation, Bug bug) {
    random = new SplittableRandom(seed);
    this.federation = federation;
    this.bug = bug;
    roster = federation.roster;
    holders = new SimulatedHolders(federation, random);
  }

  /** Returns the first violation. */
  Optional<String> runSchedule() throws InterruptedException {
    Arrays.setAll(groups, _ -> new Group(GroupTransitions.INITIAL_STATE));
    holders.isLossy = false;
    groups[0].client.seedHolders(0);
    backUpHolders();
    holders.isLossy = true;
    holders.callListener = this::interleaveEvent;
    for (int step = 0; step < STEP_COUNT && violation == null; step++) {
      injectEvent();
      runStep(groups[random.nextInt(8) == 0 ? 1 : 0]);
    }
    holders.callListener = () -> {};
    holders.isLossy = false;
    holders.unreachableIds.clear();
    Group survivor = groups[random.nextInt(groups.length)];
    int servedCount = servedChain.size();
    for (int step = 0; step < FAULT_FREE_STEP_COUNT && violation == null; step++) {
      runStep(survivor);
    }
    require(servedChain.size() > servedCount, "progress: no further version is served");
    return Optional.ofNullable(violation);
  }

  private void interleaveEvent() {
    if (random.nextInt(60) == 0) {
      injectEvent();
      runStep(groups[random.nextInt(groups.length)]);
    }
  }

  private void injectEvent() {
    int index = random.nextInt(groups.length);
    Member holder = selectElement(roster.getKeyHolders());
    switch (random.nextInt(60)) {
      case 0, 1, 2 -> backups.add(groups[index].state);
      case 3, 4, 5 -> {
        groups[index] =
            new Group(random.nextBoolean() ? backups.getLast() : selectElement(backups));
        incrementCounter(
            Chains.countVersions(groups[index].state) == 0 ? "empty start" : "restore");
      }
      case 6 -> groups[index] = new Group(groups[index].state);
      case 7 -> Collections.reverse(Arrays.asList(groups));
      case 8, 9 -> holders.unreachableIds.add(holder.id());
      case 10, 11, 12 -> holders.unreachableIds.clear();
      case 13 -> backUpHolders();
      case 14 -> {
        Map<Member, Map<String, ByteString>> disks = selectElement(holderBackups);
        roster.getKeyHolders().stream()
            .limit(bug == Bug.ROLL_BACK_EVERY_HOLDER ? Roster.KEY_HOLDER_COUNT : 0)
            .forEach(each -> holders.startHolder(each, disks.get(each)));
        Member faulty = roster.getKeyHolders().getFirst();
        if (holders.countEmpty() == 0) {
          holders.startHolder(faulty, disks.get(faulty));
          incrementCounter("holder rolled back");
        }
      }
      case 15, 16, 17 -> {
        if (bug == Bug.EMPTIED_HOLDER_VOTES_AT_ONCE) {
          roster.getKeyHolders().stream()
              .filter(_ -> random.nextBoolean())
              .forEach(each -> holders.startHolder(each, holderBackups.getFirst().get(each)));
        } else if (holders.countEmpty() == 0) {
          holders.startHolder(holder, Map.of());
          incrementCounter("holder emptied");
        }
      }
      case 18, 19 -> holders.startHolder(holder, holders.copyDisk(holder));
      case 20, 21, 22, 23, 24, 25, 26, 27 -> holders.deliverLateCall();
      default -> {}
    }
  }

  private void backUpHolders() {
    if (holders.countEmpty() == 0) {
      holderBackups.add(Maps.toMap(roster.getKeyHolders(), holders::copyDisk));
    }
  }

  private void runStep(Group group) {
    if (group.isInStep) {
      return;
    }
    group.isInStep = true;
    try {
      if (group.epoch == null) {
        adoptCertificate(group);
      } else if (!group.isConfirmed) {
        finishRecovery(group);
      } else if (group.unstored != null) {
        storeCertificate(group);
      } else if (!signCheckpoint(group)) {
        changeState(group);
      }
      readLatest(group);
    } catch (RefusedException e) {
      if (e.getReason() == Reason.STALE_EPOCH) {
        incrementCounter("leader fenced");
        group.epoch = null;
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    } finally {
      group.isInStep = false;
    }
  }

  private void adoptCertificate(Group group) throws InterruptedException {
    group.isConfirmed = false;
    Epoch epoch = group.client.claimEpoch(List.of());
    group.client.joinHolders(epoch);
    Checkpoint certified = Certificates.getCheckpoint(epoch.certificate());
    List<ByteString> before = Chains.listVersions(group.state);
    if (!CheckpointPolicy.containsCheckpoint(group.state, certified)) {
      List<ByteString> records =
          group.client.fetchRecords(
              certified, RecoveryPolicy.getFirstMissingNumber(group.state, certified));
      group.commitRecovery(
          RecoveryCommand.newBuilder()
              .setRestoreRecords(RestoreRecords.newBuilder().addAllRecords(records)));
    }
    group.commitRecovery(
        RecoveryCommand.newBuilder().setSetCertifiedCount(certified.getRecordCount()));
    if (!Chains.listVersions(group.state).containsAll(before)) {
      incrementCounter("unserved record discarded");
    }
    group.epoch = epoch;
    group.certificate = epoch.certificate();
    group.stored = null;
    group.unstored = null;
  }

  private void finishRecovery(Group group) {
    for (long number : group.state.getRecovery().getMissingVersionsList()) {
      if (random.nextInt(10) > 0) {
        group.commitRecovery(RecoveryCommand.newBuilder().setRestoreFiles(number));
      }
    }
    Checkpoint certified = Certificates.getCheckpoint(group.certificate);
    FinishRecovery.Builder finish =
        RecoveryPolicy.planFinish(group.state, certified, 0, false)
            .setEpoch(group.epoch.number())
            .setTerm(group.term);
    if (bug == Bug.IGNORE_CERTIFIED_CONTROLS) {
      finish.clearControls();
    }
    group.commitRecovery(RecoveryCommand.newBuilder().setFinish(finish));
    group.isConfirmed = true;
    Set<Long> listedNumbers = new HashSet<>();
    Chains.listVersions(group.state)
        .forEach(record -> listedNumbers.addAll(Rounds.parseVersion(record).getLostVersionsList()));
    require(
        listedNumbers.containsAll(group.state.getRecovery().getMissingVersionsList()),
        "the chain does not list a lost version");
    incrementCounter(listedNumbers.isEmpty() ? "recovery without a gap" : "recovery with a gap");
  }

  /** Returns false if the holders are up to date. */
  private boolean signCheckpoint(Group group) throws InterruptedException {
    GroupState state = group.state;
    Checkpoint base = Certificates.getCheckpoint(group.certificate);
    Optional<PreparedVersion> prepared =
        CheckpointPolicy.findUncertifiedHead(state, base)
            .or(() -> CheckpointPolicy.findRecordToPrepare(state))
            .map(record -> prepareVersion(state, record));
    Optional<Checkpoint> next =
        CheckpointPolicy.createCheckpoint(state, roster, base, prepared)
            .filter(each -> !each.equals(group.stored));
    if (next.isEmpty()) {
      return false;
    }
    group.certificate =
        group.client.signCheckpoint(
            group.epoch,
            next.get().toBuilder().setSequence(++group.sequence).build(),
            group.certificate,
            Chains.listVersions(state).subList(0, (int) next.get().getRecordCount()),
            prepared.map(PreparedVersion::endorsements).orElse(List.of()));
    group.unstored = next.get();
    if (bug == Bug.SERVE_BEFORE_STORING) {
      markServed(group, group.unstored);
    }
    return true;
  }

  private PreparedVersion prepareVersion(GroupState state, ByteString record) {
    long number = Versions.parse(record).getNumber();
    require(
        ServedVersions.isServed(state, number) || number >= state.getRecovery().getRecoveredCount(),
        "progress: no replica has the summaries to endorse a recovered record");
    return new PreparedVersion(
        record,
        roster.getVersion(),
        List.of(Certificates.signEndorsement(federation.identities.get("national-0"), record)));
  }

  private void storeCertificate(Group group) throws InterruptedException {
    var _ = group.client.storeCertificate(group.certificate);
    Checkpoint checkpoint = Certificates.getCheckpoint(group.certificate);
    if (Certificates.ORDER.compare(checkpoint, lastStored) > 0) {
      Controls before = lastStored.getControls();
      Controls after = checkpoint.getControls();
      require(
          after.getEpoch() > before.getEpoch()
              || (after.getEpoch() == before.getEpoch()
                  && after.getRevision() >= before.getRevision()),
          "P5: a stored pause or resume is undone");
      lastStored = checkpoint;
    }
    markServed(group, group.unstored);
    group.stored = group.unstored;
    group.unstored = null;
  }

  private void markServed(Group group, Checkpoint checkpoint) {
    group.commitRecovery(
        RecoveryCommand.newBuilder()
            .setSetServed(
                ServedPrefix.newBuilder()
                    .setEpoch(checkpoint.getEpoch())
                    .setCount(checkpoint.getRecordCount())));
    // A read by number needs no holder.
    recordServedChain(
        Chains.listVersions(group.state).subList(0, (int) checkpoint.getRecordCount()));
  }

  private void changeState(Group group) {
    GroupState state = group.state;
    if (holders.countEmpty() > 0 && random.nextBoolean()) {
      group.epoch = null;
    } else if (Chains.countVersions(state) > 0 && holders.isLossy && random.nextInt(4) == 0) {
      group.commit(
          Commands.forRound(0)
              .setControl(
                  ControlRequest.newBuilder().setSetPaused(state.getPauseCause().isEmpty())));
    } else if (ServedVersions.mayExtendChain(state)) {
      ByteString id = ByteString.copyFromUtf8(Long.toString(random.nextLong()));
      Version.Builder version =
          Version.newBuilder()
              .setFormatVersion(Versions.FORMAT_VERSION)
              .setNumber(Chains.countVersions(state))
              .setRequestId(id)
              .setWeights(BlobRef.newBuilder().setHash(id));
      if (Chains.countVersions(state) == 0) {
        // Every replica computes the same version 0.
        version.clearRequestId().clearWeights();
        group.commit(
            Commands.forRound(0)
                .setInitialize(Initialize.newBuilder().setVersion(version.build().toByteString())));
      } else {
        version
            .setOrigin(Version.Origin.SUPPLIED)
            .setPreviousHash(Hashes.compute(Chains.listVersions(state).getLast()));
        group.commit(Commands.forRound(0).setPublishModel(version.build().toByteString()));
      }
    }
  }

  /** Any replica answers, whether or not its term is confirmed. */
  private void readLatest(Group group) throws InterruptedException {
    int minCount = servedChain.size();
    long count = ServedVersions.findLatest(group.state).orElse(-1) + 1;
    long bound = bug == Bug.READ_WITHOUT_HOLDERS ? count : group.client.fetchServedBound(count);
    if (bound > 0 && count >= bound) {
      require(count >= minCount, "P5: the latest version is older");
      incrementCounter("read");
    }
  }

  private void recordServedChain(List<ByteString> chain) {
    int sharedCount = Math.min(chain.size(), servedChain.size());
    require(
        chain.subList(0, sharedCount).equals(servedChain.subList(0, sharedCount)),
        "P5: a served number has another record");
    servedChain = chain.size() > sharedCount ? chain : servedChain;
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
