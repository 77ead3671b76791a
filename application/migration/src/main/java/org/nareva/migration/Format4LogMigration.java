package org.nareva.migration;

import com.google.protobuf.ByteString;
import org.nareva.aggregator.group.OldLog;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.migration.format4.Format4Log;

/** Supplies the aggregator with the replay of formats 1 to 4. */
public final class Format4LogMigration implements OldLog.Factory {
  @Override
  public OldLog create(Tier tier) {
    var log = new Format4Log(tier == Tier.NATIONAL);
    return new OldLog() {
      @Override
      public void applyEntry(ByteString entry) {
        log.applyEntry(entry);
      }

      @Override
      public void restoreSnapshot(ByteString snapshot) {
        log.restoreSnapshot(snapshot);
      }

      @Override
      public ByteString createSnapshot() {
        return log.createSnapshot();
      }

      @Override
      public GroupState convertState() {
        return StateUpgrade.convert(tier, log.getUpgradedState());
      }
    };
  }
}
