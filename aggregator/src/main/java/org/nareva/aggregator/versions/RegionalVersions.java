package org.nareva.aggregator.versions;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.OptionalLong;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.http.VersionSource;
import org.nareva.aggregator.serving.CachedFiles;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.UnavailableException;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.VersionChain;
import org.nareva.storage.BlobId;

/** Answers reads of saved versions at a region, from the national tier. */
public final class RegionalVersions implements VersionSource {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration FETCH_STALL_TIMEOUT = Duration.ofSeconds(15);

  private final LocalReplica replica;
  private final GroupClient national;

  public RegionalVersions(LocalReplica replica, GroupClient national) {
    this.replica = replica;
    this.national = national;
  }

  @Override
  public VersionChain getChain(ChainRequest request) throws InterruptedException {
    try {
      return national.getVersionChain(request, READ_TIMEOUT);
    } catch (UnavailableException e) {
      throw new RefusedException(Reason.BUSY, "the national tier did not send the records");
    }
  }

  @Override
  public SignedVersion getVersion(OptionalLong number) throws InterruptedException {
    try {
      return national.getSignedVersion(number, READ_TIMEOUT);
    } catch (UnavailableException e) {
      throw new RefusedException(Reason.BUSY, "the national tier did not confirm the read");
    }
  }

  public FileSource openFileSource() throws IOException {
    return new CachedFiles(
        replica.config.getDataDirectory().resolve("cache/files"),
        CachedFiles.DEFAULT_CAPACITY,
        this::copyPublishedFile);
  }

  /** Readers get a copy even of a file in the payload store, which a later round deletes. */
  private void copyPublishedFile(BlobRef file, OutputStream output)
      throws IOException, InterruptedException {
    BlobId id = Blobs.toId(file);
    if (replica.applied.isPublished(id)) {
      try {
        Files.copy(replica.getPayloads().getVerified(id), output);
        return;
      } catch (NoSuchFileException _) {
        // The national tier still has it.
      }
    }
    try {
      national.download(file, 0, Channels.newChannel(output)::write, FETCH_STALL_TIMEOUT);
    } catch (UnavailableException e) {
      throw new RefusedException(Reason.BUSY, "the national tier did not send the file");
    }
  }
}
