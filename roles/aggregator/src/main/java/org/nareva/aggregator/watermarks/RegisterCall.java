package org.nareva.aggregator.watermarks;

import java.io.IOException;
import org.nareva.client.UnavailableException;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RecoveryWatermark;
import org.nareva.protocol.v1.WatermarkRegister;
import org.nareva.replication.NotLeaderException;
import org.nareva.replication.WatermarkStore;

/** A {@link WatermarkStore} in the protocol's terms. */
public interface RegisterCall extends WatermarkStore {
  WatermarkRegister sendRequest(WatermarkRegister request) throws InterruptedException;

  /** Returns the refusal of the tier above if {@code failure} has one, or else a retryable one. */
  static RefusedException convertToRefusal(Exception failure) {
    return failure.getCause() instanceof RefusedException refusal
        ? refusal
        : new RefusedException(
            failure instanceof NotLeaderException ? Reason.NOT_LEADER : Reason.BUSY,
            "the recovery watermark is not stored: " + failure.getMessage());
  }

  @Override
  default Register update(Register request) throws IOException, InterruptedException {
    var message =
        WatermarkRegister.newBuilder().setTerm(request.term()).setOwnerId(request.ownerId());
    Watermark watermark = request.watermark();
    if (watermark != null) {
      message
          .getWatermarkBuilder()
          .setTerm(watermark.term())
          .setIndex(watermark.index())
          .setLeaderId(watermark.leaderId());
    }
    try {
      WatermarkRegister reply = sendRequest(message.build());
      RecoveryWatermark stored = reply.getWatermark();
      return new Register(
          reply.getTerm(),
          reply.getOwnerId(),
          reply.hasWatermark()
              ? new Watermark(stored.getTerm(), stored.getIndex(), stored.getLeaderId())
              : null);
    } catch (RefusedException | UnavailableException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
