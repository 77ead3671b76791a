package org.nareva.site.release;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nareva.documents.MaskTerms;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.ShareSealing.MaskKey;
import org.nareva.masking.ExpandedMask;
import org.nareva.masking.Keystream;
import org.nareva.privacy.NoiseVector;

/** The random values of one release. Each can be used once. */
public record ReleaseSecrets(
    NoiseVector noise, MaskKey key, ExpandedMask mask, Keystream sealingRandom) {
  /**
   * Derives secrets from new entropy and from the values that they protect. Processes that resume
   * from one memory snapshot can get the same entropy, and must not use the same secrets for two
   * updates. The secrets never reach a disk. Not thread-safe.
   */
  public static final class Generator {
    private static final int ENTROPY_SIZE = 32;
    private static final int CHUNK_LENGTH = 2048;

    private final Supplier<byte[]> entropySource;
    private int[] noiseStorage = {};
    private byte[] maskStorage = {};

    Generator() {
      this(Generator::drawEntropy);
    }

    Generator(Supplier<byte[]> entropySource) {
      this.entropySource = entropySource;
    }

    /**
     * Returns the secrets for {@code rounded} and, under the patient unit, {@code quotients}. The
     * next call overwrites their arrays.
     */
    public ReleaseSecrets deriveSecrets(RoundSpec spec, int[] rounded, int @Nullable [] quotients) {
      Hasher hasher = Hashing.hmacSha256(entropySource.get()).newHasher();
      hasher.putBytes(spec.getHash().toByteArray());
      hashValues(hasher, rounded);
      if (quotients != null) {
        hashValues(hasher, quotients);
      }
      byte[] seed = hasher.hash().asBytes();
      MaskTerms terms = spec.getMaskTerms();
      var key = new MaskKey(terms, Keystream.fromSeed(seed, "nareva/release-key/v1"));
      return new ReleaseSecrets(
          drawNoise(terms.length(), spec.getCalibration().sigma(), seed),
          key,
          expandMask(terms, key),
          Keystream.fromSeed(seed, "nareva/release-sealing/v1"));
    }

    /** The time separates resumed processes whose random generators and updates are both equal. */
    private static byte[] drawEntropy() {
      byte[] entropy = new byte[ENTROPY_SIZE + Long.BYTES];
      Keystream.createSecret().nextBytes(entropy);
      ByteBuffer.wrap(entropy).putLong(ENTROPY_SIZE, System.nanoTime());
      return entropy;
    }

    private static void hashValues(Hasher hasher, int[] values) {
      byte[] chunk = new byte[CHUNK_LENGTH * Integer.BYTES];
      for (int start = 0; start < values.length; start += CHUNK_LENGTH) {
        int count = Math.min(CHUNK_LENGTH, values.length - start);
        ByteBuffer.wrap(chunk).asIntBuffer().put(values, start, count);
        hasher.putBytes(chunk, 0, count * Integer.BYTES);
      }
    }

    private NoiseVector drawNoise(int length, int sigma, byte[] seed) {
      if (noiseStorage.length != length) {
        noiseStorage = new int[length];
      }
      return new NoiseVector(
          sigma, noiseStorage, Keystream.fromSeed(seed, "nareva/release-noise/v1"));
    }

    private ExpandedMask expandMask(MaskTerms terms, MaskKey key) {
      int size = Math.toIntExact(terms.modulus().getPackedSize(terms.length()));
      if (maskStorage.length < size) {
        maskStorage = new byte[size];
      }
      return new ExpandedMask(
          terms.modulus(), terms.createSeed(), key.getEntries(), terms.length(), maskStorage);
    }
  }
}
