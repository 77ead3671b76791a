package org.nareva.experiments.datapath;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.nareva.masking.Fingerprint;
import org.nareva.masking.Modulus;
import org.nareva.masking.Packing;
import org.nareva.masking.Ring;
import org.nareva.masking.Vectors;

/** The sum of payloads of 11-bit residues, with the product's arithmetic. Thread-safe. */
final class PayloadSum {
  private static final int BATCH_LENGTH = 16 * Ring.DEGREE;
  private static final Modulus MODULUS = Modulus.of(12289);
  private static final Packing PACKING = new Packing(MODULUS, 11);
  private static final Fingerprint FINGERPRINT = new Fingerprint(MODULUS, new byte[32]);

  private final int[] sum;
  private final int[] values = new int[BATCH_LENGTH];
  private final byte[] bytes = new byte[(int) PACKING.getPackedSize(BATCH_LENGTH)];
  private final int[] expectedFingerprint = new int[Fingerprint.LENGTH];

  PayloadSum(int dimension) {
    sum = new int[Math.ceilDiv(dimension, BATCH_LENGTH) * BATCH_LENGTH];
  }

  synchronized void writeRandomPayload(Path file, SplittableRandom random) throws IOException {
    try (OutputStream output = Files.newOutputStream(file)) {
      for (int offset = 0; offset < sum.length; offset += BATCH_LENGTH) {
        Arrays.setAll(values, _ -> random.nextInt(MODULUS.getValue()));
        PACKING.pack(values, 0, BATCH_LENGTH, ByteBuffer.wrap(bytes));
        output.write(bytes);
      }
    }
  }

  synchronized void addPayload(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      for (int offset = 0; offset < sum.length; offset += BATCH_LENGTH) {
        ByteStreams.readFully(input, bytes);
        PACKING.unpack(ByteBuffer.wrap(bytes), values, 0, BATCH_LENGTH);
        FINGERPRINT.accumulate(expectedFingerprint, values, BATCH_LENGTH, offset / Ring.DEGREE);
        Vectors.add(MODULUS, sum, offset, values, 0, BATCH_LENGTH);
      }
    }
  }

  /** Returns the sum's fingerprint, and starts a new sum. */
  synchronized List<Integer> sealSum() {
    int[] fingerprint = FINGERPRINT.compute(sum);
    if (!Arrays.equals(fingerprint, expectedFingerprint)) {
      throw new IllegalStateException("the sum fails its fingerprint");
    }
    Arrays.fill(sum, 0);
    Arrays.fill(expectedFingerprint, 0);
    return Ints.asList(fingerprint);
  }

  static List<Integer> addFingerprints(List<Integer> first, List<Integer> second) {
    return Ints.asList(FINGERPRINT.add(Ints.toArray(first), Ints.toArray(second)));
  }
}
