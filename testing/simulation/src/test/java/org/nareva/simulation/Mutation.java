package org.nareva.simulation;

import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.state.GroupTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.v1.Phase;

/** A planted bug, applied around the real state machines, and the rule that must detect it. */
enum Mutation {
  SKIP_ADOPTION(Rule.P4_ADOPTION),
  SKIP_STALE_TOTAL_GUARD(Rule.P4_TOTAL),
  SKIP_LEDGER_SYNC(Rule.P4_RECORDED_FIRST),
  REDRAW_AFTER_RESTART(Rule.P4_ONE_RELEASE),
  IGNORE_CAP(Rule.P4_CAP),
  SKIP_MASK(Rule.P3_MASKED),
  SEAL_SMALL_REGION(Rule.P3_MINIMUM_SUM),
  APPROVE_TWICE(Rule.P3_ONE_MANIFEST),
  ACCEPT_TWICE(Rule.P2_LISTED_ONCE),
  REPEAT_PREVIOUS_AGGREGATE(Rule.P2_EXACT_SUM),
  CARRY_OVER_UPDATE(Rule.P7_OWN_ROUND),
  FAILOVER_DROPS_ACCEPTANCE(Rule.P6_RECEIPT),
  FAILOVER_DROPS_VERSION(Rule.MONOTONIC_VERSIONS),
  IGNORE_LEASE(Rule.P9_FRESH_GRANT),
  NEVER_SEAL(Rule.PROGRESS);

  final Rule expectedRule;

  Mutation(Rule expectedRule) {
    this.expectedRule = expectedRule;
  }

  /** Returns {@link GroupTransitions#apply}, altered by {@code mutation} unless that is null. */
  static GroupState applyCommand(
      @Nullable Mutation mutation, Tier tier, GroupState state, Command command) {
    Round round = state.getRound();
    if (mutation == SKIP_STALE_TOTAL_GUARD && command.hasReserve()) {
      GroupState next =
          GroupTransitions.apply(tier, state.toBuilder().clearHighestHeaders().build(), command);
      return next.toBuilder()
          .mergeHighestHeaders(state.getHighestHeaders())
          .mergeHighestHeaders(next.getHighestHeaders())
          .build();
    }
    if (mutation == NEVER_SEAL && command.hasSeal()) {
      return state;
    }
    GroupState next = GroupTransitions.apply(tier, state, command);
    Round.Builder mutated = next.getRound().toBuilder();
    if (mutation == ACCEPT_TWICE && command.hasAccept() && next.equals(state)) {
      mutated.addChildren(Rounds.getChild(round, command.getChildId()));
    } else if (mutation == SEAL_SMALL_REGION && tier == Tier.REGIONAL && command.hasSeal()) {
      mutated.setPhase(Phase.PHASE_SEALED).clearRefusal();
    } else if (mutation == CARRY_OVER_UPDATE && command.hasOpen()) {
      for (int index = 0; index < round.getChildrenCount(); index++) {
        Child child = round.getChildren(index);
        if (child.hasOffer() && Rounds.isUndecided(child)) {
          mutated.setChildren(index, child.toBuilder().setAccepted(true));
        }
      }
    } else {
      return next;
    }
    return next.toBuilder().setRound(mutated).build();
  }

  /** Returns the state that a new leader restores, altered by {@code mutation}. */
  static GroupState restoreState(@Nullable Mutation mutation, GroupState state) {
    GroupState.Builder restored = state.toBuilder();
    if (mutation == FAILOVER_DROPS_ACCEPTANCE) {
      restored.getRoundBuilder().getChildrenBuilderList().forEach(Child.Builder::clearAccepted);
    } else if (mutation == FAILOVER_DROPS_VERSION && state.getVersionsCount() > 1) {
      restored.clearVersions().addVersions(state.getVersions(0));
    }
    return restored.build();
  }
}
