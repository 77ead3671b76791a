package org.nareva.aggregator.transfers;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.nareva.documents.PackedVector;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.masking.Fingerprint;
import org.nareva.masking.Packing;
import org.nareva.masking.Segment;
import org.nareva.replication.PayloadWriter;
import org.nareva.replication.WorkMonitor;
import org.nareva.tensors.SegmentPool;

/**
 * Computes an upload's fingerprint on all cores, each segment as soon as it is stored. Only {@link
 * #cancelSegments} is thread-safe.
 */
final class UploadFingerprint {
  private final PayloadWriter writer;
  private final WorkMonitor work;
  private final Packing packing;
  private final Fingerprint fingerprint;
  private final List<Segment> segments;
  private final List<Future<int[]>> results = new ArrayList<>();
  private volatile boolean isCancelled;

  UploadFingerprint(PayloadWriter writer, RoundSpec spec, PayloadKind kind, WorkMonitor work) {
    this.writer = writer;
    this.work = work;
    packing = spec.createPacking(kind);
    fingerprint = spec.createFingerprint();
    segments = Segment.split(spec.getPaddedLength());
  }

  /** Starts the segments that the writer has completed since the last call. */
  void startStoredSegments() {
    while (results.size() < segments.size()
        && packing.getPackedSize(segments.get(results.size()).end()) <= writer.getOffset()) {
      results.add(SegmentPool.submit(segments.get(results.size()), this::computeSegment));
    }
  }

  /** Returns false also if a segment was unreadable, malformed or cancelled. */
  boolean matches(int[] expected) throws InterruptedException {
    int[] sum = new int[Fingerprint.LENGTH];
    try {
      for (Future<int[]> result : results) {
        sum = fingerprint.add(sum, result.get());
      }
    } catch (ExecutionException _) {
      return false;
    }
    return results.size() == segments.size() && Arrays.equals(sum, expected);
  }

  void cancelSegments() {
    isCancelled = true;
  }

  private int[] computeSegment(Segment segment) throws IOException {
    if (isCancelled) {
      throw new IOException("the upload has ended");
    }
    try (var _ = work.startOperation(packing.getPackedSize(segment.length()));
        FileChannel file = writer.openStoredBytes()) {
      return PayloadFormat.computeFingerprint(
          new PackedVector(file, packing), segment, fingerprint);
    }
  }
}
