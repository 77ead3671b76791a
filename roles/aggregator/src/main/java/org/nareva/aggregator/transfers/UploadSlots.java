package org.nareva.aggregator.transfers;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntSupplier;

/**
 * Limits the children that upload at once. A child waits for its slot before it sends a byte,
 * because a refused stream has already sent a flow-control window. Thread-safe.
 */
final class UploadSlots {
  private static final class Lease {
    final String childId;
    final CountDownLatch issued = new CountDownLatch(1);

    Lease(String childId) {
      this.childId = childId;
    }
  }

  private final int slotCount;
  private final IntSupplier freeStreamCount;
  private final Duration leaseDuration;

  // Guarded by this object's monitor. Each slot is held by a lease or a stream.
  private final Map<String, Object> ownersByChildId = new HashMap<>();
  private final Deque<Lease> waitingLeases = new ArrayDeque<>();

  /**
   * @param freeStreamCount how many streams the link can carry besides the open ones
   * @param leaseDuration a slot is free again if no stream claims it within this time
   */
  UploadSlots(int slotCount, IntSupplier freeStreamCount, Duration leaseDuration) {
    this.slotCount = slotCount;
    this.freeStreamCount = freeStreamCount;
    this.leaseDuration = leaseDuration;
  }

  /** Waits in arrival order, and returns whether the child has a slot. */
  boolean awaitLease(String childId, Duration timeout) throws InterruptedException {
    var lease = new Lease(childId);
    synchronized (this) {
      if (ownersByChildId.containsKey(childId)) {
        return true;
      }
      waitingLeases.add(lease);
      issueLeases();
    }
    try {
      return lease.issued.await(timeout.toNanos(), NANOSECONDS);
    } finally {
      synchronized (this) {
        waitingLeases.remove(lease);
      }
    }
  }

  /** Gives the child's slot, or a free one, to {@code stream}. Returns false if there is none. */
  synchronized boolean tryClaim(String childId, Object stream) {
    if (!ownersByChildId.containsKey(childId) && ownersByChildId.size() >= slotCount) {
      return false;
    }
    ownersByChildId.put(childId, stream);
    return true;
  }

  /** Frees the child's slot, unless another owner has claimed it since. */
  synchronized void releaseSlot(String childId, Object owner) {
    if (ownersByChildId.remove(childId, owner)) {
      issueLeases();
    }
  }

  /** Must be called when {@code freeStreamCount} may have risen. */
  synchronized void issueLeases() {
    if (waitingLeases.isEmpty() || ownersByChildId.size() >= slotCount) {
      return;
    }
    long freeCount =
        freeStreamCount.getAsInt()
            - ownersByChildId.values().stream().filter(Lease.class::isInstance).count();
    for (;
        freeCount > 0 && !waitingLeases.isEmpty() && ownersByChildId.size() < slotCount;
        freeCount--) {
      Lease lease = waitingLeases.remove();
      if (ownersByChildId.putIfAbsent(lease.childId, lease) == null) {
        CompletableFuture.delayedExecutor(leaseDuration.toNanos(), NANOSECONDS)
            .execute(() -> releaseSlot(lease.childId, lease));
      }
      lease.issued.countDown();
    }
  }
}
