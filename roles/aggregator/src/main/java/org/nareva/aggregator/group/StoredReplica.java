package org.nareva.aggregator.group;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.ServedVersions;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.client.Blobs;
import org.nareva.protocol.v1.BlobRef;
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
    GroupState current = state.getCurrent().state();
    listRegionalFiles(current).forEach(file -> requiredById.putIfAbsent(Blobs.toId(file), false));
    return new ReplicaBackup.Log(
        requiredById, createProgress(current, last), LogReplay.readVoterIds(dataDirectory));
  }

  /**
   * Returns the files from which a region's records are replayed, whether or not it stores them.
   * After a restore, an earlier snapshot may have their last copies.
   */
  private static List<BlobRef> listRegionalFiles(GroupState state) {
    List<ByteString> records = Chains.listRecords(state.getCopies());
    Set<Long> lostNumbers = new HashSet<>();
    records.forEach(
        record -> lostNumbers.addAll(Rounds.parseVersion(record).getLostVersionsList()));
    return records.stream()
        .flatMap(
            record ->
                (lostNumbers.contains(Rounds.parseVersion(record).getNumber())
                        ? RecordChains.getFiles(record)
                        : StoredFiles.listReplayFiles(record))
                    .stream())
        .toList();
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
