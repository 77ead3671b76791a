package org.nareva.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;

/** The attributes that differ after a file is written or replaced, even with its old mtime. */
public record FileStamp(long inode, long size, Instant changeTime) {
  private static final FileStamp UNREADABLE = new FileStamp(0, -1, Instant.EPOCH);

  /** Follows symbolic links. Whoever opens an unreadable file gets the cause. */
  public static FileStamp read(Path file) {
    try {
      Map<String, Object> values = Files.readAttributes(file, "unix:ino,size,ctime");
      return new FileStamp(
          (Long) Objects.requireNonNull(values.get("ino")),
          (Long) Objects.requireNonNull(values.get("size")),
          ((FileTime) Objects.requireNonNull(values.get("ctime"))).toInstant());
    } catch (IOException _) {
      return UNREADABLE;
    }
  }
}
