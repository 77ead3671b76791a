package org.nareva.aggregator.recovery;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.signing.ResultCache;
import org.nareva.aggregator.signing.SignatureCollector;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.RecoveryPlanner;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.WitnessPolicy;
import org.nareva.aggregator.state.WitnessPolicy.Acknowledgement;
import org.nareva.aggregator.state.WitnessQuorum;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.CommittedRoster;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.WitnessedPrefix;
import org.nareva.client.UnavailableException;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.ChainUpdate;
import org.nareva.protocol.v1.ChainUpdateReply;
import org.nareva.protocol.v1.CopyVersionRequest;
import org.nareva.protocol.v1.GenerationClaim;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.WitnessGrpc;
import org.nareva.protocol.v1.WitnessStatus;

/** Has the regions store the national leader's signed records. Thread-safe. */
public final class Witnesses {
  public static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(3);

  /** Bounds the delay of the next record. */
  private static final Duration ROSTER_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(5);

  /** A region that has lost its data gets the chain again within this time. */
  private static final Duration MAX_REFRESH_INTERVAL = Duration.ofMinutes(1);

  /** What a region must be sent again after it has changed. */
  private record Revision(
      long generation,
      int recordCount,
      long witnessedCount,
      long roster,
      long lastRoster,
      long controls) {}

  private final LocalReplica replica;
  private final RegionClients regions;
  private final SignatureCollector signatures;
  private final CopyRequests copies;
  private final Map<String, Acknowledgement> acknowledgements = new ConcurrentHashMap<>();

  /** Every region gets the same update. */
  private final ResultCache<ByteString, ChainUpdate> signedUpdates = new ResultCache<>(2);

  /** The first head that was sent for each acknowledgement. */
  private final Map<Acknowledgement, ChainHead> heads = new ConcurrentHashMap<>();

  /** The last term in which each region caused a recovery. */
  private final Map<String, Long> recoveryTerms = new ConcurrentHashMap<>();

  public Witnesses(LocalReplica replica, RegionClients regions, SignatureCollector signatures) {
    this.replica = replica;
    this.regions = regions;
    this.signatures = signatures;
    copies = new CopyRequests(replica, regions, this::storesRecord);
  }

  /** Returns the actions that keep the regions and the witnessed prefix current. */
  public Set<Action> decideActions(GroupState state) {
    Set<Action> actions = new HashSet<>();
    if (state.getVersionsCount() > 0) {
      replica.getRoster().getRegionIds().forEach(id -> actions.add(new Action.UpdateWitness(id)));
      WitnessPolicy.decideWitnessed(
              state,
              replica.getRoster(),
              Map.copyOf(acknowledgements),
              copies.countCopiedVersions(state))
          .ifPresent(command -> actions.add(new Action.Propose(attachHead(command))));
      long witnessedCount = state.getRecovery().getWitnessed().getCount();
      heads.keySet().removeIf(acknowledgement -> acknowledgement.recordCount() < witnessedCount);
    }
    return actions;
  }

  private Command attachHead(Command setWitnessed) {
    Command.Builder command = setWitnessed.toBuilder();
    WitnessedPrefix.Builder prefix = command.getRecoveryBuilder().getSetWitnessedBuilder();
    var acknowledgement =
        new Acknowledgement(prefix.getGeneration(), prefix.getCount(), prefix.getRosterVersion());
    prefix.setHead(Objects.requireNonNull(heads.get(acknowledgement)));
    return command.build();
  }

  private boolean storesRecord(String regionId, int number) {
    Acknowledgement acknowledgement = acknowledgements.get(regionId);
    return acknowledgement != null
        && acknowledgement.generation() == replica.getState().getRecovery().getGeneration()
        && acknowledgement.recordCount() > number;
  }

  /** Keeps one region's chain and files current, until the thread is interrupted. */
  public void updateWitness(String regionId) throws IOException, InterruptedException {
    Thread copyThread =
        Thread.ofVirtual().name("CopyVersion").start(() -> copies.requestCopies(regionId));
    try {
      repeatUpdates(regionId);
    } catch (UnavailableException e) {
      if (!WitnessPolicy.mayExtendChain(replica.getState())) {
        PendingRosters.adoptForAwaitedNodes(replica, List.of(regionId));
      }
      throw e;
    } finally {
      copyThread.interrupt();
    }
  }

  private void repeatUpdates(String regionId) throws IOException, InterruptedException {
    Duration interval = MIN_REFRESH_INTERVAL;
    while (true) {
      Revision sent = getRevision();
      sendChain(regionId, replica.getState());
      sendPendingRoster(regionId, replica.getState());
      interval =
          replica.applied.stateChanged.waitUntil(() -> !getRevision().equals(sent), interval)
              ? MIN_REFRESH_INTERVAL
              : Comparators.min(interval.multipliedBy(2), MAX_REFRESH_INTERVAL);
    }
  }

  /** Returns record {@code number} once it may be served, or else refuses with BUSY. */
  public ByteString awaitWitnessed(long number) throws InterruptedException {
    if (!replica.applied.stateChanged.waitUntil(
        () -> WitnessPolicy.isWitnessed(replica.getState(), number), QUORUM_TIMEOUT)) {
      throw new RefusedException(Reason.BUSY, "too few regions have stored version " + number);
    }
    return replica.getState().getVersions((int) number);
  }

  /** Refuses with BUSY if a version after {@code state} could not be served now. */
  public void requireAvailable(GroupState state) throws InterruptedException {
    if (!replica.confirmation.isConfirmed() || !WitnessPolicy.mayExtendChain(state)) {
      throw new RefusedException(Reason.BUSY, "too few regions have stored the earlier versions");
    }
    claimGeneration(state.getRecovery().getGeneration(), QUORUM_TIMEOUT);
  }

  /**
   * Returns once a write quorum of regions has committed a claim of {@code generation}.
   *
   * @throws RefusedException BUSY if too few regions answer in time
   */
  void claimGeneration(long generation, Duration timeout) throws InterruptedException {
    GenerationClaim claim = GenerationClaim.newBuilder().setGeneration(generation).build();
    WitnessQuorum quorum = WitnessQuorum.create(replica.getState(), replica.getRoster());
    Set<String> waivedIds = replica.confirmation.getWaivedIds();
    try (var survey =
        new RegionSurvey<WitnessStatus>(
            replica,
            "ClaimGeneration",
            id ->
                regions
                    .getClient(id)
                    .callLeader(WitnessGrpc.getClaimGenerationMethod(), claim, CALL_TIMEOUT))) {
      if (!survey.waitUntil(
          replies -> quorum.isWriteQuorum(Sets.union(replies.keySet(), waivedIds)), timeout)) {
        throw new RefusedException(
            Reason.BUSY,
            "too few regions can store a version; no answer from " + survey.getUnansweredIds());
      }
    }
  }

  /** Sends the last record, and earlier ones until they attach to the region's chain. */
  private void sendChain(String regionId, GroupState state)
      throws IOException, InterruptedException {
    for (long number = state.getVersionsCount() - 1L; number < state.getVersionsCount(); ) {
      List<ByteString> page = RecordChains.getPage(state.getVersionsList(), number);
      ChainHead head = createHead(page.getLast());
      ChainUpdate unsigned = WitnessPolicy.createUpdate(state, page, head);
      ChainUpdate update =
          signedUpdates.getOrCompute(
              unsigned.toByteString(),
              () -> GenerationSignatures.signUpdate(replica.config.getIdentity(), unsigned));
      ChainUpdateReply reply =
          regions
              .getClient(regionId)
              .callLeader(WitnessGrpc.getStoreChainMethod(), update, CALL_TIMEOUT);
      requestRecoveryIfBehind(regionId, reply.getStatus());
      if (reply.getStored()) {
        number += page.size();
        long rosterVersion = update.getHead().getVersion().getRosterVersion();
        var acknowledgement = new Acknowledgement(update.getGeneration(), number, rosterVersion);
        heads.putIfAbsent(acknowledgement, update.getHead());
        acknowledgements.put(regionId, acknowledgement);
        replica.confirmation.recordWitnessStatus(regionId, reply.getStatus());
        replica.confirmation.recordStoredRoster(regionId, rosterVersion);
      } else {
        OptionalLong retryNumber = WitnessPolicy.findRetryNumber(state, number, reply.getStatus());
        if (retryNumber.isEmpty()) {
          replica.confirmation.recordConflict(regionId);
          throw new IOException(
              "region %s stores %d served versions of generation %d that conflict with this group's"
                  .formatted(
                      regionId,
                      reply.getStatus().getWitnessedCount(),
                      reply.getStatus().getGeneration()));
        }
        number = retryNumber.getAsLong();
      }
    }
  }

  /** A head names only the active roster. */
  private void sendPendingRoster(String regionId, GroupState state) throws InterruptedException {
    if (!Rosters.hasPendingRoster(state)) {
      return;
    }
    CommittedRoster pending = Rosters.getLast(state);
    var request = CopyVersionRequest.newBuilder().setPendingRoster(pending.getFile()).build();
    try {
      var _ =
          regions
              .getClient(regionId)
              .callLeader(WitnessGrpc.getCopyVersionMethod(), request, ROSTER_TIMEOUT);
      replica.confirmation.recordStoredRoster(regionId, pending.getVersion());
    } catch (RefusedException | UnavailableException e) {
      // The region must still get the chain.
      replica.listener.accept(new AggregatorEvent.StepFailed("CopyRoster", e));
    }
  }

  /** A region that missed the recovery may be ahead. Each can cause one recovery in a term. */
  private void requestRecoveryIfBehind(String regionId, WitnessStatus status) {
    long term = replica.group.getTerm();
    if (RecoveryPlanner.isBehind(replica.getState(), status)
        && !Objects.equals(recoveryTerms.put(regionId, term), term)
        && replica.group.isLeader()) {
      replica.confirmation.requestRecovery(term);
    }
  }

  private ChainHead createHead(ByteString record) throws IOException, InterruptedException {
    SignedVersion signed = signatures.collectSignatures(record);
    return replica.getState().getRostersList().stream()
        .filter(roster -> roster.getVersion() == signed.getRosterVersion())
        .map(
            roster -> ChainHead.newBuilder().setVersion(signed).setRoster(roster.getFile()).build())
        .findAny()
        .orElseThrow(
            () -> new IOException("roster " + signed.getRosterVersion() + " is not committed yet"));
  }

  private Revision getRevision() {
    GroupState state = replica.getState();
    return new Revision(
        state.getRecovery().getGeneration(),
        state.getVersionsCount(),
        state.getRecovery().getWitnessed().getCount(),
        replica.getRoster().getVersion(),
        Rosters.getLast(state).getVersion(),
        state.getRecovery().getControlRevision());
  }
}
