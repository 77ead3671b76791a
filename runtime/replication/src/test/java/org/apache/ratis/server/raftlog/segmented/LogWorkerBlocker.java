package org.apache.ratis.server.raftlog.segmented;

import java.util.concurrent.CompletableFuture;
import org.apache.ratis.util.DataBlockingQueue;

/** Blocks Ratis's log thread, as a hung disk would. Its tasks are private to this package. */
public final class LogWorkerBlocker {
  private LogWorkerBlocker() {}

  @SuppressWarnings("unchecked")
  public static void blockUntil(Object taskQueue, CompletableFuture<?> resumed) {
    ((DataBlockingQueue<SegmentedRaftLog.Task>) taskQueue)
        .offer(
            new SegmentedRaftLog.Task() {
              @Override
              void execute() {
                resumed.join();
              }

              @Override
              long getEndIndex() {
                return 0;
              }
            });
  }
}
