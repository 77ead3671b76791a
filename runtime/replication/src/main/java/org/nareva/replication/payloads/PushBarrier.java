package org.nareva.replication.payloads;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.nareva.replication.NotLeaderException;
import org.nareva.replication.consensus.RaftNode;
import org.nareva.replication.peers.PeerMethod;
import org.nareva.replication.peers.PeerNetwork;
import org.nareva.storage.BlobId;

/**
 * Finds every payload of which a leader may count this replica's copy, although the applied state
 * does not use it yet. A replica needs that before it deletes a file, and before it ends its start.
 *
 * <p>A leader counts copies only in a push of its current term, and keeps the push until its entry
 * is in the log. It lists its pushes and then its last log index. So each counted payload is in the
 * list, or in the state at that index. verification/payloads.pml checks this.
 */
public final class PushBarrier {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final String selfId;
  private final RaftNode node;
  private final PeerNetwork network;
  private final ReplicatedPayloads payloads;

  public PushBarrier(
      String selfId, RaftNode node, PeerNetwork network, ReplicatedPayloads payloads) {
    this.selfId = selfId;
    this.node = node;
    this.network = network;
    this.payloads = payloads;
  }

  /** Returns the leader's pushes once its log is applied here, or empty if no leader answers. */
  Optional<Set<BlobId>> awaitPushes() {
    try {
      long term = node.getTerm();
      String leaderId = node.findLeaderId().orElse(selfId);
      ByteBuffer reply =
          ByteBuffer.wrap(
              leaderId.equals(selfId)
                  ? listPushes()
                  : network.getPeer(leaderId).call(PeerMethod.LIST_PUSHES, new byte[0], TIMEOUT));
      long lastIndex = reply.getLong();
      Set<BlobId> ids = new HashSet<>();
      while (reply.hasRemaining()) {
        ids.add(PayloadService.readBlobId(reply));
      }
      return node.getState().awaitApplied(term, lastIndex, TIMEOUT)
          ? Optional.of(ids)
          : Optional.empty();
    } catch (IOException | NotLeaderException _) {
      return Optional.empty();
    }
  }

  /** The leader's side. Its confirmation shows that no later leader had begun to count. */
  public byte[] listPushes() throws IOException {
    long term = node.getTerm();
    List<BlobId> ids = payloads.listPushes();
    ByteBuffer reply = ByteBuffer.allocate(Long.BYTES + ids.size() * PayloadService.BLOB_ID_SIZE);
    reply.putLong(node.getLastLogIndex());
    ids.forEach(id -> PayloadService.writeBlobId(reply, id));
    var _ = node.getCalls().confirmReadIndex();
    if (node.getTerm() != term) {
      throw new NotLeaderException("term " + term + " has ended");
    }
    return reply.array();
  }
}
