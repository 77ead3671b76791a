package org.nareva.aggregator.serving;

import java.nio.file.Path;

/** A file that a reader is using. It must be closed exactly once. */
public record FileLease(Path path, Runnable onClose) implements AutoCloseable {
  /** Leases a file that no cache evicts. */
  public FileLease(Path path) {
    this(path, () -> {});
  }

  @Override
  public void close() {
    onClose.run();
  }
}
