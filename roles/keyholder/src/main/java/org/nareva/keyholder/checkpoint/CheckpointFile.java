package org.nareva.keyholder.checkpoint;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.HolderWrite;
import org.nareva.protocol.v1.Reason;
import org.nareva.storage.DurableFiles;

/**
 * A {@link CheckpointStore} in one file, with one fsync for each write. The file is a sequence of
 * frames: a length, the payload's checksum, the checksum of those two, and a {@code HolderWrite}. A
 * rewrite moves the records and roster files to a {@link BlobArchive}, so the file stays small.
 */
public final class CheckpointFile implements CheckpointStore, AutoCloseable {
  public static final String FILE_NAME = "checkpoint-5.log";

  private static final int HEADER_SIZE = 3 * Integer.BYTES;
  private static final long MIN_COMPACTION_SIZE = 4 << 20;

  private static final long MIN_ARCHIVED_SIZE = 256 << 10;

  /** Present once the archive has blobs that this file lacks. */
  private static final String ARCHIVE_KEY = "archive";

  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(2);

  private final Path file;
  private final BlobArchive archive;
  private final Map<String, ByteString> entries = new ConcurrentHashMap<>();

  /** The bytes that may be appended before a rewrite. 0 while the file's end is in doubt. */
  private long appendableSize;

  private volatile boolean hasFailedWrite;

  /** The first key whose read from the archive has failed, until a probe reads it; or empty. */
  private final AtomicReference<String> unreadableKey = new AtomicReference<>("");

  /** When the write or probe in progress counts as hung. */
  private volatile OptionalLong operationDeadlineNanos = OptionalLong.empty();

  /** Reads the file in {@code dataDirectory}, if there is one. */
  public CheckpointFile(Path dataDirectory) throws IOException {
    file = dataDirectory.resolve(FILE_NAME);
    archive = new BlobArchive(dataDirectory);
    if (!Files.notExists(file)) {
      readFrames(ByteBuffer.wrap(Files.readAllBytes(file)));
    }
    if (entries.containsKey(ARCHIVE_KEY) && Files.notExists(archive.file)) {
      throw new IOException(
          "%s is missing; delete %s, and this key holder inherits the others' state"
              .formatted(archive.file, file));
    }
    probeArchive();
  }

  @Override
  public ByteString get(String key) {
    ByteString value = entries.getOrDefault(key, ByteString.EMPTY);
    try {
      return value.isEmpty() && BlobTransaction.isBlobKey(key) && entries.containsKey(ARCHIVE_KEY)
          ? archive.readBlob(key)
          : value;
    } catch (IOException e) {
      unreadableKey.updateAndGet(current -> current.isEmpty() ? key : current);
      throw new RefusedException(Reason.STORAGE_FAILURE, "cannot read " + e.getMessage());
    }
  }

  @Override
  public synchronized void putAll(Map<String, ByteString> changes) {
    byte[] frame = createFrame(changes);
    long remainingSize = appendableSize - frame.length;
    appendableSize = 0;
    startOperation();
    try {
      if (remainingSize < 0) {
        remainingSize = rewriteFile(changes);
      } else {
        // Unlike a FileChannel, this survives the interruption of a cancelled call.
        try (var output = new RandomAccessFile(file.toFile(), "rw")) {
          if (output.length() == 0) {
            throw new NoSuchFileException(file.toString());
          }
          output.seek(output.length());
          output.write(frame);
          output.getFD().sync();
        }
        entries.putAll(changes);
      }
    } catch (IOException e) {
      hasFailedWrite = true;
      throw new RefusedException(Reason.STORAGE_FAILURE, "cannot write " + file + ": " + e);
    } finally {
      operationDeadlineNanos = OptionalLong.empty();
    }
    appendableSize = remainingSize;
    hasFailedWrite = false;
  }

  @Override
  public boolean isWritable() {
    OptionalLong deadlineNanos = operationDeadlineNanos;
    return !hasFailedWrite
        && unreadableKey.get().isEmpty()
        && (deadlineNanos.isEmpty() || System.nanoTime() - deadlineNanos.getAsLong() < 0);
  }

  /** Updates {@link #isWritable} between writes, which a paused federation never causes. */
  public synchronized void probeDisk() {
    probeArchive();
    if (hasFailedWrite) {
      try {
        putAll(Map.of());
      } catch (RefusedException _) {
        // hasFailedWrite stays set.
      }
    } else if (!entries.isEmpty()) {
      startOperation();
      try (var channel = FileChannel.open(file)) {
        channel.force(true);
      } catch (IOException _) {
        hasFailedWrite = true;
        appendableSize = 0;
      } finally {
        operationDeadlineNanos = OptionalLong.empty();
      }
    }
  }

  /** Repeats the failed read, or else looks up an absent key, which reads the header and index. */
  private void probeArchive() {
    String failedKey = unreadableKey.get();
    startOperation();
    try {
      var _ = get(failedKey.isEmpty() ? BlobTransaction.getKey(ByteString.EMPTY) : failedKey);
      unreadableKey.compareAndSet(failedKey, "");
    } catch (RefusedException _) {
      // get has set unreadableKey.
    } finally {
      close(); // An open connection would keep reading a deleted file.
      operationDeadlineNanos = OptionalLong.empty();
    }
  }

  @Override
  public void close() {
    try {
      archive.close();
    } catch (IOException _) {
      // Every write has been committed or refused.
    }
  }

  private void startOperation() {
    operationDeadlineNanos = OptionalLong.of(System.nanoTime() + OPERATION_TIMEOUT.toNanos());
  }

  /** Returns the bytes that may be appended afterwards. */
  private long rewriteFile(Map<String, ByteString> changes) throws IOException {
    Map<String, ByteString> all = new HashMap<>(entries);
    all.putAll(changes);
    DurableFiles.createDirectories(file.toAbsolutePath().resolveSibling(""));
    Map<String, ByteString> blobs = Maps.filterKeys(all, BlobTransaction::isBlobKey);
    if (blobs.values().stream().mapToLong(ByteString::size).sum() >= MIN_ARCHIVED_SIZE) {
      archive.writeBlobs(blobs, /* mayCreate= */ !all.containsKey(ARCHIVE_KEY));
      blobs.clear();
      all.put(ARCHIVE_KEY, ByteString.copyFromUtf8(BlobArchive.FILE_NAME));
    }
    byte[] frame = createFrame(all);
    DurableFiles.write(file, frame);
    entries.putAll(all);
    entries.keySet().retainAll(all.keySet());
    return Math.max(MIN_COMPACTION_SIZE, frame.length);
  }

  /** A crash can leave the last appended frame short, or its end filled with zeros. */
  private void readFrames(ByteBuffer content) throws IOException {
    int end = content.limit();
    while (end > 0 && content.get(end - 1) == 0) {
      end--;
    }
    int offset = 0;
    do {
      long frameEnd = (long) offset + HEADER_SIZE;
      if (frameEnd <= content.limit()
          && computeChecksum(content.slice(offset, 8)) == content.getInt(offset + 8)) {
        frameEnd += Integer.toUnsignedLong(content.getInt(offset));
        if (frameEnd <= content.limit()) {
          ByteBuffer payload = content.slice(offset + HEADER_SIZE, content.getInt(offset));
          if (computeChecksum(payload.duplicate()) == content.getInt(offset + 4)) {
            entries.putAll(HolderWrite.parseFrom(payload).getEntriesMap());
            offset = (int) frameEnd;
            continue;
          }
        }
      }
      if (offset > 0 && frameEnd > end) {
        return;
      }
      throw new IOException(
          "%s is damaged at offset %d; delete it, and this key holder inherits the others' state"
              .formatted(file, offset));
    } while (offset < end);
  }

  private static byte[] createFrame(Map<String, ByteString> changes) {
    byte[] payload = HolderWrite.newBuilder().putAllEntries(changes).build().toByteArray();
    ByteBuffer frame = ByteBuffer.allocate(HEADER_SIZE + payload.length);
    frame.putInt(payload.length).putInt(computeChecksum(ByteBuffer.wrap(payload)));
    return frame.putInt(computeChecksum(frame.slice(0, 8))).put(payload).array();
  }

  private static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
