package org.nareva.aggregator.transfers;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Limits the children that upload at once. A child waits for its slot before it sends a byte,
 * because a refused stream has already sent a flow-control window. Thread-safe.
 */
final class UploadSlots {
  private final Semaphore freeSlots;
  private final Duration leaseDuration;

  /** The lease or stream that holds each child's slot. Guarded by this object's monitor. */
  private final Map<String, Object> ownersByChildId = new HashMap<>();

  /** A slot is free again if no stream claims it within {@code leaseDuration}. */
  UploadSlots(int slotCount, Duration leaseDuration) {
    freeSlots = new Semaphore(slotCount, /* fair= */ true);
    this.leaseDuration = leaseDuration;
  }

  /** Waits in arrival order, and returns whether the child has a slot. */
  boolean awaitLease(String childId, Duration timeout) throws InterruptedException {
    if (hasSlot(childId)) {
      return true;
    }
    if (!freeSlots.tryAcquire(timeout.toNanos(), NANOSECONDS)) {
      return false;
    }
    addLease(childId);
    return true;
  }

  /** Gives the child's slot, or a free one, to {@code stream}. Returns false if there is none. */
  synchronized boolean tryClaim(String childId, Object stream) {
    if (!hasSlot(childId) && !freeSlots.tryAcquire()) {
      return false;
    }
    ownersByChildId.put(childId, stream);
    return true;
  }

  /** Frees the child's slot, unless another owner has claimed it since. */
  synchronized void releaseSlot(String childId, Object owner) {
    if (ownersByChildId.remove(childId, owner)) {
      freeSlots.release();
    }
  }

  private synchronized boolean hasSlot(String childId) {
    return ownersByChildId.containsKey(childId);
  }

  private synchronized void addLease(String childId) {
    var lease = new Object();
    if (ownersByChildId.putIfAbsent(childId, lease) != null) {
      freeSlots.release();
      return;
    }
    CompletableFuture.delayedExecutor(leaseDuration.toNanos(), NANOSECONDS)
        .execute(() -> releaseSlot(childId, lease));
  }
}
