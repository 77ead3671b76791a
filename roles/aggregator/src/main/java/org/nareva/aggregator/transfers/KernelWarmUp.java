package org.nareva.aggregator.transfers;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.nareva.masking.Fingerprint;
import org.nareva.masking.Modulus;
import org.nareva.masking.Packing;
import org.nareva.masking.Segment;
import org.nareva.masking.Vectors;
import org.nareva.storage.BlobId;

/**
 * Runs the loops that verify and add a payload on random values, so that the JIT compiles them
 * before the first upload, which a follower gets in a failover. Until then they take 15 times as
 * long: journal/performance/round-time.md.
 */
public final class KernelWarmUp {
  /** The compiled code depends on neither of these. */
  private static final int MODULUS_BITS = 21;

  private static final int UPLOAD_BITS = 11;
  private static final AtomicBoolean IS_STARTED = new AtomicBoolean();

  private KernelWarmUp() {}

  /** Returns at once. Only the first call in a process has an effect. */
  public static void startOnce(int dimension) {
    if (dimension >= Segment.CHUNK_LENGTH && IS_STARTED.compareAndSet(false, true)) {
      // A virtual thread is not preempted, and would hold one of few carriers.
      Thread.ofPlatform().daemon().name("warm-up").start(() -> runKernels(dimension));
    }
  }

  private static void runKernels(int dimension) {
    int length = Segment.CHUNK_LENGTH;
    var modulus = Modulus.of(Modulus.findSmallestAbove(1 << MODULUS_BITS).orElseThrow());
    var sitePacking = new Packing(modulus, UPLOAD_BITS);
    var sumPacking = new Packing(modulus);
    var fingerprint = new Fingerprint(modulus, new byte[32]);
    MessageDigest digest = BlobId.createDigest();
    int[] sum = new SplittableRandom().ints(length, 0, modulus.getValue()).toArray();
    int[] values = new int[length];
    ByteBuffer payload = ByteBuffer.allocateDirect(Integer.BYTES * length);
    ByteBuffer summary = ByteBuffer.allocateDirect(Integer.BYTES * length);
    sitePacking.pack(sum, 0, length, payload);
    for (int start = 0; start < Math.min(dimension, Segment.LENGTH); start += length) {
      sitePacking.unpack(payload.flip(), values, 0, length);
      var _ = fingerprint.compute(values);
      Vectors.add(modulus, sum, 0, values, 0, length);
      sumPacking.pack(sum, 0, length, summary.clear());
      sumPacking.unpack(summary.flip(), values, 0, length);
      digest.update(summary.flip());
    }
  }
}
