package org.nareva.replication.payloads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.replication.CorruptPayloadException;
import org.nareva.replication.Futures;
import org.nareva.replication.PayloadArchive;
import org.nareva.replication.TestCluster;
import org.nareva.replication.WorkMonitor;
import org.nareva.replication.payloads.PrefixVerifier.Origin;
import org.nareva.storage.BlobId;
import org.opentest4j.MultipleFailuresError;

class BlobStoreTest {
  @TempDir Path directory;
  private final List<IOException> writeFailures = new ArrayList<>();

  private static void deleteUnused(BlobStore store, Set<BlobId> reserved, long sinceNanos)
      throws IOException {
    for (BlobId id :
        store.findUnused(PayloadArchive.of(Set.of()), Set.of(), reserved, sinceNanos)) {
      store.deleteIfIdle(id, sinceNanos);
    }
  }

  @Test
  void keepsPayloadThatIsLeasedPinnedOrWasPinnedDuringScan() throws IOException {
    BlobStore store = new BlobStore(directory, writeFailures::add);
    BlobId id = store.put(output -> output.write(1));
    deleteUnused(store, Set.of(), System.nanoTime());
    assertThat(store.contains(id)).as("leased").isTrue();

    store.endLease(id);
    long scanStartNanos = System.nanoTime() + 1;
    try (BlobStore.Pin _ = store.acquirePin(id)) {
      deleteUnused(store, Set.of(), System.nanoTime() + 1);
      assertThat(store.contains(id)).as("pinned").isTrue();
    }
    deleteUnused(store, Set.of(), scanStartNanos);
    assertThat(store.contains(id)).as("pinned during the scan").isTrue();
    deleteUnused(store, Set.of(id), System.nanoTime() + 1);
    assertThat(store.contains(id)).as("reserved").isTrue();
    deleteUnused(store, Set.of(), System.nanoTime() + 1);
    assertThat(directory.resolve("payloads")).isEmptyDirectory();
  }

  @Test
  void confirmsAnUnchangedFileDuringItsRehash() throws Exception {
    byte[] content = TestCluster.createContent(1, 100);
    Path file = Files.write(directory.resolve("complete"), content);
    var blocksNextOperation = new AtomicBoolean();
    var hasStarted = new CountDownLatch(1);
    var mayContinue = new CountDownLatch(1);
    var work =
        new WorkMonitor(
            () -> {
              if (blocksNextOperation.getAndSet(false)) {
                hasStarted.countDown();
                Uninterruptibles.awaitUninterruptibly(mayContinue);
              }
              return 0;
            });
    var blob =
        new Blob(
            BlobId.compute(content),
            directory.resolve("prefix"),
            file,
            directory.resolve("quarantined"),
            new SpareFiles(directory),
            writeFailures::add,
            work);
    assertThat(blob.verify(false)).isTrue();

    blocksNextOperation.set(true);
    Future<Boolean> rehash = Futures.startTask(() -> blob.verify(true));
    hasStarted.await();
    try {
      assertThat(Futures.startTask(() -> blob.verify(false)).get(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      mayContinue.countDown();
    }
    assertThat(rehash.get()).isTrue();
  }

  @Test
  void overlappingRepeatedAndEarlyAppendsProduceExactContent() throws IOException {
    byte[] content = TestCluster.createContent(1, 10_000);
    SplittableRandom random = new SplittableRandom(2);
    try (BlobStore.Pin pin =
        new BlobStore(directory, writeFailures::add).acquirePin(BlobId.compute(content))) {
      Blob blob = pin.getBlob();
      while (!blob.seal()) {
        long before = blob.getLength();
        int offset = Math.clamp(before + random.nextInt(-200, 50), 0, content.length);
        int end = Math.min(content.length, offset + random.nextInt(300));
        assertThat(blob.append(offset, ByteBuffer.wrap(content, offset, end - offset)))
            .isEqualTo(offset > before ? before : Math.max(before, end));
      }
      assertThat(blob.getFile()).hasBinaryContent(content);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {16 << 20, (16 << 20) + 1, 33 << 20})
  void backgroundFlushDoesNotDisturbTheSeal(int size) throws IOException {
    byte[] content = TestCluster.createContent(1, size);
    Blob blob = createBlob("replica", content);
    for (int offset = 0; offset < size; offset += 1 << 20) {
      blob.append(offset, ByteBuffer.wrap(content, offset, Math.min(1 << 20, size - offset)));
    }

    assertThat(blob.seal()).isTrue();
    assertThat(blob.verify(/* rehash= */ true)).isTrue();
    assertThat(writeFailures).isEmpty();
    assertThat(directory.resolve("replica/uploads")).isEmptyDirectory();
  }

  @Test
  void acceptsCopyOfOneOriginAndRelaysThatOrigin() throws IOException {
    byte[] content = TestCluster.createContent(1, 1000);
    Origin origin = storeOriginal(content);
    Blob copy = createBlob("copy", content);

    copy.append(0, ByteBuffer.wrap(content, 0, 500), new Origin(origin.id(), -1));
    copy.append(500, ByteBuffer.wrap(content, 500, 500), origin);

    assertThat(copy.seal()).isTrue();
    assertThat(copy.read(0, ByteBuffer.allocate(1))).isEqualTo(origin);
  }

  @Test
  void copyThatAChecksumAdmittedCountsAsHashedOnlyAfterARehash() throws IOException {
    byte[] content = TestCluster.createContent(1, 1000);
    Blob pushed = createBlob("pushed", content);
    Blob uploaded = createBlob("uploaded", content);
    pushed.append(0, ByteBuffer.wrap(content), storeOriginal(content));
    uploaded.append(0, ByteBuffer.wrap(content));
    assertThat(pushed.seal() && uploaded.seal() && pushed.verify(/* rehash= */ false)).isTrue();

    assertThat(uploaded.isHashedLocally()).isTrue();
    assertThat(pushed.isHashedLocally()).isFalse();
    assertThat(pushed.verify(/* rehash= */ true)).isTrue();
    assertThat(pushed.isHashedLocally()).isTrue();
  }

  @Test
  void rejectsDamagedCopyOfOneOrigin() throws IOException {
    byte[] content = TestCluster.createContent(1, 1000);
    Origin origin = storeOriginal(content);
    Blob copy = createBlob("copy", content);
    content[7] = (byte) ~content[7];

    assertThatThrownBy(() -> copy.append(0, ByteBuffer.wrap(content), origin))
        .isInstanceOf(CorruptPayloadException.class);
  }

  @Test
  void rejectsForgedChecksumInPrefixOfAnotherOrigin() throws IOException {
    byte[] content = TestCluster.createContent(1, 1000);
    Origin origin = storeOriginal(content);
    byte[] forged = content.clone();
    // Adding the generator polynomial leaves a CRC unchanged.
    ByteBuffer words = ByteBuffer.wrap(forged).order(ByteOrder.LITTLE_ENDIAN);
    words.putLong(0, words.getLong(0) ^ 0x105EC76F1L);
    assertThat(storeOriginal(forged).checksum()).isEqualTo(origin.checksum());
    Blob copy = createBlob("copy", content);
    copy.append(0, ByteBuffer.wrap(forged, 0, 500), new Origin(origin.id() + 1, -1));

    assertThatThrownBy(() -> copy.append(500, ByteBuffer.wrap(content, 500, 500), origin))
        .isInstanceOf(CorruptPayloadException.class);
  }

  @ParameterizedTest
  @CsvSource({"900, true", "1000, true", "1100, true", "900, false", "1100, false"})
  void uploadOverwritesADeletedOneAndKeepsItsLengthAcrossARestart(int size, boolean restarts)
      throws IOException {
    var store = new BlobStore(directory, writeFailures::add);
    BlobId oldId = store.put(output -> output.write(TestCluster.createContent(1, 1000)));
    try (BlobStore.Pin pin = store.acquirePin(oldId)) {
      pin.getBlob().isRecyclable = true;
      Files.createLink(directory.resolve("old"), pin.getBlob().getFile());
    }
    store.endLease(oldId);
    store.deleteIfIdle(oldId, System.nanoTime() + 1);
    byte[] content = TestCluster.createContent(2, size);
    Blob blob = store.acquirePin(BlobId.compute(content)).getBlob();
    blob.isRecyclable = true;
    blob.append(0, ByteBuffer.wrap(content, 0, 300));

    if (restarts) {
      blob = new BlobStore(directory, writeFailures::add).acquirePin(blob.getId()).getBlob();
    }
    assertThat(blob.getLength()).isEqualTo(300);
    blob.append(300, ByteBuffer.wrap(content, 300, size - 300));

    assertThat(blob.seal()).isTrue();
    assertThat(blob.getFile()).hasBinaryContent(content);
    assertThat(Files.isSameFile(blob.getFile(), directory.resolve("old"))).isTrue();
  }

  @Test
  void uploadsThatStartAsFetchesDoNotAccumulateSpareFiles() throws IOException {
    var store = new BlobStore(directory, writeFailures::add);
    for (int seed = 0; seed < 5; seed++) {
      byte[] content = TestCluster.createContent(seed, 1000);
      BlobId id = BlobId.compute(content);
      try (BlobStore.Pin pin = store.acquirePin(id)) {
        Blob blob = pin.getBlob();
        blob.append(0, ByteBuffer.wrap(content, 0, 300));
        blob.isRecyclable = true;
        blob.append(300, ByteBuffer.wrap(content, 300, 700));
        assertThat(blob.seal()).isTrue();
      }
      store.deleteIfIdle(id, System.nanoTime() + 1);
    }

    assertThat(directory.resolve("uploads").toFile().list()).hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void changesOriginWhenPrefixRestarts() throws IOException {
    Blob blob = createBlob("original", new byte[2]);
    blob.append(0, ByteBuffer.allocate(1));
    Origin first = blob.read(0, ByteBuffer.allocate(1));

    assertThatThrownBy(() -> blob.append(1, ByteBuffer.wrap(new byte[] {1})))
        .isInstanceOf(CorruptPayloadException.class);
    blob.append(0, ByteBuffer.allocate(1));

    assertThat(blob.read(0, ByteBuffer.allocate(1)).id()).isNotEqualTo(first.id());
  }

  private Origin storeOriginal(byte[] content) throws IOException {
    Blob blob = createBlob("original", content);
    blob.append(0, ByteBuffer.wrap(content));
    return blob.read(0, ByteBuffer.allocate(1));
  }

  private Blob createBlob(String replicaName, byte[] content) throws IOException {
    return new BlobStore(directory.resolve(replicaName), writeFailures::add)
        .acquirePin(BlobId.compute(content))
        .getBlob();
  }

  @Test
  void interruptedVerificationKeepsPayload() throws IOException {
    BlobId id = new BlobStore(directory, writeFailures::add).put(output -> output.write(1));
    try (BlobStore.Pin pin = new BlobStore(directory, writeFailures::add).acquirePin(id)) {
      Thread.currentThread().interrupt();
      try {
        assertThat(pin.getBlob().verify(true)).isTrue();
      } catch (ClosedByInterruptException expected) {
        // Whether a file read is interruptible depends on the JDK.
      } finally {
        assertThat(Thread.interrupted()).isTrue();
      }
      assertThat(pin.getBlob().verify(true)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadableFileIsKeptUntilItIsReplacedOrReadableAgain(boolean isReplaced) throws Exception {
    byte[] content = TestCluster.createContent(1, 1000);
    Blob blob = createBlob("replica", content);
    blob.append(0, ByteBuffer.wrap(content));
    assertThat(blob.seal()).isTrue();
    Path target = Files.createDirectory(directory.resolve("target"));
    Files.delete(blob.getFile());
    Files.createSymbolicLink(blob.getFile(), target);

    assertThat(blob.verify(true)).isFalse();
    assertThat(blob.getLength()).isZero();
    assertThat(blob.getFile()).isSymbolicLink();
    if (isReplaced) {
      blob.append(0, ByteBuffer.wrap(content));
      assertThat(blob.seal()).isTrue();
    } else {
      Files.delete(target);
      Files.write(target, content);
    }
    while (!blob.verify(true)) {
      Thread.sleep(50);
    }
    assertThat(blob.getFile()).hasBinaryContent(content);
  }

  @Test
  void corruptFileIsQuarantinedUntilAVerifiedCopyReplacesIt() throws IOException {
    byte[] content = TestCluster.createContent(1, 1000);
    Blob blob = createBlob("replica", content);
    blob.append(0, ByteBuffer.wrap(content));
    assertThat(blob.seal()).isTrue();
    byte[] damaged = Arrays.copyOf(content, content.length - 1);
    Files.write(blob.getFile(), damaged);
    Path quarantined = directory.resolve("replica/quarantine").resolve(blob.getId().toFileName());

    assertThat(blob.verify(true) || blob.mayHaveCopy()).isFalse();
    assertThat(quarantined).hasBinaryContent(damaged);

    blob.append(0, ByteBuffer.wrap(content));
    assertThat(blob.seal()).isTrue();
    assertThat(quarantined).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, 4000003",
    "4000002, 1, 4000003",
    "1048576, 4096, 4000003",
    "3145728, 20000, 3145728"
  })
  void corruptPrefixKeepsItsIntactPart(int damageOffset, int damageSize, int expectedLength)
      throws IOException {
    int prefixSize = 4_000_003;
    byte[] content = TestCluster.createContent(1, prefixSize + 1);
    Blob blob = createBlob("replica", content);
    Origin origin = Origin.create(-1);
    blob.append(0, ByteBuffer.wrap(content, 0, 1001), origin);
    blob.append(0, ByteBuffer.wrap(content, 0, prefixSize), origin);
    byte[] damaged = Arrays.copyOf(content, prefixSize);
    for (int index = damageOffset; index < damageOffset + damageSize; index++) {
      damaged[index] ^= 1;
    }
    Files.write(directory.resolve("replica/uploads").resolve(blob.getId().toFileName()), damaged);

    long length = blob.append(prefixSize, ByteBuffer.wrap(content, prefixSize, 1));

    assertThat(Math.min(length, prefixSize)).isEqualTo(expectedLength);
    blob.append(length, ByteBuffer.wrap(content).position((int) length));
    assertThat(blob.seal()).isTrue();
    assertThat(BlobId.compute(blob.getFile())).isEqualTo(blob.getId());
  }

  @Test
  @ExpectedToFail(
      value = "the parity rebuilds only one block",
      withExceptions = MultipleFailuresError.class)
  void prefixWithTwoDamagedBlocksLosesAtMostTwoMebibytes() throws IOException {
    int prefixSize = 4 << 20;
    byte[] content = TestCluster.createContent(1, prefixSize + 1);
    Blob blob = createBlob("replica", content);
    blob.append(0, ByteBuffer.wrap(content, 0, prefixSize), Origin.create(-1));
    byte[] damaged = Arrays.copyOf(content, prefixSize);
    damaged[0] ^= 1;
    damaged[16 << 10] ^= 1;
    Files.write(directory.resolve("replica/uploads").resolve(blob.getId().toFileName()), damaged);

    long length = blob.append(prefixSize, ByteBuffer.wrap(content, prefixSize, 1));

    assertSoftly(
        softly -> softly.assertThat(length).isGreaterThanOrEqualTo(prefixSize - (2 << 20)));
  }

  @Test
  void unreadablePrefixIsDeleted() throws IOException {
    Blob blob = createBlob("replica", new byte[2]);
    blob.append(0, ByteBuffer.allocate(1));
    Path prefix = directory.resolve("replica/uploads").resolve(blob.getId().toFileName());
    Files.delete(prefix);
    Files.createSymbolicLink(prefix, directory);

    assertThatThrownBy(() -> blob.read(0, ByteBuffer.allocate(1))).isInstanceOf(IOException.class);
    assertThat(blob.getLength()).isZero();
    assertThat(writeFailures).hasSize(1);
  }

  @Test
  void callerExceptionInPutIsNotDiskFailure() throws IOException {
    BlobStore store = new BlobStore(directory, writeFailures::add);
    assertThatThrownBy(
            () ->
                store.put(
                    output -> {
                      output.write(new byte[10]);
                      throw new IOException("planted failure");
                    }))
        .hasMessage("planted failure");
    assertThat(writeFailures).isEmpty();
    assertThat(directory.resolve("uploads")).isEmptyDirectory();
  }
}
