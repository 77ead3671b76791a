package org.nareva.aggregator.rounds;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.GrantPolicy;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.RegionalPolicy;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.RoundSubscription;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.RoundDirective;

/** A regional leader's handler of {@code RequestGrant}. Thread-safe. */
final class GrantHandler {
  private record IssuedGrant(long round, long processId, long issuedAtNanos) {}

  private final LocalReplica replica;
  private final ChildMonitor children;
  private final Supplier<RoundSubscription> subscription;
  private final Supplier<Liveness> liveness;

  /** By site, in this term. */
  private final Map<String, IssuedGrant> lastGrants = new HashMap<>();

  GrantHandler(
      LocalReplica replica,
      ChildMonitor children,
      Supplier<RoundSubscription> subscription,
      Supplier<Liveness> liveness) {
    this.replica = replica;
    this.children = children;
    this.subscription = subscription;
    this.liveness = liveness;
  }

  /** The commit also shows that a majority of the group's disks has just worked. */
  Grant handleRequest(String siteId, GrantRequest request) throws InterruptedException {
    long receivedAtNanos = System.nanoTime();
    var _ = decideGrant(siteId, request);
    Round round = replica.getRound();
    // Under a roster that contradicts the spec, the reservation would be refused.
    var _ = replica.getSpec(round.getSpec());
    replica.commit(Commands.createGrant(Rounds.getChild(round, siteId), request));
    long validityNanos = issueGrant(siteId, request) - receivedAtNanos;
    return Grant.newBuilder()
        .setValidityMillis(TimeUnit.NANOSECONDS.toMillis(validityNanos))
        .build();
  }

  synchronized void startTerm() {
    lastGrants.clear();
  }

  /** Returns the {@link System#nanoTime} at which the grant expires. */
  private synchronized long issueGrant(String siteId, GrantRequest request) {
    long nowNanos = System.nanoTime();
    Duration validity = decideGrant(siteId, request);
    lastGrants.put(siteId, new IssuedGrant(request.getRound(), request.getProcessId(), nowNanos));
    return nowNanos + validity.toNanos();
  }

  private synchronized Duration decideGrant(String siteId, GrantRequest request) {
    Round round = replica.getRound();
    RoundDirective directive = subscription.get().getDirective();
    boolean isCurrent =
        directive.getRound() == round.getNumber()
            && RegionalPolicy.mayOfferSpec(round, subscription.get().getView());
    return GrantPolicy.decideGrant(
        round,
        siteId,
        request,
        new GrantPolicy.Inputs(
            isCurrent
                ? Duration.ofMillis(directive.getLeaseMillis())
                    .minusNanos(System.nanoTime() - directive.getReportSentAtNanos())
                : Duration.ZERO,
            isCurrent && !directive.getDenial().isEmpty()
                ? directive.getDenial()
                : "the national leader has not just confirmed the round",
            replica.home.isStorageUnavailable || replica.work.hasOverdueOperation(),
            liveness.get(),
            children.getContactAges(),
            getOtherGrantAge(round, siteId, request)));
  }

  /** A previous leader may have renewed a committed grant just now. */
  private Duration getOtherGrantAge(Round round, String siteId, GrantRequest request) {
    Rounds.requireCollecting(round, request.getRound());
    long granteeId = Rounds.getChild(round, siteId).getGranteeId();
    IssuedGrant last = lastGrants.get(siteId);
    if (last == null || last.round() != round.getNumber()) {
      last = new IssuedGrant(round.getNumber(), granteeId, System.nanoTime());
      lastGrants.put(siteId, last);
    }
    return last.processId() == 0 || last.processId() == request.getProcessId()
        ? Duration.ofNanos(Long.MAX_VALUE)
        : Duration.ofNanos(System.nanoTime() - last.issuedAtNanos());
  }
}
