package org.nareva.bench.fault;

import java.util.List;
import java.util.OptionalLong;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.Target;

/** What became of one fault. Times are the runner's {@link System#nanoTime}. Thread-safe. */
public final class FaultRecord {
  private final Fault fault;
  private List<String> nodeIds = List.of();
  private OptionalLong firedNanos = OptionalLong.empty();
  private OptionalLong recoveredNanos = OptionalLong.empty();
  private boolean ended;
  private boolean applied;
  private String detail = "";

  FaultRecord(Fault fault) {
    this.fault = fault;
  }

  public Fault getFault() {
    return fault;
  }

  public synchronized List<String> getNodeIds() {
    return nodeIds;
  }

  public synchronized OptionalLong getFiredNanos() {
    return firedNanos;
  }

  public synchronized OptionalLong getRecoveredNanos() {
    return recoveredNanos;
  }

  public synchronized String getDetail() {
    return detail;
  }

  /** Returns whether the fault took effect. A {@code corrupt} may fire and find no file. */
  public synchronized boolean wasApplied() {
    return applied;
  }

  synchronized void recordApplication() {
    applied = true;
  }

  /** Returns whether a {@code corrupt} has fired, and its target has stored no file since. */
  synchronized boolean isAwaitingFile() {
    return fault.action() == Fault.Action.CORRUPT && firedNanos.isPresent() && !applied;
  }

  synchronized boolean isActive() {
    return firedNanos.isPresent() && !ended;
  }

  /** Returns whether the fault removed a leader and no successor has committed yet. */
  synchronized boolean isAwaitingFailover() {
    return isActive()
        && recoveredNanos.isEmpty()
        && fault.action() != Fault.Action.CORRUPT
        && fault.target() instanceof Target.Replicas replicas
        && replicas.selector() == Target.Selector.LEADER;
  }

  synchronized void recordFiring(List<String> targetIds, long nanos) {
    nodeIds = targetIds;
    firedNanos = OptionalLong.of(nanos);
  }

  synchronized void recordRepetition() {
    ended = false;
  }

  synchronized void appendDetail(String text) {
    detail = detail.isEmpty() ? text : detail + "; " + text;
  }

  /** Returns whether the fault was active. */
  synchronized boolean recordEnd() {
    boolean wasActive = isActive();
    ended |= wasActive;
    return wasActive;
  }

  /** A commit that a target reports while it is faulty was in flight, and is no recovery. */
  synchronized void recordCommit(NodeEvent commit, long nanos) {
    if (firedNanos.isPresent()
        && recoveredNanos.isEmpty()
        && commit.group().equals(fault.target().getGroupId())
        && (ended || !nodeIds.contains(commit.node()))) {
      recoveredNanos = OptionalLong.of(nanos);
    }
  }
}
