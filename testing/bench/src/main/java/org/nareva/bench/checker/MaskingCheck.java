package org.nareva.bench.checker;

import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.PayloadSampled;
import org.nareva.bench.history.HistoryEvent.ReleaseDrawn;
import org.nareva.bench.history.HistoryEvent.SiteStarted;
import org.nareva.bench.history.HistoryEvent.SpecInfo;
import org.nareva.bench.history.SiteObserver;

/** P3: what aggregators receive is uniform mod q, under a mask that no other site used. */
record MaskingCheck(HistoryIndex history, Findings findings) {
  private static final int BLOCK_LENGTH = 2048;
  private static final int STREAM_COUNT = 16;
  private static final int SAMPLE_LENGTH = SiteObserver.SAMPLE_LENGTH;
  // A uniform value is within q/16 of 0 with probability 1/8; 36 of 64 are with less than 1e-15.
  private static final int SMALL_VALUE_LIMIT = 36;

  void run() {
    Map<List<Long>, Contribution> contributionsByMask = new HashMap<>();
    Set<String> sites =
        history.getEvents(SiteStarted.class).stream()
            .map(SiteStarted::site)
            .collect(Collectors.toSet());
    for (PayloadSampled sample : history.getEvents(PayloadSampled.class)) {
      SpecInfo spec = history.findSpec(sample.round());
      if (spec == null) {
        findings.add(
            Rule.INCOMPLETE_HISTORY, "no site received a spec for round %d", sample.round());
        continue;
      }
      long[] values =
          sites.contains(sample.child()) && spec.uploadBits() != 0
              ? liftCodes(unpackValues(sample, spec, spec.uploadBits()), spec)
              : unpackValues(
                  sample, spec, Integer.SIZE - Integer.numberOfLeadingZeros(spec.modulus()));
      checkUniform(sample, "values", values, spec);
      Contribution contribution = history.findContribution(sample.child(), sample.round());
      if (sample.offset() != 0 || contribution == null) {
        continue;
      }
      for (HeaderInfo header : contribution.getReservedHeaders()) {
        ReleaseDrawn release = contribution.findRelease(header);
        if (release != null) {
          long[] mask = subtractRelease(values, release, spec);
          checkUniform(sample, "differences from the release", mask, spec);
          Contribution first =
              contributionsByMask.computeIfAbsent(
                  Arrays.stream(mask).boxed().toList(), _ -> contribution);
          if (!first.equals(contribution)) {
            findings.add(Rule.REUSED_MASK, "%s has the mask of %s", contribution, first);
          }
        }
      }
    }
  }

  private void checkUniform(PayloadSampled sample, String name, long[] values, SpecInfo spec) {
    long modulus = spec.modulus();
    long smallCount =
        Arrays.stream(values).filter(v -> Math.min(v, modulus - v) < modulus / 16).count();
    if (smallCount >= SMALL_VALUE_LIMIT) {
      findings.add(
          Rule.UNMASKED_PAYLOAD,
          "%s received from %s in round %d, at offset %d: %d of %d %s are within q/16 of 0",
          sample.node(),
          sample.child(),
          sample.round(),
          sample.offset(),
          smallCount,
          values.length,
          name);
    }
  }

  private static long[] subtractRelease(long[] values, ReleaseDrawn release, SpecInfo spec) {
    return IntStream.range(0, values.length)
        .mapToLong(i -> Math.floorMod(values[i] - release.prefix().get(i), spec.modulus()))
        .toArray();
  }

  private static long[] liftCodes(long[] codes, SpecInfo spec) {
    long codeCount = (1L << spec.uploadBits()) - 1;
    return Arrays.stream(codes)
        .map(code -> (code * spec.modulus() + codeCount / 2) / codeCount)
        .toArray();
  }

  /** Decodes the 16 interleaved bit streams, leaving out whatever follows the vector. */
  private static long[] unpackValues(PayloadSampled sample, SpecInfo spec, int width) {
    long paddedLength = (long) Math.ceilDiv(spec.dimension() + 1, BLOCK_LENGTH) * BLOCK_LENGTH;
    long firstStreamBit = Math.ceilDiv(sample.offset(), STREAM_COUNT * Integer.BYTES) * 32;
    long firstIndex = Math.ceilDiv(firstStreamBit, width) * STREAM_COUNT;
    BitSet bits = BitSet.valueOf(Base64.getDecoder().decode(sample.bytes()));
    long[] values = new long[Math.clamp(paddedLength - firstIndex, 0, SAMPLE_LENGTH)];
    for (int i = 0; i < values.length; i++) {
      for (int k = 0; k < width; k++) {
        long streamBit = (firstIndex + i) / STREAM_COUNT * width + k;
        long bit = (streamBit / 32 * STREAM_COUNT + i % STREAM_COUNT) * 32 + streamBit % 32;
        values[i] |= bits.get((int) (bit - sample.offset() * Byte.SIZE)) ? 1L << k : 0;
      }
    }
    return values;
  }
}
