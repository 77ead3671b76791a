package org.nareva.aggregator.group;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nareva.aggregator.state.ServedVersions;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.replication.PayloadArchive;
import org.nareva.replication.consensus.LogReplay;
import org.nareva.replication.consensus.StaleMarker;
import org.nareva.storage.BlobId;
import org.nareva.storage.ReplicaBackup;
import org.nareva.storage.ReplicaProgress;

/** Interprets the data directory of a replica of {@code tier} for a backup. */
public record StoredReplica(Tier tier, boolean hasPeers) implements ReplicaBackup.Format {
  @Override
  public List<String> listStaleMarkers() {
    return List.of(StaleMarker.FILE_NAME);
  }

  @Override
  public long readCommitIndex(Path dataDirectory) throws IOException {
    return LogReplay.readCommitIndex(dataDirectory, hasPeers);
  }

  @Override
  public ReplicaBackup.Log readLog(Path dataDirectory) throws IOException {
    var state = new AppliedState(tier, dataDirectory, _ -> {}, () -> false);
    LogReplay.LastEntry last = LogReplay.replayLog(dataDirectory, state);
    PayloadArchive archive = state.getArchive();
    Map<BlobId, Boolean> requiredById = new HashMap<>();
    Iterators.filter(archive.iterateIds(), archive::contains)
        .forEachRemaining(id -> requiredById.put(id, archive.isRequired(id)));
    return new ReplicaBackup.Log(requiredById, createProgress(state.getCurrent().state(), last));
  }

  private ReplicaProgress createProgress(GroupState state, LogReplay.LastEntry last) {

    return new ReplicaProgress(
        state.getRecovery().getEpoch(),
        ServedVersions.getCount(tier, state),
        state.getRound().getNumber(),
        last.term(),
        last.index());
  }
}
