package org.nareva.aggregator;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.grpc.BindableService;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.NationalPolicy;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.ShareVerdict;
import org.nareva.aggregator.state.WitnessPolicy;
import org.nareva.aggregator.state.WitnessQuorum;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Summary;
import org.nareva.protocol.PayloadFormat;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.ShareBatch;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.VersionChain;

/** The national tier: its children are regions, and it drives the key holders. */
final class NationalDuties implements TierDuties {
  /** Keys are fetched again until the spec, since a holder that restarts has a new one. */
  private static final Duration KEY_REFRESH_INTERVAL = Duration.ofMillis(500);

  /** Without a check_in_window, the wait for the last two holders in each of two requests. */
  private static final Duration KEY_LINGER = Duration.ofMillis(300);

  private static final Duration KEY_RETRY_DELAY = Duration.ofMillis(100);

  /** In bytes: about 500 records. */
  private static final int CHAIN_REPLY_SIZE = 256 << 10;

  private record CollectedKeys(long round, List<Signed> keys) {}

  /** The latest change in the number of sites that have checked in. */
  private record CheckInProgress(long round, int siteCount, Duration sinceOpening) {}

  private final Replica replica;
  private final Presence presence;
  private final RunningSum sum;
  private final KeyHolders keyHolders;
  private final VersionWriter versionWriter;
  private final ModelPublisher publisher;
  private final VersionDeriver deriver;
  private final DerivationScheduler derivationScheduler;
  private final VersionSigner signer;
  private final SignatureCollector signatures;
  private final RegionClients regions;
  private final Witnesses witnesses;
  private final ContinuityProbe continuity;
  private volatile CollectedKeys collectedKeys = new CollectedKeys(0, List.of());
  private CheckInProgress checkIns = new CheckInProgress(0, 0, Duration.ZERO);

  NationalDuties(Replica replica, Presence presence, RunningSum sum) {
    this.presence = presence;
    this.replica = replica;
    this.sum = sum;
    keyHolders = new KeyHolders(replica.config);
    versionWriter = new VersionWriter(replica);
    var summaryVerifier = new SummaryVerifier(replica.getPayloads());
    deriver = new VersionDeriver(replica, summaryVerifier);
    derivationScheduler = new DerivationScheduler(replica, summaryVerifier, deriver);
    signer = new VersionSigner(replica, deriver);
    signatures = new SignatureCollector(replica, signer);
    regions = new RegionClients(replica.config);
    witnesses = new Witnesses(replica, regions, signatures);
    publisher = new ModelPublisher(replica, witnesses);
    continuity = new ContinuityProbe(replica);
  }

  @Override
  public BindableService getService() {
    return continuity;
  }

  ModelPublisher.Call openPublication(String operatorId) {
    return publisher.openCall(operatorId);
  }

  @Override
  public String getChildId(Member caller) {
    if (caller.role() != Role.REGION) {
      throw new RefusedException(Reason.UNAUTHORIZED, caller.id() + " is not a regional replica");
    }
    return caller.group();
  }

  @Override
  public List<Header> verifyOffer(String childId, Offer offer, RoundSpec spec) {
    Summary summary =
        Summary.newBuilder()
            .setRegionId(childId)
            .setPayload(offer.getPayload())
            .setSignature(offer.getSignature())
            .build();
    SummarySignatures.verifySummary(summary, spec, replica.getRoster());
    return verifyHeaders(childId, offer.getHeadersList(), spec);
  }

  /** Shares that cannot be opened are reported again, and acted on, with the summary. */
  void relayBatch(String regionId, ShareBatch batch) throws InterruptedException {
    Round round = replica.getRound();
    Rounds.requireCollecting(round, batch.getRound());
    RoundSpec spec = replica.getSpec(round.getSpec());
    PayloadFormat.verifyShares(
        batch.getShares(), spec, verifyHeaders(regionId, batch.getHeadersList(), spec));
    keyHolders.relayShares(spec, batch.getHeadersList(), batch.getShares());
  }

  private List<Header> verifyHeaders(String regionId, List<Signed> documents, RoundSpec spec) {
    List<Header> headers = SiteHeader.verifyRegion(regionId, documents, spec, replica.getRoster());
    for (Header header : headers) {
      Optional<Refusal> exclusion = Rounds.findExclusion(replica.getRound(), header.getSiteId());
      if (exclusion.isPresent()) {
        throw new RefusedException(exclusion.get());
      }
    }
    return headers;
  }

  @Override
  public void checkShares(Offer offer, ShareBundle shares, RoundSpec spec)
      throws InterruptedException {
    Set<String> excludedSites =
        commitVerdict(
            spec.getRound(),
            keyHolders.relayShares(spec, offer.getHeadersList(), shares),
            offer.getHeadersCount());
    if (!excludedSites.isEmpty()) {
      throw new RefusedException(
          Reason.INVALID_SHARES, "key holders cannot open the shares of " + excludedSites);
    }
  }

  /** Bars or suspends sites as the holders' {@code reports} require, and returns those sites. */
  private Set<String> commitVerdict(long round, Map<String, Set<String>> reports, int siteCount)
      throws InterruptedException {
    reports.forEach(
        (holderId, siteIds) -> {
          if (!siteIds.isEmpty()) {
            replica.listener.accept(new AggregatorEvent.SharesUnopenable(round, holderId, siteIds));
          }
        });
    ShareVerdict verdict = ShareVerdict.decide(reports, siteCount);
    for (String siteId : verdict.barredSites()) {
      replica.commit(Commands.forRound(round).setBarSite(siteId).build());
    }
    for (String siteId : verdict.suspendedSites()) {
      replica.commit(Commands.forRound(round).setSuspendSite(siteId).build());
    }
    return verdict.getExcludedSites();
  }

  @Override
  public void setLeading(boolean leading) {
    presence.resetSilence();
    collectedKeys = new CollectedKeys(0, List.of());
  }

  @Override
  public Set<Action> decide(
      AppliedState.TimedState timed,
      long activeSinceNanos,
      long nowNanos,
      boolean mayBePartitioned) {
    if (!replica.confirmation.isConfirmed()) {
      return replica.confirmation.needsRecovery()
          ? Set.of(new Action.Recover(replica.group.getTerm()))
          : Set.of();
    }
    // A recovery may have finished since the caller read its state.
    AppliedState.TimedState confirmed = replica.applied.getCurrent();
    Set<Action> actions = witnesses.decideActions(confirmed.state());
    if (WitnessPolicy.mayExtendChain(confirmed.state())) {
      actions.addAll(decideRound(confirmed, activeSinceNanos, nowNanos));
    }
    return actions;
  }

  private Set<Action> decideRound(
      AppliedState.TimedState timed, long activeSinceNanos, long nowNanos) {
    if (publisher.isWaiting(nowNanos)
        && timed.state().getVersionsCount() > 0
        && !Rounds.isInProgress(timed.state().getRound())) {
      return Set.of();
    }
    Roster roster = replica.getRoster();
    Round round = timed.state().getRound();
    if (Rounds.isInProgress(round) && roster.getVersion() > round.getRosterVersion()) {
      String detail = "roster " + roster.getVersion() + " was installed during the round";
      return Set.of(
          new Action.Propose(
              Commands.createRefusal(round.getNumber(), Reason.INVALID_SPEC, detail)));
    }
    if (roster.getVersion() != Rosters.getActive(timed.state()).getVersion()) {
      // RosterUpdates is about to adopt the committed roster, or to commit this one.
      return Set.of();
    }
    Duration sinceOpening = Duration.ofNanos(nowNanos - timed.openedAtNanos());
    int siteCount = Rounds.countCheckedInSites(round);
    if (checkIns.round() != round.getNumber() || checkIns.siteCount() != siteCount) {
      checkIns = new CheckInProgress(round.getNumber(), siteCount, sinceOpening);
    }
    Liveness liveness = presence.classifyChildren(round, replica.getSchedule(), activeSinceNanos);
    CollectedKeys collected = collectedKeys;
    return NationalPolicy.decide(
        timed.state(),
        new NationalPolicy.Inputs(
            roster,
            collected.round() == timed.state().getRound().getNumber()
                ? collected.keys()
                : List.of(),
            sinceOpening,
            Duration.ofNanos(
                Math.min(nowNanos - timed.phaseStartedAtNanos(), nowNanos - activeSinceNanos)),
            checkIns.sinceOpening(),
            liveness));
  }

  @Override
  public void perform(Action action) throws IOException, InterruptedException {
    switch ((Action.National) action) {
      case Action.Initialize _ -> versionWriter.saveInitial();
      case Action.Recover recovery ->
          new NationalRecovery(replica, regions, witnesses, keyHolders)
              .recoverGroup(recovery.term());
      case Action.UpdateWitness update -> witnesses.updateWitness(update.regionId());
      case Action.CollectKeys collection -> collectKeys(collection.round());
      case Action.Publish publication -> publishVersion(publication.round());
    }
  }

  @Override
  public SignedVersion getVersion(OptionalLong number) throws InterruptedException {
    return signatures.collectSignatures(readRecord(number));
  }

  @Override
  public VersionChain getChain(ChainRequest request) throws InterruptedException {
    VersionChain.Builder chain =
        VersionChain.newBuilder().addRecords(readRecord(OptionalLong.of(request.getLast())));
    GroupState state = replica.getState();
    int size = 0;
    for (long number = request.getLast() - 1;
        number >= Math.max(0, request.getFirst()) && size < CHAIN_REPLY_SIZE;
        number--) {
      ByteString record = state.getVersions((int) number);
      chain.addRecords(record);
      size += record.size();
    }
    return chain.build();
  }

  SignedVersion getBaseVersion(long round) throws InterruptedException {
    GroupState state = replica.getState();
    Rounds.requirePhase(state.getRound(), round, Phase.PHASE_OPEN, Phase.PHASE_SEALED);
    return signatures.collectSignatures(state.getVersionsList().getLast());
  }

  ReplicaSignature signRecord(ByteString record) throws IOException, InterruptedException {
    return signer.signRecord(record);
  }

  private ByteString readRecord(OptionalLong number) throws InterruptedException {
    replica.requireReady();
    GroupState state = replica.getState();
    if (number.isEmpty() || !WitnessPolicy.isWitnessed(state, number.getAsLong())) {
      long term = replica.confirmation.awaitConfirmed();
      state = replica.readLinearizable();
      // The read must be of a confirmed term, and an election may have begun during it.
      while (term != replica.group.getTerm()) {
        term = replica.confirmation.awaitConfirmed();
        state = replica.readLinearizable();
      }
    }
    if (state.getVersionsCount() == 0) {
      throw new RefusedException(Reason.BUSY, "version 0 is not saved yet");
    }
    long latest = state.getVersionsCount() - 1L;
    long requested = number.orElse(latest);
    if (requested < 0 || requested > latest) {
      throw new RefusedException(
          Reason.NOT_FOUND, "version " + requested + " does not exist; the latest is " + latest);
    }
    return witnesses.awaitWitnessed(requested);
  }

  @Override
  public FileSource openFileSource() {
    return new StoredFiles(replica, deriver);
  }

  @Override
  public boolean reachesUpstream(Duration timeout) throws InterruptedException {
    return keyHolders.reachesThreshold(timeout);
  }

  @Override
  public boolean reachesWitnesses(boolean recovering, Duration timeout)
      throws InterruptedException {
    WitnessQuorum quorum = WitnessQuorum.create(replica.getState(), replica.getRoster());
    try (var survey =
        new RegionSurvey<>(
            replica, "GetStatus", id -> regions.getClient(id).reachesLeader(timeout))) {
      return survey.waitUntil(
          replies -> {
            Set<String> reachedIds = Maps.filterValues(replies, reached -> reached).keySet();
            return quorum.isWriteQuorum(reachedIds)
                && (!recovering || quorum.isReadQuorum(reachedIds));
          },
          timeout);
    }
  }

  @Override
  public void exchangeRosters(Duration timeout) throws InterruptedException {
    keyHolders.updateRosters();
  }

  @Override
  public void close() {
    derivationScheduler.close();
    continuity.close();
    regions.close();
    signatures.close();
    keyHolders.close();
  }

  private void collectKeys(long round) throws InterruptedException {
    // In round 1, holders may still be starting.
    boolean usesShortLinger = round > 1 && replica.getSchedule().checkInWindow() == null;
    for (long attempt = 1; ; attempt++) {
      Duration linger = usesShortLinger ? KEY_LINGER : KeyHolders.KEY_TIMEOUT;
      List<Signed> keys = keyHolders.fetchRoundKeys(round, linger);
      // A refresh must not drop a holder that has already answered, and is only slow.
      usesShortLinger &= keys.size() < Roster.KEY_HOLDER_COUNT && attempt == 1;
      // Each key missing from the spec is one failure fewer that the round survives, so a holder
      // that was only slow is asked a second time.
      if (attempt > 1 || keys.size() == Roster.KEY_HOLDER_COUNT) {
        collectedKeys = new CollectedKeys(round, keys);
        replica.applied.stateChanged.raise();
      }
      Thread.sleep(usesShortLinger ? KEY_RETRY_DELAY : KEY_REFRESH_INTERVAL);
    }
  }

  private void publishVersion(long number) throws IOException, InterruptedException {
    GroupState state = replica.getState();
    Round round = state.getRound();
    Rounds.requireSealed(round, number);
    if (!Rounds.getAcceptedChildren(round).stream().allMatch(Child::hasOfferSignature)) {
      // No replica would sign the version of a round that was in progress during the upgrade.
      replica.commit(
          Commands.createRefusal(
              number, Reason.INVALID_SIGNATURE, "a summary of format 1 has no signature"));
      return;
    }
    ManifestUnmasking.Outcome outcome;
    try (ManifestUnmasking unmasking = new ManifestUnmasking(replica, keyHolders, round)) {
      int[] maskedTotal = sum.getTotal(round);
      try {
        outcome = unmasking.unmask(maskedTotal);
      } catch (RefusedException e) {
        // Summaries that each had a quorum of holders may have none in common.
        commitVerdict(number, unmasking.getShareReports(), Rounds.countAcceptedSites(round));
        replica.commit(Commands.forRound(number).setRefuse(e.getRefusal()).build());
        return;
      }
    }
    versionWriter.saveNext(state, outcome, deriver);
  }
}
