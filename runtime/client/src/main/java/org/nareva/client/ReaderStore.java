package org.nareva.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderList;
import org.nareva.config.Role;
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
  private final CountDownLatch confirmation = new CountDownLatch(1);
  private final Semaphore confirmationRequests = new Semaphore(0);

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

  /**
   * Opens the list in a server's data directory. Other servers restore an absent or damaged one.
   */
  public static ReaderStore open(NodeConfig server) throws IOException {
    Path file = server.getDataDirectory().resolve(FILE_NAME);
    try {
      ReaderSet stored = ReaderSet.parseFrom(Files.readAllBytes(file));
      var store = new ReaderStore(server, file, ReaderList.parseStored(stored));
      if (store.isHolder() && stored.getIsCurrent()) {
        store.confirmation.countDown();
      }
      return store;
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      return new ReaderStore(server, file, ReaderList.EMPTY);
    }
  }

  public ReaderList getList() {
    return list;
  }

  /**
   * Returns whether the list has every confirmed revocation. That is unknown after a start, since
   * the disk may be old or empty. A later revocation is confirmed only once this node has it. At a
   * key holder, returns whether the list was current at any time since the disk was empty.
   */
  public boolean isCurrent() {
    return confirmation.getCount() == 0;
  }

  /** Waits up to {@code timeout} for {@link #isCurrent}, and returns it. */
  public boolean awaitCurrent(Duration timeout) throws InterruptedException {
    return confirmation.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Ends the next or the current {@link #awaitConfirmationRequest}, unless the list is current. */
  public void requestConfirmation() {
    if (!isCurrent() && confirmationRequests.availablePermits() == 0) {
      confirmationRequests.release();
    }
  }

  public void awaitConfirmationRequest(Duration timeout) throws InterruptedException {
    var _ = confirmationRequests.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /**
   * Declares the list {@link #isCurrent current}.
   *
   * @throws UncheckedIOException if a key holder cannot store that
   */
  public synchronized void markCurrent() {
    if (!isCurrent() && isHolder()) {
      writeList(/* isCurrent= */ true);
    }
    confirmation.countDown();
  }

  boolean isHolder() {
    return config.getSelf().role() == Role.KEY_HOLDER;
  }

  /**
   * Adds the acceptable {@code entries}, and returns the list once it is durable.
   *
   * @throws UncheckedIOException if it cannot be written; a revocation still takes effect
   */
  @CanIgnoreReturnValue
  public ReaderList mergeEntries(Collection<Signed> entries, Member sender) {
    return mergeEntries(entries, ReaderList.trustsSender(config.getSelf(), sender));
  }

  @CanIgnoreReturnValue
  synchronized ReaderList mergeEntries(Collection<Signed> entries, boolean isTrusted) {
    ReaderList previous = list;
    ReaderList next = previous.mergeEntries(entries, config.getRoster(), isTrusted);
    list = next;
    if (file != null && !next.getDigest().equals(storedList.getDigest())) {
      next.listChanges().stream()
          .filter(change -> !previous.hasEntry(change.signed()))
          .forEach(change -> LOGGER.info("{}: {}", config.getSelf().id(), change));
      writeList(isHolder() && isCurrent());
    }
    return next;
  }

  private void writeList(boolean isCurrent) {
    try {
      DurableFiles.createDirectories(config.getDataDirectory());
      DurableFiles.write(
          Objects.requireNonNull(file),
          list.toMessage().toBuilder().setIsCurrent(isCurrent).build().toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file, e);
    }
    storedList = list;
  }
}
