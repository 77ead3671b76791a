package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.nareva.config.Role;
import org.nareva.masking.Fingerprint;
import org.nareva.masking.Modulus;
import org.nareva.masking.Packing;
import org.nareva.masking.Segment;
import org.nareva.masking.Vectors;

/** A region's JVM has no type profiles, without which C2 can leave a kernel's vectors boxed. */
class RegionalKernelsTest {
  private static final int LENGTH = Segment.CHUNK_LENGTH;

  @Test
  void compiledKernelsAllocateNoVectors() throws Exception {
    Process process =
        new ProcessBuilder(JvmCommand.create(Role.REGION, LENGTH, 1, Kernels.class, List.of()))
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Runs a region's kernels until a pass allocates under a byte for each value. */
  static final class Kernels {
    private Kernels() {}

    static void main() {
      var modulus = Modulus.of(Modulus.findSmallestAbove(1 << 21).orElseThrow());
      var sitePacking = new Packing(modulus, 12);
      var fingerprint = new Fingerprint(modulus, new byte[32]);
      int[] sum = new SplittableRandom(1).ints(LENGTH, 0, modulus.getValue()).toArray();
      int[] values = new int[LENGTH];
      ByteBuffer buffer = ByteBuffer.allocateDirect(Integer.BYTES * LENGTH);
      var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(90);
      long allocatedSize;
      do {
        long startSize = threads.getCurrentThreadAllocatedBytes();
        sitePacking.pack(sum, 0, LENGTH, buffer.clear());
        sitePacking.unpack(buffer.flip(), values, 0, LENGTH);
        Vectors.add(modulus, sum, 0, values, 0, LENGTH);
        var _ = fingerprint.compute(sum);
        allocatedSize = threads.getCurrentThreadAllocatedBytes() - startSize;
      } while (allocatedSize >= LENGTH && System.nanoTime() - deadlineNanos < 0);
      if (allocatedSize >= LENGTH) {
        throw new AssertionError("a pass still allocates " + allocatedSize + " bytes");
      }
    }
  }
}
