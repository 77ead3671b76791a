package org.nareva.aggregator.rounds;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.spend.HeaderForwarder;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.HeartbeatPacing;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.LostReceipts;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.state.RegionalPolicy;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.SpendRecords;
import org.nareva.aggregator.state.StoragePolicy;
import org.nareva.aggregator.state.UploadMeter;
import org.nareva.aggregator.transfers.RunningSum;
import org.nareva.aggregator.unmasking.ShareForwarder;
import org.nareva.aggregator.unmasking.SummarySender;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Open;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.WastedRounds;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.RoundSubscription;
import org.nareva.client.UnavailableException;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.HostNotice;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.replication.PayloadWriter;
import org.nareva.storage.BlobId;
import org.nareva.transport.Callers;
import org.nareva.transport.Delegation;

/**
 * The rounds of one region, the group's own or an adopted one. Its children are sites, and it is
 * itself a child of the national tier.
 */
public class RegionalRounds implements RoundRole {

  /** Below the timeout of the site's own call, which waits for the result. */
  private static final Duration SPEND_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(15);

  /** These attempts take about 10 s, in which a healthy peer takes over the leadership. */
  private static final int OPENING_FAILURE_LIMIT = 10;

  private final LocalReplica replica;

  private final SummarySender summaries;
  private final OtherHosts otherHosts;

  /**
   * Shared by all regions of the replica, since a second writer of a model supersedes the first.
   */
  final Lock modelLock;

  private final String regionId;
  final GroupClient national;
  private final HeaderForwarder headers;
  private final GrantHandler grants;
  private final ReceiptForwarder receipts;

  private final AtomicInteger openingFailureCount = new AtomicInteger();

  /** Each term starts with no view, so a restarted region offers no spec on its own authority. */
  private volatile RoundSubscription subscription;

  private volatile Liveness liveness = new Liveness(Map.of(), Set.of(), Set.of());

  private volatile HostNotice notice = HostNotice.getDefaultInstance();

  /** Only the leader loop uses it. */
  private ChildReport lastReport = ChildReport.getDefaultInstance();

  /** The last wasted round after which this replica has passed a trial upload. */
  private volatile long passedTrialRound;

  RegionalRounds(LocalReplica replica, RunningSum sum, ChildMonitor children, Lock modelLock) {
    this.replica = replica;
    this.modelLock = modelLock;

    regionId = replica.getRegionId();
    national =
        new GroupClient(
            replica.config,
            Roster.NATIONAL_GROUP,
            replica.isAdopted() ? List.of(Delegation.createInterceptor(regionId)) : List.of());
    subscription = new RoundSubscription(replica.config, national, () -> {});

    headers = new HeaderForwarder(batch -> national.recordHeaders(batch, SPEND_TIMEOUT));

    receipts = new ReceiptForwarder(national, replica.group.getWatermarks());
    grants = new GrantHandler(replica, children, () -> subscription, () -> liveness);
    summaries = new SummarySender(replica, national, sum);
    otherHosts = new OtherHosts(replica);
  }

  RoundSubscription getSubscription() {
    return subscription;
  }

  @Override
  public void bindMethods(MethodBinder binder, Authorizer authorizer) {
    binder.bindUnary(
        AggregatorGrpc.getGetSpendMethod(),
        request -> getSpend(requireSite(authorizer), request.getNonce()));
  }

  /** A group that hands a payload over may only deliver in the site's name. */
  private static String requireSite(Authorizer authorizer) {
    var _ = Callers.require(caller -> caller.role() == Role.SITE);
    return authorizer.requireChildAtLeader();
  }

  @Override
  public String getChildId(Member caller) {
    Member site =
        OtherHosts.findSite(replica, caller)
            .orElseThrow(
                () ->
                    new RefusedException(
                        Reason.UNAUTHORIZED, caller.id() + " is not a site of region " + regionId));
    if (!site.group().equals(regionId)) {
      replica.requireLeader();
      throw new RefusedException(
          Reason.ROUND_NOT_READY, "this group has not adopted " + site.group());
    }
    return site.id();
  }

  @Override
  public Optional<GrantIssuer> createGrantIssuer(boolean isShared) {
    return Optional.of(grants.createIssuer(isShared));
  }

  @Override
  public Optional<UploadMeter> findUploadMeter() {
    return Optional.of(grants.meter);
  }

  @Override
  public HostNotice createNotice(Member caller) {
    return notice;
  }

  @Override
  public List<Header> verifyOffer(String childId, Offer offer, RoundSpec spec) {
    if (offer.getHeadersCount() != 1) {
      throw new RefusedException(
          Reason.MALFORMED, "a site's offer needs 1 header, but has " + offer.getHeadersCount());
    }
    Header header = SiteHeader.verify(offer.getHeaders(0), spec, replica.getRoster());
    if (!header.getSiteId().equals(childId) || !header.getPayload().equals(offer.getPayload())) {
      throw new RefusedException(
          Reason.INVALID_HEADER, "the header does not name " + childId + " and its payload");
    }
    return List.of(header);
  }

  @Override
  public CompletableFuture<?> recordUpstream(Offer offer) {
    return headers.forwardHeader(offer);
  }

  @Override
  public void confirmAcceptance(long number, String childId) throws InterruptedException {
    try {
      Round round = replica.getRound();
      if (round.getNumber() == number && !Rounds.getChild(round, childId).getAccepted()) {
        throw new RefusedException(Reason.ROUND_NOT_READY, "a move has voided the acceptance");
      }
      GroupFailures.awaitResult(
          receipts.forwardAcceptance(number, round.getAssignment().getNumber(), childId));
    } catch (RefusedException e) {
      // The national tier may have listed the site, and opened its next round.
      if (replica.getState().getRecentRoundsList().stream()
          .noneMatch(result -> result.getRound() == number && !result.hasRefusal())) {
        throw e;
      }
    }
  }

  /** Returns what both tiers know of the site's spend. Both reads are linearizable. */
  private SpendRecord getSpend(String siteId, ByteString nonce) throws InterruptedException {
    SpendRecord record = fetchNationalSpend(siteId, nonce);
    GroupState state = replica.readLinearizable();
    List<SpendRecord> hostRecords =
        SpendRecords.needsOtherHosts(state, record) ? otherHosts.fetchSpends(siteId) : List.of();
    return SpendRecords.mergeRegional(state, siteId, record, hostRecords);
  }

  private void checkReceipts(Action.CheckReceipts check) throws InterruptedException {
    List<String> siteIds = replica.getRoster().getSites(regionId).stream().map(Member::id).toList();
    Map<String, SpendRecord> records = new HashMap<>();
    for (String siteId : check.siteIds()) {
      records.put(siteId, fetchNationalSpend(siteId, ByteString.EMPTY));
    }
    Optional<Command> command =
        LostReceipts.createCommand(replica.readLinearizable(), check.round(), records, siteIds);
    if (command.isPresent()) {
      replica.commit(command.get());
    }
  }

  private SpendRecord fetchNationalSpend(String siteId, ByteString nonce)
      throws InterruptedException {
    try {
      return national.getSpend(siteId, nonce, SPEND_TIMEOUT);
    } catch (UnavailableException e) {
      throw new RefusedException(Reason.BUSY, "the national tier did not return the spend");
    }
  }

  @Override
  public void checkShares(Offer offer, ShareBundle shares, RoundSpec spec) {
    // Their hashes are verified, and only the key holders can open them.
  }

  /** A region without the round's national view offers no spec, so its own time suffices. */
  @Override
  public long getOpenedAtNanos(AppliedState.TimedState timed) {
    return subscription.getView().getRound() == timed.state().getRound().getNumber()
        ? subscription.getOpenedAtNanos()
        : timed.openedAtNanos();
  }

  @Override
  public Optional<RoundView> createView(GroupState state) {
    return replica.isAdopted()
            && RegionalPolicy.isRedirectOutdated(state.getRound(), subscription.getView())
        ? Optional.empty()
        : RoundRole.super.createView(state);
  }

  @Override
  public boolean mayOfferSpec(Round round, String childId, long subscribedAtNanos) {
    return RegionalPolicy.mayOfferSpec(round, subscription.getView());
  }

  @Override
  public void setLeading(boolean leading) {
    subscription.close();
    if (leading) {
      openingFailureCount.set(0);
      grants.startTerm();
      subscription =
          new RoundSubscription(replica.config, national, replica.applied.stateChanged::raise);
      subscription.start();
    }
  }

  @Override
  public Set<Action> decide(
      AppliedState.TimedState timed, long activeSinceNanos, Liveness liveness, PolicyClock clock) {
    Round round = timed.state().getRound();
    this.liveness = liveness;
    RegionalPolicy.Inputs inputs = getInputs();
    ChildReport.Builder counts = RegionalPolicy.createReport(round, inputs).toBuilder();
    grants
        .admitSites(timed.state(), clock)
        .ifPresent(count -> counts.getProgressBuilder().setCapacitySiteCount(count));
    ChildReport fullReport = counts.build();
    ChildReport report =
        liveness.reports().isEmpty()
                || replica.isAdopted()
                || replica.hasCheckedDisks()
                || !StoragePolicy.isBeforeSpec(round)
            ? fullReport
            : RegionalPolicy.deferCheckIn(fullReport);
    boolean hasBlockedDisk =
        replica.work.hasOverdueOperation() || replica.home.isStorageUnavailable;
    Optional<Action.UploadTrial> trial =
        RegionalPolicy.findDueTrial(round, passedTrialRound)
            .filter(_ -> !Rounds.isInProgress(round));
    boolean canOpen =
        openingFailureCount.get() < OPENING_FAILURE_LIMIT && !hasBlockedDisk && trial.isEmpty();
    sendReport(
        (canOpen ? report : RegionalPolicy.withdrawCheckIn(report))
            .toBuilder().setHasBlockedDisk(hasBlockedDisk).setHasWithdrawn(!canOpen).build());
    // A group that cannot commit a move still has to send its sites away.
    boolean isDetached =
        clock.hasElapsed(subscription.getAnsweredAtNanos(), Schedule.SEARCH_DELAY)
            || (!canOpen
                && inputs.nationalView().getAssignment().getNumber()
                    != round.getAssignment().getNumber());
    notice = HostNotice.newBuilder().setIsDetached(isDetached).build();
    Set<Action> actions =
        Sets.union(
            RegionalPolicy.decide(round, inputs),
            LostReceipts.decideActions(timed.state(), liveness));
    actions = Sets.union(actions, grants.decideCommits());
    actions = Sets.union(actions, trial.<Set<Action>>map(Set::of).orElse(Set.of()));
    if (replica.home.isStorageUnavailable || trial.isPresent()) {
      // The national tier does not await a region that has withdrawn before its opening.
      actions = Sets.filter(actions, action -> !(action instanceof Action.FetchModelAndOpen));
    }
    return actions;
  }

  @Override
  public void perform(Action action) throws IOException, InterruptedException {
    switch ((Action.Regional) action) {
      case Action.FetchModelAndOpen fetch -> fetchModelAndOpen(fetch);
      case Action.RenewGrant renewal -> replica.commit(renewal.command());
      case Action.CheckReceipts check -> checkReceipts(check);
      case Action.ForwardShares forwarding ->
          new ShareForwarder(replica, national, forwarding.round()).run();
      case Action.CopyVersionFiles _ ->
          throw new IllegalArgumentException("only RegionalRole copies files");
      case Action.RequestHandover request ->
          otherHosts.requestHandover(request.round(), request.siteId());
      case Action.DeliverSummary delivery -> summaries.deliverSummary(delivery.round());
      case Action.UploadTrial trial -> uploadTrials(trial.wasted());
    }
  }

  public void close() {
    otherHosts.close();
    national.close();
  }

  private void sendReport(ChildReport report) {
    if (HeartbeatPacing.isUrgent(lastReport, report)) {
      subscription.updateReport(_ -> report.toBuilder());
    } else {
      subscription.updateNextHeartbeat(_ -> report.toBuilder());
    }
    lastReport = report;
  }

  private RegionalPolicy.Inputs getInputs() {
    return new RegionalPolicy.Inputs(
        replica.getRoster(),
        regionId,
        replica.config.getSelf().group(),
        subscription.getView(),
        subscription.isLate(),
        subscription.getDirective(),
        liveness);
  }

  /** A summary normally has the last quarter of the deadline, and the grace. */
  private void uploadTrials(WastedRounds wasted) throws InterruptedException {
    Schedule schedule = replica.getSchedule();
    Duration timeout = schedule.deadline().dividedBy(4).plus(schedule.grace());
    while (!national.uploadTrial(wasted.getSummarySize(), timeout)) {
      Thread.sleep(schedule.getTrialInterval());
    }
    passedTrialRound = wasted.getLastRound();
    replica.applied.stateChanged.raise();
  }

  private void fetchModelAndOpen(Action.FetchModelAndOpen fetch)
      throws IOException, InterruptedException {
    BlobRef model = fetch.model();
    BlobId id = Blobs.toId(model);
    modelLock.lockInterruptibly();
    try (PayloadWriter writer = replica.getPayloads().openWriter(id)) {
      if (writer.getOffset() < id.size()) {
        national.download(model, writer.getOffset(), writer::write);
      }
      writer.finish();
      Command open = addTaskBase(RegionalPolicy.createOpening(replica.getRound(), getInputs()));
      if (open.getRound() == fetch.round()) {
        replica.verifySpecOf(open);
        replica.commit(open, List.of(id));
      }
      openingFailureCount.set(0);
    } catch (IOException e) {
      openingFailureCount.incrementAndGet();
      throw e;
    } finally {
      modelLock.unlock();
      replica.applied.stateChanged.raise();
    }
  }

  /** The national view has the newest record, which may be of another task than the round. */
  private Command addTaskBase(Command command) throws InterruptedException {
    Open open = command.getOpen();
    long number = open.getTask().getBaseNumber();
    if (!open.hasTask()
        || Versions.parse(open.getBaseVersion().getRecord()).getNumber() == number) {
      return command;
    }
    SignedVersion base = national.getSignedVersion(OptionalLong.of(number), BASE_TIMEOUT);
    return command.toBuilder().setOpen(open.toBuilder().setBaseVersion(base)).build();
  }
}
