package org.nareva.aggregator.versions;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.serving.CachedFiles;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Rounds;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.UnavailableException;
import org.nareva.documents.DeltaFile;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.tensors.InvalidTensorFileException;

/**
 * Obtains the files that a region's readers request.
 *
 * @param latestRecord one that the national tier has served, and that the region may not store yet
 */
record RegionalOrigin(LocalReplica replica, GroupClient national, Supplier<ByteString> latestRecord)
    implements CachedFiles.Origin {
  private static final Duration FETCH_STALL_TIMEOUT = Duration.ofSeconds(15);

  /** Readers get a copy even of a file in the payload store, which a later round deletes. */
  @Override
  public void copyFile(BlobRef file, OutputStream output) throws IOException, InterruptedException {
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

  /**
   * Applies the newest version's delta to the cached previous weights, which moves a twelfth of the
   * bytes.
   */
  @Override
  public boolean tryCreateFile(BlobRef file, Path target, CachedFiles cache)
      throws IOException, InterruptedException {
    List<ByteString> records = Chains.listRecords(replica.getState().getCopies());
    Version version =
        Stream.concat(Stream.of(latestRecord.get()), records.reversed().stream().limit(1))
            .map(Rounds::parseVersion)
            .filter(
                each ->
                    each.hasDelta()
                        && each.getWeights().equals(file)
                        && each.getNumber() <= records.size())
            .findFirst()
            .orElse(null);
    if (version == null) {
      return false;
    }
    Optional<FileLease> previous =
        cache.findUnverifiedFile(
            Rounds.parseVersion(records.get(Versions.getParentNumber(version))).getWeights());
    if (previous.isEmpty()) {
      return false;
    }
    try (FileLease base = previous.get();
        FileLease delta = leaseDelta(version.getDelta(), cache)) {
      return DeltaFile.applyDelta(base.path(), delta.path(), target).equals(file);
    } catch (InvalidTensorFileException | NoSuchFileException | RefusedException _) {
      return false;
    }
  }

  private FileLease leaseDelta(BlobRef delta, CachedFiles cache) throws IOException {
    Optional<FileLease> cached = cache.findFile(delta);
    return cached.isPresent() ? cached.get() : cache.storeFile(delta, this);
  }
}
