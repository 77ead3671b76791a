package org.nareva.aggregator.serving;

import java.io.IOException;
import org.nareva.protocol.v1.BlobRef;

/** Where a replica reads the files of saved versions. */
public interface FileSource extends AutoCloseable {
  /** Returns a local copy of {@code file}, whose hash was checked within the last seconds. */
  FileLease leaseFile(BlobRef file) throws IOException, InterruptedException;

  /** Also runs {@code onProgress}, on another thread, while it waits for fetches that advance. */
  default FileLease leaseFile(BlobRef file, Runnable onProgress)
      throws IOException, InterruptedException {
    return leaseFile(file);
  }

  @Override
  void close();
}
