package org.nareva.site;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.nareva.client.Upstream;
import org.nareva.model.FloatTensors;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.v1.BlobRef;

/** The parts of a site that outlive a round. */
record SiteContext(
    NodeConfig config,
    Ledger ledger,
    Outbox outbox,
    ModelCache models,
    Training training,
    WorkspacePool workspaces,
    Precomputation precomputation,
    Optional<RecordsMonitor> recordsMonitor,
    UnpaidTrainingLimit unpaidTrainingLimit,
    Upstream upstream,
    Heartbeat heartbeat,
    Consumer<SiteEvent> listener) {
  RecordsState getRecordsState() {
    return recordsMonitor.map(RecordsMonitor::getState).orElse(RecordsState.CURRENT);
  }

  /** Reads and checks the downloaded {@code model}. */
  FloatTensors readModel(BlobRef model, Workspace workspace) throws IOException {
    return PlatformTask.call(
        () -> training.readModel(models.getPath(model), workspace.getModelBuffer()));
  }
}
