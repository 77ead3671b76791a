package org.nareva.aggregator.rounds;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.UploadMeter;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Member;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.HostNotice;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.ShareBundle;

/**
 * How a tier collects the rounds of one set of children. The rest of an {@link Aggregation} is
 * shared.
 */
public interface RoundRole {
  /** Answers a site's request, with a validity that counts from {@code receivedAtNanos}. */
  @FunctionalInterface
  interface GrantIssuer {
    Grant answerRequest(String siteId, GrantRequest request, long receivedAtNanos);
  }

  /** Binds the methods of the {@code Aggregator} service that differ between the tiers. */
  void bindMethods(MethodBinder binder, Authorizer authorizer);

  /**
   * Returns the id of the child that {@code caller} speaks for.
   *
   * @throws org.nareva.protocol.RefusedException UNAUTHORIZED if it is no child of this group
   */
  String getChildId(Member caller);

  /** Returns the offer's headers, or throws the refusal that names what is wrong with them. */
  List<Header> verifyOffer(String childId, Offer offer, RoundSpec spec);

  /** Starts recording a verified offer at the tier above. Its reservation's reply waits for it. */
  default CompletableFuture<?> recordUpstream(Offer offer) {
    return CompletableFuture.completedFuture(offer);
  }

  /** Returns once an accepted child may get its receipt. */
  default void confirmAcceptance(long round, String childId) throws InterruptedException {}

  /** Runs between a payload's verification and its acceptance. A refusal rejects the child. */
  void checkShares(Offer offer, ShareBundle shares, RoundSpec spec) throws InterruptedException;

  /** Reports, on the leader loop's thread, that this replica gained or lost the leadership. */
  default void setLeading(boolean leading) {}

  /** Reports, on the leader loop's thread, that the group has just had no working leader. */
  default void recordOutage() {}

  /** Returns what all children see of the round, unless the leader cannot vouch for it yet. */
  default Optional<RoundView> createView(GroupState state) {
    return Optional.of(Rounds.createView(state.getRound()));
  }

  /** Returns the {@link System#nanoTime} from which the national leader measures the deadline. */
  long getOpenedAtNanos(AppliedState.TimedState timed);

  /** Returns whether the child may get the spec, with keys confirmed since it subscribed. */
  boolean mayOfferSpec(Round round, String childId, long subscribedAtNanos);

  /**
   * Returns the national tier's directive for a region, whose lease counts from now.
   *
   * @param contactAges the time since each child's last message
   */
  default Optional<Function<String, RoundDirective>> createDirectives(
      Map<String, Duration> contactAges, long nowNanos) {
    return Optional.empty();
  }

  /** Returns a region's issuer for the requests of one instant. */
  default Optional<GrantIssuer> createGrantIssuer(boolean isShared) {
    return Optional.empty();
  }

  /** Returns a region's meter, to which every upload of a site reports. */
  default Optional<UploadMeter> findUploadMeter() {
    return Optional.empty();
  }

  /**
   * Returns the actions that the leader needs now.
   *
   * @param activeSinceNanos since when the leader has run, with a quorum and without a stall
   * @param clock every comparison of times must use it, since it schedules the next call
   */
  Set<Action> decide(
      AppliedState.TimedState timed, long activeSinceNanos, Liveness liveness, PolicyClock clock);

  /** Performs an action of this tier. */
  void perform(Action action) throws IOException, InterruptedException;

  /** Returns whether {@code caller}, which may speak for the child, is the one that does so now. */
  default boolean isAssignee(String childId, Member caller) {
    return true;
  }

  /** Receives each report, also from a group that is not the child's assignee. */
  default void recordReport(String childId, Member caller, ChildReport report) {}

  /** Returns what each acknowledgement tells {@code caller} about assignments. */
  HostNotice createNotice(Member caller);
}
