package org.nareva.aggregator.http;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.client.Blobs;
import org.nareva.protocol.v1.BlobRef;

/** Gives the dashboard read-only access to a national replica. */
public record ReplicaDashboardSource(LocalReplica replica) implements DashboardSource {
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
  public Path getFile(BlobRef artifact) throws IOException {
    return replica.getPayloads().getVerified(Blobs.toId(artifact));
  }
}
