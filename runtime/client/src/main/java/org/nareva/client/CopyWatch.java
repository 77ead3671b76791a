package org.nareva.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CopyRequest;

/**
 * Runs the copies that a regional leader requests during one upload, one at a time. A failure of
 * the call is harmless, since the leader then pushes the payload itself. Thread-safe.
 */
final class CopyWatch implements AutoCloseable {
  private final ClientCall<BlobRef, CopyRequest> call;
  private final Consumer<CopyRequest> sender;
  private @Nullable Thread copyThread;
  private boolean isClosed;

  /** {@code sender} runs on its own thread, which is interrupted when the copy must end. */
  CopyWatch(Replica leader, BlobRef payload, Consumer<CopyRequest> sender) {
    this.sender = sender;
    call = leader.createCall(AggregatorGrpc.getWatchCopyRequestsMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(CopyRequest request) {
            replaceCopy(request);
          }
        },
        new Metadata());
    call.sendMessage(payload);
    call.halfClose();
    call.request(Integer.MAX_VALUE);
  }

  private synchronized void replaceCopy(CopyRequest request) {
    if (copyThread != null) {
      copyThread.interrupt();
    }
    if (!isClosed && !request.getReplicaId().isEmpty()) {
      copyThread = Thread.startVirtualThread(() -> sender.accept(request));
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      replaceCopy(CopyRequest.getDefaultInstance());
    }
    call.cancel("the upload has ended", null);
  }
}
