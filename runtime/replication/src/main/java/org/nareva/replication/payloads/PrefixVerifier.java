package org.nareva.replication.payloads;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.nareva.storage.BlobId;

/**
 * Decides whether a growing prefix matches its id. Not thread-safe.
 *
 * <p>The replica that hashes a prefix gives it a random origin id, under which the bytes at an
 * offset never change. A copy whose bytes all have that origin needs no second SHA-256: its CRC32C
 * detects damage on the way. Any other copy is hashed, since an uploader can forge a CRC.
 */
final class PrefixVerifier {
  /**
   * Where appended bytes come from.
   *
   * @param checksum the CRC32C of the origin's whole content once that has matched its id, or -1
   */
  record Origin(long id, long checksum) {
    static final int SIZE = 2 * Long.BYTES;
    static final Origin UNKNOWN = new Origin(0, -1);

    static Origin create(long checksum) {
      return new Origin(UUID.randomUUID().getLeastSignificantBits(), checksum);
    }

    static Origin read(ByteBuffer source) {
      return new Origin(source.getLong(), source.getLong());
    }

    void write(ByteBuffer target) {
      target.putLong(id).putLong(checksum);
    }
  }

  private final Path file;
  private final CRC32C checksum = new CRC32C();
  private long length;
  private Origin origin = Origin.UNKNOWN;

  /** Null as long as every byte has the origin of another replica. */
  private @Nullable MessageDigest digest;

  /** Continues after the first {@code length} bytes of {@code file}, which it reads again. */
  PrefixVerifier(Path file, long length) {
    this.file = file;
    this.length = length;
  }

  Origin getOrigin() {
    return origin;
  }

  /** Returns whether {@link #finish} compares a hash, and not only a checksum. */
  boolean hasDigest() {
    return digest != null;
  }

  /** Returns whether bytes from {@code source} make {@link #update} read the file again. */
  boolean needsReread(Origin source) {
    return digest == null
        && (source.id() == Origin.UNKNOWN.id() || (length > 0 && source.id() != origin.id()));
  }

  /** Adds the next bytes. Does not move {@code data}'s position. */
  void update(ByteBuffer data, Origin source) throws IOException {
    if (needsReread(source)) {
      hashFile();
    } else if (digest == null) {
      origin = source;
    }
    if (digest != null) {
      digest.update(data.duplicate());
    }
    checksum.update(data.duplicate());
    length += data.remaining();
  }

  /** Returns whether the content matches {@code id}. No bytes may follow. */
  boolean finish(BlobId id) throws IOException {
    if (digest == null && checksum.getValue() == origin.checksum()) {
      return true;
    }
    if (!MessageDigest.isEqual(
        (digest != null ? digest : hashFile()).digest(), id.getHashBytes())) {
      return false;
    }
    origin = new Origin(origin.id(), checksum.getValue());
    return true;
  }

  private MessageDigest hashFile() throws IOException {
    MessageDigest fileDigest = BlobId.createDigest();
    origin = Origin.UNKNOWN;
    checksum.reset();
    if (length > 0) {
      try (InputStream input = Files.newInputStream(file)) {
        byte[] buffer = new byte[64 << 10];
        for (long offset = 0; offset < length; offset += buffer.length) {
          int count = input.readNBytes(buffer, 0, (int) Math.min(buffer.length, length - offset));
          fileDigest.update(buffer, 0, count);
          checksum.update(buffer, 0, count);
        }
      }
    }
    origin = Origin.create(-1);
    digest = fileDigest;
    return fileDigest;
  }
}
