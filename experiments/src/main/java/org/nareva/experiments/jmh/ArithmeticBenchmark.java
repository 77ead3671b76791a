package org.nareva.experiments.jmh;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.nareva.experiments.autovector.RowMask;
import org.nareva.experiments.autovector.ScalarPacking;
import org.nareva.masking.Fingerprint;
import org.nareva.masking.Keystream;
import org.nareva.masking.Mask;
import org.nareva.masking.Modulus;
import org.nareva.masking.Packing;
import org.nareva.masking.Ring;
import org.nareva.masking.Vectors;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Release;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** One pass over a vector with the parameters of workloads/main.json, in memory. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Fork(1)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 500, timeUnit = TimeUnit.MILLISECONDS)
public class ArithmeticBenchmark {
  private static final int DIMENSION = 4_000_000;
  private static final int LENGTH = Ring.getPaddedLength(DIMENSION);
  private static final byte[] SPEC_HASH = new byte[32];

  private final Calibration calibration =
      Calibration.compute(DIMENSION, 1400, 934, new Budget(3, 1e-6, 2160).getAllowance());
  private final Modulus modulus = Modulus.of(calibration.modulus());
  private final Keystream random = Keystream.createSecret();
  private final Packing packing = new Packing(modulus);
  private final float[] update = new float[DIMENSION];
  private final int[] key = random.sampleResidues(modulus, Ring.DEGREE);
  private final int[] values = random.sampleResidues(modulus, LENGTH);
  private final int[] output = new int[LENGTH];
  private final ByteBuffer packed = ByteBuffer.allocate((int) packing.getPackedSize(LENGTH));
  private final int[] words = new int[packed.capacity() / Integer.BYTES + 1];

  public ArithmeticBenchmark() {
    var updateRandom = new SplittableRandom(1);
    for (int i = 0; i < DIMENSION; i++) {
      update[i] = (float) updateRandom.nextGaussian();
    }
  }

  @Benchmark
  public boolean checkFinite() {
    return Vectors.isFinite(update);
  }

  @Benchmark
  public int[] createRelease() {
    return Release.create(update, 1, 1, calibration, random);
  }

  @Benchmark
  public void applyMask() {
    new Mask(modulus, SPEC_HASH).apply(values, key);
  }

  @Benchmark
  public void applyMaskAutoVectorized() {
    new RowMask(modulus, SPEC_HASH).apply(values, key);
  }

  @Benchmark
  public int[] computeFingerprint() {
    return new Fingerprint(modulus, SPEC_HASH).compute(values);
  }

  @Benchmark
  public void packValues() {
    packing.pack(values, 0, LENGTH, packed.clear());
  }

  @Benchmark
  public void packValuesScalar() {
    ScalarPacking.pack(values, modulus.getBitWidth(), words);
  }

  @Benchmark
  public void unpackValues() {
    packing.unpack(packed.clear(), output, 0, LENGTH);
  }

  @Benchmark
  public void unpackValuesScalar() {
    ScalarPacking.unpack(words, modulus.getBitWidth(), output);
  }

  @Benchmark
  public void addVectors() {
    Vectors.add(modulus, output, 0, values, 0, LENGTH);
  }

  /** A lower bound for each step that reads a random word for each value. */
  @Benchmark
  public void fillKeystream() {
    random.fillInts(output, 0, LENGTH);
  }

  @Benchmark
  public byte[] hashPayload() throws NoSuchAlgorithmException {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    digest.update(packed.clear());
    return digest.digest();
  }
}
