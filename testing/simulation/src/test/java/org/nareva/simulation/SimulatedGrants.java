package org.nareva.simulation;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.GrantPolicy;
import org.nareva.aggregator.state.GrantPolicy.Decision;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.Reason;

/**
 * Runs the real {@link GrantPolicy}. Mirrors the aggregator's {@code GrantHandler} and the grants
 * of {@code Subscriptions}. Each simulated site has one process.
 */
final class SimulatedGrants {
  private static final Duration OTHER_GRANT_AGE = Duration.ofDays(1);

  private record Request(ChildReport report, long receivedAtNanos, Consumer<Grant> stream) {}

  private final Leader leader;
  private final Supplier<GrantPolicy> policyFactory;
  private final Map<String, Grant> sentGrants = new HashMap<>();

  /** By site, the latest report's request, while its answer is a retryable refusal. */
  private final Map<String, Request> waitingRequests = new TreeMap<>();

  SimulatedGrants(Leader leader, Supplier<GrantPolicy> policyFactory) {
    this.leader = leader;
    this.policyFactory = policyFactory;
  }

  /**
   * Returns the grant for the acknowledgement of {@code report}, or the default instance if it has
   * no request. After a denial, {@code stream} receives the later answer.
   */
  Grant handleReport(String siteId, ChildReport report, Consumer<Grant> stream) {
    boolean wasWaiting = waitingRequests.remove(siteId) != null;
    if (!report.hasGrantRequest()) {
      return Grant.getDefaultInstance();
    }
    Grant answer =
        answerRequest(
            policyFactory.get(), siteId, new Request(report, leader.getNowNanos(), stream));
    if (!wasWaiting && waitingRequests.containsKey(siteId)) {
      leader.raiseSignal();
    }
    return answer;
  }

  boolean hasWaitingRequests() {
    return !waitingRequests.isEmpty();
  }

  /** Pushes each answer that ends a wait, and returns the commits that the other requests need. */
  Set<Action> serveWaitingRequests(long lastCommitNanos) {
    Set<Action> actions = new LinkedHashSet<>();
    if (waitingRequests.isEmpty()) {
      return actions;
    }
    GrantPolicy policy = policyFactory.get();
    for (String siteId : List.copyOf(waitingRequests.keySet())) {
      Request request = waitingRequests.remove(siteId);
      Grant answer = answerRequest(policy, siteId, request);
      if (!waitingRequests.containsKey(siteId)) {
        request.stream().accept(answer);
        continue;
      }
      try {
        if (decideGrant(policy, siteId, request)
            instanceof Decision.Uncommitted(var command, boolean isRenewal)) {
          if (!isRenewal) {
            actions.add(new Action.Propose(command));
          } else if (actions.isEmpty()) {
            actions.add(new Action.RenewGrant(command, lastCommitNanos));
          }
        }
      } catch (RefusedException _) {
        // The request waits for the retryable refusal to end.
      }
    }
    return actions;
  }

  private Grant answerRequest(GrantPolicy policy, String siteId, Request request) {
    Grant.Builder answer =
        Grant.newBuilder()
            .setRound(request.report().getGrantRequest().getRound())
            .setReportSentAtNanos(request.report().getSentAtNanos());
    try {
      if (decideGrant(policy, siteId, request) instanceof Decision.Granted(Duration validity)) {
        long expiryNanos = leader.getNowNanos() + validity.toNanos();
        answer.setValidityMillis(
            TimeUnit.NANOSECONDS.toMillis(expiryNanos - request.receivedAtNanos()));
      } else {
        answer.setRefusal(RefusedException.createRefusal(Reason.ROUND_NOT_READY, "no grant yet"));
      }
    } catch (RefusedException e) {
      answer.setRefusal(e.getRefusal());
    }
    if (RefusedException.isRetryable(answer.getRefusal())) {
      waitingRequests.put(siteId, request);
    }
    return sentGrants.merge(siteId, answer.build(), GrantPolicy::keepLongerGrant);
  }

  private static Decision decideGrant(GrantPolicy policy, String siteId, Request request) {
    return policy.decideGrant(siteId, request.report().getGrantRequest(), OTHER_GRANT_AGE);
  }
}
