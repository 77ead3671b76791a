package org.nareva.site;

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
    private int[] noiseStorage = {};
    private byte[] maskStorage = {};
    private @Nullable ReleaseSecrets unusedSecrets;
    private @Nullable MaskTerms unusedTerms;

    /** Draws the secrets for these terms, unless it already holds them. */
    void prepareSecrets(MaskTerms terms, int sigma) {
      unusedSecrets = takeSecrets(terms, sigma);
      unusedTerms = terms;
    }

    /** Returns secrets that no other call returns. The next call overwrites their arrays. */
    ReleaseSecrets takeSecrets(RoundSpec spec) {
      return takeSecrets(spec.getMaskTerms(), spec.getCalibration().sigma());
    }

    private ReleaseSecrets takeSecrets(MaskTerms terms, int sigma) {
      ReleaseSecrets secrets = unusedSecrets;
      unusedSecrets = null;
      if (secrets == null || !terms.equals(unusedTerms)) {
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
