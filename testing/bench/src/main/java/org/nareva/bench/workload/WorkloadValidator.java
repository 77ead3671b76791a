package org.nareva.bench.workload;

import static org.nareva.bench.workload.InvalidWorkloadException.require;

import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import org.nareva.bench.workload.Target.Selector;

/** The rules that relate several fields of a workload. */
final class WorkloadValidator {
  /** The actions that do not involve a disk. */
  private static final Set<Fault.Action> TRANSIENT_ACTIONS =
      EnumSet.of(
          Fault.Action.KILL,
          Fault.Action.PAUSE,
          Fault.Action.ISOLATE,
          Fault.Action.PARTITION,
          Fault.Action.SLOW_LINK);

  private WorkloadValidator() {}

  static void validate(Workload workload) {
    require(
        workload.expectations().minAuc() == null
            || workload.trainer() == Workload.TrainerKind.READMISSION,
        "expect.min_auc requires \"trainer\": \"readmission\"");
    for (Fault fault : workload.faults()) {
      String name = "fault on " + fault.target().format() + " in round " + fault.round();
      require(
          !fault.trigger().equals(new Fault.AtPhase(Fault.Phase.RECORDED))
              || fault.target() instanceof Target.Site,
          "%s: phase recorded requires a site target",
          name);
      require(
          fault.action() != Fault.Action.RESTORE
              || (fault.target() instanceof Target.Replicas source
                  && source.selector() != Selector.ALL),
          "%s: restore requires a leader or follower as its target",
          name);
      require(
          !(fault.target() instanceof Target.Sites) || TRANSIENT_ACTIONS.contains(fault.action()),
          "%s: this target requires kill, pause, isolate, partition or slow_link",
          name);
      require(
          fault.repetition().count() == 1
              || (fault.duration() != null && TRANSIENT_ACTIONS.contains(fault.action())),
          "%s: repeat requires duration_s, and kill, pause, isolate, partition or slow_link",
          name);
      validateCount(workload, fault, name);
      if (fault.target() instanceof Target.Replicas replicas) {
        validateReplicaFault(workload, fault, replicas, name);
      }
    }
  }

  private static void validateCount(Workload workload, Fault fault, String name) {
    int count =
        switch (fault.trigger()) {
          case Fault.Accepted accepted -> accepted.count();
          case Fault.Uploading uploading -> uploading.count();
          default -> 0;
        };
    var region = fault.target().getRegion();
    int childCount =
        region.isPresent() ? workload.regions().get(region.getAsInt()) : workload.regions().size();
    require(
        count <= childCount,
        "%s can never fire: it waits for %d children and the group has %d",
        name,
        count,
        childCount);
  }

  private static void validateReplicaFault(
      Workload workload, Fault fault, Target.Replicas target, String name) {
    int replicaCount =
        target.region().isPresent() ? workload.regionalReplicas() : workload.nationalReplicas();
    require(
        replicaCount > 1 || target.selector() != Selector.FOLLOWER,
        "%s: a group of 1 replica has no follower",
        name);
    require(
        replicaCount > 1 || fault.action() != Fault.Action.CORRUPT,
        "%s: a group of 1 replica has no copy to repair from",
        name);
    if (!fault.action().losesDisk()) {
      return;
    }
    int lostCount = 0;
    for (Fault other : workload.faults()) {
      if (other.action().losesDisk()
          && other.target() instanceof Target.Replicas replicas
          && replicas.region().equals(target.region())
          && isActiveAt(other, fault)) {
        lostCount += replicas.selector() == Selector.ALL ? replicaCount : 1;
      }
    }
    require(
        lostCount <= replicaCount / 2,
        "%s loses a majority of the group's %d disks before they can catch up",
        name,
        replicaCount);
  }

  /** Returns whether {@code other} has begun and not ended when {@code fault} fires. */
  private static boolean isActiveAt(Fault other, Fault fault) {
    Duration duration = other.duration();
    if (other.round() != fault.round()) {
      return other.round() < fault.round() && duration == null;
    }
    if (other.trigger() instanceof Fault.AfterOpening(Duration start)
        && fault.trigger() instanceof Fault.AfterOpening(Duration time)) {
      return start.compareTo(time) <= 0
          && (duration == null || start.plus(duration).compareTo(time) >= 0);
    }
    return true;
  }
}
