package org.nareva.aggregator.versions;

import com.google.common.io.Closer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.recovery.RegionClients;
import org.nareva.aggregator.recovery.Witnesses;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.RecoveryPlanner.Answer;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.client.Blobs;
import org.nareva.client.UnavailableException;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.replication.CorruptPayloadException;
import org.nareva.replication.PayloadWriter;

/** Fetches the files of recovered versions from the regions that have copied them. Used once. */
public final class FileRecovery {
  private final LocalReplica replica;
  private final RegionClients regions;
  private final Map<String, Set<BlobRef>> filesByRegion = new HashMap<>();
  private final Set<String> timedOutIds = new HashSet<>();

  public FileRecovery(LocalReplica replica, RegionClients regions, List<Answer> answers) {
    this.replica = replica;
    this.regions = regions;
    for (Answer answer : answers) {
      filesByRegion.put(answer.regionId(), new HashSet<>(answer.page().getFilesList()));
    }
  }

  /** Commits each missing version whose files are all available, newest first. */
  public void restoreFiles() throws IOException, InterruptedException {
    GroupState state = replica.getState();
    for (long number : state.getRecovery().getMissingVersionsList().reversed()) {
      replica.confirmation.setDetail("fetching the files of version " + number);
      if (number == 0) {
        var _ =
            new VersionWriter(replica)
                .putInitial(Rounds.parseVersion(state.getVersions(0)).getFormatVersion());
      }
      restoreVersion(number, RecordChains.getFiles(state.getVersions((int) number)));
    }
  }

  private void restoreVersion(long number, List<BlobRef> files)
      throws IOException, InterruptedException {
    List<BlobRef> absentFiles = new ArrayList<>(files);
    absentFiles.removeIf(file -> replica.getPayloads().contains(Blobs.toId(file)));
    // An open writer keeps its file from being deleted before the commit.
    try (Closer writers = Closer.create()) {
      for (BlobRef file : absentFiles) {
        if (!tryFetchFile(file, writers)) {
          return;
        }
      }
      replica.commit(
          Commands.createRecovery(RecoveryCommand.newBuilder().setRestoreFiles(number)),
          files.stream().map(Blobs::toId).toList());
    }
  }

  /** Returns false if no region sends the file. A failure of this group's own store is thrown. */
  private boolean tryFetchFile(BlobRef file, Closer writers)
      throws IOException, InterruptedException {
    for (Map.Entry<String, Set<BlobRef>> region : filesByRegion.entrySet()) {
      if (region.getValue().contains(file)) {
        PayloadWriter writer = replica.getPayloads().openWriter(Blobs.toId(file));
        writers.register(writer::close);
        try {
          regions
              .getClient(region.getKey())
              .download(file, writer.getOffset(), writer::write, Witnesses.CALL_TIMEOUT);
          writer.finish();
          timedOutIds.remove(region.getKey());
          return true;
        } catch (UnavailableException | RefusedException | CorruptPayloadException e) {
          replica.listener.accept(new AggregatorEvent.StepFailed("RecoverFile", e));
          // One timeout may be due to one damaged file. After two, the region counts as down.
          if (e instanceof UnavailableException && !timedOutIds.add(region.getKey())) {
            region.getValue().clear();
          }
        }
      }
    }
    return false;
  }
}
