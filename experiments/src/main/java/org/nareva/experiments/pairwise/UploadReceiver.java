package org.nareva.experiments.pairwise;

import io.grpc.stub.StreamObserver;
import java.util.Queue;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.nareva.experiments.pairwise.v1.Chunk;
import org.nareva.experiments.pairwise.v1.Empty;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/** Holds one upload until it is complete, in a pooled buffer. */
final class UploadReceiver implements StreamObserver<Chunk> {
  private final int site;
  private final LongFunction<ServerRound> rounds;
  private final Queue<byte[]> idleBuffers;
  private final Runnable progressListener;
  private final StreamObserver<Empty> response;
  private @Nullable ServerRound round;
  private byte[] buffer = {};
  private int expectedSize;
  private int size;

  UploadReceiver(
      int site,
      LongFunction<ServerRound> rounds,
      Queue<byte[]> idleBuffers,
      Runnable progressListener,
      StreamObserver<Empty> response) {
    this.site = site;
    this.rounds = rounds;
    this.idleBuffers = idleBuffers;
    this.progressListener = progressListener;
    this.response = response;
  }

  @Override
  public void onNext(Chunk chunk) {
    if (round == null) {
      round = rounds.apply(chunk.getRound());
      expectedSize = round.admitUpload(site);
      int capacity = expectedSize + Long.BYTES;
      byte[] idle = idleBuffers.poll();
      buffer = idle != null && idle.length >= capacity ? idle : new byte[capacity];
    }
    if (chunk.getData().size() > expectedSize - size) {
      throw createSizeRefusal();
    }
    progressListener.run();
    chunk.getData().copyTo(buffer, size);
    size += chunk.getData().size();
  }

  @Override
  public void onError(Throwable error) {
    // The buffer of a broken upload is left to the garbage collector.
  }

  @Override
  public void onCompleted() {
    if (round == null || size != expectedSize) {
      throw createSizeRefusal();
    }
    round.addVector(site, buffer);
    idleBuffers.add(buffer);
    response.onNext(Empty.getDefaultInstance());
    response.onCompleted();
  }

  private RefusedException createSizeRefusal() {
    return new RefusedException(
        Reason.MALFORMED, "expected a vector of " + expectedSize + " bytes");
  }
}
