package org.nareva.bench.workload;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import org.nareva.model.ModelFile;
import org.nareva.protocol.Hashes;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.Safetensors;

/**
 * The supplied version 0 of {@code "model": "dense"}: pseudorandom weights with magnitudes in
 * [2^-8, 2^-7). Each host generates the file, which is never in memory as a whole.
 */
public record DenseModel(Workload workload) implements FloatSource {
  private static final int EXPONENT_BITS = Float.floatToIntBits(0x1p-8f);
  private static final int SIGN_AND_FRACTION_MASK = 0x807FFFFF;

  @Override
  public int getLength() {
    return workload.dimension();
  }

  @Override
  public void read(int start, float[] target, int offset, int count) {
    int key = Long.hashCode(workload.seed()) + start;
    for (int index = 0; index < count; index++) {
      int bits = (index + key) * 0x9E3779B1;
      bits = (bits ^ (bits >>> 15)) * 0x85EBCA6B;
      bits ^= bits >>> 13;
      target[offset + index] =
          Float.intBitsToFloat((bits & SIGN_AND_FRACTION_MASK) | EXPONENT_BITS);
    }
  }

  public void write(OutputStream output) throws IOException {
    Safetensors.writeFloats(output, ModelFile.createLayout(getLength()), Map.of(), this);
  }

  /** Returns the file's SHA-256 in hex. */
  public String computeHash() {
    MessageDigest digest = Hashes.createDigest();
    try {
      write(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return HexFormat.of().formatHex(digest.digest());
  }
}
