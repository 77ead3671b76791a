package org.nareva.migration.format4;

import org.nareva.migration.format4.v1.GroupState;

/** Migrates the replicated state. Every replica does so at the first entry of a newer format. */
final class FormatMigrations {
  private FormatMigrations() {}

  /** Runs each migration between the format of {@code state} and {@code formatVersion}, once. */
  static GroupState upgradeFormat(Tier tier, GroupState state, int formatVersion) {
    GroupState upgraded = state;
    for (int format = state.getFormatVersion(); format < formatVersion; format++) {
      GroupState migrated =
          switch (format) {
            case 1 -> SpendTransitions.upgradeFromFormat1(tier, upgraded);
            case 2 -> upgradeFromFormat2(upgraded);
            default -> throw new IllegalStateException("no migration from format " + format);
          };
      upgraded = migrated.toBuilder().setFormatVersion(format + 1).build();
    }
    return upgraded;
  }

  private static GroupState upgradeFromFormat2(GroupState state) {
    return SpendTransitions.upgradeFromFormat2(state).toBuilder()
        .setMigratedVersionCount(state.getVersionsCount())
        .build();
  }
}
