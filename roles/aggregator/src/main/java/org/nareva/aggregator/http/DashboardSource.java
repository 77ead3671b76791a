package org.nareva.aggregator.http;

import java.io.IOException;
import java.time.Duration;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.v1.BlobRef;

/** What the dashboard reads from its national replica. */
public interface DashboardSource {
  /** Returns true once the local state has every earlier commit, or false without a quorum. */
  boolean awaitCurrent(Duration timeout) throws InterruptedException;

  GroupState getState();

  /** Returns the verified file of a saved version. */
  FileLease leaseFile(BlobRef artifact) throws IOException;
}
