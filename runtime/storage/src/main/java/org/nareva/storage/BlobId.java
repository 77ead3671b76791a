package org.nareva.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies immutable content.
 *
 * @param hash its SHA-256, in lower-case hexadecimal
 * @param size its length in bytes
 */
public record BlobId(String hash, long size) {
  private static final Pattern HASH_PATTERN = Pattern.compile("[0-9a-f]{64}");
  private static final Pattern FILE_NAME_PATTERN = Pattern.compile("([0-9a-f]{64})-(\\d{1,18})");
  private static final int BUFFER_SIZE = 64 * 1024;

  public BlobId {
    if (!HASH_PATTERN.matcher(hash).matches()) {
      throw new IllegalArgumentException("hash must be 64 lower-case hexadecimal digits");
    }
    if (size < 0) {
      throw new IllegalArgumentException("size must not be negative, but is " + size);
    }
  }

  public static BlobId of(byte[] hash, long size) {
    return new BlobId(HexFormat.of().formatHex(hash), size);
  }

  public static BlobId compute(byte[] content) {
    return of(createDigest().digest(content), content.length);
  }

  public static BlobId compute(Path file) throws IOException {
    MessageDigest digest = createDigest();
    long size = updateDigest(digest, file);
    return of(digest.digest(), size);
  }

  /** Feeds all of {@code file} to {@code digest}, and returns the byte count. */
  public static long updateDigest(MessageDigest digest, Path file) throws IOException {
    byte[] buffer = new byte[BUFFER_SIZE];
    long size = 0;
    try (InputStream input = Files.newInputStream(file)) {
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        digest.update(buffer, 0, count);
        size += count;
      }
    }
    return size;
  }

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform provides SHA-256", e);
    }
  }

  /** Returns empty unless {@code name} has the form of {@link #toFileName}. */
  public static Optional<BlobId> parseFileName(String name) {
    Matcher matcher = FILE_NAME_PATTERN.matcher(name);
    return matcher.matches()
        ? Optional.of(new BlobId(matcher.group(1), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  public String toFileName() {
    return hash + "-" + size;
  }

  public byte[] getHashBytes() {
    return HexFormat.of().parseHex(hash);
  }
}
