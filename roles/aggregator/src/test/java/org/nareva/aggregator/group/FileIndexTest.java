package org.nareva.aggregator.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOError;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Page;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.RecoveryTransitions;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.RestoreRecords;
import org.nareva.client.Blobs;
import org.nareva.documents.TaskIndex;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.replication.PayloadArchive;
import org.nareva.storage.BlobId;

class FileIndexTest {
  @TempDir Path directory;

  @Test
  void nationalArchiveEqualsAScanAfterLossesReplacedRecordsAndSnapshots() throws IOException {
    var random = new SplittableRandom(1);
    var history = new TestHistory(directory);
    history.addVersions(400);
    PayloadArchive archive = history.national.getArchive();
    Map<BlobId, Boolean> previous = scanFiles(history.national.getCurrent().state());
    Set<BlobId> knownIds = new HashSet<>(previous.keySet());

    for (int step = 0; step < 40; step++) {
      List<ByteString> chain = Chains.listVersions(history.national.getCurrent().state());
      int number = random.nextInt(chain.size() * 3 / 4, chain.size());
      RecoveryCommand.Builder command = RecoveryCommand.newBuilder();
      switch (random.nextInt(3)) {
        case 0 -> command.setLoseFiles(number);
        case 1 -> command.setRestoreFiles(number);
        default ->
            command.setRestoreRecords(createRecords(history, chain.subList(0, number), random));
      }
      TestHistory.applyCommand(history.national, Commands.createRecovery(command));
      PayloadArchive.Changes changes = archive.drainChanges();
      GroupState state = history.national.getCurrent().state();
      if (step % 8 == 0) {
        history.reloadSnapshot(history.national);
        assertThat(history.national.getCurrent().state()).isEqualTo(state);
      }

      Map<BlobId, Boolean> expected = scanFiles(state);
      knownIds.addAll(expected.keySet());
      for (BlobId id : knownIds) {
        assertThat(archive.contains(id)).isEqualTo(expected.containsKey(id));
        assertThat(archive.isRequired(id)).isEqualTo(expected.getOrDefault(id, false));
      }
      assertThat(ImmutableSet.copyOf(archive.iterateIds())).isEqualTo(expected.keySet());
      for (var changed : Sets.symmetricDifference(previous.entrySet(), expected.entrySet())) {
        assertThat(!changes.isComplete() || changes.ids().contains(changed.getKey())).isTrue();
      }
      previous = expected;
    }
  }

  @Test
  void regionListsTheFilesWhoseLastChangeAddedThem() throws IOException {
    var random = new SplittableRandom(2);
    var history = new TestHistory(directory);
    Set<BlobRef> expectedFiles = new HashSet<>();

    for (int step = 0; step < 3 * HashIndex.TABLE_CAPACITY; step++) {
      BlobRef file = TestHistory.createFile("file " + random.nextInt(20_000));
      assertThat(history.region.files.isCopied(file)).isEqualTo(expectedFiles.contains(file));
      if (random.nextBoolean()) {
        history.addFile(file);
        expectedFiles.add(file);
      } else {
        history.removeFiles(List.of(file));
        expectedFiles.remove(file);
      }
      if (step == 2 * HashIndex.TABLE_CAPACITY) {
        history.reloadSnapshot(history.region);
      }
    }

    assertThat(ImmutableSet.copyOf(history.region.getArchive().iterateIds()))
        .containsAll(expectedFiles.stream().map(Blobs::toId).limit(1000).toList());
  }

  @Test
  void snapshotOfFormat5IsPaged() throws IOException {
    var history = new TestHistory(directory);
    history.addVersions(600);
    List<ByteString> chain =
        List.copyOf(Chains.listVersions(history.national.getCurrent().state()));
    List<BlobRef> files =
        chain.stream().flatMap(record -> RecordChains.getFiles(record).stream()).toList();
    GroupState.Builder stored = GroupState.newBuilder().setFormatVersion(5);
    stored.getCopiesBuilder().addAllRecentRecords(chain).setServedCount(chain.size());
    files.forEach(file -> stored.getCopiesBuilder().addRecentFileChanges(file.toByteString()));

    history.region.restoreSnapshot(stored.build().toByteString().newInput());

    GroupState state = history.region.getCurrent().state();
    assertThat(Chains.listRecords(state.getCopies())).isEqualTo(chain);
    assertThat(state.getCopies().getRecordPagesList()).isNotEmpty();
    assertThat(files).allMatch(history.region.files::isCopied);
  }

  @Test
  void damagedPageIsNeitherReadNorSaved() {
    List<ByteString> elements = List.of(ByteString.copyFromUtf8("first"), ByteString.EMPTY);
    byte[] intact = Page.create(elements, ByteBuffer::wrap).readContent();

    for (int index = 0; index <= intact.length; index++) {
      byte[] content = intact.clone();
      var page = new Page(content, ByteBuffer::wrap);
      if (index < content.length) {
        content[index] ^= 1;
      } else {
        Arrays.fill(content, (byte) 0);
      }
      GroupState state = GroupState.newBuilder().addVersionPages(page.createHandle()).build();
      assertThatThrownBy(() -> List.of(page.readElement(0), page.readElement(1)))
          .isInstanceOf(IOError.class);
      assertThatThrownBy(() -> StateSnapshots.writeState(state, OutputStream.nullOutputStream()))
          .isInstanceOf(IOError.class);
    }
  }

  @Test
  void pageIsKeptIfNoFileCanBeWritten() {
    ByteString record = ByteString.copyFromUtf8("record");

    Page page = Page.create(List.of(record), new MappedPages(directory.resolve("absent")));

    assertThat(page.readElement(0)).isEqualTo(record);
  }

  /** Returns records that replace those after {@code prefix}, under rosters that no log has. */
  private static RestoreRecords createRecords(
      TestHistory history, List<ByteString> prefix, SplittableRandom random) {
    List<ByteString> records = new ArrayList<>(prefix);
    BlobRef roster = BlobRef.getDefaultInstance();
    for (int index = 0; index < 120; index++) {
      roster = index % 40 == 0 ? TestHistory.createFile("roster " + random.nextLong()) : roster;
      records.add(
          TaskIndex.of(records)
              .appendVersion(history.createVersion().setRoster(roster))
              .build()
              .toByteString());
    }
    return RestoreRecords.newBuilder()
        .addAllRecords(records.subList(prefix.size(), records.size()))
        .build();
  }

  private static Map<BlobId, Boolean> scanFiles(GroupState state) {
    Map<BlobId, Boolean> requiredById = new HashMap<>();
    for (int number = 0; number < Chains.countVersions(state); number++) {
      for (BlobRef file : StoredFiles.listVersionFiles(state, number)) {
        requiredById.merge(
            Blobs.toId(file), RecoveryTransitions.hasFiles(state, number), Boolean::logicalOr);
      }
    }
    return requiredById;
  }
}
