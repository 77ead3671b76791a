package org.nareva.migration;

import com.google.protobuf.DiscardUnknownFieldsParser;
import java.util.List;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.v1.Signed;

/** Converts a group's state of format 4. Every replica must get the same result. */
final class StateUpgrade {
  /** Derives one mechanism's state from that of its predecessor, with no I/O and no clock. */
  interface Step {
    void upgrade(
        Tier tier, org.nareva.migration.format4.v1.GroupState old, GroupState.Builder state);
  }

  private static final List<Step> STEPS = List.of(new CheckpointUpgrade());

  private StateUpgrade() {}

  /** Copies the fields that both formats have by their numbers, and then runs every step. */
  static GroupState convert(Tier tier, org.nareva.migration.format4.v1.GroupState old) {
    GroupState.Builder state =
        Rounds.parseCommitted(
                DiscardUnknownFieldsParser.wrap(GroupState.parser()), old.toByteString())
            .toBuilder()
            .setFormatVersion(Commands.FORMAT_VERSION);
    old.getHighestHeadersMap()
        .forEach(
            (siteId, header) ->
                state
                    .getHighestHeadersBuilder()
                    .putBySite(
                        siteId, Rounds.parseCommitted(Signed.parser(), header.toByteString())));
    STEPS.forEach(step -> step.upgrade(tier, old, state));
    return state.build();
  }
}
