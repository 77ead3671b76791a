package org.nareva.replication;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A register in memory, which outlives the replicas. */
final class TestWatermarkStore implements WatermarkStore {
  enum PlantedBug {
    NONE,
    KEEPS_FIRST_WATERMARK,
    ACCEPTS_ENDED_TERM
  }

  volatile PlantedBug bug = PlantedBug.NONE;
  final List<Long> lossEpochs = new CopyOnWriteArrayList<>();
  volatile boolean isAvailable = true;
  private Register value = Register.EMPTY;

  @Override
  public synchronized Register update(Register request) throws IOException {
    if (!isAvailable) {
      throw new IOException("the store is unavailable");
    }
    if (request.term() > value.term() || value.hasOwnerOf(request)) {
      Watermark stored = value.watermark();
      Watermark offered = request.watermark();
      boolean isLater =
          stored == null
              || (offered != null
                  && bug != PlantedBug.KEEPS_FIRST_WATERMARK
                  && (offered.term() > stored.term() || offered.index() > stored.index()));
      value = new Register(request.term(), request.ownerId(), isLater ? offered : stored);
    }
    return bug == PlantedBug.ACCEPTS_ENDED_TERM && request.watermark() != null ? request : value;
  }

  @Override
  public void handleLoss(long epoch) {
    lossEpochs.add(epoch);
  }

  synchronized boolean hasWatermark() {
    return value.watermark() != null;
  }

  synchronized void clear() {
    value = Register.EMPTY;
  }
}
