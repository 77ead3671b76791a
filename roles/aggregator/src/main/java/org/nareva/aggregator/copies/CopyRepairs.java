package org.nareva.aggregator.copies;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.client.UnavailableException;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RepairProgress;
import org.nareva.protocol.v1.RepairRequest;
import org.nareva.replication.Futures;
import org.nareva.storage.TaskFailures;

/** Runs a region's copies for the {@link CopyAuditor}, each of which may outlast many calls. */
final class CopyRepairs {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);

  private final VersionFileCopier copier;
  private final Map<RepairRequest, CompletableFuture<Boolean>> runningCopies =
      new ConcurrentHashMap<>();

  CopyRepairs(VersionFileCopier copier) {
    this.copier = copier;
  }

  RepairProgress repairCopy(RepairRequest request) throws IOException, InterruptedException {
    CompletableFuture<Boolean> copy =
        runningCopies.computeIfAbsent(request, _ -> Futures.startTask(() -> copyFiles(request)));
    var completion = new CountDownLatch(1);
    var _ =
        copy.whenComplete(
            (_, _) -> {
              runningCopies.remove(request, copy);
              completion.countDown();
            });
    boolean isComplete = completion.await(REPLY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    if (isComplete && !TaskFailures.awaitResult(copy)) {
      throw new RefusedException(Reason.NOT_FOUND, "the national group lacks one of the files");
    }
    return RepairProgress.newBuilder()
        .setIsComplete(isComplete)
        .setReceivedSize(copier.getReceivedSize())
        .build();
  }

  private boolean copyFiles(RepairRequest request) throws IOException, InterruptedException {
    if (!request.getIsArchived()) {
      copier.copyVersion(request.getRecord());
      return true;
    }
    try {
      return copier.tryCopyVersion(StoredFiles.listReplayFiles(request.getRecord()));
    } catch (UnavailableException e) {
      throw new RefusedException(Reason.BUSY, String.valueOf(e.getMessage()));
    }
  }
}
