package org.nareva.client.status;

import com.google.common.base.Strings;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.RoundTiming;

/** The longest step of a round, and the region and the site that the round waited for last. */
public record RoundWait(
    String step, double seconds, @Nullable String region, @Nullable String site) {
  /** A round's steps, in order. */
  public enum Step {
    CHECK_IN,
    UPLOADS,
    SUMMARY,
    UNMASKING;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Returns the milliseconds of each step of an ended round, as one group saw it. */
  public static Map<Step, Long> computeDurations(RoundTiming timing, boolean isNational) {
    long sealedAt =
        timing.getSealedAtMillis() == 0 ? timing.getEndedAtMillis() : timing.getSealedAtMillis();
    long specAt = timing.getSpecAtMillis() == 0 ? sealedAt : timing.getSpecAtMillis();
    Map<Step, Long> durations = new EnumMap<>(Step.class);
    durations.put(Step.CHECK_IN, Math.max(0, specAt - timing.getOpenedAtMillis()));
    durations.put(Step.UPLOADS, Math.max(0, sealedAt - specAt));
    durations.put(
        isNational ? Step.UNMASKING : Step.SUMMARY,
        Math.max(0, timing.getEndedAtMillis() - sealedAt));
    return durations;
  }

  /** {@code regional} is that of the awaited region, and is empty if it is unknown. */
  static RoundWait create(RoundTiming national, RoundTiming regional) {
    Map<Step, Long> durations = computeDurations(national, /* isNational= */ true);
    long collectionMillis = durations.getOrDefault(Step.UPLOADS, 0L);
    long summaryMillis =
        Math.min(
            collectionMillis,
            computeDurations(regional, /* isNational= */ false).getOrDefault(Step.SUMMARY, 0L));
    durations.put(Step.SUMMARY, summaryMillis);
    durations.put(Step.UPLOADS, collectionMillis - summaryMillis);
    Map.Entry<Step, Long> longest =
        Collections.max(durations.entrySet(), Map.Entry.comparingByValue());
    Step step = longest.getKey();
    return new RoundWait(
        step.getLabel(),
        longest.getValue() / 1e3,
        step == Step.UPLOADS || step == Step.SUMMARY
            ? Strings.emptyToNull(national.getAwaitedChildId())
            : null,
        step == Step.UPLOADS ? Strings.emptyToNull(regional.getAwaitedChildId()) : null);
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%s, %.1f s", step, seconds)
        + (region == null ? "" : ": " + region)
        + (site == null ? "" : ", " + site);
  }
}
