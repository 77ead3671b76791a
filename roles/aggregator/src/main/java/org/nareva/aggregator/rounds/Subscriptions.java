package org.nareva.aggregator.rounds;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.state.Assignments;
import org.nareva.aggregator.state.GrantPolicy;
import org.nareva.aggregator.state.LostReceipts;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.state.RegionalRecords;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.HostNotice;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.transport.Callers;
import org.nareva.transport.Refusals;

/** The leader's end of its children's {@code Subscribe} streams. Thread-safe, and never blocks. */
public final class Subscriptions {
  /** Bounds what a child can write to the log and to operators' screens. */
  private static final int MAX_REPORT_SIZE = 4096;

  /** A certificate is checked at the start of a call, so a stream must not outlive it for long. */
  private static final Duration MAX_STREAM_AGE = Duration.ofHours(1);

  /** Heartbeats share the directives for this long, since those take a sort of all regions. */
  private static final long MAX_DIRECTIVES_AGE_NANOS = Duration.ofMillis(20).toNanos();

  /** Each lease counts from {@code createdAtNanos}. */
  private record Directives(
      Optional<Function<String, RoundDirective>> byChild, long createdAtNanos) {}

  private final LocalReplica replica;
  private final RoundRole role;
  private final ChildMonitor children;

  /** By child and member: a deposed regional leader and its successor can both have one. */
  private final NavigableMap<String, Stream> streams = new ConcurrentSkipListMap<>();

  private volatile @Nullable Directives lastDirectives;

  public Subscriptions(LocalReplica replica, RoundRole role, ChildMonitor children) {
    this.replica = replica;
    this.role = role;
    this.children = children;
  }

  public void bindMethods(MethodBinder binder, Authorizer authorizer) {
    binder.bindMethod(
        AggregatorGrpc.getSubscribeMethod(),
        ServerCalls.asyncBidiStreamingCall(
            response ->
                openStream(
                    authorizer.requireHostAtLeader(),
                    (ServerCallStreamObserver<RoundView>) response)));
  }

  /** Sends the view of {@code timed} on each stream that lacks it. */
  void publishView(AppliedState.TimedState timed, PolicyClock clock) {
    Optional<RoundView> view = role.createView(timed.state());
    Optional<SignedVersion> announcement =
        RegionalRecords.findAnnouncement(timed.state(), replica.applied.files::isCopied);
    long rosterVersion = replica.getRoster().getVersion();
    Directives directives = createDirectives();
    Optional<RoundRole.GrantIssuer> issuer = role.createGrantIssuer(/* isShared= */ false);
    for (Stream stream : streams.values()) {
      if (stream.rosterVersion != rosterVersion
          || clock.hasElapsed(stream.openedAtNanos, MAX_STREAM_AGE)) {
        // The child then asks every replica, which also shows it a new roster.
        stream.end(Reason.NOT_LEADER, "the subscription must be authorized again");
      } else if (view.isPresent()) {
        stream.sendView(view.get(), timed);
        stream.sendChangedDirective(directives);
        stream.sendAwaitedGrant(issuer);
        announcement.ifPresent(stream::announceVersion);
      }
    }
  }

  private Directives getRecentDirectives() {
    Directives last = lastDirectives;
    return last != null && System.nanoTime() - last.createdAtNanos() < MAX_DIRECTIVES_AGE_NANOS
        ? last
        : createDirectives();
  }

  private Directives createDirectives() {
    long nowNanos = System.nanoTime();
    // Only regions get directives.
    var directives =
        new Directives(
            replica.tier == Tier.NATIONAL
                ? role.createDirectives(children.getContactAges(), nowNanos)
                : Optional.empty(),
            nowNanos);
    lastDirectives = directives;
    return directives;
  }

  void endAll() {
    streams.values().forEach(stream -> stream.end(Reason.NOT_LEADER, "the leadership has ended"));
  }

  private Stream openStream(String childId, ServerCallStreamObserver<RoundView> response) {
    // A group that hands a site's payload over must not report in its name.
    var _ = Callers.require(caller -> replica.tier == Tier.NATIONAL || caller.role() == Role.SITE);
    var stream = new Stream(Callers.getCaller(), childId, response);
    // With a handler, writing to a cancelled call is a no-op instead of an exception.
    response.setOnCancelHandler(() -> {});
    response.setOnReadyHandler(replica.applied.stateChanged::raise);
    Stream previous = streams.put(stream.key, stream);
    if (previous != null) {
      previous.end(Reason.BUSY, "superseded by a newer subscription");
    }
    replica.applied.stateChanged.raise();
    return stream;
  }

  private final class Stream implements StreamObserver<ChildReport> {
    final Member member;
    final String key;
    final String childId;
    final long openedAtNanos = System.nanoTime();
    final long rosterVersion = replica.getRoster().getVersion();
    private final ServerCallStreamObserver<RoundView> response;
    private long sentRound = -1;
    private Phase sentPhase = Phase.PHASE_IDLE;
    private long sentSpecRound;

    private long sentLostRound;
    private SignedVersion announcedVersion = SignedVersion.getDefaultInstance();
    private long sentAssignmentNumber;
    private HostNotice sentNotice = HostNotice.getDefaultInstance();
    private long ageRound;
    private long roundOpenedAtNanos = openedAtNanos;
    private boolean ended;

    /** The last directive that was sent, or null before the child's first report. */
    private @Nullable RoundDirective sentDirective;

    /** The request of the latest report, until an acknowledgement has granted or ended it. */
    private @Nullable GrantRequest openRequest;

    private Grant sentGrant = Grant.getDefaultInstance();
    private long reportSentAtNanos;
    private long reportReceivedAtNanos;

    Stream(Member member, String childId, ServerCallStreamObserver<RoundView> response) {
      this.member = member;
      key = childId + "\0" + member.id();
      this.childId = childId;
      this.response = response;
    }

    @Override
    public synchronized void onNext(ChildReport report) {
      if (report.getSerializedSize() > MAX_REPORT_SIZE) {
        end(Reason.MALFORMED, "a report exceeds " + MAX_REPORT_SIZE + " bytes");
      } else if (!replica.group.isLeader()) {
        end(Reason.NOT_LEADER, "the leadership has ended");
      } else if (!ended) {
        role.recordReport(childId, member, report);
        if (isAssignee()) {
          children.recordReport(replica.group.getTerm(), childId, report);
        }
        reportSentAtNanos = report.getSentAtNanos();
        reportReceivedAtNanos = System.nanoTime();
        openRequest = report.hasGrantRequest() ? report.getGrantRequest() : null;
        sendAcknowledgement(
            selectDirective(getRecentDirectives()),
            answerOpenRequest(role.createGrantIssuer(/* isShared= */ true)));
      }
    }

    /** Saves a site the wait for its next heartbeat. */
    synchronized void sendAwaitedGrant(Optional<RoundRole.GrantIssuer> issuer) {
      int probeNumber = sentGrant.getProbeNumber();
      Optional<Grant> answer = answerOpenRequest(issuer);
      if (answer.isPresent()
          && (openRequest == null || sentGrant.getProbeNumber() != probeNumber)) {
        sendAcknowledgement(Optional.empty(), answer);
      }
    }

    private Optional<Grant> answerOpenRequest(Optional<RoundRole.GrantIssuer> issuer) {
      GrantRequest request = openRequest;
      if (request == null || issuer.isEmpty() || ended || !response.isReady()) {
        return Optional.empty();
      }
      Grant answer = issuer.get().answerRequest(childId, request, reportReceivedAtNanos);
      openRequest = RefusedException.isRetryable(answer.getRefusal()) ? request : null;
      sentGrant =
          GrantPolicy.keepLongerGrant(
              sentGrant, answer.toBuilder().setReportSentAtNanos(reportSentAtNanos).build());
      return Optional.of(sentGrant);
    }

    /** Saves a region the wait for its next heartbeat. */
    synchronized void sendChangedDirective(Directives directives) {
      RoundDirective sent = sentDirective;
      Optional<RoundDirective> next = selectDirective(directives);
      if (sent != null && !ended && !role.createNotice(member).equals(sentNotice)) {
        sendAcknowledgement(next, Optional.empty());
      } else if (sent != null
          && !ended
          && next.isPresent()
          && (next.get().getSealRule() != sent.getSealRule()
              || next.get().getRound() != sent.getRound()
              || !next.get().getDenial().equals(sent.getDenial()))) {
        sendAcknowledgement(next, Optional.empty());
      }
    }

    private boolean isAssignee() {
      return role.isAssignee(childId, member);
    }

    /** A lease counts from the report, so that no delay on its way can extend it. */
    private Optional<RoundDirective> selectDirective(Directives directives) {
      long reportAgeMillis =
          Math.floorDiv(
              directives.createdAtNanos() - reportReceivedAtNanos,
              TimeUnit.MILLISECONDS.toNanos(1));
      return directives
          .byChild()
          .filter(_ -> isAssignee())
          .map(byChild -> byChild.apply(childId))
          .map(
              directive ->
                  directive.toBuilder()
                      .setReportSentAtNanos(reportSentAtNanos)
                      .setLeaseMillis(
                          directive.getLeaseMillis() > 0
                              ? directive.getLeaseMillis() + reportAgeMillis
                              : 0)
                      .build());
    }

    private void sendAcknowledgement(Optional<RoundDirective> directive, Optional<Grant> grant) {
      if (!response.isReady()) {
        return;
      }
      // The leader may have adopted its roster between two of the child's streams.
      RoundView.Builder view =
          RoundView.newBuilder()
              .setRosterVersion(rosterVersion)
              .setMinIntervalMillis((int) children.getMinHeartbeatInterval().toMillis())
              .setAgeRound(ageRound)
              .setAgeMillis(getRoundAgeMillis());
      directive.ifPresent(view::setDirective);
      grant.ifPresent(view::setGrant);
      sentNotice = role.createNotice(member);
      if (!sentNotice.equals(HostNotice.getDefaultInstance())) {
        view.setNotice(sentNotice);
      }
      sentDirective = view.getDirective();
      response.onNext(view.build());
    }

    @Override
    public void onError(Throwable cause) {
      onCompleted();
    }

    @Override
    public void onCompleted() {
      end(Reason.BUSY, "the child ended its subscription");
    }

    /** The state has every reservation of earlier rounds, so its highest header is complete. */
    synchronized void sendView(RoundView common, AppliedState.TimedState timed) {
      Round round = timed.state().getRound();
      ageRound = round.getNumber();
      roundOpenedAtNanos = role.getOpenedAtNanos(timed);
      boolean sendsSpec =
          sentSpecRound != round.getNumber()
              && !round.getSpec().isEmpty()
              && (round.getPhase() != Phase.PHASE_COLLECTING
                  || role.mayOfferSpec(round, childId, openedAtNanos));
      long lostRound = LostReceipts.getLastLostRound(timed.state());
      long assignmentNumber =
          (replica.tier == Tier.NATIONAL
                  ? Assignments.getAssignment(round, childId)
                  : round.getAssignment())
              .getNumber();
      boolean isSent =
          !sendsSpec
              && sentAssignmentNumber == assignmentNumber
              && sentLostRound == lostRound
              && sentRound == round.getNumber()
              && sentPhase == round.getPhase();
      if (isSent || ended || !response.isReady()) {
        return;
      }
      RoundView.Builder view = Rounds.addChildFields(common, timed.state(), childId).toBuilder();
      view.setAgeMillis(getRoundAgeMillis());
      response.onNext((sendsSpec ? view : view.clearSpec()).build());
      sentRound = round.getNumber();
      sentLostRound = lostRound;
      sentAssignmentNumber = assignmentNumber;
      sentPhase = round.getPhase();
      sentSpecRound = sendsSpec ? sentRound : sentSpecRound;
    }

    synchronized void announceVersion(SignedVersion version) {
      if (!ended && response.isReady() && !version.equals(announcedVersion)) {
        announcedVersion = version;
        response.onNext(
            RoundView.newBuilder()
                .setRosterVersion(rosterVersion)
                .setAnnouncedVersion(version)
                .build());
      }
    }

    private long getRoundAgeMillis() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - roundOpenedAtNanos);
    }

    synchronized void end(Reason reason, String detail) {
      if (!ended) {
        ended = true;
        response.onError(Refusals.toStatusException(new RefusedException(reason, detail)));
        streams.remove(key, this);
        if (streams.subMap(childId + "\0", childId + "\1").values().stream()
            .noneMatch(Stream::isAssignee)) {
          children.recordDisconnection(childId);
        }
      }
    }
  }
}
