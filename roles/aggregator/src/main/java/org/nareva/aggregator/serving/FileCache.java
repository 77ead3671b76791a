package org.nareva.aggregator.serving;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import org.nareva.storage.DurableFiles;

/**
 * A directory of immutable files with a bounded total size. Nothing is fsynced. Thread-safe.
 *
 * <p>It evicts the least recently used file without a lease, or else a leased one, whose readers
 * then fail. So slow readers can neither fill the disk nor keep a new file out.
 */
public final class FileCache {
  /** An operation on one file. */
  @FunctionalInterface
  public interface FileOperation {
    void run(Path file) throws IOException, InterruptedException;
  }

  /** Bounds the number of entries. */
  static final long MIN_ENTRY_SIZE = 64 << 10;

  /** The cache takes at most this fraction of the space that is free without it. */
  public static final double MAX_DISK_FRACTION = 0.25;

  private final Path directory;
  private final long capacity;
  private final int maxIdleCount;

  /** By file name, least recently used first. */
  private final SequencedMap<String, Long> sizes = new LinkedHashMap<>();

  private final Multiset<String> leasedNames = HashMultiset.create();
  private final Multiset<String> pinnedNames = HashMultiset.create();
  private Set<String> retainedNames = Set.of();
  private long totalSize;

  /**
   * Adopts the files in {@code directory}, which is created when the first file is stored. Each new
   * file leaves at most {@code maxIdleCount} without a lease.
   */
  public FileCache(Path directory, long capacity, int maxIdleCount) throws IOException {
    this.maxIdleCount = maxIdleCount;
    this.directory = directory;
    this.capacity = capacity;
    if (Files.notExists(directory)) {
      return;
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        if (file.toString().endsWith(DurableFiles.TEMPORARY_SUFFIX)) {
          Files.delete(file);
        } else {
          addEntry(String.valueOf(file.getFileName()));
        }
      }
    }
  }

  /** Leases {@code name}, and then runs {@code loader}, which must store it if it is absent. */
  public FileLease acquireLease(String name, FileOperation loader)
      throws IOException, InterruptedException {
    FileLease lease = addLease(name);
    try {
      loader.run(lease.path());
      return lease;
    } catch (IOException | InterruptedException | RuntimeException e) {
      lease.close();
      throw e;
    }
  }

  /** Stores the {@code size} bytes that {@code writer} writes to a temporary file. */
  public void storeFile(String name, long size, FileOperation writer)
      throws IOException, InterruptedException {
    Path temporary = createTemporaryPath();
    if (size > computeDiskLimit()) {
      throw new IOException("too little free disk space to cache a file of " + size + " bytes");
    }
    try {
      writer.run(temporary);
      installFile(name, temporary);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** Returns an unused path, whose file the next start deletes. */
  Path createTemporaryPath() throws IOException {
    return Files.createDirectories(directory)
        .resolve("." + UUID.randomUUID() + DurableFiles.TEMPORARY_SUFFIX);
  }

  /** As {@link #addLease}, but no limit evicts the file. Not for a reader, which may be slow. */
  synchronized FileLease pinFile(String name) {
    FileLease lease = addLease(name);
    pinnedNames.add(name);
    return new FileLease(lease.path(), () -> unpinFile(name));
  }

  private synchronized void unpinFile(String name) {
    pinnedNames.remove(name);
    removeLease(name);
  }

  /** Treats {@code names} as leased until the next call, and evicts every file without a lease. */
  synchronized void retainFiles(Set<String> names) throws IOException {
    retainedNames = names;
    evictIdleFiles(0);
  }

  private void evictIdleFiles(int keptCount) throws IOException {
    for (String name :
        sizes.sequencedKeySet().reversed().stream()
            .filter(each -> !isLeased(each))
            .skip(keptCount)
            .toList()) {
      evictFile(name);
    }
  }

  private synchronized boolean isLeased(String name) {
    return leasedNames.contains(name) || retainedNames.contains(name);
  }

  synchronized FileLease addLease(String name) {
    Long size = sizes.get(name);
    if (size != null) {
      sizes.putLast(name, size);
    }
    leasedNames.add(name);
    return new FileLease(directory.resolve(name), () -> removeLease(name));
  }

  private synchronized void removeLease(String name) {
    leasedNames.remove(name);
  }

  synchronized void installFile(String name, Path temporary) throws IOException {
    // The rename replaces an earlier copy without truncating it, so its readers can finish.
    totalSize -= Objects.requireNonNullElse(sizes.remove(name), 0L);
    evictIdleFiles(maxIdleCount);
    long size = Math.max(Files.size(temporary), MIN_ENTRY_SIZE);
    long retainedSize =
        retainedNames.stream().mapToLong(each -> sizes.getOrDefault(each, 0L)).sum();
    long limit = Math.min(capacity + 2 * retainedSize, computeDiskLimit());
    for (String candidate :
        sizes.keySet().stream()
            .filter(each -> !pinnedNames.contains(each))
            .sorted(Comparator.comparing(this::isLeased))
            .toList()) {
      if (totalSize + size > limit) {
        evictFile(candidate);
      }
    }
    Files.move(temporary, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    addEntry(name);
  }

  private void addEntry(String name) throws IOException {
    long size = Math.max(Files.size(directory.resolve(name)), MIN_ENTRY_SIZE);
    sizes.putLast(name, size);
    totalSize += size;
  }

  private void evictFile(String name) throws IOException {
    Long size = sizes.remove(name);
    if (size == null) {
      return;
    }
    totalSize -= size;
    Path file = directory.resolve(name);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      Files.delete(file);
      // Deletion alone frees no space while a reader has the file open.
      channel.truncate(0);
    } catch (NoSuchFileException _) {
      // An operator has deleted it.
    }
  }

  private synchronized long computeDiskLimit() {
    return (long) ((directory.toFile().getUsableSpace() + totalSize) * MAX_DISK_FRACTION);
  }
}
