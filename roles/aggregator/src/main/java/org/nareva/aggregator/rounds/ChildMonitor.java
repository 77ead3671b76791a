package org.nareva.aggregator.rounds;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.FailureDetector;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Silences;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.ChildReport;

/** The {@link FailureDetector} of this replica's current term, on the system clock. Thread-safe. */
public final class ChildMonitor {
  private final LocalReplica replica;
  private @Nullable FailureDetector detector;
  private long detectorTerm;

  /** Serialized {@link Silences}. */
  private byte[] inherited = new byte[0];

  private volatile long lastRequestNanos = System.nanoTime() - Duration.ofDays(1).toNanos();

  public ChildMonitor(LocalReplica replica) {
    this.replica = replica;
  }

  /** Records a call or transferred bytes, which ends the child's silence. */
  public synchronized void recordActivity(String childId) {
    recordProbe();
    if (detector != null && detector.recordActivity(childId, System.nanoTime())) {
      replica.applied.stateChanged.raise();
    }
  }

  /** As {@link #recordActivity}, for bytes of an upload. */
  public synchronized void recordUpload(String childId) {
    recordProbe();
    if (detector != null && detector.recordUpload(childId, System.nanoTime())) {
      replica.applied.stateChanged.raise();
    }
  }

  /** Records that a child looks for the leader. One that never finds it must not hold a round. */
  public void recordProbe() {
    lastRequestNanos = System.nanoTime();
  }

  /** Returns whether any child has reached this replica within {@code window}. */
  public boolean hearsChildren(Duration window) {
    return System.nanoTime() - lastRequestNanos < window.toNanos();
  }

  /** Returns the latest report of each connected child. A follower has none. */
  public synchronized Map<String, ChildReport> getReports() {
    return detector == null ? Map.of() : detector.getReports(System.nanoTime());
  }

  public synchronized Map<String, FailureDetector.Contact> getContacts() {
    if (detector != null) {
      return detector.getContacts(System.nanoTime());
    }
    return replica.group.isLeader() ? createDetector().getContacts(System.nanoTime()) : Map.of();
  }

  synchronized Map<String, Duration> getContactAges() {
    return detector == null ? Map.of() : detector.getContactAges(System.nanoTime());
  }

  synchronized Duration getMinHeartbeatInterval() {
    return detector == null ? Duration.ZERO : detector.getMinHeartbeatInterval();
  }

  synchronized void recordReport(long term, String childId, ChildReport report) {
    recordProbe();
    if (getDetector(term).recordReport(childId, report, System.nanoTime())) {
      replica.applied.stateChanged.raise();
    }
  }

  synchronized void recordDisconnection(String childId) {
    if (detector != null) {
      detector.recordDisconnection(childId);
      replica.applied.stateChanged.raise();
    }
  }

  synchronized Liveness classifyChildren(long term, Round round, PolicyClock clock) {
    return getDetector(term).classifyChildren(getChildIds(), round, replica.getSchedule(), clock);
  }

  /** Keeps the silences, in case this replica is its own successor. */
  synchronized void endTerm() {
    inherited = exportSilences();
    detector = null;
  }

  synchronized void inheritSilences(byte[] silences) {
    inherited = silences;
  }

  synchronized byte[] exportSilences() {
    return detector == null
        ? inherited
        : detector.exportSilences(getChildIds(), System.nanoTime()).toByteArray();
  }

  /** A child's first report can precede the leader loop's start of the term. */
  private FailureDetector getDetector(long term) {
    if (detector == null || term > detectorTerm) {
      detector = createDetector();
      detectorTerm = term;
    }
    return detector;
  }

  private FailureDetector createDetector() {
    boolean hasFollowers = !replica.group.getHealthProbes().getPeerIds().isEmpty();
    var created =
        new FailureDetector(replica.tier, replica.getSchedule(), System.nanoTime(), hasFollowers);
    created.inheritSilences(
        getChildIds(), Rounds.parseCommitted(Silences.parser(), ByteString.copyFrom(inherited)));
    return created;
  }

  private List<String> getChildIds() {
    Roster roster = replica.getRoster();
    return replica.tier == Tier.NATIONAL
        ? roster.getRegionIds()
        : Lists.transform(roster.getSites(replica.getRegionId()), Member::id);
  }
}
