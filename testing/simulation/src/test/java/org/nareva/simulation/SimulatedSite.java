package org.nareva.simulation;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.state.Assignments;
import org.nareva.client.RoundSubscription;
import org.nareva.config.Member;
import org.nareva.config.Schedule;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.ShareSealing;
import org.nareva.documents.SiteHeader;
import org.nareva.masking.Keystream;
import org.nareva.masking.Mask;
import org.nareva.masking.Ring;
import org.nareva.privacy.Release;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Assignment;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SiteShares;
import org.nareva.site.RoundProgress;
import org.nareva.site.SiteAction;
import org.nareva.site.SiteStateMachine;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerState;

/**
 * Runs the real {@link SiteStateMachine} and {@link LedgerState}. Mirrors the site's heartbeat and
 * round worker, and may crash before each action and each write.
 */
final class SimulatedSite {
  private static final int HEARTBEAT_INTERVAL_MILLIS = 400;
  private static final int SEARCH_INTERVAL_MILLIS = 500;

  /** The data directory: ledger rows in order of insertion, and the outbox. */
  private record Disk(List<LedgerEntry> entries, @Nullable Payload payload) {}

  /** A release that waits for its grant. The request is in every report meanwhile. */
  private record PendingDraw(SiteAction.Draw draw, long createdAtNanos) {}

  private final World world;
  private final Scheduler scheduler;
  private final Member member;
  private final String id;
  private final SiteStateMachine machine;

  /** Every content that the disk has had, for rollbacks. The last is the current one. */
  private final List<Disk> diskHistory = new ArrayList<>(List.of(new Disk(List.of(), null)));

  private Task heartbeat;
  private Task worker;
  private LedgerState ledger;
  private RoundView view;
  private ChildReport outcome;
  private RoundProgress progress;
  private @Nullable PendingDraw pendingDraw;
  private int drawCount;
  private long payloadRound;
  private Task search;
  private long assignmentRound;
  private Assignment assignment;
  private long answeredAtMillis;
  private boolean isDetached;

  SimulatedSite(World world, Member member) {
    this.world = world;
    this.member = member;
    scheduler = world.scheduler;
    id = member.id();
    Federation federation = world.federation;
    machine =
        (scheduler.mutation == Mutation.IGNORE_CAP
                ? federation.uncappedMachines
                : federation.siteMachines)
            .get(id);
  }

  void start() {
    heartbeat = new Task(scheduler);
    worker = new Task(scheduler);
    search = new Task(scheduler);
    pendingDraw = null;
    assignmentRound = 0;
    assignment = Assignment.getDefaultInstance();
    answeredAtMillis = scheduler.getNowMillis();
    view = RoundView.getDefaultInstance();
    outcome = ChildReport.getDefaultInstance();
    ledger = LedgerState.EMPTY;
    getDisk().entries().forEach(entry -> ledger = ledger.withEntry(entry));
    if (scheduler.mutation == Mutation.REDRAW_AFTER_RESTART) {
      ledger = new LedgerState(ledger.totalSpent(), null, 0, null, 0, ledger.taskSpends());
    }
    sendHeartbeats();
    if (world.federation.hasStandbys) {
      searchAssignment();
    }
  }

  private Group getAssignee() {
    return world.regions.get(Assignments.getAssigneeId(member.group(), assignment));
  }

  private RegionalLeader discoverLeader() {
    return getAssignee().discoverLeader(member.group());
  }

  /** Asks the other hosts while the assignee is silent, or has lost the national tier. */
  private void searchAssignment() {
    boolean isSilent =
        scheduler.getNowMillis() - answeredAtMillis >= Schedule.SEARCH_DELAY.toMillis();
    for (Group host : world.listHosts(member.group())) {
      if ((isSilent || isDetached) && !host.equals(getAssignee())) {
        search.runOperation(
            () ->
                search.callOnce(
                    id + " GetStatus",
                    () ->
                        CompletableFuture.completedFuture(
                            ((RegionalLeader) host.discoverLeader()).getRound(member.group()))),
            round -> followAssignment(round.getNumber(), round.getAssignment()),
            _ -> {});
      }
    }
    search.runAfter(SEARCH_INTERVAL_MILLIS, this::searchAssignment);
  }

  private void followAssignment(long round, Assignment next) {
    if (round > assignmentRound
        || (round == assignmentRound && next.getNumber() > assignment.getNumber())) {
      assignmentRound = round;
      assignment = next;
    }
  }

  private void sendHeartbeats() {
    heartbeat.runOperation(
        () -> heartbeat.retryOperation(this::sendReport),
        _ ->
            heartbeat.runAfter(
                scheduler.random.nextInt(HEARTBEAT_INTERVAL_MILLIS), this::sendHeartbeats),
        scheduler::reportException);
  }

  /** Does not wait for the next heartbeat, which also replaces this report if it is lost. */
  private void sendExtraReport() {
    heartbeat.runOperation(this::sendReport, _ -> {}, _ -> {});
  }

  private CompletableFuture<Void> sendReport() {
    boolean isWilling = machine.isWilling(ledger, RoundProgress.start(Long.MAX_VALUE));
    ChildReport.Builder report =
        outcome.toBuilder().setCheckIn(CheckIn.newBuilder().setSiteCount(isWilling ? 1 : 0));
    if (pendingDraw != null) {
      long round = pendingDraw.draw().spec().getRound();
      report
          .setSentAtNanos(getNowNanos())
          .setGrantRequest(GrantRequest.newBuilder().setRound(round).setProcessId(1));
    }
    Group host = getAssignee();
    Task connection = heartbeat;
    Consumer<Grant> stream =
        grant ->
            connection.sendMessage(
                id + " Grant",
                () -> {
                  scheduler.incrementCounter("grant pushed");
                  handleGrant(host, grant);
                });
    return connection
        .callOnce(
            id + " Report",
            () -> host.discoverLeader(member.group()).handleSiteReport(id, report.build(), stream))
        .thenAccept(answer -> handleView(host, answer));
  }

  private void handleView(Group host, RoundView answer) {
    answeredAtMillis = scheduler.getNowMillis();
    isDetached = answer.getNotice().getIsDetached();
    followAssignment(answer.getRound(), answer.getAssignment());
    if (Assignments.getAssigneeId(member.group(), answer.getAssignment()).equals(host.id)) {
      if (RoundSubscription.isLater(answer, view)) {
        adoptView(world.adversary.rewriteView(member, answer));
      }
      handleGrant(host, answer.getGrant());
    }
  }

  private long getNowNanos() {
    return TimeUnit.MILLISECONDS.toNanos(scheduler.getNowMillis());
  }

  private void adoptView(RoundView later) {
    boolean newRound = later.getRound() > view.getRound();
    boolean restartsRound =
        later.getAssignment().getNumber() != view.getAssignment().getNumber()
            && !(outcome.hasRefusal() && outcome.getFinishedRound() == later.getRound());
    view =
        scheduler.injectFault(Fault.HIDE_HIGHEST_HEADER, id)
            ? later.toBuilder().clearHighestHeader().build()
            : later;
    world.oracle.recordHighestHeader(id, view.getHighestHeader());
    if (scheduler.mutation == Mutation.SKIP_ADOPTION) {
      view = view.toBuilder().clearHighestHeader().build();
    }
    deletePayload(SiteStateMachine.getLastSettledRound(view));
    if (newRound || restartsRound) {
      worker.cancel();
      pendingDraw = null;
      worker = new Task(scheduler);
      progress = RoundProgress.start(view.getRound());
      scheduleAction();
    } else if (SiteStateMachine.isClosed(view.getRound(), view)) {
      pendingDraw = null;
      // The grace period for a receipt that is in transit.
      scheduler.scheduleEvent(1000, worker::cancel);
    }
  }

  private void deletePayload(long settledRound) {
    if (getDisk().payload() != null && payloadRound <= settledRound) {
      diskHistory.add(new Disk(getDisk().entries(), null));
    }
  }

  private void scheduleAction() {
    worker.runAfter(scheduler.random.nextInt(1, 100), this::performAction);
  }

  private void performAction() {
    SiteAction action = machine.decideAction(ledger, view, progress);
    String actionName = action.getClass().getSimpleName();
    if (!(action instanceof SiteAction.AwaitSpec)) {
      if (injectCrash("before " + actionName)) {
        return;
      }
      scheduler.traceEvent(
          "%s round=%d total=%d %s", id, progress.round(), ledger.totalSpent(), actionName);
    }
    switch (action) {
      case SiteAction.Adopt adopt -> {
        scheduler.incrementCounter("header adopted");
        insertEntry(new LedgerEntry(LedgerEntry.Origin.ADOPTED, adopt.header(), "", null));
        scheduleAction();
      }
      case SiteAction.Download download -> continueWith(progress.withModel(download.model()));
      case SiteAction.AwaitSpec _ -> scheduleAction();
      case SiteAction.Draw draw -> requestGrant(draw);
      case SiteAction.Deliver deliver -> deliverRelease(deliver.entry());
      case SiteAction.Decline decline -> declineRound(new RefusedException(decline.refusal()));
      case SiteAction.Finish _ -> {
        if (!SiteStateMachine.isClosed(progress.round(), view)) {
          outcome = ChildReport.newBuilder().setFinishedRound(progress.round()).build();
        }
      }
    }
  }

  private void continueWith(RoundProgress next) {
    progress = next;
    scheduleAction();
  }

  private void requestGrant(SiteAction.Draw draw) {
    outcome = outcome.toBuilder().setBuiltRound(draw.spec().getRound()).build();
    pendingDraw = new PendingDraw(draw, getNowNanos());
    sendExtraReport();
  }

  /** Mirrors {@code PendingGrant}. After a denial, the region answers by itself. */
  private void handleGrant(Group host, Grant grant) {
    PendingDraw pending = pendingDraw;
    if (pending == null
        || grant.getRound() != pending.draw().spec().getRound()
        || grant.getReportSentAtNanos() < pending.createdAtNanos()
        || RefusedException.isRetryable(grant.getRefusal())) {
      return;
    }
    if (grant.hasRefusal()) {
      pendingDraw = null;
      declineRound(new RefusedException(grant.getRefusal()));
    } else if (getNowNanos() - grant.getReportSentAtNanos()
        < TimeUnit.MILLISECONDS.toNanos(grant.getValidityMillis())) {
      pendingDraw = null;
      world.oracle.checkPayment(host, member.group(), grant.getRound());
      recordRelease(pending.draw());
    } else {
      scheduler.incrementCounter("grant expired");
      sendExtraReport();
    }
  }

  private void recordRelease(SiteAction.Draw draw) {
    RoundSpec spec = draw.spec();
    Keystream random = Federation.createKeystream(id + " draw " + drawCount++);
    float[] update = new float[Federation.DIMENSION];
    update[random.nextInt(update.length)] = 1;
    int[] release = Release.create(update, 1, member.weight(), spec.getCalibration(), random);
    Mask mask = spec.createMask();
    var sharedKey = ShareSealing.createSharedKey(spec, id, random);
    int[] key = scheduler.mutation == Mutation.SKIP_MASK ? new int[Ring.DEGREE] : sharedKey.key();
    int[] masked = release.clone();
    mask.apply(masked, key);
    spec.createPacking(PayloadKind.SITE)
        .roundAndPack(
            masked, masked.length, release, ByteBuffer.allocate(Integer.BYTES * masked.length));
    List<ByteString> shares = sharedKey.sealedShares();
    Payload payload =
        Payload.create(
            spec,
            masked,
            List.of(SiteShares.newBuilder().setSiteId(id).addAllSealedShares(shares).build()));
    Header header =
        Header.newBuilder()
            .setFederation(world.roster.getFederation())
            .setSpecHash(spec.getHash())
            .setSiteId(id)
            .setRound(spec.getRound())
            .setPayload(payload.reference())
            .addAllShareHashes(shares.stream().map(Hashes::compute).toList())
            .setCost(spec.getCost())
            .setTotalSpent(draw.totalSpent())
            .addAllFingerprint(Ints.asList(spec.createFingerprint().compute(masked)))
            .build();
    Signed signed = SiteHeader.sign(world.federation.identities.get(id), header);
    world.oracle.checkDraw(signed, spec.getMessage(), release, masked, getDurableHeaders());
    diskHistory.add(new Disk(getDisk().entries(), payload));
    payloadRound = spec.getRound();
    if (injectCrash("between the payload and the ledger")) {
      return;
    }
    Preconditions.checkState(ledger.canRecord(header, machine.getCap()), "the ledger refuses");
    insertEntry(new LedgerEntry(LedgerEntry.Origin.DRAWN, signed, "", null));
    scheduleAction();
  }

  private void deliverRelease(LedgerEntry entry) {
    Offer offer = entry.createOffer();
    if (world.adversary.isForgedSpec(entry.getHeader().getSpecHash())) {
      // The cheating region takes the payload without a reservation, and gives no receipt.
      worker.runOperation(
          () -> CompletableFuture.completedFuture(sendPayload(offer)), _ -> {}, this::declineRound);
      return;
    }
    worker.runOperation(
        () ->
            Leader.deliverOffer(worker, this::discoverLeader, id, offer, () -> sendPayload(offer)),
        _ -> {
          world.oracle.recordReceipt(member.group(), entry.signedHeader());
          if (scheduler.mutation == Mutation.DELETE_PAYLOAD_AT_RECEIPT) {
            deletePayload(offer.getRound());
          }
          if (!injectCrash("before the receipt is recorded")) {
            Receipt receipt = Receipt.newBuilder().setRound(offer.getRound()).build();
            insertEntry(new LedgerEntry(entry.origin(), entry.signedHeader(), "", receipt));
            continueWith(progress.withDelivery());
          }
        },
        this::declineRound);
    worker.runAfter(scheduler.random.nextInt(150), () -> injectCrash("during Deliver"));
  }

  private Payload sendPayload(Offer offer) {
    Payload payload = getDisk().payload();
    if (payload == null || !payload.reference().equals(offer.getPayload())) {
      throw new RefusedException(Reason.PAYLOAD_LOST, "the outbox has no payload for the offer");
    }
    world.oracle.checkDeparture(offer.getHeaders(0), getDurableHeaders());
    world.adversary.observePayload(offer.getHeaders(0), payload);
    return payload;
  }

  private void declineRound(RefusedException refusal) {
    scheduler.traceEvent("%s declines round %d: %s", id, progress.round(), refusal.getReason());
    scheduler.incrementCounter("site declined: " + refusal.getReason());
    if (refusal.getReason() != Reason.ROUND_CLOSED) {
      outcome =
          ChildReport.newBuilder()
              .setFinishedRound(progress.round())
              .setRefusal(refusal.getRefusal())
              .build();
    }
  }

  private void insertEntry(LedgerEntry entry) {
    ledger = ledger.withEntry(entry);
    if (scheduler.mutation != Mutation.SKIP_LEDGER_SYNC) {
      List<LedgerEntry> entries = new ArrayList<>(getDisk().entries());
      entries.add(entry);
      diskHistory.add(new Disk(entries, getDisk().payload()));
    }
  }

  private boolean injectCrash(String point) {
    if (!scheduler.injectFault(Fault.CRASH_SITE, id + " " + point)) {
      return false;
    }
    heartbeat.cancel();
    search.cancel();
    worker.cancel();
    world.oracle.recordHighestHeader(id, Signed.getDefaultInstance());
    if (scheduler.injectFault(Fault.WIPE_LEDGER, id)) {
      diskHistory.add(diskHistory.getFirst());
    } else if (scheduler.injectFault(Fault.ROLL_BACK_LEDGER, id)) {
      diskHistory.add(diskHistory.get(scheduler.random.nextInt(diskHistory.size())));
    } else if (scheduler.injectFault(Fault.LOSE_PAYLOAD, id)) {
      diskHistory.add(new Disk(getDisk().entries(), null));
    }
    int maxDowntimeMillis = scheduler.random.nextInt(4) == 0 ? 8000 : 500;
    scheduler.scheduleEvent(scheduler.random.nextInt(maxDowntimeMillis), this::start);
    return true;
  }

  private Disk getDisk() {
    return diskHistory.getLast();
  }

  private List<Signed> getDurableHeaders() {
    return getDisk().entries().stream().map(LedgerEntry::signedHeader).toList();
  }
}
