package org.nareva.replication.payloads;

import java.io.IOException;
import java.io.OutputStream;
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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.nareva.replication.PayloadArchive;
import org.nareva.replication.WorkMonitor;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/**
 * The payloads on this disk, and what protects each from deletion: a pin while a thread works on
 * it, or a lease until the state uses it.
 */
public final class BlobStore {
  /** Covers the gap between a payload's arrival and the command that reserves or names it. */
  static final Duration TRANSFER_LEASE = Duration.ofSeconds(15);

  private static final Duration PUT_LEASE = Duration.ofMinutes(5);

  public final WorkMonitor work = new WorkMonitor(System::nanoTime);
  private final Path payloadDirectory;
  private final Path uploadDirectory;
  private final Path quarantineDirectory;
  private final SpareFiles spares;
  private final Consumer<IOException> writeFailureHandler;
  private final Map<BlobId, Slot> slots = new ConcurrentHashMap<>();

  /** The keys of {@link #slots}, without those found in the archive since their last pin. */
  private final Set<BlobId> deletionCandidates = Collections.synchronizedSet(new LinkedHashSet<>());

  private final Set<BlobId> initialIds;

  /** A payload and its protection. The fields are guarded by the slot's monitor. */
  private static final class Slot {
    final Blob blob;
    int pinCount;
    long lastUnpinNanos = System.nanoTime();
    long leaseEndNanos = lastUnpinNanos;
    boolean removed;

    Slot(Blob blob) {
      this.blob = blob;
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
    spares = new SpareFiles(uploadDirectory);
    this.writeFailureHandler = writeFailureHandler;
    for (Path directory : List.of(payloadDirectory, uploadDirectory)) {
      DurableFiles.createDirectories(directory);
      DurableFiles.syncDirectory(directory); // A killed process may have left a rename unsynced.
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
        for (Path file : files) {
          loadFile(file);
        }
      }
    }
    initialIds =
        slots.values().stream()
            .map(slot -> slot.blob)
            .filter(Blob::mayHaveCopy)
            .map(Blob::getId)
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns whether {@code id} was complete, or unreadable, on this disk at the start. */
  boolean isInitial(BlobId id) {
    return initialIds.contains(id);
  }

  private void loadFile(Path file) throws IOException {
    Optional<BlobId> id = BlobId.parseFileName(file.getFileName().toString());
    if (id.isPresent()) {
      try (Pin pin = acquirePin(id.get())) {
        pin.extendLease(TRANSFER_LEASE);
      }
    } else if (file.toString().endsWith(DurableFiles.TEMPORARY_SUFFIX)) {
      Files.delete(file);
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
    Slot slot = slots.get(id);
    return slot != null && slot.blob.isComplete() && Files.exists(slot.blob.getFile());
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
    List<BlobId> unusedIds = new ArrayList<>();
    for (BlobId id : List.copyOf(deletionCandidates)) {
      // Removed before the check, so that a concurrent pin adds it again.
      deletionCandidates.remove(id);
      Slot slot = slots.get(id);
      if (slot == null || archive.contains(id)) {
        continue;
      }
      deletionCandidates.add(id);
      synchronized (slot) {
        if (!inUse.contains(id) && !reserved.contains(id) && slot.isIdleSince(sinceNanos)) {
          unusedIds.add(id);
        }
      }
    }
    return unusedIds;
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
          slot.blob.recycleFiles();
          slot.removed = true;
          slots.remove(id);
        }
      }
    }
  }
}
