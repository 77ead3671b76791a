package org.nareva.experiments.twobyte;

import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.nareva.masking.Keystream;
import org.nareva.masking.Mask;
import org.nareva.masking.Modulus;
import org.nareva.masking.Packing;
import org.nareva.masking.Ring;
import org.nareva.masking.Vectors;

/** One round in memory: each site releases, masks and packs; the sum is unpacked and unmasked. */
final class SimulatedRound {
  /**
   * @param siteCpuMs mean thread CPU time to release, mask and pack
   * @param rmsError of a coordinate of the total, in clip norms
   * @param maxError the largest error, which a wrapped coordinate would dominate
   * @param rangeFraction the largest magnitude in the total, over q / 2
   */
  record Result(
      long payloadSize, double siteCpuMs, double rmsError, double maxError, double rangeFraction) {}

  private final RotatedScheme scheme;
  private final Modulus modulus;
  private final Mask mask;
  private final Packing packing;
  private final int[] total;
  private final int[] keySum = new int[Ring.DEGREE];
  private final LongAdder siteCpuNanos = new LongAdder();

  private SimulatedRound(RotatedScheme scheme) {
    this.scheme = scheme;
    modulus = scheme.modulus();
    mask = new Mask(modulus, new byte[0]);
    packing = new Packing(modulus);
    total = new int[Ring.getPaddedLength(scheme.calibration().dimension())];
  }

  /** Every site has the same {@code update}, of norm at most 1: the worst case for overflow. */
  static Result run(RotatedScheme scheme, float[] update, int siteCount) {
    var round = new SimulatedRound(scheme);
    IntStream.range(0, siteCount).parallel().forEach(site -> round.addSite(update, site));
    return round.evaluateTotal(update, siteCount);
  }

  private void addSite(float[] update, int site) {
    var threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    Keystream random = Keystream.fromSeed(new byte[0], "site " + site);
    int[] values = scheme.createRelease(update, random);
    int[] key = mask.sampleKey(random);
    mask.apply(values, key);
    ByteBuffer payload = ByteBuffer.allocate((int) packing.getPackedSize(values.length));
    packing.pack(values, 0, values.length, payload);
    siteCpuNanos.add(threads.getCurrentThreadCpuTime() - startNanos);

    packing.unpack(payload.flip(), values, 0, values.length);
    synchronized (this) {
      Vectors.add(modulus, total, 0, values, 0, total.length);
      Vectors.add(modulus, keySum, 0, key, 0, Ring.DEGREE);
    }
  }

  private Result evaluateTotal(float[] update, int siteCount) {
    mask.remove(total, keySum);
    float[] estimate = scheme.decodeTotal(total);
    var squaredErrors =
        IntStream.range(0, update.length)
            .mapToDouble(i -> Math.pow(estimate[i] - (double) siteCount * update[i], 2))
            .summaryStatistics();
    return new Result(
        packing.getPackedSize(total.length),
        siteCpuNanos.sum() / 1e6 / siteCount,
        Math.sqrt(squaredErrors.getAverage()),
        Math.sqrt(squaredErrors.getMax()),
        2.0 * Arrays.stream(total).map(Math::abs).max().orElseThrow() / modulus.getValue());
  }
}
