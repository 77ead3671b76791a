package org.nareva.replication.payloads;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.nareva.replication.PayloadArchive;
import org.nareva.replication.WorkMonitor;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/**
 * The payloads on this disk, and what protects each from deletion: a pin while a thread works on
 * it, or a lease until the state uses it. Most archived payloads have only a file, and no slot.
 */
public final class BlobStore {
  /** Covers the gap between a payload's arrival and the command that reserves or names it. */
  static final Duration TRANSFER_LEASE = Duration.ofSeconds(15);

  private static final Duration PUT_LEASE = Duration.ofMinutes(5);

  /** Bounds the files that a start loads, and each list of {@link #archivedIds}. */
  static final int MAX_IDLE_SLOT_COUNT = 1024;

  /** A file without a slot is hashed again at its next read, which is slow from this size on. */
  private static final long LARGE_FILE_SIZE = 1 << 20;

  public final WorkMonitor work = new WorkMonitor(System::nanoTime);
  private final Path payloadDirectory;
  private final Path uploadDirectory;
  private final Path quarantineDirectory;
  private final SpareFiles spares;
  private final Consumer<IOException> writeFailureHandler;
  private final Map<BlobId, Slot> slots = new ConcurrentHashMap<>();

  /** The keys of {@link #slots}, without those found in the archive since their last pin. */
  private final Set<BlobId> deletionCandidates = Collections.synchronizedSet(new LinkedHashSet<>());

  /** The other keys, for small and for large files, least recently used first. */
  private final List<SequencedSet<BlobId>> archivedIds =
      List.of(new LinkedHashSet<>(), new LinkedHashSet<>());

  private final long startNanos = System.nanoTime();

  /** Whether a file without a slot may be outside the archive. */
  final AtomicBoolean needsSweep = new AtomicBoolean();

  /** While this file exists, an unused payload that {@link #isInitial} is quarantined. */
  private final Path lostLogMarker;

  private volatile boolean hasLostLog;

  /** A payload and its protection. The fields are guarded by the slot's monitor. */
  private static final class Slot {
    final Blob blob;
    final boolean isInitial;
    int pinCount;
    long lastUnpinNanos = System.nanoTime();
    long leaseEndNanos = lastUnpinNanos;
    boolean removed;

    Slot(Blob blob) {
      this.blob = blob;
      isInitial = blob.mayHaveCopy();
    }

    boolean isIdleSince(long nanos) {
      return pinCount == 0 && lastUnpinNanos - nanos < 0 && leaseEndNanos - nanos < 0;
    }
  }

  /** Keeps one payload's files until it is closed. */
  static final class Pin implements AutoCloseable {
    private final Slot slot;
    private boolean closed;

    private Pin(Slot slot) {
      this.slot = slot;
    }

    Blob getBlob() {
      return slot.blob;
    }

    void extendLease(Duration lease) {
      long end = System.nanoTime() + lease.toNanos();
      synchronized (slot) {
        if (end - slot.leaseEndNanos > 0) {
          slot.leaseEndNanos = end;
        }
      }
    }

    @Override
    public void close() {
      synchronized (slot) {
        if (!closed) {
          closed = true;
          slot.pinCount--;
          slot.lastUnpinNanos = System.nanoTime();
        }
      }
    }
  }

  /** Pins that are released together. */
  public record Pins(List<Pin> pins) implements AutoCloseable {
    List<Blob> getBlobs() {
      return pins.stream().map(Pin::getBlob).toList();
    }

    @Override
    public void close() {
      pins.forEach(Pin::close);
    }
  }

  public BlobStore(Path dataDirectory, Consumer<IOException> writeFailureHandler)
      throws IOException {
    payloadDirectory = dataDirectory.resolve("payloads");
    uploadDirectory = dataDirectory.resolve("uploads");
    quarantineDirectory = dataDirectory.resolve("quarantine");
    DurableFiles.createDirectories(quarantineDirectory);
    lostLogMarker = quarantineDirectory.resolve(".pending");
    hasLostLog = !Files.notExists(lostLogMarker);
    spares = new SpareFiles(uploadDirectory);
    this.writeFailureHandler = writeFailureHandler;
    for (Path directory : List.of(payloadDirectory, uploadDirectory)) {
      DurableFiles.createDirectories(directory);
      DurableFiles.syncDirectory(directory); // A killed process may have left a rename unsynced.
    }
    var _ = visitFiles(uploadDirectory, id -> loadFile(id, Integer.MAX_VALUE));
    needsSweep.set(!visitPayloads(id -> loadFile(id, MAX_IDLE_SLOT_COUNT)));
  }

  /**
   * Returns whether {@code id} was complete, or unreadable, on this disk at the start. That may
   * also be said of a later payload that has left the archive.
   */
  boolean isInitial(BlobId id) {
    Slot slot = slots.get(id);
    return slot != null && slot.isInitial;
  }

  @FunctionalInterface
  interface FileVisitor {
    /** Returns whether the listing continues. */
    boolean visitFile(BlobId id) throws IOException;
  }

  /** Streams the complete files, and returns whether {@code visitor} has accepted all. */
  boolean visitPayloads(FileVisitor visitor) throws IOException {
    return visitFiles(payloadDirectory, visitor);
  }

  private static boolean visitFiles(Path directory, FileVisitor visitor) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        Optional<BlobId> id = BlobId.parseFileName(file.getFileName().toString());
        if (id.isPresent() && !visitor.visitFile(id.get())) {
          return false;
        }
        if (file.toString().endsWith(DurableFiles.TEMPORARY_SUFFIX)) {
          Files.delete(file);
        }
      }
      return true;
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  /** Makes a file a candidate for deletion, and returns whether there is room for another. */
  private boolean loadFile(BlobId id, int maxSlotCount) {
    try (Pin pin = acquirePin(id)) {
      pin.extendLease(TRANSFER_LEASE);
    }
    return slots.size() < maxSlotCount;
  }

  /** Returns whether the files from before the start are still kept. */
  boolean hasStartLease() {
    return System.nanoTime() - startNanos < TRANSFER_LEASE.toNanos();
  }

  /**
   * Reports that this disk's log may lack the commands that name its payloads. If the state never
   * learns of those, the payloads are still the last copies, so they are quarantined, not deleted.
   */
  public void startQuarantine() throws IOException {
    if (!hasLostLog && !visitPayloads(_ -> false)) {
      DurableFiles.write(lostLogMarker, new byte[0]);
      hasLostLog = true;
    }
  }

  /** Ends {@link #startQuarantine} if each initial payload is quarantined or {@code isUsed}. */
  void endQuarantine(Predicate<BlobId> isUsed) throws IOException {
    if (hasLostLog
        && visitPayloads(id -> isUsed.test(id) || (slots.containsKey(id) && !isInitial(id)))) {
      Files.deleteIfExists(lostLogMarker);
      hasLostLog = false;
    }
  }

  Pin acquirePin(BlobId id) {
    while (true) {
      Slot slot = slots.computeIfAbsent(id, this::createSlot);
      synchronized (slot) {
        if (!slot.removed) {
          slot.pinCount++;
          deletionCandidates.add(id);
          return new Pin(slot);
        }
      }
    }
  }

  public Pins acquirePins(Collection<BlobId> ids) {
    return new Pins(ids.stream().distinct().map(this::acquirePin).toList());
  }

  private Slot createSlot(BlobId id) {
    String name = id.toFileName();
    return new Slot(
        new Blob(
            id,
            uploadDirectory.resolve(name),
            payloadDirectory.resolve(name),
            quarantineDirectory.resolve(name),
            spares,
            writeFailureHandler,
            work));
  }

  boolean contains(BlobId id) {
    // Checked last: a file that a writer has renamed is complete only after the next fsync.
    return Files.exists(payloadDirectory.resolve(id.toFileName()))
        && Optional.ofNullable(slots.get(id)).map(slot -> slot.blob.isComplete()).orElse(true);
  }

  /** Returns whether this process is known to have hashed the file of {@code id}. */
  boolean isVerified(BlobId id) {
    Slot slot = slots.get(id);
    return slot != null && slot.blob.isVerified();
  }

  BlobId put(DurableFiles.Writer writer) throws IOException {
    HashingWriter content = new HashingWriter(writer);
    try {
      Path temporary = DurableFiles.writeTemporary(uploadDirectory, content);
      try (Pin pin = acquirePin(BlobId.of(content.digest.digest(), Files.size(temporary)))) {
        pin.extendLease(PUT_LEASE);
        pin.getBlob()
            .adoptFile(temporary, PrefixVerifier.Origin.create(content.checksum.getValue()));
        return pin.getBlob().getId();
      } finally {
        Files.deleteIfExists(temporary);
      }
    } catch (IOException e) {
      if (!content.inCallerCode) {
        writeFailureHandler.accept(e);
      }
      throw e;
    }
  }

  /** Hashes a caller's output, and tells the caller's own exceptions from those of the disk. */
  private static final class HashingWriter implements DurableFiles.Writer {
    final MessageDigest digest = BlobId.createDigest();
    final CRC32C checksum = new CRC32C();
    private final DurableFiles.Writer writer;
    boolean inCallerCode;

    HashingWriter(DurableFiles.Writer writer) {
      this.writer = writer;
    }

    @Override
    public void writeTo(OutputStream file) throws IOException {
      inCallerCode = true;
      writer.writeTo(
          new DigestOutputStream(new CheckedOutputStream(file, checksum), digest) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              inCallerCode = false;
              super.write(bytes, offset, length);
              inCallerCode = true;
            }
          });
      inCallerCode = false;
    }
  }

  /** From now on, the state machine alone decides whether {@code id} is kept. */
  void endLease(BlobId id) {
    Slot slot = slots.get(id);
    if (slot != null) {
      synchronized (slot) {
        slot.leaseEndNanos = System.nanoTime();
      }
    }
  }

  /**
   * Returns the payloads that the state does not need, and that were not pinned or leased after
   * {@code sinceNanos}. One that leaves {@code archive} must be pinned once before it is considered
   * again.
   */
  List<BlobId> findUnused(
      PayloadArchive archive, Set<BlobId> inUse, Set<BlobId> reserved, long sinceNanos) {
    releaseArchived(archive);
    List<BlobId> unusedIds = new ArrayList<>();
    for (BlobId id : List.copyOf(deletionCandidates)) {
      Slot slot = slots.get(id);
      if (slot != null && !inUse.contains(id) && !reserved.contains(id) && !archive.contains(id)) {
        synchronized (slot) {
          if (slot.isIdleSince(sinceNanos)) {
            unusedIds.add(id);
          }
        }
      }
    }
    return unusedIds;
  }

  /** Takes the payloads of {@code archive} from the candidates, and drops the oldest slots. */
  void releaseArchived(PayloadArchive archive) {
    synchronized (archivedIds) {
      for (BlobId id : List.copyOf(deletionCandidates)) {
        // Removed before the check, so that a concurrent pin adds it again.
        deletionCandidates.remove(id);
        if (!slots.containsKey(id)) {
          continue;
        }
        if (archive.contains(id)) {
          archivedIds.get(id.size() < LARGE_FILE_SIZE ? 0 : 1).addLast(id);
        } else {
          deletionCandidates.add(id);
        }
      }
      for (SequencedSet<BlobId> ids : archivedIds) {
        while (ids.size() > MAX_IDLE_SLOT_COUNT) {
          dropSlot(ids.removeFirst());
        }
      }
    }
  }

  /** Keeps a slot that is in use, or that knows more than the directory shows. */
  private void dropSlot(BlobId id) {
    Slot slot = slots.get(id);
    if (slot != null) {
      synchronized (slot) {
        Blob blob = slot.blob;
        if (slot.pinCount == 0
            && !deletionCandidates.contains(id)
            && (blob.isComplete() || (blob.getLength() == 0 && !blob.mayHaveCopy()))) {
          slot.removed = true;
          slots.remove(id);
        } else {
          deletionCandidates.add(id);
        }
      }
    }
  }

  boolean hasRecyclablePayloads() {
    return List.copyOf(deletionCandidates).stream()
        .map(slots::get)
        .anyMatch(slot -> slot != null && slot.blob.isRecyclable && slot.blob.isComplete());
  }

  /** Deletes the payload, unless it was pinned or leased after {@code sinceNanos}. */
  void deleteIfIdle(BlobId id, long sinceNanos) throws IOException {
    Slot slot = slots.get(id);
    if (slot != null) {
      synchronized (slot) {
        if (slot.isIdleSince(sinceNanos)) {
          if (hasLostLog && isInitial(id)) {
            slot.blob.quarantineFile();
          }
          slot.blob.recycleFiles();
          slot.removed = true;
          slots.remove(id);
        }
      }
    }
  }
}
