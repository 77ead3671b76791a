package org.nareva.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/** The group's content-addressed store, as seen from one replica. Thread-safe and blocking. */
public interface Payloads {
  /** A source of the payloads that no peer supplies. */
  @FunctionalInterface
  interface Fallback {
    /** Stores {@code id} with {@link #put}, unless no source has it. Called concurrently. */
    void recoverPayload(BlobId id) throws IOException, InterruptedException;
  }

  /** Extends every read and the background repair to {@code fallback}. */
  void setFallback(Fallback fallback);

  /** Resumes at the local prefix, and supersedes an earlier writer of {@code id}. */
  PayloadWriter openWriter(BlobId id) throws IOException;

  /**
   * As {@link #openWriter}, for a payload that is never served: once it is unused, a later upload
   * overwrites its file, even while that is open.
   *
   * @param isDirect whether the uploader sends the payload to every replica. The leader then pushes
   *     only what a follower lacks at the end, and never blocks a write.
   */
  PayloadWriter openUpload(BlobId id, boolean isDirect) throws IOException;

  /** Lets the push of {@code id} use {@code source} while the link to a follower is too slow. */
  void addCopySource(BlobId id, CopySource source);

  void removeCopySource(BlobId id, CopySource source);

  /** Extends the local prefix to the longest among a majority, and returns its length. */
  long fetchLongestPrefix(BlobId id) throws IOException;

  /**
   * Stores content locally. It is kept until a command that names it is applied, or for 5 minutes;
   * after that, only while it is in use.
   */
  BlobId put(DurableFiles.Writer writer) throws IOException;

  /**
   * Returns a local file that matches {@code id}, from a peer or the fallback if needed. It hashes
   * the whole file. The file is deleted once the payload is no longer in use.
   *
   * @throws java.nio.file.NoSuchFileException if a majority answers, and neither those replicas nor
   *     the fallback have an intact copy
   */
  Path getVerified(BlobId id) throws IOException;

  /**
   * As {@link #getVerified}, but trusts an earlier hash if the size and modification time are
   * unchanged. That misses damage by the disk itself, so the content's consumer must check it, and
   * a failed check must lead to {@link #getVerified}.
   */
  Path getFile(BlobId id) throws IOException;

  /**
   * As {@link #getFile}, but only this replica's own hash counts. A follower accepts a push on the
   * leader's checksum, which a dishonest leader can forge.
   */
  Path getHashed(BlobId id) throws IOException;

  /**
   * Returns the ids of the replicas, this one included, that have a complete or an unreadable copy
   * of {@code id}, or do not answer.
   */
  Set<String> findPossibleHolders(BlobId id) throws InterruptedException;

  /** Returns whether a complete local copy exists, without verifying it. */
  boolean contains(BlobId id);

  /** Returns the total size of the data that this replica's writers have appended. */
  long getWrittenByteCount();

  /** Returns the peers to which this replica pushes payloads while it leads. */
  List<String> getCopyTargetIds();
}
