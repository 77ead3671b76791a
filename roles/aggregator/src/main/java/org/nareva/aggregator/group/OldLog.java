package org.nareva.aggregator.group;

import com.google.protobuf.ByteString;
import java.util.ServiceLoader;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.GroupState;

/** Replays the start of a log that an earlier format wrote, under that format's rules. */
public interface OldLog {
  /** The service that the module {@code migration} provides. */
  interface Factory {
    OldLog create(Tier tier);
  }

  static OldLog create(Tier tier) {
    return ServiceLoader.load(Factory.class)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("nareva-migration is not on the class path"))
        .create(tier);
  }

  void applyEntry(ByteString entry);

  void restoreSnapshot(ByteString snapshot);

  /** Returns a snapshot of the earlier format, since more of its entries may follow. */
  ByteString createSnapshot();

  /** Returns the state in the current format. */
  GroupState convertState();
}
