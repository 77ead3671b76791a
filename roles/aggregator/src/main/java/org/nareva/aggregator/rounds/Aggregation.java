package org.nareva.aggregator.rounds;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.Set;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.transfers.Downloads;
import org.nareva.aggregator.transfers.RunningSum;
import org.nareva.aggregator.transfers.TransferHandlers;
import org.nareva.aggregator.transfers.UploadChunkMarshaller;
import org.nareva.aggregator.v1.Round;

/**
 * Collects the rounds of one set of children: the national tier's regions, a region's own sites, or
 * those of an adopted region. Only the leader loop calls the package-private methods.
 */
public final class Aggregation {
  public final Authorizer authorizer;
  final LocalReplica replica;
  final RoundRole role;
  final ChildMonitor children;

  private final RunningSum sum;
  private final Subscriptions subscriptions;
  private final ActionRunner runner;
  private long assignmentNumber;

  public Aggregation(LocalReplica replica, RoundRole role, RunningSum sum, ChildMonitor children) {
    this.replica = replica;
    this.role = role;
    this.sum = sum;
    this.children = children;
    authorizer = new Authorizer(replica, role, children);
    subscriptions = new Subscriptions(replica, role, children);
    runner = new ActionRunner(this::perform, replica);
  }

  public MethodBinder bindMethods(UploadChunkMarshaller marshaller, Downloads downloads) {
    var binder = new MethodBinder();
    role.bindMethods(binder, authorizer);
    subscriptions.bindMethods(binder, authorizer);
    new TransferHandlers(replica, authorizer, children, role, downloads)
        .bindMethods(binder, marshaller);
    return binder;
  }

  void startTerm() {
    role.setLeading(true);
  }

  /** Runs the actions that the policy requires now, and {@code extraActions}. */
  void evaluatePolicy(
      long term, long activeSinceNanos, PolicyClock clock, Set<Action> extraActions) {
    AppliedState.TimedState timed = replica.getTimedState();
    Round round = timed.state().getRound();
    if (assignmentNumber != round.getAssignment().getNumber()) {
      // A move can shrink the list, which invalidates the running sum.
      assignmentNumber = round.getAssignment().getNumber();
      runner.reconcile(extraActions);
    }
    Liveness liveness = children.classifyChildren(term, round, clock);
    runner.reconcile(
        Sets.union(role.decide(timed, activeSinceNanos, liveness, clock), extraActions));
    subscriptions.publishView(timed, clock);
  }

  void endTerm() {
    runner.reconcile(Set.of());
    role.setLeading(false);
    subscriptions.endAll();
    children.endTerm();
  }

  private void perform(Action action) throws IOException, InterruptedException {
    switch (action) {
      case Action.Propose propose -> {
        replica.verifySpecOf(propose.command());
        replica.commit(propose.command());
      }
      case Action.Accumulate accumulate -> sum.accumulate(accumulate.round());
      case Action.Regional _, Action.National _ -> role.perform(action);
    }
  }
}
