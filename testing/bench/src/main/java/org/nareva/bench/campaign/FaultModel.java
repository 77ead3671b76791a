package org.nareva.bench.campaign;

import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.Fault.Action;
import org.nareva.bench.workload.Target;
import org.nareva.bench.workload.Workload;

/**
 * The faults under which a correct system reaches every trigger and saves the last round with all
 * its sites. Everything that it excludes is a documented limit, or a trigger that need not occur.
 *
 * @param refusedRound 0 if every round is to be saved
 */
record FaultModel(Attendance attendance, int refusedRound) {
  boolean allowsFaults(List<Fault> faults) {
    return faults.stream()
        .allMatch(fault -> isReached(fault) && findsFile(fault) && isTolerated(fault, faults));
  }

  private boolean isReached(Fault fault) {
    int round = fault.round();
    if (round == refusedRound) {
      return fault.trigger() instanceof Fault.AfterOpening;
    }
    OptionalInt region = fault.target().getRegion();
    int childCount =
        region.isPresent()
            ? attendance.countCertainSites(round, region.getAsInt())
            : attendance.countCertainRegions(round);
    return switch (fault.trigger()) {
      case Fault.AfterOpening _ -> true;
      case Fault.Accepted accepted -> childCount > 0 && accepted.count() <= childCount;
      case Fault.Uploading uploading -> uploading.count() <= childCount;
      case Fault.AtPhase atPhase ->
          switch (atPhase.phase()) {
            case RECORDED ->
                childCount > 0
                    && fault.target() instanceof Target.Site site
                    && attendance.plan().findDropout(site.index(), round).isEmpty();
            case SEALED -> childCount > 0;
            case UNMASKING, SAVED -> true;
          };
    };
  }

  /** A site whose region refuses every round at once never stores a file to corrupt. */
  private boolean findsFile(Fault fault) {
    if (fault.action() != Action.CORRUPT || !(fault.target() instanceof Target.Site site)) {
      return true;
    }
    return IntStream.range(fault.round(), attendance.workload().rounds())
        .anyMatch(round -> attendance.downloadsModel(site.index(), round));
  }

  private boolean isTolerated(Fault fault, List<Fault> faults) {
    return switch (fault.target()) {
      case Target.KeyHolder _ -> true;
      case Target.Sites _ -> false;
      case Target.Site site ->
          isSiteFaultTolerated(
              fault, faults.stream().filter(other -> other.target().equals(site)).toList());
      case Target.Replicas replicas ->
          isGroupAvailable(
              replicas,
              faults.stream()
                  .filter(other -> other.target() instanceof Target.Replicas)
                  .filter(other -> other.target().getRegion().equals(replicas.region()))
                  .toList());
    };
  }

  /**
   * The site must be back for the last round. Each round that it misses lasts at least the site
   * timeout, and the last round's timeout is left for its restart.
   */
  private boolean isSiteFaultTolerated(Fault fault, List<Fault> siteFaults) {
    Workload workload = attendance.workload();
    Duration outage = fault.duration();
    // With a derived timeout, a round does not wait for an absent site.
    Duration siteTimeout = workload.siteTimeout();
    if (outage == null || siteTimeout == null) {
      return false;
    }
    if (fault.trigger() instanceof Fault.AfterOpening(Duration delay)) {
      outage = outage.plus(delay);
    }
    boolean mayMissRecording =
        fault.trigger().equals(new Fault.AtPhase(Fault.Phase.RECORDED))
            && siteFaults.stream().filter(other -> other.round() <= fault.round()).count() > 1;
    // A site that stores no payload at the trigger has its next one corrupted.
    int missedRoundCount = workload.rounds() - 1 - fault.round();
    return !mayMissRecording
        && missedRoundCount > 0
        && outage.compareTo(siteTimeout.multipliedBy(missedRoundCount)) <= 0;
  }

  private boolean isGroupAvailable(Target.Replicas group, List<Fault> faults) {
    Workload workload = attendance.workload();
    int replicaCount =
        group.region().isPresent() ? workload.regionalReplicas() : workload.nationalReplicas();
    int minority = replicaCount / 2;
    for (int round = 1; round < workload.rounds(); round++) {
      // A payload is on a majority only, so a corrupt copy counts as a lost disk.
      int lostCount = 0;
      for (Fault fault : faults) {
        if (fault.round() == round
            && (fault.action().losesDisk() || fault.action() == Action.CORRUPT)) {
          lostCount++;
        }
      }
      if (lostCount > minority) {
        return false;
      }
    }
    // With a replica down for good, the fence readmits others only while a majority is left.
    int permanentCount = 0;
    int restartCount = 0;
    for (Fault fault : faults) {
      boolean hitsAll =
          fault.target() instanceof Target.Replicas replicas
              && replicas.selector() == Target.Selector.ALL;
      int nodeCount = hitsAll ? replicaCount : 1;
      if (fault.duration() == null && fault.action() != Action.CORRUPT) {
        permanentCount += nodeCount;
      } else if (fault.action() == Action.KILL || fault.action().losesDisk()) {
        restartCount += nodeCount;
      }
    }
    return permanentCount == 0 || permanentCount + restartCount <= minority;
  }
}
