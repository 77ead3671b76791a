package org.nareva.documents;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.nareva.masking.Fingerprint;
import org.nareva.masking.Keystream;
import org.nareva.masking.Mask;
import org.nareva.masking.Modulus;
import org.nareva.masking.Packing;
import org.nareva.masking.Segment;
import org.nareva.masking.SegmentMasker;
import org.nareva.masking.Vectors;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.RandomRounding;
import org.nareva.privacy.Release;
import org.nareva.tensors.RiceCode;
import org.nareva.tensors.Safetensors;

/**
 * Repeats every vector kernel through the JIT's tiers, and prints those whose result ever differs
 * from the first, interpreted one. The kernels' own tests compare that with plain arithmetic.
 */
public final class KernelStress {
  private static final Modulus MODULUS = Modulus.of(1_032_193);
  private static final int LENGTH = Mask.GROUP_LENGTH;
  private static final byte[] SEED = new byte[32];
  private static final int[] VALUES = new Random(1).ints(LENGTH, 0, MODULUS.getValue()).toArray();

  private interface Kernel {
    /** Returns an array. */
    Object run() throws IOException;
  }

  private KernelStress() {}

  /** The argument is the iteration count. */
  public static void main(String[] arguments) throws IOException {
    Set<String> failedNames = new TreeSet<>();
    MemorySegment direct = MemorySegment.ofBuffer(ByteBuffer.allocateDirect(1));
    for (var kernel : createKernels().entrySet()) {
      Object reference = kernel.getValue().run();
      for (int iteration = 0; iteration < Integer.parseInt(arguments[0]); iteration++) {
        // As in a node, Unsafe.copyMemory gets a profile with a null base and a length of 0.
        for (int index = 0; index < 8; index++) {
          MemorySegment.copy(SEED, 0, direct, ValueLayout.JAVA_BYTE, 0, 0);
        }
        if (!Objects.deepEquals(kernel.getValue().run(), reference)) {
          failedNames.add(kernel.getKey());
        }
      }
    }
    System.out.println("mismatches: " + failedNames);
  }

  private static Map<String, Kernel> createKernels() {
    var lossless = new Packing(MODULUS);
    var switched = new Packing(MODULUS, 18);
    byte[] packed = packValues(switched);
    var mask = new Mask(MODULUS, SEED);
    int[] key = mask.sampleKey(createKeystream());
    var fingerprint = new Fingerprint(MODULUS, SEED);
    Map<String, Kernel> kernels = new LinkedHashMap<>();
    kernels.put("pack", () -> new byte[][] {packValues(lossless), packValues(switched)});
    kernels.put(
        "unpack", modifyCopy(copy -> switched.unpack(ByteBuffer.wrap(packed), copy, 0, LENGTH)));
    kernels.put("keystream", modifyCopy(copy -> createKeystream().fillInts(copy, 0, LENGTH)));
    kernels.put(
        "noise",
        modifyCopy(
            copy ->
                Release.addNoise(
                    copy, Calibration.compute(LENGTH, 48, 32, 1L << 40), createKeystream())));
    float[] update = new float[LENGTH];
    for (int index = 0; index < LENGTH; index++) {
      update[index] = VALUES[index] / 7f;
    }
    kernels.put(
        "rounding",
        modifyCopy(
            copy -> new RandomRounding(createKeystream()).roundValues(update, LENGTH, 0.3, copy)));
    kernels.put("mask", modifyCopy(copy -> mask.apply(copy, key)));
    kernels.put("unmask", modifyCopy(copy -> mask.remove(copy, key)));
    kernels.put(
        "segment masker",
        () -> {
          var segment = new Segment(0, 0, Mask.GROUP_LENGTH);
          var masker = new SegmentMasker(mask, key, segment, switched, fingerprint);
          ByteBuffer output = ByteBuffer.allocate(Integer.BYTES * segment.length());
          masker.maskNext(Arrays.copyOf(VALUES, segment.length()), segment.length(), output);
          return new Object[] {output.array(), masker.finishSegment()};
        });
    kernels.put("add", modifyCopy(copy -> Vectors.add(MODULUS, copy, 0, VALUES, 0, LENGTH)));
    kernels.put("fingerprint", () -> fingerprint.compute(VALUES));
    kernels.put("rice", KernelStress::roundTripRiceCode);
    kernels.put("safetensors", KernelStress::roundTripSafetensors);
    return kernels;
  }

  private static Kernel modifyCopy(Consumer<int[]> action) {
    return () -> {
      int[] copy = VALUES.clone();
      action.accept(copy);
      return copy;
    };
  }

  private static Keystream createKeystream() {
    return Keystream.fromSeed(SEED, "stress");
  }

  private static byte[] packValues(Packing packing) {
    byte[] bytes = new byte[(int) packing.getPackedSize(LENGTH)];
    packing.pack(VALUES, 0, LENGTH, ByteBuffer.wrap(bytes));
    return bytes;
  }

  private static int[] roundTripRiceCode() {
    byte[] bytes = new byte[(int) RiceCode.computeMaxSize(LENGTH) + 2 * Long.BYTES];
    int[] values = new int[LENGTH];
    for (int start = 0; start < LENGTH; start += RiceCode.BLOCK_LENGTH) {
      int end = Math.min(LENGTH, start + RiceCode.BLOCK_LENGTH);
      int size = RiceCode.encodeBlock(VALUES, start, end, bytes, 0);
      var _ = RiceCode.decodeBlock(bytes, 0, size, values, start, end);
    }
    return values;
  }

  private static int[] roundTripSafetensors() throws IOException {
    var output = new ByteArrayOutputStream();
    Safetensors.writeInts(output, "values", VALUES);
    return Safetensors.readInts(
        new ByteArrayInputStream(output.toByteArray()), output.size(), "values");
  }
}
