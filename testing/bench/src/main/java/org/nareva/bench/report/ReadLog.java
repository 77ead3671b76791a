package org.nareva.bench.report;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.Quantiles;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.control.NodeEvent.Kind;

/** The reads that the sites started in one round, with {@code sites_read}. */
final class ReadLog {
  private static final Set<Kind> KINDS =
      EnumSet.of(Kind.LATEST_READ, Kind.WEIGHTS_READ, Kind.WEIGHTS_WRONG, Kind.READ_FAILED);

  private final ListMultimap<Kind, Long> nanosByKind = ArrayListMultimap.create();

  void recordEvent(NodeEvent event) {
    if (KINDS.contains(event.kind())) {
      nanosByKind.put(event.kind(), event.value());
    }
  }

  boolean hasWrongWeights() {
    return nanosByKind.containsKey(Kind.WEIGHTS_WRONG);
  }

  Report.@Nullable SiteReads summarizeReads() {
    return nanosByKind.isEmpty()
        ? null
        : new Report.SiteReads(
            nanosByKind.get(Kind.WEIGHTS_READ).size(),
            nanosByKind.get(Kind.READ_FAILED).size(),
            computeSeconds(Kind.LATEST_READ, 50),
            computeSeconds(Kind.LATEST_READ, 99),
            computeSeconds(Kind.WEIGHTS_READ, 50));
  }

  private @Nullable Double computeSeconds(Kind kind, int percentile) {
    List<Long> nanos = nanosByKind.get(kind);
    return nanos.isEmpty()
        ? null
        : Math.round(Quantiles.percentiles().index(percentile).compute(nanos) / 1e6) / 1e3;
  }
}
