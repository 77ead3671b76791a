package org.nareva.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A resumable upload. Once a newer writer of the same payload opens, its writes fail. */
public interface PayloadWriter extends AutoCloseable {
  /**
   * With the flow-control window, this keeps what a site sends again after a failover under 2 MiB.
   */
  long MAX_MAJORITY_LAG = 512 << 10;

  /** Returns the index of the next byte to write: the size, if the payload is already complete. */
  long getOffset();

  /**
   * Consumes {@code data} and streams it to the followers. Returns false if a majority lags by more
   * than {@link #MAX_MAJORITY_LAG}, so that {@link #awaitFollowers} must precede the next call.
   *
   * @throws CorruptPayloadException if {@code data} extends past the payload's size
   */
  boolean append(ByteBuffer data) throws IOException;

  /**
   * Waits while a majority lags.
   *
   * @throws NotLeaderException if no majority makes progress
   */
  void awaitFollowers() throws IOException;

  default void write(ByteBuffer data) throws IOException {
    if (!append(data)) {
      awaitFollowers();
    }
  }

  /**
   * Opens the local file, whose bytes before {@link #getOffset} are this upload's, but unverified.
   * The caller closes it. Thread-safe.
   */
  FileChannel openStoredBytes() throws IOException;

  /**
   * Checks the hash and fsyncs the local copy.
   *
   * @throws CorruptPayloadException if the hash differs; the upload restarts at offset 0
   * @throws java.io.EOFException if bytes are missing; the prefix is kept
   */
  Path finish() throws IOException;

  /** After {@link #finish}, waits until a majority has fsynced the payload. */
  void awaitMajority() throws IOException;

  /** Keeps the prefix of an unfinished upload. */
  @Override
  void close();
}
