package org.nareva.aggregator.http;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;

/** Gives the dashboard read-only access to a national replica. */
public record ReplicaDashboardSource(FileSource files, LocalReplica replica)
    implements DashboardSource {
  @Override
  public boolean awaitCurrent(Duration timeout) throws InterruptedException {
    if (!replica.group.isReady()) {
      return false;
    }
    try {
      replica.group.awaitLinearizable().get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | TimeoutException _) {
      return false;
    }
  }

  @Override
  public GroupState getState() {
    return replica.getState();
  }

  @Override
  public FileLease leaseFile(BlobRef artifact) throws IOException {
    try {
      return files.leaseFile(artifact);
    } catch (RefusedException e) {
      throw new IOException(e.getMessage(), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the replica is closing");
    }
  }
}
