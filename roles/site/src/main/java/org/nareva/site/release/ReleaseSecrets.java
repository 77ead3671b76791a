package org.nareva.site.release;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.ShareSealing.MaskKey;
import org.nareva.masking.Keystream;
import org.nareva.masking.Segment;
import org.nareva.privacy.NoiseStream;

/**
 * The random values of one release, derived from new entropy and from the update that they protect.
 * Processes that resume from one memory snapshot can get the same entropy, and must not use the
 * same secrets for two updates. The secrets never reach a disk. Thread-safe.
 */
final class ReleaseSecrets {
  private static final int ENTROPY_SIZE = 32;

  private final RoundSpec spec;
  private final byte[] seed;

  ReleaseSecrets(RoundSpec spec, RoundedUpdate update, byte[] entropy) {
    this.spec = spec;
    seed =
        Hashing.hmacSha256(entropy)
            .newHasher()
            .putBytes(spec.getHash().toByteArray())
            .putBytes(update.getDigest())
            .hash()
            .asBytes();
  }

  /** The time separates resumed processes whose random generators and updates are both equal. */
  static byte[] drawEntropy() {
    byte[] entropy = new byte[ENTROPY_SIZE + Long.BYTES];
    Keystream.createSecret().nextBytes(entropy);
    ByteBuffer.wrap(entropy).putLong(ENTROPY_SIZE, System.nanoTime());
    return entropy;
  }

  MaskKey createKey() {
    return new MaskKey(spec.getMaskTerms(), Keystream.fromSeed(seed, "nareva/release-key/v1"));
  }

  NoiseStream createNoise(Segment segment) {
    return new NoiseStream(
        spec.getCalibration(),
        Keystream.fromSeed(seed, "nareva/release-noise/v1", segment.index()));
  }

  Keystream createSealingRandom() {
    return Keystream.fromSeed(seed, "nareva/release-sealing/v1");
  }
}
