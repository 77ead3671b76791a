package org.nareva.replication.consensus;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.nareva.replication.GroupConfig;

/** The Ratis configuration. Log fsync, log metadata and pre-vote keep their default: on. */
public final class RaftSettings {
  public static final int MAX_ENTRY_SIZE = 4 << 20;
  static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);
  static final Duration IDLE_HEARTBEAT_INTERVAL = Duration.ofMillis(1500);
  public static final int SNAPSHOT_INTERVAL = 2048;

  private RaftSettings() {}

  static RaftProperties createProperties(Path directory) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new RatisTransport.Type());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));

    // The fallback, after FailoverMonitor's turn. It fires after one to two of these timeouts.
    Rpc.setTimeoutMin(properties, toTimeDuration(IDLE_HEARTBEAT_INTERVAL.toMillis() + 1000));
    Rpc.setTimeoutMax(properties, toTimeDuration(IDLE_HEARTBEAT_INTERVAL.toMillis() + 1400));
    Rpc.setFirstElectionTimeoutMin(properties, toTimeDuration(300));
    Rpc.setFirstElectionTimeoutMax(properties, toTimeDuration(700));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toTimeDuration(2000));
    // A step that adds a replica is abandoned once that replica has been silent for so long.
    RaftServerConfigKeys.setStagingTimeout(properties, toTimeDuration(6000));
    // By default, a process that was paused for a minute closes its Raft server.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    // Also the interval of Ratis's pause monitor, up to this limit.
    RaftServerConfigKeys.setSleepDeviationThreshold(properties, toTimeDuration(500));
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toTimeDuration(15_000));

    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_SIZE));
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("256KB"));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_SIZE + 8L));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("256KB"));
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("1MB"));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("8MB"));
    // RaftReceiver passes one append at a time.
    Log.setAppendEntriesComposeEnabled(properties, false);

    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, SNAPSHOT_INTERVAL);
    Snapshot.setTriggerWhenStopEnabled(properties, false);
    Snapshot.setRetentionFileNum(properties, 2);
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgePreservationLogNum(properties, SNAPSHOT_INTERVAL / 4);
    Log.setPurgeGap(properties, 1);
    // An entry for each commit index would double the fsyncs. A restart learns it from the leader.
    Log.setLogMetadataEnabled(properties, false);
    return properties;
  }

  /**
   * Returns the voters of an empty log, with ids alone: each replica has its own addresses for its
   * peers.
   */
  static RaftGroup createGroup(GroupConfig config) {
    UUID uuid = UUID.nameUUIDFromBytes(config.groupId().getBytes(StandardCharsets.UTF_8));
    return RaftGroup.valueOf(RaftGroupId.valueOf(uuid), createPeers(config.replicaIds().get()));
  }

  static List<RaftPeer> createPeers(Collection<String> ids) {
    return ids.stream().map(id -> RaftPeer.newBuilder().setId(id).build()).toList();
  }

  static Duration getHeartbeatInterval(boolean isIdle) {
    return isIdle ? IDLE_HEARTBEAT_INTERVAL : HEARTBEAT_INTERVAL;
  }

  static RaftRpcRequestProto createHeader(
      RaftServer.Division division, RaftPeerId senderId, RaftPeerId recipientId) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(senderId.toByteString())
        .setReplyId(recipientId.toByteString())
        .setRaftGroupId(
            RaftGroupIdProto.newBuilder().setId(division.getMemberId().getGroupId().toByteString()))
        .build();
  }

  private static TimeDuration toTimeDuration(long milliseconds) {
    return TimeDuration.valueOf(milliseconds, TimeUnit.MILLISECONDS);
  }
}
