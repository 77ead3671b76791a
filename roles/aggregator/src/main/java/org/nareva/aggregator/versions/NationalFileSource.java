package org.nareva.aggregator.versions;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.serving.CallBatcher;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.aggregator.transfers.Downloads;
import org.nareva.client.Blobs;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.storage.BlobId;

/** The published files of a national replica. Concurrent readers share one hash check. */
public final class NationalFileSource implements FileSource {
  private final LocalReplica replica;
  private final VersionDeriver deriver;
  private final CallBatcher<BlobId, Path> checks =
      new CallBatcher<>("hash check", 4, Duration.ofMinutes(1));

  public NationalFileSource(LocalReplica replica, VersionDeriver deriver) {
    this.replica = replica;
    this.deriver = deriver;
  }

  @Override
  public FileLease leaseFile(BlobRef file) throws IOException, InterruptedException {
    BlobId id = Blobs.toId(file);
    Downloads.requirePublished(replica, id);
    if (replica.applied.files.findDerivingVersion(id).isPresent()) {
      return deriver.leaseFile(file);
    }
    return new FileLease(checks.call(id, () -> replica.getPayloads().getVerified(id)));
  }

  @Override
  public void close() {
    checks.close();
    deriver.derivedFiles.cache.close();
  }
}
