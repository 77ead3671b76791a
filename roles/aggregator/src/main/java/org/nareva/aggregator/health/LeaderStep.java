package org.nareva.aggregator.health;

import java.time.Duration;
import org.nareva.aggregator.state.Tier;
import org.nareva.client.LinkProbe;

/** What a leader must be able to do, most important first. Any replica can try each step. */
public enum LeaderStep {
  UPSTREAM("reach the national leader, or 5 key holders"),
  REGIONS("reach a region"),
  SIGNERS("reach the API ports of a majority of its group"),
  DISK("write to its disk", Duration.ofMillis(250)),
  /** Has no trial: it fails while the replica's real work blocks or keeps failing. */
  WORK("finish its own work"),
  COPY("copy a payload to a majority", Duration.ofMillis(100)),
  UPLINK("exchange bytes with the national leader", LinkProbe.THRESHOLD),
  /** The children time it; see {@link ChildLinks}. */
  CHILD_LINK("exchange bytes with its children", LinkProbe.THRESHOLD),
  /** Has no trial: {@link CpuMonitor} compares the replicas. */
  COMPUTE("get CPU time"),
  CHILDREN("hear a child"),
  RECOVERY("reach every region during a recovery");

  /** The duration of a step that has failed. */
  static final Duration FAILED = Duration.ofDays(365);

  /** Follows "cannot" in a message. */
  public final String description;

  /** A longer duration is slow. Zero for a step that is not timed, and only succeeds or fails. */
  final Duration threshold;

  LeaderStep(String description) {
    this(description, Duration.ZERO);
  }

  LeaderStep(String description, Duration threshold) {
    this.description = description;
    this.threshold = threshold;
  }

  /** As {@link #description}, without what only the other tier does. */
  String getDescription(Tier tier) {
    if (this != UPSTREAM) {
      return description;
    }
    return tier == Tier.NATIONAL ? "reach 5 key holders" : "reach the national leader";
  }

  /** Returns whether its trial reports a duration, instead of taking that long. */
  boolean isLink() {
    return this == UPLINK || this == CHILD_LINK;
  }

  boolean isTimed() {
    return threshold.isPositive();
  }
}
