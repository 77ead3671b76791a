package org.nareva.simulation;

import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.state.Chains;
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
  MOVE_DROPS_RECEIPT(Rule.P6_RECEIPT),
  MOVE_REOPENS_LIST(Rule.P3_ONE_SUMMARY),
  DELETE_PAYLOAD_AT_RECEIPT(Rule.P6_STANDBY),
  NEVER_MOVE(Rule.P6_STANDBY),
  NEVER_SEAL(Rule.PROGRESS);

  final Rule expectedRule;

  Mutation(Rule expectedRule) {
    this.expectedRule = expectedRule;
  }

  boolean needsStandbys() {
    return EnumSet.range(IGNORE_LEASE, NEVER_MOVE).contains(this);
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
    if ((mutation == NEVER_SEAL && command.hasSeal())
        || (mutation == NEVER_MOVE && command.hasMoveTo())) {
      return state;
    }
    if ((mutation == MOVE_DROPS_RECEIPT || mutation == MOVE_REOPENS_LIST) && command.hasMoveTo()) {
      return GroupTransitions.apply(
          tier, dropReceipt(mutation, state, command.getChildId()), command);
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

  /** Drops a region's first receipt: before its list is committed, or else with that list. */
  private static GroupState dropReceipt(Mutation mutation, GroupState state, String regionId) {
    GroupState.Builder altered = state.toBuilder();
    for (Child.Builder region : altered.getRoundBuilder().getChildrenBuilderList()) {
      if (region.getId().equals(regionId)
          && !region.getAccepted()
          && region.hasOffer() == (mutation == MOVE_REOPENS_LIST)) {
        List<String> siteIds = region.getReceiptSiteIdsList().stream().skip(1).toList();
        region.clearOffer().clearReceiptSiteIds().addAllReceiptSiteIds(siteIds);
      }
    }
    return altered.build();
  }

  /** Returns the state that a new leader restores, altered by {@code mutation}. */
  static GroupState restoreState(@Nullable Mutation mutation, GroupState state) {
    GroupState.Builder restored = state.toBuilder();
    if (mutation == FAILOVER_DROPS_ACCEPTANCE) {
      restored.getRoundBuilder().getChildrenBuilderList().forEach(Child.Builder::clearAccepted);
    } else if (mutation == FAILOVER_DROPS_VERSION && Chains.countVersions(state) > 1) {
      restored.clearRecentVersions().addRecentVersions(Chains.getVersion(state, 0));
    }
    return restored.build();
  }
}
