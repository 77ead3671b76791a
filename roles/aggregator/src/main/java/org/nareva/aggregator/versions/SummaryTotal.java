package org.nareva.aggregator.versions;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.nareva.aggregator.v1.Summary;
import org.nareva.client.Blobs;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.replication.Payloads;

/** A national replica's own sum of one round's summaries. It is a cache. Thread-safe. */
final class SummaryTotal {
  private final Payloads payloads;
  private final Set<Summary> addedSummaries = new HashSet<>();
  private ByteString specHash = ByteString.EMPTY;
  private int[] total = {};

  SummaryTotal(Payloads payloads) {
    this.payloads = payloads;
  }

  /** Returns the sum of all {@code summaries} of a sealed round. The caller must not modify it. */
  synchronized int[] getTotal(RoundSpec spec, List<Summary> summaries) throws IOException {
    if (!summaries.containsAll(addedSummaries)) {
      releaseVector();
    }
    addSummaries(spec, summaries);
    return total;
  }

  synchronized void addSummaries(RoundSpec spec, List<Summary> summaries) throws IOException {
    if (!specHash.equals(spec.getHash())) {
      releaseVector();
      total = new int[spec.getPaddedLength()];
      specHash = spec.getHash();
    }
    for (Summary summary : summaries) {
      if (!addedSummaries.contains(summary)) {
        // Hashed here, since a follower accepts a push on the leader's checksum.
        Path file = payloads.getVerified(Blobs.toId(summary.getPayload()));
        specHash = ByteString.EMPTY; // A failed addition leaves the total undefined.
        PayloadFormat.addTo(total, file, spec, PayloadKind.SUMMARY);
        specHash = spec.getHash();
        addedSummaries.add(summary);
      }
    }
  }

  synchronized void releaseVector() {
    specHash = ByteString.EMPTY;
    addedSummaries.clear();
    total = new int[0];
  }
}
