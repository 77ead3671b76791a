package org.nareva.migration.format4;

import com.google.protobuf.ByteString;
import java.util.List;
import org.nareva.migration.format4.v1.Command;
import org.nareva.migration.format4.v1.GroupState;
import org.nareva.migration.format4.v1.Marker;

/** Replays a log of formats 1 to 4, whose entries have a {@code format_version} of 1 to 3. */
public final class Format4Log {
  private final Tier tier;
  private GroupState state = GroupTransitions.INITIAL_STATE;

  public Format4Log(boolean isNational) {
    tier = isNational ? Tier.NATIONAL : Tier.REGIONAL;
  }

  public void applyEntry(ByteString entry) {
    Command command = Rounds.parseCommitted(Command.parser(), entry);
    (command.getBatchCount() == 0 ? List.of(command) : command.getBatchList())
        .forEach(this::applyCommand);
  }

  public void restoreSnapshot(ByteString snapshot) {
    state = Rounds.parseCommitted(GroupState.parser(), snapshot);
  }

  /** Returns the state in the format of the last entry, so that later ones still apply to it. */
  public ByteString createSnapshot() {
    return state.toByteString();
  }

  /** Returns the state as 0.4.3 would have upgraded it. */
  public GroupState getUpgradedState() {
    return FormatMigrations.upgradeFormat(tier, state, Commands.FORMAT_VERSION);
  }

  private void applyCommand(Command command) {
    try {
      GroupState after = GroupTransitions.apply(tier, state, command);
      state = tier == Tier.NATIONAL ? RoundHistory.update(state, after, command) : after;
    } catch (RefusedCommandException _) {
      return;
    }
    if (command.hasAccept() && GroupTransitions.isSealImplied(tier, state)) {
      applyCommand(
          Command.newBuilder()
              .setFormatVersion(Commands.FORMAT_VERSION)
              .setRound(command.getRound())
              .setSeal(Marker.getDefaultInstance())
              .build());
    }
  }
}
