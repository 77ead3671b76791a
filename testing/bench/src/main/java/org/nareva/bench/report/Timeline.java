package org.nareva.bench.report;

import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.nareva.bench.control.NodeEvent;
import org.nareva.config.Roster;

/** When the runner learned of each step of one round. Not thread-safe. */
final class Timeline {
  private enum Step {
    REGIONAL_OPENING,
    SPEC,
    DOWNLOAD,
    RELEASE,
    RECEIPT,
    SEAL,
    SUMMARY,
    MANIFEST,
    UNMASKING
  }

  /** The first report of each group, or of each site, counts. */
  private final Map<Step, Map<String, Long>> nanosByStep = new EnumMap<>(Step.class);

  void recordEvent(NodeEvent event, long nanos) {
    boolean isNational = event.group().equals(Roster.NATIONAL_GROUP);
    Step step =
        switch (event.kind()) {
          case OPENED -> isNational ? null : Step.REGIONAL_OPENING;
          case SPEC_COMMITTED -> isNational ? Step.SPEC : null;
          case DOWNLOADED -> Step.DOWNLOAD;
          case RECORDED -> Step.RELEASE;
          case DELIVERED -> Step.RECEIPT;
          case SEALED -> isNational ? Step.MANIFEST : Step.SEAL;
          case ACCEPTED -> isNational ? Step.SUMMARY : null;
          case UNMASKING -> Step.UNMASKING;
          default -> null;
        };
    if (step != null) {
      String source =
          switch (step) {
            case DOWNLOAD, RELEASE, RECEIPT -> event.node();
            case SUMMARY -> Long.toString(event.value());
            default -> event.group();
          };
      nanosByStep.computeIfAbsent(step, _ -> new HashMap<>()).putIfAbsent(source, nanos);
    }
  }

  /** Returns the times of the steps that occurred, by their names in the report. */
  Map<String, OptionalLong> listTimes() {
    Map<String, OptionalLong> times = new LinkedHashMap<>();
    times.put("last_regional_opening", findQuantile(Step.REGIONAL_OPENING, 1));
    times.put("spec", findQuantile(Step.SPEC, 1));
    times.put("median_download", findQuantile(Step.DOWNLOAD, 0.5));
    times.put("last_download", findQuantile(Step.DOWNLOAD, 1));
    times.put("median_release", findQuantile(Step.RELEASE, 0.5));
    times.put("last_release", findQuantile(Step.RELEASE, 1));
    times.put("median_receipt", findQuantile(Step.RECEIPT, 0.5));
    times.put("last_receipt", findQuantile(Step.RECEIPT, 1));
    times.put("last_seal", findQuantile(Step.SEAL, 1));
    times.put("last_summary", findQuantile(Step.SUMMARY, 1));
    times.put("manifest", findQuantile(Step.MANIFEST, 1));
    times.put("unmasking", findQuantile(Step.UNMASKING, 1));
    return times;
  }

  private OptionalLong findQuantile(Step step, double quantile) {
    Collection<Long> times = nanosByStep.getOrDefault(step, Map.of()).values();
    return times.stream()
        .mapToLong(Long::longValue)
        .sorted()
        .skip(Math.max(0, (long) ((times.size() - 1) * quantile)))
        .findFirst();
  }
}
