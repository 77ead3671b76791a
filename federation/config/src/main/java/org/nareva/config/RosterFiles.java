package org.nareva.config;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.RosterDocument;
import org.nareva.protocol.v1.Signed;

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

  /** Returns the content for display only, or empty if {@code file} is not a roster. */
  public static Optional<RosterDocument> readUnverified(Path file) {
    try {
      return Optional.of(
              RosterDocument.parseFrom(Signed.parseFrom(ConfigFiles.read(file)).getBody()))
          .filter(document -> document.getFormatVersion() > 0);
    } catch (InvalidProtocolBufferException _) {
      return Optional.empty();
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
