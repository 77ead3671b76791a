package org.nareva.protocol.config;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Loads roster files. Consecutive loads of equal content share one parsed {@link Roster}. */
public final class RosterFiles {
  private record Entry(ByteString content, ByteString rootPublicKey, Roster roster) {}

  private static @Nullable Entry latest;

  private RosterFiles() {}

  public static Roster load(Path file, ByteString rootPublicKey) {
    ByteString content = UnsafeByteOperations.unsafeWrap(ConfigFiles.read(file));
    try {
      return verifyOnce(content, rootPublicKey);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(file + ": " + e.getMessage(), e);
    }
  }

  static synchronized Roster verifyOnce(ByteString content, ByteString rootPublicKey) {
    if (latest == null
        || !latest.rootPublicKey().equals(rootPublicKey)
        || !latest.content().equals(content)) {
      latest = new Entry(content, rootPublicKey, Roster.verify(content, rootPublicKey));
    }
    return latest.roster();
  }
}
