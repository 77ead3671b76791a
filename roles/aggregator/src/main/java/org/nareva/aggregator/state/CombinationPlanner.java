package org.nareva.aggregator.state;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.Combination;
import org.nareva.protocol.v1.PlanRequest;
import org.nareva.protocol.v1.SummaryStep;
import org.nareva.protocol.v1.SummaryStep.Kind;

/**
 * Decides, for one round and one national leader, which summaries are uploaded now, and which
 * regions add each other's meanwhile. It affects progress only, never safety. Not thread-safe.
 *
 * <p>While all upload slots are in use, any two idle <em>batches</em> of regions become one. After
 * any failure, a batch's <em>holder</em> uploads its own summary and its other regions start again,
 * so a round has at most one failure for each region.
 */
public final class CombinationPlanner {
  /**
   * An upload is a copy for each of up to 5 replicas, so 5 of them fill a link like the sender's.
   */
  public static final int SLOT_COUNT = 6;

  /** Bounds the shares that one acceptance reads, and the work that one failure discards. */
  static final int MAX_REGION_COUNT = 32;

  /** Regions whose summaries are in one file, at the replica {@code sourceId}. */
  private static final class Batch {
    final String holderId;
    String sourceId;
    Combination file;

    /** When the first of its regions entered the queue. */
    long queuedAtNanos;

    /** The batch whose file the holder is adding. */
    @Nullable Batch addend;

    boolean isUploading;

    Batch(String holderId, String sourceId, Combination file, long queuedAtNanos) {
      this.holderId = holderId;
      this.sourceId = sourceId;
      this.file = file;
      this.queuedAtNanos = queuedAtNanos;
    }

    /** Includes the addend's, in the order of the holder's next file. */
    List<String> listRegionIds() {
      return addend == null
          ? file.getRegionIdsList()
          : Stream.concat(addend.listRegionIds().stream(), file.getRegionIdsList().stream())
              .toList();
    }
  }

  private final Map<String, Batch> batchesByHolder = new LinkedHashMap<>();
  private final Map<String, Batch> batchesByRegion = new HashMap<>();
  private final Map<String, Long> queuedAtNanosByRegion = new HashMap<>();
  private final Set<String> slotOwnerIds = new HashSet<>();

  /** The regions that upload their own summaries. */
  private final Set<String> directIds = new HashSet<>();

  /** Returns whether a region that has reserved its summary may upload it now. */
  public boolean admitUpload(String regionId, boolean isRepeated) {
    // A repeated reservation may have stored bytes, so it resumes unless a batch covers it.
    if (batchesByRegion.containsKey(regionId)
        || (!isRepeated && slotOwnerIds.size() >= SLOT_COUNT)) {
      return false;
    }
    startDirectUpload(regionId);
    return true;
  }

  /** Records that the last byte of the region's upload has arrived. */
  public void releaseSlot(String regionId) {
    slotOwnerIds.remove(regionId);
  }

  /** Records what the replica {@code sourceId} holds for an undecided region with a reservation. */
  public void recordRequest(String regionId, String sourceId, PlanRequest request, long nowNanos) {
    Batch batch = batchesByHolder.get(regionId);
    Combination held = request.getHeld();
    if (request.getHasFailed() && batch != null) {
      dissolveBatch(batch);
    } else if (batch != null && batch.addend != null && holdsAll(held, batch)) {
      batch.file = held;
      batch.addend = null;
    } else if (batch != null && held.equals(batch.file)) {
      batch.sourceId = sourceId;
    } else if (batch != null) {
      dissolveBatch(batch); // A new regional leader has only the region's own summary.
    } else if (!batchesByRegion.containsKey(regionId)
        && !directIds.contains(regionId)
        && held.getRegionIdsList().equals(List.of(regionId))) {
      long queuedAtNanos = queuedAtNanosByRegion.computeIfAbsent(regionId, _ -> nowNanos);
      batch = new Batch(regionId, sourceId, held, queuedAtNanos);
      batchesByHolder.put(regionId, batch);
      batchesByRegion.put(regionId, batch);
    }
  }

  /**
   * Assigns the free slots, and pairs the batches that remain idle.
   *
   * @param decidedIds the regions that are accepted or refused
   * @param timeout after which a queued region uploads its own summary; after half of it, its batch
   *     is uploaded without a slot
   */
  public void assignSteps(Set<String> decidedIds, Duration timeout, long nowNanos) {
    Batch unpaired = null;
    slotOwnerIds.removeIf(decidedIds::contains);
    for (Batch batch : List.copyOf(batchesByHolder.values())) {
      long waitNanos = nowNanos - batch.queuedAtNanos;
      if (waitNanos >= timeout.toNanos()
          || batch.listRegionIds().stream().anyMatch(decidedIds::contains)) {
        dissolveBatch(batch);
        slotOwnerIds.removeIf(decidedIds::contains);
      } else if (!batch.isUploading && batch.addend == null) {
        if (slotOwnerIds.size() < SLOT_COUNT || waitNanos >= timeout.toNanos() / 2) {
          startUpload(batch);
        } else {
          unpaired = unpaired == null ? batch : pairBatches(unpaired, batch);
        }
      }
    }
  }

  /** Returns the step of a region whose last request {@link #recordRequest} has seen. */
  public SummaryStep getStep(String regionId) {
    SummaryStep.Builder step = SummaryStep.newBuilder();
    Batch batch = batchesByHolder.get(regionId);
    if (directIds.contains(regionId)) {
      step.setKind(Kind.KIND_UPLOAD_OWN);
    } else if (!batchesByRegion.containsKey(regionId)) {
      step.setKind(Kind.KIND_DISCARD);
    } else if (batch != null && batch.addend != null) {
      step.setKind(Kind.KIND_ADD).setAddend(batch.addend.file).setSourceId(batch.addend.sourceId);
    } else if (batch != null && batch.isUploading) {
      step.setKind(Kind.KIND_UPLOAD_COMBINATION);
    }
    return step.build();
  }

  private static boolean holdsAll(Combination held, Batch batch) {
    return held.getRegionIdsList().equals(batch.listRegionIds());
  }

  /** Returns the batch that remains idle, if the two together are too large. */
  private @Nullable Batch pairBatches(Batch first, Batch second) {
    boolean isFirstLarger = first.file.getRegionIdsCount() >= second.file.getRegionIdsCount();
    Batch larger = isFirstLarger ? first : second;
    Batch smaller = isFirstLarger ? second : first;
    if (first.file.getRegionIdsCount() + second.file.getRegionIdsCount() > MAX_REGION_COUNT) {
      startUpload(larger);
      return smaller;
    }
    larger.addend = smaller;
    larger.queuedAtNanos += Math.min(0, smaller.queuedAtNanos - larger.queuedAtNanos);
    batchesByHolder.remove(smaller.holderId);
    smaller.listRegionIds().forEach(regionId -> batchesByRegion.put(regionId, larger));
    return null;
  }

  private void startUpload(Batch batch) {
    if (batch.file.getRegionIdsCount() == 1) {
      dissolveBatch(batch);
    } else {
      batch.isUploading = true;
      slotOwnerIds.add(batch.holderId);
    }
  }

  private void dissolveBatch(Batch batch) {
    batchesByHolder.remove(batch.holderId);
    batch.listRegionIds().forEach(batchesByRegion::remove);
    startDirectUpload(batch.holderId);
  }

  private void startDirectUpload(String regionId) {
    directIds.add(regionId);
    slotOwnerIds.add(regionId);
  }
}
