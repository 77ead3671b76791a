package org.nareva.aggregator.signing;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import org.nareva.aggregator.v1.Summary;
import org.nareva.client.Blobs;
import org.nareva.masking.Fingerprint;
import org.nareva.protocol.PayloadFormat;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.replication.Payloads;

/**
 * Checks that a masked total is the sum of the summaries that this replica stores. Thread-safe.
 *
 * <p>A forger can solve for a change that preserves the round's public fingerprint. This class uses
 * a fingerprint whose seed never leaves the process.
 */
public final class SummaryVerifier {
  private static final int SEED_SIZE = 32;
  private static final int MAX_CACHED_SUMMARY_COUNT = 1024;

  private record SummaryKey(ByteString specHash, BlobRef payload) {}

  private final Payloads payloads;
  private final byte[] seed = new byte[SEED_SIZE];
  private final ResultCache<SummaryKey, int[]> fingerprints =
      new ResultCache<>(MAX_CACHED_SUMMARY_COUNT);

  public SummaryVerifier(Payloads payloads) {
    this.payloads = payloads;
    new SecureRandom().nextBytes(seed);
  }

  public Fingerprint createSecretFingerprint(RoundSpec spec) {
    return new Fingerprint(spec.getModulus(), seed);
  }

  /** Hashes {@code payload} first, since a follower accepts a push on the leader's checksum. */
  public int[] getFingerprint(BlobRef payload, RoundSpec spec) throws IOException {
    return fingerprints.getOrCompute(
        new SummaryKey(spec.getHash(), payload),
        () ->
            PayloadFormat.computeFingerprint(
                payloads.getVerified(Blobs.toId(payload)), spec, createSecretFingerprint(spec)));
  }

  /** Refuses unless {@code totalFingerprint} is the secret fingerprint of the summaries' sum. */
  public void verifyTotal(int[] totalFingerprint, List<Summary> summaries, RoundSpec spec)
      throws IOException {
    Fingerprint fingerprint = createSecretFingerprint(spec);
    int[] expected = new int[Fingerprint.LENGTH];
    for (Summary summary : summaries) {
      expected = fingerprint.add(expected, getFingerprint(summary.getPayload(), spec));
    }
    if (!Arrays.equals(totalFingerprint, expected)) {
      throw new RefusedException(
          Reason.INTEGRITY_FAILURE, "the aggregate is not the sum of the regions' summaries");
    }
  }
}
