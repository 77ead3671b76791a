package org.nareva.aggregator.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.FileRetention;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.CopyCommand;
import org.nareva.aggregator.v1.FileList;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Initialize;
import org.nareva.client.Blobs;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainUpdate;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;

/** The applied states of the national tier and of a federation's only region. */
final class TestHistory {
  private static final String REGION_ID = "north";

  final AppliedState national;
  final AppliedState region;
  private final Path directory;
  private int createdCount;

  /** Saves version 0 of two tasks. */
  TestHistory(Path directory) {
    this.directory = directory;
    national = new AppliedState(Tier.NATIONAL, directory, _ -> {}, () -> false);
    region = new AppliedState(Tier.REGIONAL, directory, _ -> {}, () -> false);
    ByteString initial = createVersion().build().toByteString();
    applyCommand(
        national,
        Commands.forRound(0).setInitialize(Initialize.newBuilder().setVersion(initial)).build());
    copyVersion(initial);
    Version.Builder task = createVersion();
    task.getTaskBuilder().setId("other").setDefinition(Signed.newBuilder().setBody(initial));
    copyVersion(saveVersion(task));
  }

  /** Adds {@code arguments[1]} versions in the directory {@code arguments[0]}, and reloads them. */
  public static void main(String[] arguments) throws IOException {
    var history = new TestHistory(Path.of(arguments[0]));
    history.addVersions(Integer.parseInt(arguments[1]));
    history.reloadSnapshot(history.national);
    history.reloadSnapshot(history.region);
    history.addVersions(1);
  }

  /** Does for each version what the leaders of both tiers do with their states. */
  void addVersions(int count) {
    for (int index = 0; index < count; index++) {
      ByteString record = saveVersion(createVersion());
      copyVersion(record);
      for (AppliedState state : List.of(national, region)) {
        assertThat(state.getArchive().drainChanges().ids())
            .isNotEmpty()
            .allMatch(state.getArchive()::isRequired);
      }
      Version version = Versions.parse(record);
      assertThat(national.files.findDerivingVersion(Blobs.toId(version.getWeights())))
          .contains((int) version.getNumber());
    }
  }

  /** Copies the newest version's derived files, and removes the old ones. */
  void rotateModelFiles() {
    GroupState state = region.getCurrent().state();
    FileRetention.Selection selection =
        FileRetention.selectFiles(
            state.getCopies(),
            region.files,
            state.getCopies().getServedCount() - 1,
            List.of(REGION_ID),
            REGION_ID);
    selection.newestModelFiles().forEach(this::addFile);
    removeFiles(selection.removableFiles());
    var _ = region.getArchive().drainChanges();
  }

  Version.Builder createVersion() {
    String name = " " + createdCount++;
    return Version.newBuilder()
        .setFormatVersion(Versions.FORMAT_VERSION)
        .setRequestId(ByteString.copyFromUtf8(name))
        .setWeights(createFile("weights" + name))
        .setOptimizerState(createFile("state" + name))
        .setAggregate(createFile("aggregate" + name))
        .setPackedAggregate(createFile("packed" + name))
        .setKeySum(createFile("keys" + name))
        .setManifest(createFile("manifest" + name))
        .setApprovals(createFile("approvals" + name));
  }

  ByteString saveVersion(Version.Builder version) {
    ByteString record =
        TaskIndex.of(Chains.listVersions(national.getCurrent().state()))
            .appendVersion(version)
            .build()
            .toByteString();
    applyCommand(national, Commands.forRound(0).setPublishModel(record).build());
    return record;
  }

  private void copyVersion(ByteString record) {
    var update = ChainUpdate.newBuilder().setHead(SignedVersion.newBuilder().setRecord(record));
    applyCommand(region, Commands.createCopy(CopyCommand.newBuilder().setStoreChain(update)));
    StoredFiles.listReplayFiles(record).forEach(this::addFile);
  }

  void addFile(BlobRef file) {
    applyCommand(region, Commands.createCopy(CopyCommand.newBuilder().setAddFile(file)));
  }

  void removeFiles(Iterable<BlobRef> files) {
    applyCommand(
        region,
        Commands.createCopy(
            CopyCommand.newBuilder().setRemoveFiles(FileList.newBuilder().addAllFiles(files))));
  }

  void reloadSnapshot(AppliedState state) throws IOException {
    Path file = directory.resolve("snapshot");
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
      state.writeSnapshot(output);
    }
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      state.restoreSnapshot(input);
    }
    var _ = state.getArchive().drainChanges();
  }

  static void applyCommand(AppliedState state, Command command) {
    assertThat(state.apply(command.toByteArray())).as("the refusal").isEmpty();
  }

  static BlobRef createFile(String name) {
    return BlobRef.newBuilder()
        .setHash(Hashes.compute(ByteString.copyFromUtf8(name)))
        .setSize(name.length())
        .build();
  }
}
