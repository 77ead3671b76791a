package org.nareva.aggregator.rounds;

import com.google.common.collect.Sets;
import io.grpc.BindableService;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.http.VersionSource;
import org.nareva.aggregator.recovery.WitnessService;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.aggregator.spend.HeaderForwarder;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.RegionalPolicy;
import org.nareva.aggregator.state.SpendRecords;
import org.nareva.aggregator.transfers.RunningSum;
import org.nareva.aggregator.unmasking.ShareForwarder;
import org.nareva.aggregator.unmasking.SummarySender;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.versions.RegionalVersions;
import org.nareva.aggregator.versions.VersionFileCopier;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.UnavailableException;
import org.nareva.client.Upstream;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CheckInRequest;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.replication.PayloadWriter;
import org.nareva.storage.BlobId;

/** A region: its children are sites, and it is itself a child of the national tier. */
public final class RegionalRole implements TierRole {
  /** Merges the interim reports of sites that check in close together. */
  private static final Duration REPORT_DELAY = Duration.ofMillis(200);

  /** How long a poll's answer proves a connection. An upload can delay the next by seconds. */
  private static final Duration POLL_VALIDITY = Duration.ofSeconds(4);

  /** Below the timeout of the site's own call, which waits for the result. */
  private static final Duration SPEND_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration POLL_RETRY_DELAY = Duration.ofSeconds(1);

  private final LocalReplica replica;
  private final ChildMonitor children;
  private final SummarySender summaries;
  private final RegionalVersions versions;
  private final String regionId;
  private final GroupClient national;
  private final HeaderForwarder headers;
  private volatile RoundView nationalView = RoundView.getDefaultInstance();
  private volatile long pollValidUntilNanos = System.nanoTime();
  private @Nullable Thread pollThread;

  public RegionalRole(LocalReplica replica, ChildMonitor children, RunningSum sum) {
    this.replica = replica;
    this.children = children;
    regionId = replica.config.getSelf().group();
    national = new GroupClient(replica.config, Roster.NATIONAL_GROUP, List.of());
    headers = new HeaderForwarder(batch -> national.recordHeaders(batch, SPEND_TIMEOUT));
    summaries = new SummarySender(replica, national, sum);
    versions = new RegionalVersions(replica, national);
  }

  @Override
  public VersionSource getVersionSource() {
    return versions;
  }

  @Override
  public FileSource openFileSource() throws IOException {
    return versions.openFileSource();
  }

  @Override
  public void bindMethods(MethodBinder binder, Authorizer authorizer) {
    binder.bindUnary(
        AggregatorGrpc.getGetSpendMethod(), _ -> getSpend(authorizer.requireChildAtLeader()));
  }

  @Override
  public String getChildId(Member caller) {
    if (caller.role() != Role.SITE || !caller.group().equals(regionId)) {
      throw new RefusedException(
          Reason.UNAUTHORIZED, caller.id() + " is not a site of region " + regionId);
    }
    return caller.id();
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

  /** Returns what both tiers know of the site's spend. Both reads are linearizable. */
  private SpendRecord getSpend(String siteId) throws InterruptedException {
    try {
      SpendRecord record = national.getSpend(siteId, SPEND_TIMEOUT);
      return SpendRecords.mergeRegional(replica.readLinearizable(), siteId, record);
    } catch (UnavailableException e) {
      throw new RefusedException(Reason.BUSY, "the national tier did not return the spend");
    }
  }

  @Override
  public void checkShares(Offer offer, ShareBundle shares, RoundSpec spec) {
    // Their hashes are verified, and only the key holders can open them.
  }

  @Override
  public boolean mayOfferSpec(Round round) {
    return nationalView.getSpec().equals(round.getSpec());
  }

  @Override
  public void setLeading(boolean leading) {
    children.resetSilence();
    nationalView = RoundView.getDefaultInstance();
    if (pollThread != null) {
      pollThread.interrupt();
    }
    pollThread =
        leading ? Thread.ofVirtual().name("national-poll").start(this::pollNational) : null;
  }

  @Override
  public Set<Action> decide(
      AppliedState.TimedState timed,
      long activeSinceNanos,
      long nowNanos,
      boolean mayBePartitioned) {
    Round round = timed.state().getRound();
    // Called in every case, since the round's first call starts the detector.
    Liveness liveness = children.classifyChildren(round, replica.getSchedule(), activeSinceNanos);
    return Sets.union(
        RegionalPolicy.decide(
            round,
            new RegionalPolicy.Inputs(
                replica.getRoster(),
                regionId,
                nationalView,
                mayBePartitioned ? Liveness.ALL_LIVE : liveness)),
        Set.of(new Action.CopyVersionFiles()));
  }

  @Override
  public BindableService getService() {
    return new WitnessService(replica, national);
  }

  @Override
  public void perform(Action action) throws IOException, InterruptedException {
    switch ((Action.Regional) action) {
      case Action.FetchModelAndOpen fetch -> fetchModelAndOpen(fetch.open());
      case Action.Report report -> sendReport(report.request());
      case Action.ForwardShares forwarding ->
          new ShareForwarder(replica, national, forwarding.round()).run();
      case Action.CopyVersionFiles _ ->
          new VersionFileCopier(replica, national, () -> nationalView).copyFiles();
      case Action.DeliverSummary delivery -> summaries.deliverSummary(delivery.round());
    }
  }

  @Override
  public boolean reachesUpstream(Duration timeout) throws InterruptedException {
    return System.nanoTime() - pollValidUntilNanos < 0 || national.reachesLeader(timeout);
  }

  @Override
  public void exchangeRosters(Duration timeout) throws InterruptedException {
    national.refreshRoster(timeout);
  }

  @Override
  public void close() {
    national.close();
  }

  private void pollNational() {
    try {
      while (true) {
        RoundView known = nationalView;
        try {
          adoptView(national.poll(known.getRound(), Upstream.getKnownPhase(known)));
          pollValidUntilNanos = System.nanoTime() + POLL_VALIDITY.toNanos();
        } catch (RuntimeException e) {
          replica.listener.accept(new AggregatorEvent.StepFailed("Poll", e));
          Thread.sleep(POLL_RETRY_DELAY);
        }
      }
    } catch (InterruptedException e) {
      // This replica no longer leads.
    }
  }

  /** Ignores an older view, which a deposed national leader can return. */
  private synchronized void adoptView(RoundView view) {
    RoundView known = nationalView;
    if (view.getRound() > known.getRound()
        || (view.getRound() == known.getRound()
            && view.getPhase() == known.getPhase()
            && !view.getSpec().isEmpty())
        || (view.getRound() == known.getRound() && view.getPhaseValue() > known.getPhaseValue())) {
      nationalView =
          view.getRound() == known.getRound() && view.getSpec().isEmpty()
              ? view.toBuilder().setSpec(known.getSpec()).build()
              : view;
      replica.applied.stateChanged.raise();
    }
  }

  private void fetchModelAndOpen(Command open) throws IOException, InterruptedException {
    BlobRef model = open.getOpen().getModel();
    BlobId id = Blobs.toId(model);
    // The national group signs the version while its model is being downloaded.
    var baseVersion = new FutureTask<>(() -> national.getBaseVersion(open.getRound(), model));
    Thread.startVirtualThread(baseVersion);
    try (PayloadWriter writer = replica.getPayloads().openWriter(id)) {
      if (writer.getOffset() < id.size()) {
        national.download(model, writer.getOffset(), writer::write);
      }
      writer.finish();
      Command.Builder signedOpen = open.toBuilder();
      signedOpen.getOpenBuilder().setBaseVersion(baseVersion.get());
      replica.commit(signedOpen.build(), List.of(id));
    } catch (ExecutionException e) {
      throw new IOException("the national tier sent no signed base version", e.getCause());
    } finally {
      baseVersion.cancel(true);
    }
  }

  private void sendReport(CheckInRequest report) throws InterruptedException {
    if (!report.getAllAnswered()) {
      Thread.sleep(REPORT_DELAY);
    }
    national.checkIn(report);
  }
}
