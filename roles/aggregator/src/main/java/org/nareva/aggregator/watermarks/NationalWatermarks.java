package org.nareva.aggregator.watermarks;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.WatermarkTransitions;
import org.nareva.aggregator.unmasking.KeyHolders;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.WatermarkRegister;
import org.nareva.protocol.v1.WatermarkRegistersGrpc;
import org.nareva.replication.NotLeaderException;
import org.nareva.transport.Callers;

/** Stores the regions' watermarks in the national log, and that log's own at the key holders. */
public final class NationalWatermarks extends WatermarkRegistersGrpc.WatermarkRegistersImplBase
    implements RegisterCall {
  private final LocalReplica replica;
  private final KeyHolders keyHolders;

  public NationalWatermarks(LocalReplica replica, KeyHolders keyHolders) {
    this.replica = replica;
    this.keyHolders = keyHolders;
  }

  @Override
  public void updateRegister(
      WatermarkRegister request, StreamObserver<WatermarkRegister> response) {
    String regionId = Callers.require(caller -> caller.role() == Role.REGION).group();
    MethodBinder.sendReply(
        response,
        () -> {
          replica.requireLeader();
          if (request.getTerm() > 0) {
            replica.commit(Commands.forChild(0, regionId).setUpdateWatermark(request).build());
          }
          return readRegister(replica, regionId);
        });
  }

  /** Returns a region's register, once no rollback of a national disk can undo its last update. */
  public static WatermarkRegister readRegister(LocalReplica replica, String regionId)
      throws InterruptedException {
    awaitStored(replica);
    return WatermarkTransitions.getRegister(replica.getState(), regionId);
  }

  /** Returns once the key holders' watermark covers the applied entries, or else refuses. */
  public static void awaitStored(LocalReplica replica) throws InterruptedException {
    try {
      replica.group.getWatermarks().awaitStored();
    } catch (IOException | NotLeaderException e) {
      throw RegisterCall.convertToRefusal(e);
    }
  }

  @Override
  public WatermarkRegister sendRequest(WatermarkRegister request) throws InterruptedException {
    List<WatermarkRegister> replies = keyHolders.updateRegisters(request);
    // With fewer answers, a refusal by one holder says nothing, and a new epoch would not help.
    if (replies.size() < Roster.KEY_THRESHOLD) {
      throw new RefusedException(
          Reason.BUSY,
          "%d key holders answer for the national watermark; %d are required"
              .formatted(replies.size(), Roster.KEY_THRESHOLD));
    }
    return WatermarkTransitions.combineReplies(request, replies);
  }

  @Override
  public void handleLoss(long epoch) throws IOException, InterruptedException {
    try {
      replica.commit(Commands.forRound(0).setRecordLossEpoch(epoch).build());
    } catch (RefusedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
