package org.nareva.aggregator.versions;

import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.nareva.client.Blobs;
import org.nareva.model.Checkpoint;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;
import org.nareva.replication.Payloads;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;
import org.nareva.storage.TaskFailures;
import org.nareva.tensors.Safetensors;

/**
 * The contents of a version's files in memory. Each is hashed as it is added. Used by one thread.
 */
final class VersionFiles {
  /** A virtual thread is not preempted, and would hold one of few carriers. */
  static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("version-files").factory());

  private record Entry(
      BiConsumer<Version.Builder, BlobRef> setter,
      DurableFiles.Writer content,
      Future<BlobRef> file) {}

  private final List<Entry> entries = new ArrayList<>();

  void addFile(BiConsumer<Version.Builder, BlobRef> setter, DurableFiles.Writer content) {
    entries.add(new Entry(setter, content, THREADS.submit(() -> computeReference(content))));
  }

  /** Adds the model files, and sets the risk_calibration of {@code version}. */
  void addModel(Checkpoint checkpoint, Version.Builder version) throws IOException {
    version.setRiskCalibration(RiskCalibration.fromWeights(checkpoint.weights()).getLabel());
    addFile(
        Version.Builder::setWeights,
        output -> Safetensors.writeFloats(output, checkpoint.weights()));
    addFile(
        Version.Builder::setOptimizerState,
        output -> Safetensors.writeFloats(output, checkpoint.optimizerState()));
    TrainingCopy.encode(checkpoint)
        .ifPresent(copy -> addFile(Version.Builder::setTrainingCopy, output -> output.write(copy)));
  }

  /** Names each file in {@code version}, and returns their contents. */
  Map<BlobRef, DurableFiles.Writer> awaitHashes(Version.Builder version)
      throws IOException, InterruptedException {
    Map<BlobRef, DurableFiles.Writer> contents = new LinkedHashMap<>();
    for (Entry entry : entries) {
      BlobRef file = TaskFailures.awaitResult(entry.file());
      entry.setter().accept(version, file);
      contents.put(file, entry.content());
    }
    return contents;
  }

  /** Starts to write and fsync every file. */
  List<Future<BlobId>> startWrites(Payloads payloads) {
    return entries.stream()
        .map(entry -> THREADS.submit(() -> payloads.put(entry.content())))
        .toList();
  }

  static BlobRef computeReference(DurableFiles.Writer content) throws IOException {
    MessageDigest digest = BlobId.createDigest();
    var output =
        new CountingOutputStream(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    content.writeTo(output);
    return Blobs.toRef(BlobId.of(digest.digest(), output.getCount()));
  }
}
