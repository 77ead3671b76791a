package org.nareva.site;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;
import org.nareva.masking.ExpandedMask;
import org.nareva.masking.Keystream;
import org.nareva.privacy.NoiseVector;
import org.nareva.protocol.MaskTerms;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.ShareSealing.MaskKey;

/** The random values of one release. None depends on a record, and each can be used once. */
record ReleaseSecrets(NoiseVector noise, MaskKey key, ExpandedMask mask) {
  /** Draws secrets into arrays that it reuses. They never reach a disk. Not thread-safe. */
  static final class Generator {
    /** A machine that resumes from a memory snapshot steps its wall clock by more than this. */
    private static final Duration MAX_CLOCK_STEP = Duration.ofSeconds(1);

    private final InstantSource wallClock;
    private Instant clockOriginAtDraw = Instant.EPOCH;
    private int[] noiseStorage = {};
    private byte[] maskStorage = {};
    private @Nullable ReleaseSecrets unusedSecrets;
    private @Nullable MaskTerms unusedTerms;

    Generator() {
      this(InstantSource.system());
    }

    Generator(InstantSource wallClock) {
      this.wallClock = wallClock;
    }

    /** Draws the secrets for these terms, unless it already holds them. */
    @CanIgnoreReturnValue
    ReleaseSecrets prepareSecrets(MaskTerms terms, int sigma) {
      ReleaseSecrets secrets = takeSecrets(terms, sigma);
      unusedSecrets = secrets;
      unusedTerms = terms;
      return secrets;
    }

    /** Returns secrets that no later call returns. The next call overwrites their arrays. */
    ReleaseSecrets takeSecrets(RoundSpec spec) {
      return takeSecrets(spec.getMaskTerms(), spec.getCalibration().sigma());
    }

    private ReleaseSecrets takeSecrets(MaskTerms terms, int sigma) {
      ReleaseSecrets secrets = unusedSecrets;
      unusedSecrets = null;
      Instant clockOrigin = wallClock.instant().minusNanos(System.nanoTime());
      boolean mayBeRestored =
          Duration.between(clockOriginAtDraw, clockOrigin).abs().compareTo(MAX_CLOCK_STEP) > 0;
      if (secrets == null || !terms.equals(unusedTerms) || mayBeRestored) {
        clockOriginAtDraw = clockOrigin;
        var key = new MaskKey(terms, Keystream.createSecret());
        return new ReleaseSecrets(drawNoise(terms.length(), sigma), key, expandMask(terms, key));
      }
      return secrets.noise.getSigma() == sigma
          ? secrets
          : new ReleaseSecrets(drawNoise(terms.length(), sigma), secrets.key, secrets.mask);
    }

    private NoiseVector drawNoise(int length, int sigma) {
      if (noiseStorage.length != length) {
        noiseStorage = new int[length];
      }
      return new NoiseVector(sigma, noiseStorage, Keystream.createSecret());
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
