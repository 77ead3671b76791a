package org.nareva.aggregator.versions;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.v1.Summary;
import org.nareva.client.Blobs;
import org.nareva.documents.PackedVector;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.masking.Modulus;
import org.nareva.masking.Packing;
import org.nareva.masking.Segment;
import org.nareva.masking.Vectors;
import org.nareva.protocol.RefusedException;
import org.nareva.replication.Payloads;
import org.nareva.tensors.ChunkedInts;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.ScratchInts;
import org.nareva.tensors.SegmentPool;

/**
 * A national replica's own sum of one round's summaries. It is a cache. Thread-safe.
 *
 * <p>Early summaries are added to a partial sum on disk. The last ones are added only as the total
 * is read, which saves a pass between the seal and the version.
 */
final class SummaryTotal {
  @FunctionalInterface
  interface Reader<T> {
    /** Throws {@link RefusedException} if {@code total} does not have its fingerprint. */
    T readTotal(IntSource total) throws IOException;
  }

  private final Payloads payloads;
  private final Path scratchDirectory;
  private final Set<Summary> addedSummaries = new HashSet<>();
  private ByteString specHash = ByteString.EMPTY;

  /** The sum of {@link #addedSummaries}; null if that is empty. */
  private @Nullable ScratchInts partialSum;

  SummaryTotal(Payloads payloads, Path scratchDirectory) {
    this.payloads = payloads;
    this.scratchDirectory = scratchDirectory;
  }

  /** Passes the sum of all {@code summaries} of a sealed round to {@code reader}. */
  synchronized <T> T readTotal(RoundSpec spec, List<Summary> summaries, Reader<T> reader)
      throws IOException {
    try {
      return readSum(spec, summaries, reader);
    } catch (RefusedException _) {
      // The disk may have damaged the partial sum, or a summary since it was hashed.
      releaseSum();
      for (Summary summary : summaries) {
        var _ = payloads.getVerified(Blobs.toId(summary.getPayload()));
      }
      return readSum(spec, summaries, reader);
    } catch (IOException e) {
      releaseSum();
      throw e;
    }
  }

  /** Adds to the partial sum, if that saves a pass over at least one of {@code summaries} later. */
  synchronized void addSummaries(RoundSpec spec, List<Summary> summaries) throws IOException {
    if (selectMissing(spec, summaries).size() < 2) {
      return;
    }
    ScratchInts target =
        partialSum == null ? new ScratchInts(scratchDirectory, spec.getPaddedLength()) : partialSum;
    try {
      var _ = readSum(spec, summaries, sum -> copyValues(sum, target));
    } catch (IOException | RuntimeException e) {
      target.close();
      releaseSum();
      throw e;
    }
    partialSum = target;
    addedSummaries.addAll(summaries);
  }

  synchronized void releaseSum() {
    addedSummaries.clear();
    if (partialSum != null) {
      partialSum.close();
      partialSum = null;
    }
  }

  /** Discards a partial sum that is not part of the sum of {@code summaries}. */
  private List<Summary> selectMissing(RoundSpec spec, List<Summary> summaries) {
    if (!specHash.equals(spec.getHash()) || !Set.copyOf(summaries).containsAll(addedSummaries)) {
      releaseSum();
      specHash = spec.getHash();
    }
    return summaries.stream().filter(summary -> !addedSummaries.contains(summary)).toList();
  }

  private <T> T readSum(RoundSpec spec, List<Summary> summaries, Reader<T> reader)
      throws IOException {
    List<Summary> missing = selectMissing(spec, summaries);
    List<ChunkedInts.Decoder> terms = new ArrayList<>();
    if (partialSum != null) {
      terms.add(partialSum::read);
    }
    Packing packing = spec.createPacking(PayloadKind.SUMMARY);
    try (Closer closer = Closer.create()) {
      for (Summary summary : missing) {
        Path file = payloads.getHashed(Blobs.toId(summary.getPayload()));
        terms.add(new PackedVector(closer.register(FileChannel.open(file)), packing)::read);
      }
      return reader.readTotal(
          new ChunkedInts(spec.getPaddedLength(), addTerms(terms, spec.getModulus())));
    }
  }

  private static ChunkedInts.Decoder addTerms(List<ChunkedInts.Decoder> terms, Modulus modulus) {
    return (start, target, offset, count) -> {
      terms.getFirst().decodeChunk(start, target, offset, count);
      int[] values = new int[terms.size() > 1 ? count : 0];
      for (ChunkedInts.Decoder term : terms.subList(1, terms.size())) {
        term.decodeChunk(start, values, 0, count);
        Vectors.add(modulus, target, offset, values, 0, count);
      }
    };
  }

  private static ScratchInts copyValues(IntSource source, ScratchInts target) throws IOException {
    SegmentPool.forEach(
        Segment.split(source.getLength()),
        segment -> {
          int[] values = new int[Segment.CHUNK_LENGTH];
          for (int start = segment.start(); start < segment.end(); start += values.length) {
            int count = Math.min(values.length, segment.end() - start);
            source.read(start, values, 0, count);
            target.write(start, values, 0, count);
          }
        });
    return target;
  }
}
