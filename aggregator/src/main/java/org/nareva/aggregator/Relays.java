package org.nareva.aggregator;

import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.nareva.client.GroupClient;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.DownloadChunk;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.protocol.v1.Reason;

/**
 * Passes a published file that a region does not hold from the national tier to a site. The
 * national tier decides what is published. Nothing is stored, and the site's flow control applies.
 */
final class Relays {
  private static final int MAX_STREAMS = 8;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  private final GroupClient national;
  private final Semaphore streamPermits = new Semaphore(MAX_STREAMS);

  Relays(GroupClient national) {
    this.national = national;
  }

  /** Returns at once, since gRPC runs a call's handlers only after its method has returned. */
  void startRelay(DownloadRequest request, ServerCallStreamObserver<DownloadChunk> response) {
    Downloads.requireValidOffset(request);
    if (!streamPermits.tryAcquire()) {
      throw new RefusedException(Reason.BUSY, MAX_STREAMS + " relays are in progress");
    }
    Signal ready = new Signal();
    Thread thread =
        Thread.ofVirtual().name("relay").unstarted(() -> relayFile(request, response, ready));
    response.setOnReadyHandler(ready::raise);
    response.setOnCancelHandler(thread::interrupt);
    thread.start();
  }

  private void relayFile(
      DownloadRequest request, ServerCallStreamObserver<DownloadChunk> response, Signal ready) {
    try {
      national.download(
          request.getBlob(),
          request.getOffset(),
          data -> {
            awaitReady(response, ready);
            response.onNext(DownloadChunk.newBuilder().setData(ByteString.copyFrom(data)).build());
          },
          STALL_TIMEOUT);
      response.onCompleted();
    } catch (RefusedException e) {
      response.onError(e);
    } catch (IOException | InterruptedException | RuntimeException e) {
      response.onError(new RefusedException(Reason.BUSY, "the relay from the national tier ended"));
    } finally {
      streamPermits.release();
    }
  }

  private static void awaitReady(ServerCallStreamObserver<?> response, Signal ready)
      throws IOException {
    try {
      for (var change = ready.subscribe(); !response.isReady(); change = ready.subscribe()) {
        if (!change.await(STALL_TIMEOUT)) {
          throw new IOException("the site stopped reading");
        }
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException("the site cancelled the download");
    }
  }
}
