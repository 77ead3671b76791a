package org.nareva.replication.payloads;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.CorruptPayloadException;
import org.nareva.replication.Futures;
import org.nareva.replication.Monitors;
import org.nareva.replication.WorkMonitor;
import org.nareva.replication.payloads.PrefixVerifier.Origin;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One payload on this disk: absent, a prefix, or complete. Uploads, pushes and fetches all append
 * at explicit offsets, so they may overlap or repeat.
 *
 * <p>Invariants: a prefix reaches the full size only if its hash matches, and a payload is complete
 * only after its file and directory are fsynced.
 */
final class Blob {
  private static final Logger LOGGER = LoggerFactory.getLogger(Blob.class);

  // The JDK adds a platform thread for each virtual thread that is blocked in an fsync.
  private static final Semaphore FSYNC_PERMITS = new Semaphore(16, true);

  /** A read of a bad sector can take seconds, so it is not repeated for each call. */
  private static final long REREAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A prefix is written back after each such size, so that little is left for its seal. */
  private static final long FLUSH_INTERVAL_SIZE = 16 << 20;

  private final BlobId id;
  private final Path prefixFile;
  private final Path completeFile;
  private final Path quarantineFile;
  private final SpareFiles spares;
  private final Consumer<IOException> writeFailureHandler;
  private final WorkMonitor work;

  /** Held across fsyncs and whole-file hashing, so that this object's monitor is not. */
  private final Object fileLock = new Object();

  /** Lets one thread at a time fetch this payload. */
  final ReentrantLock fetchLock = new ReentrantLock();

  /** Whether its file comes from the {@link SpareFiles} and returns to them. */
  volatile boolean isRecyclable;

  /** Such a file is not recycled, or each would add one to the number of spare files. */
  private boolean startedAsNonRecyclable;

  private boolean hasTrailer;
  private volatile boolean isFlushing;
  private volatile long length;
  private volatile boolean complete;
  private volatile long lastAppendNanos = System.nanoTime() - TimeUnit.HOURS.toNanos(1);

  /** The least length that a thread waits for. A shorter append wakes nobody. */
  private long awaitedLength = Long.MAX_VALUE;

  /** Set after a hash mismatch: the peers' prefixes came from the same bytes. */
  private volatile boolean peerPrefixSuspect;

  private PrefixVerifier verifier;

  /** Covers what this process has appended to an unfinished prefix. */
  private @Nullable PrefixParity parity;

  /** The origin of the first {@link #length} bytes. It is written before that field. */
  private volatile Origin origin = Origin.UNKNOWN;

  /** The prefix file, which stays open from an append until it is sealed or deleted. */
  private @Nullable FileChannel appendChannel;

  /** The complete file's modification time when it last matched its hash. */
  private volatile @Nullable FileTime verifiedTime;

  /** Whether this process computed that hash, and did not rely on a peer's checksum. */
  private volatile boolean isHashedLocally;

  /** Set while the complete file counts as absent, but is kept since its read error may end. */
  private volatile boolean isUnreadable;

  private volatile long readErrorNanos;

  Blob(
      BlobId id,
      Path prefixFile,
      Path completeFile,
      Path quarantineFile,
      SpareFiles spares,
      Consumer<IOException> writeFailureHandler,
      WorkMonitor work) {
    this.work = work;
    this.id = id;
    this.spares = spares;
    this.prefixFile = prefixFile;
    this.completeFile = completeFile;
    this.writeFailureHandler = writeFailureHandler;
    this.quarantineFile = quarantineFile;
    try {
      var _ = Files.readAttributes(completeFile, BasicFileAttributes.class);
      complete = true;
    } catch (IOException e) {
      isUnreadable = !(e instanceof NoSuchFileException);
      readErrorNanos = System.nanoTime() - 2 * REREAD_INTERVAL_NANOS;
    }
    // An old prefix of the full size loses its last byte, whose append then checks the hash.
    length =
        complete
            ? id.size()
            : Math.clamp(
                SpareFiles.readLength(prefixFile, id.size()), 0, Math.max(0, id.size() - 1));
    verifier = new PrefixVerifier(prefixFile, length);
  }

  BlobId getId() {
    return id;
  }

  Path getFile() {
    return completeFile;
  }

  long getLength() {
    return length;
  }

  boolean isComplete() {
    return complete;
  }

  boolean isVerified() {
    return verifiedTime != null;
  }

  boolean isHashedLocally() {
    return isHashedLocally;
  }

  /** Returns false only if this disk is proven to have no intact copy. */
  boolean mayHaveCopy() {
    return complete || isUnreadable;
  }

  /** Throws if the file is unreadable, which must not count as evidence that no copy exists. */
  void requireReadable() throws IOException {
    if (isUnreadable) {
      throw new IOException(completeFile + " is unreadable, and no copy has replaced it");
    }
  }

  boolean isPeerPrefixSuspect() {
    return peerPrefixSuspect;
  }

  /** Returns whether such bytes would extend the prefix without a new hash of its file. */
  boolean isContinuedBy(long offset, Origin source) {
    return offset == length
        && (offset == 0 || (source.id() == origin.id() && !source.equals(Origin.UNKNOWN)));
  }

  long append(long offset, ByteBuffer data) throws IOException {
    return append(offset, data, Origin.UNKNOWN);
  }

  /**
   * Appends the part of {@code data} that lies past the prefix; nothing if {@code offset} leaves a
   * gap. Returns the prefix's length. Does not move {@code data}'s position.
   *
   * @throws CorruptPayloadException if the content does not match the id; the prefix is deleted
   */
  synchronized long append(long offset, ByteBuffer data, Origin source) throws IOException {
    long end = offset + data.remaining();
    if (offset < 0 || end > id.size()) {
      throw new CorruptPayloadException("bytes " + offset + " to " + end + " lie outside " + id);
    }
    if (offset <= length && end > length && verifier.needsReread(source)) {
      repairPrefix(0, length);
    }
    if (offset > length || end <= length) {
      return length;
    }
    ByteBuffer newData = data.duplicate().position(data.position() + (int) (length - offset));
    try (var _ = work.startOperation(end)) {
      if (!writePrefix(newData.duplicate())) {
        deletePrefix();
        return 0;
      }
      hashAppended(newData, source, end);
    } catch (CorruptPayloadException e) {
      throw e;
    } catch (IOException e) {
      writeFailureHandler.accept(e);
      closeAppendChannel();
      throw e;
    }
    updateParity(newData, end);
    if (!isFlushing && end / FLUSH_INTERVAL_SIZE > length / FLUSH_INTERVAL_SIZE) {
      isFlushing = true;
      Thread.startVirtualThread(this::flushPrefix);
    }
    origin = verifier.getOrigin();
    length = end;
    lastAppendNanos = System.nanoTime();
    if (end >= awaitedLength) {
      awaitedLength = Long.MAX_VALUE;
      notifyAll();
    }
    return end;
  }

  private void updateParity(ByteBuffer data, long end) {
    if (end == id.size()) {
      parity = null;
      return;
    }
    if (parity == null) {
      parity = new PrefixParity(prefixFile, length, id.size());
    }
    parity.addBytes(data);
  }

  /** Repairs damage between the offsets {@code from} and {@code to}, or truncates before it. */
  synchronized void repairPrefix(long from, long to) throws IOException {
    if (parity == null) {
      return;
    }
    try (var _ = work.startOperation(length)) {
      long intactLength = parity.repairRange(from, to);
      if (intactLength < length) {
        resetPrefix(intactLength);
        try (FileChannel channel = FileChannel.open(prefixFile, WRITE)) {
          channel.truncate(intactLength);
        }
      }
    } catch (IOException e) {
      if (ReadErrors.isDamage(e, prefixFile)) {
        writeFailureHandler.accept(e);
        deletePrefix();
      }
      throw e;
    }
  }

  /** The verifier may read the prefix again, and every later append would repeat a read error. */
  private void hashAppended(ByteBuffer data, Origin source, long end) throws IOException {
    try {
      verifier.update(data, source);
      if (end == id.size()) {
        checkHash();
      }
    } catch (IOException e) {
      if (ReadErrors.isDamage(e, prefixFile)) {
        deletePrefix();
      }
      throw e;
    }
  }

  /** Returns false if the file has lost a part of the prefix. */
  private boolean writePrefix(ByteBuffer data) throws IOException {
    if (appendChannel == null) {
      startedAsNonRecyclable |= length == 0 && !isRecyclable;
      hasTrailer = isRecyclable && length == 0 && spares.moveFileTo(prefixFile, id.size());
      appendChannel = FileChannel.open(prefixFile, CREATE, WRITE);
      if (!hasTrailer) {
        appendChannel.truncate(length);
      }
    }
    if (appendChannel.size() < length) {
      return false;
    }
    long position = length;
    while (data.hasRemaining()) {
      position += appendChannel.write(data, position);
    }
    if (hasTrailer && position < id.size()) {
      SpareFiles.writeLength(appendChannel, id.size(), position);
    } else if (hasTrailer) {
      appendChannel.truncate(position);
    }
    return true;
  }

  private synchronized void closeAppendChannel() throws IOException {
    FileChannel channel = appendChannel;
    appendChannel = null;
    if (channel != null) {
      channel.close();
    }
  }

  private synchronized void checkHash() throws IOException {
    if (!verifier.finish(id)) {
      peerPrefixSuspect = true;
      deletePrefix();
      throw new CorruptPayloadException("the content does not match " + id);
    }
  }

  /** Makes a prefix of the full size durable, and returns whether the payload is complete. */
  boolean seal() throws IOException {
    synchronized (fileLock) {
      if (complete || length < id.size()) {
        return complete;
      }
      if (id.size() == 0) {
        checkHash();
      }
      try (var _ = work.startOperation(id.size());
          FileChannel channel = FileChannel.open(prefixFile, CREATE, WRITE)) {
        if (channel.size() != id.size()) {
          deletePrefix();
          return false;
        }
        forceFile(channel);
        adoptFile(prefixFile, origin, verifier.hasDigest());
        return true;
      } catch (ClosedByInterruptException e) {
        throw e;
      } catch (IOException e) {
        // After a failed fsync the kernel may report the lost pages as clean, so none is kept.
        writeFailureHandler.accept(e);
        deletePrefix();
        throw e;
      }
    }
  }

  /** Holds the file lock, since the kernel reports a failed write-back to only one fsync. */
  private void flushPrefix() {
    synchronized (fileLock) {
      try (var _ = work.startOperation(id.size());
          FileChannel channel = FileChannel.open(prefixFile, WRITE)) {
        try {
          forceFile(channel);
        } catch (IOException e) {
          writeFailureHandler.accept(e);
          deletePrefix();
        }
      } catch (IOException e) {
        LOGGER.debug("{} was not flushed: {}", prefixFile, e.toString()); // Sealed or deleted.
      } finally {
        isFlushing = false;
      }
    }
  }

  private static void forceFile(FileChannel channel) throws IOException {
    FSYNC_PERMITS.acquireUninterruptibly();
    try {
      channel.force(true);
    } finally {
      FSYNC_PERMITS.release();
    }
  }

  /** Takes over an fsynced file whose hash the caller has computed. */
  void adoptFile(Path file, Origin fileOrigin) throws IOException {
    adoptFile(file, fileOrigin, /* isHashed= */ true);
  }

  private void adoptFile(Path file, Origin fileOrigin, boolean isHashed) throws IOException {
    synchronized (fileLock) {
      isHashedLocally = isHashed;
      try (var _ = work.startOperation(id.size())) {
        FileTime modified = Files.getLastModifiedTime(file);
        DurableFiles.move(file, completeFile);
        markComplete(modified, fileOrigin);
      }
    }
  }

  private synchronized void markComplete(FileTime modified, Origin fileOrigin) throws IOException {
    Files.deleteIfExists(prefixFile);
    Files.deleteIfExists(quarantineFile);
    closeAppendChannel();
    parity = null;
    verifier = new PrefixVerifier(prefixFile, 0); // A used digest keeps a buffer of 4 KiB.
    verifiedTime = modified;
    origin = fileOrigin;
    length = id.size();
    complete = true;
    isUnreadable = false;
    notifyAll();
  }

  /**
   * Returns whether the complete file is intact. A corrupt one is quarantined, and an unreadable
   * one counts as absent until a copy replaces it. Unless {@code rehash} is set, a verified file
   * with unchanged size and modification time is not read again.
   */
  boolean verify(boolean rehash) throws IOException {
    if (!hasFileToVerify()) {
      return false;
    }
    // A peer's fetch starts a rehash, and gives up if its status requests wait for that.
    if (!rehash && isUnchanged()) {
      return true;
    }
    synchronized (fileLock) {
      if (!hasFileToVerify()) {
        return false;
      }
      try (var _ = work.startOperation(id.size())) {
        BasicFileAttributes file = Files.readAttributes(completeFile, BasicFileAttributes.class);
        boolean needsHash = rehash || !matchesVerification(file);
        if (!needsHash || BlobId.compute(completeFile).equals(id)) {
          isHashedLocally |= needsHash;
          verifiedTime = file.lastModifiedTime();
          if (isUnreadable) {
            markComplete(file.lastModifiedTime(), Origin.UNKNOWN);
          }
          return true;
        }
        LOGGER.warn("{} is corrupt", completeFile);
      } catch (NoSuchFileException e) {
        LOGGER.warn("{} is missing", completeFile);
        deleteFiles();
        return false;
      } catch (IOException e) {
        if (!ReadErrors.isDamage(e, completeFile)) {
          throw e;
        }
        readErrorNanos = System.nanoTime();
        if (complete) {
          handleReadError(e);
        }
        return false;
      }
      quarantineFile();
      return false;
    }
  }

  private boolean isUnchanged() {
    try (var _ = work.startOperation(0)) {
      return matchesVerification(Files.readAttributes(completeFile, BasicFileAttributes.class))
          && complete;
    } catch (IOException _) {
      return false; // The check under the lock classifies the failure.
    }
  }

  private boolean matchesVerification(BasicFileAttributes file) {
    return file.size() == id.size() && file.lastModifiedTime().equals(verifiedTime);
  }

  private boolean hasFileToVerify() {
    return complete || (isUnreadable && System.nanoTime() - readErrorNanos > REREAD_INTERVAL_NANOS);
  }

  /** Makes the payload absent, so that it is fetched again. The caller holds the file lock. */
  private synchronized void handleReadError(IOException error) throws IOException {
    LOGGER.warn("{} is unreadable: {}", complete ? completeFile : prefixFile, error.toString());
    writeFailureHandler.accept(error);
    readErrorNanos = System.nanoTime();
    if (complete) {
      isUnreadable = true;
      complete = false;
      verifiedTime = null;
    }
    deletePrefix();
  }

  /**
   * Fills {@code target} from {@code offset}, which the caller has checked against the length, and
   * returns the origin of those bytes.
   */
  Origin read(long offset, ByteBuffer target) throws IOException {
    Origin before = origin;
    long position = offset;
    try (var _ = work.startOperation(target.remaining());
        FileChannel channel = openForReading()) {
      while (target.hasRemaining()) {
        int count = channel.read(target, position);
        if (count < 0) {
          throw new EOFException(id + " ends at offset " + position);
        }
        position += count;
      }
    } catch (EOFException | NoSuchFileException e) {
      throw e; // The prefix may have been deleted and started again.
    } catch (IOException e) {
      synchronized (fileLock) {
        if (origin.id() == before.id() && ReadErrors.isDamage(e, completeFile)) {
          handleReadError(e);
        }
      }
      throw e;
    }
    return origin.id() == before.id() ? before : Origin.UNKNOWN;
  }

  FileChannel openForReading() throws IOException {
    try {
      return FileChannel.open(complete ? completeFile : prefixFile, READ);
    } catch (NoSuchFileException e) {
      return FileChannel.open(completeFile, READ); // A concurrent seal has renamed it.
    }
  }

  /** Returns once the prefix has {@code minimum} bytes, or after {@code timeout}. */
  synchronized void awaitLength(long minimum, Duration timeout) throws IOException {
    try {
      Monitors.waitUntil(
          this,
          () -> {
            if (length < minimum) {
              awaitedLength = Math.min(awaitedLength, minimum);
            }
            return length >= minimum;
          },
          timeout);
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  /** Returns whether a byte has arrived within the last {@code interval}. */
  boolean isGrowing(Duration interval) {
    return length < id.size() && System.nanoTime() - lastAppendNanos < interval.toNanos();
  }

  private synchronized void deletePrefix() throws IOException {
    resetPrefix(0);
    Files.deleteIfExists(prefixFile);
  }

  private synchronized void resetPrefix(long newLength) throws IOException {
    origin = Origin.UNKNOWN;
    length = newLength;
    verifier = new PrefixVerifier(prefixFile, newLength);
    parity = null;
    closeAppendChannel();
  }

  /** As {@link #deleteFiles}, for a file that is not known to be damaged. */
  synchronized void recycleFiles() throws IOException {
    try (var _ = work.startOperation(id.size())) {
      if (isRecyclable && complete && !startedAsNonRecyclable) {
        spares.addFile(completeFile);
      }
      deleteFiles();
    }
  }

  /**
   * Makes the payload absent, but keeps its file until a verified copy replaces it. A round's
   * upload is deleted, since nothing replaces it once its round has ended.
   */
  synchronized void quarantineFile() throws IOException {
    if (mayHaveCopy() && !isRecyclable && !Files.notExists(completeFile)) {
      DurableFiles.move(completeFile, quarantineFile);
      LOGGER.warn("moved {} to {}", completeFile, quarantineFile);
    }
    deleteFiles();
  }

  private synchronized void deleteFiles() throws IOException {
    complete = false;
    isUnreadable = false;
    isHashedLocally = false;
    verifiedTime = null;
    deletePrefix();
    Files.deleteIfExists(completeFile);
  }
}
