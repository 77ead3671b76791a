package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;

/** The faults of {@code file_faults.c}, which the process must have preloaded. */
enum FileFault {
  READ_EIO(0x200),
  OPEN_EACCES(0x400),
  STAT_EIO(0x800);

  private static final int OWNER_READ_WRITE = 0x180;

  private final int modeBit;

  FileFault(int modeBit) {
    this.modeBit = modeBit;
  }

  void injectInto(Collection<Path> files) throws IOException {
    for (Path file : files) {
      Files.setAttribute(file, "unix:mode", OWNER_READ_WRITE | modeBit);
      assertThatIOException()
          .isThrownBy(
              () -> {
                var _ = Files.size(file);
                var _ = Files.readAllBytes(file);
              });
    }
  }

  /** Fails if one of {@code files} has been deleted. */
  static void removeFrom(Collection<Path> files) throws IOException {
    for (Path file : files) {
      Files.setAttribute(file, "unix:mode", OWNER_READ_WRITE);
    }
  }

  /** While set, no file can be created in {@code directory}, as without a free inode. */
  static void setExhausted(Path directory, boolean isExhausted) throws IOException {
    Files.setAttribute(directory, "unix:mode", isExhausted ? 0x3C0 : 0x1C0);
  }
}
