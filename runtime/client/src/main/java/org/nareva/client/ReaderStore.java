package org.nareva.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderList;
import org.nareva.protocol.v1.ReaderSet;
import org.nareva.protocol.v1.Signed;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's {@link ReaderList}. Thread-safe. */
public final class ReaderStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderStore.class);
  private static final String FILE_NAME = "readers";

  private final NodeConfig config;
  private final @Nullable Path file;
  private volatile ReaderList list;
  private ReaderList storedList;

  private ReaderStore(NodeConfig config, @Nullable Path file, ReaderList list) {
    this.config = config;
    this.file = file;
    this.list = list;
    storedList = list;
  }

  /** An operator stores nothing, and fetches the list for each command. */
  public static ReaderStore createInMemory(NodeConfig operator) {
    return new ReaderStore(operator, null, ReaderList.EMPTY);
  }

  /** Opens the list in a replica's data directory. Its peers restore an absent or damaged one. */
  public static ReaderStore open(NodeConfig replica) throws IOException {
    Path file = replica.getDataDirectory().resolve(FILE_NAME);
    try {
      return new ReaderStore(
          replica, file, ReaderList.parseStored(ReaderSet.parseFrom(Files.readAllBytes(file))));
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      return new ReaderStore(replica, file, ReaderList.EMPTY);
    }
  }

  public ReaderList getList() {
    return list;
  }

  /**
   * Adds the acceptable {@code entries}, and returns the list once it is durable.
   *
   * @throws UncheckedIOException if it cannot be written; a revocation still takes effect
   */
  @CanIgnoreReturnValue
  public synchronized ReaderList mergeEntries(Collection<Signed> entries, Member sender) {
    ReaderList previous = list;
    ReaderList next =
        previous.mergeEntries(
            entries, config.getRoster(), ReaderList.trustsRevocations(config.getSelf(), sender));
    list = next;
    if (file != null && !next.getDigest().equals(storedList.getDigest())) {
      next.listChanges().stream()
          .filter(change -> !previous.hasEntry(change.signed()))
          .forEach(change -> LOGGER.info("{}: {}", config.getSelf().id(), change));
      try {
        DurableFiles.write(file, next.toMessage().toByteArray());
      } catch (IOException e) {
        throw new UncheckedIOException("cannot write " + file, e);
      }
      storedList = next;
    }
    return next;
  }
}
