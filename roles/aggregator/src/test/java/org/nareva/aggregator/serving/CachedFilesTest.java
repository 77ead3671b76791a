package org.nareva.aggregator.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.client.Blobs;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/** The cache has the capacity for two files. */
class CachedFilesTest {
  private static final int FILE_SIZE = (int) FileCache.MIN_ENTRY_SIZE;

  private final Map<BlobRef, byte[]> contents = new ConcurrentHashMap<>();
  private final List<BlobRef> fetches = new CopyOnWriteArrayList<>();
  private final BlobRef first = publishFile(1);
  private final BlobRef second = publishFile(2);
  private final BlobRef third = publishFile(3);

  @TempDir Path directory;

  @Test
  void concurrentReadersAndARestartCauseOneFetch() throws Exception {
    try (CachedFiles files = openCache();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<byte[]> reader = () -> readFile(files, first);
      for (var result : threads.invokeAll(Collections.nCopies(200, reader))) {
        assertThat(result.get()).isEqualTo(contents.get(first));
      }
    }
    try (CachedFiles files = openCache()) {
      readFile(files, first);
      readFile(files, second);
      readFile(files, third);
    }

    assertThat(fetches).containsExactly(first, second, third);
    assertThat(directory.toFile().list()).hasSize(2);
  }

  @Test
  void leasedFileIsEvictedLastAndThenFreesItsSpace() throws Exception {
    try (CachedFiles files = openCache();
        FileLease lease = files.leaseFile(first);
        InputStream input = Files.newInputStream(lease.path())) {
      readFile(files, second);
      readFile(files, third);
      assertThat(lease.path()).hasBinaryContent(contents.get(first));

      try (var _ = files.leaseFile(third)) {
        assertThat(readFile(files, second)).isEqualTo(contents.get(second));
      }

      assertThat(input.readAllBytes()).isEmpty();
      assertThat(directory.toFile().list()).hasSize(2);
    }
  }

  @Test
  void retainedFileOutlivesIdleOnesAndNeedsNoOrigin() throws Exception {
    try (CachedFiles files = openCache(0)) {
      files.retainFiles(List.of(first));
      files.startStore(
          first, output -> output.write(contents.get(first)), Thread::startVirtualThread);
      for (BlobRef file : List.of(first, second, third, second, first)) {
        assertThat(readFile(files, file)).isEqualTo(contents.get(file));
      }
    }
    assertThat(fetches).containsExactly(second, third, second);
    assertThat(directory.toFile().list()).hasSize(2);
  }

  @Test
  void secondStoreOfAFileLeavesItsReadersTheFirstCopy() throws Exception {
    var cache = new FileCache(directory, 2L * FILE_SIZE, Integer.MAX_VALUE);
    FileCache.FileOperation writer = temporary -> Files.write(temporary, contents.get(first));
    try (FileLease lease =
            cache.acquireLease("name", _ -> cache.storeFile("name", FILE_SIZE, writer));
        InputStream input = Files.newInputStream(lease.path())) {
      cache.storeFile("name", FILE_SIZE, writer);

      assertThat(input.readAllBytes()).hasSize(FILE_SIZE).isEqualTo(contents.get(first));
    }
  }

  @Test
  void corruptOrDeletedCopyIsFetchedAgain() throws Exception {
    try (CachedFiles files = openCache()) {
      try (FileLease lease = files.leaseFile(first)) {
        Files.write(lease.path(), new byte[FILE_SIZE]);
      }
      assertThat(readFile(files, first)).isEqualTo(contents.get(first));

      DurableFiles.deleteRecursively(directory);
      assertThat(readFile(files, first)).isEqualTo(contents.get(first));
    }
  }

  @Test
  void contentWithAnotherHashIsNeitherServedNorKept() throws Exception {
    contents.put(first, new byte[FILE_SIZE]);

    try (CachedFiles files = openCache()) {
      assertThatIOException()
          .isThrownBy(() -> files.leaseFile(first))
          .withMessageContaining("does not match");
    }

    assertThat(directory).isEmptyDirectory();
  }

  private BlobRef publishFile(int seed) {
    byte[] content = new byte[FILE_SIZE];
    new Random(seed).nextBytes(content);
    BlobRef file = Blobs.toRef(BlobId.compute(content));
    contents.put(file, content);
    return file;
  }

  private CachedFiles openCache() throws IOException {
    return openCache(Integer.MAX_VALUE);
  }

  private CachedFiles openCache(int maxIdleCount) throws IOException {
    return new CachedFiles(
        directory,
        2L * FILE_SIZE,
        maxIdleCount,
        (file, output) -> {
          fetches.add(file);
          output.write(contents.get(file));
        });
  }

  private static byte[] readFile(CachedFiles files, BlobRef file) throws Exception {
    try (FileLease lease = files.leaseFile(file)) {
      return Files.readAllBytes(lease.path());
    }
  }
}
