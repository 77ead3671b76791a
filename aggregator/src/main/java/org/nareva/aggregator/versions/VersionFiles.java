package org.nareva.aggregator.versions;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.nareva.client.Blobs;
import org.nareva.model.Checkpoint;
import org.nareva.model.RiskCalibration;
import org.nareva.model.Safetensors;
import org.nareva.model.TrainingCopy;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;
import org.nareva.replication.Payloads;
import org.nareva.storage.DurableFiles;
import org.nareva.storage.TaskFailures;

/** Hashes, writes and fsyncs the files of one version concurrently. Used by one thread. */
final class VersionFiles implements AutoCloseable {
  private record PendingFile(BiConsumer<Version.Builder, BlobRef> setter, Future<BlobRef> blob) {}

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<PendingFile> files = new ArrayList<>();
  private final Payloads payloads;
  private RiskCalibration riskCalibration = RiskCalibration.UNASSESSED;

  VersionFiles(Payloads payloads) {
    this.payloads = payloads;
  }

  void startWrite(BiConsumer<Version.Builder, BlobRef> setter, DurableFiles.Writer writer) {
    files.add(new PendingFile(setter, threads.submit(() -> Blobs.toRef(payloads.put(writer)))));
  }

  void startModelWrites(Checkpoint checkpoint) throws IOException {
    riskCalibration = RiskCalibration.fromWeights(checkpoint.weights());
    startWrite(
        Version.Builder::setWeights,
        output -> Safetensors.writeFloats(output, checkpoint.weights()));
    startWrite(
        Version.Builder::setOptimizerState,
        output -> Safetensors.writeFloats(output, checkpoint.optimizerState()));
    TrainingCopy.encode(checkpoint)
        .ifPresent(
            copy -> startWrite(Version.Builder::setTrainingCopy, output -> output.write(copy)));
  }

  /** Waits until every file is durable on this replica, and names each in {@code version}. */
  Version.Builder awaitWrites(Version.Builder version) throws IOException, InterruptedException {
    try {
      for (PendingFile file : files) {
        file.setter().accept(version, file.blob().get());
      }
      return version.setRiskCalibration(riskCalibration.getLabel());
    } catch (ExecutionException e) {
      throw TaskFailures.unwrapCause(e);
    }
  }

  /** Interrupts the writes that are still running, and waits for their threads. */
  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }
}
