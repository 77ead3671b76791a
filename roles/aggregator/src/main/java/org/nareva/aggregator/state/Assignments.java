package org.nareva.aggregator.state;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.RoundOrBuilder;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Assignment;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;

/** Queries on which group serves a region, and on a regional group's state for each region. */
public final class Assignments {
  /** Ends a regional round whose outcome another group decided. */
  static final Refusal MOVED_REFUSAL =
      RefusedException.createRefusal(Reason.ROUND_CLOSED, "the region moved to another group");

  private Assignments() {}

  /**
   * Returns whether a region left this group during {@code round}, even if it has since returned.
   */
  static boolean hasMovedAway(Round round) {
    return round.getIsReplaced() || round.getRefusal().equals(MOVED_REFUSAL);
  }

  /** Returns the id of the group that serves {@code regionId} under {@code assignment}. */
  public static String getAssigneeId(String regionId, Assignment assignment) {
    return assignment.getStandbyId().isEmpty() ? regionId : assignment.getStandbyId();
  }

  /** Returns the assignment of a region in a national round. An unknown region has never moved. */
  public static Assignment getAssignment(Round round, String regionId) {
    for (Child region : round.getChildrenList()) {
      if (region.getId().equals(regionId)) {
        return region.getAssignment();
      }
    }
    return Assignment.getDefaultInstance();
  }

  /** Returns the standby of each region of a national round that is not at its own group. */
  public static Map<String, String> getStandbyIds(Round round) {
    Map<String, String> standbyIds = new TreeMap<>();
    for (Child region : round.getChildrenList()) {
      if (!region.getAssignment().getStandbyId().isEmpty()) {
        standbyIds.put(region.getId(), region.getAssignment().getStandbyId());
      }
    }
    return standbyIds;
  }

  /** Returns the regions of a national round that {@code groupId} serves as a standby. */
  public static List<String> listAdoptedIds(Round round, String groupId) {
    return List.copyOf(Maps.filterValues(getStandbyIds(round), groupId::equals).keySet());
  }

  /** Returns a group's state for an adopted region, or for its own if that id is empty. */
  public static GroupState getRegionState(GroupState state, String adoptedRegionId) {
    return adoptedRegionId.isEmpty()
        ? state
        : state.getAdoptedRegionsOrDefault(adoptedRegionId, GroupTransitions.INITIAL_STATE);
  }

  /** Returns the adopted regions that a group serves, or for whose round it may hold payloads. */
  public static Set<String> getActiveIds(GroupState state) {
    return Maps.filterValues(
            state.getAdoptedRegionsMap(),
            region -> !region.getRound().getIsReplaced() || Rounds.isInProgress(region.getRound()))
        .keySet();
  }

  /** Returns a group's own round, and that of each region in {@link #getActiveIds}. */
  public static List<Round> listHostedRounds(GroupState state) {
    List<Round> rounds = new ArrayList<>(List.of(state.getRound()));
    getActiveIds(state).forEach(id -> rounds.add(getRegionState(state, id).getRound()));
    return rounds;
  }

  /**
   * Returns whether a group keeps the accepted payloads of {@code round}. A refusal for too few
   * sites is void if the region has moved meanwhile, and then the assignee may need those payloads.
   */
  public static boolean keepsPayloads(Round round) {
    return round.getPhase() != Phase.PHASE_ENDED
        || round.getRefusal().getReason() == Reason.REGION_TOO_SMALL;
  }

  /** Returns the sites that every list of a regional round must contain, and that it lacks. */
  public static Set<String> getMissingIds(Round round) {
    Set<String> missingIds = new HashSet<>(round.getAssignment().getRequiredSiteIdsList());
    if (!missingIds.isEmpty()) {
      Rounds.getAcceptedChildren(round).forEach(site -> missingIds.remove(site.getId()));
    }
    return missingIds;
  }

  static boolean isRequired(RoundOrBuilder round, String siteId) {
    return round.getAssignment().getRequiredSiteIdsList().contains(siteId);
  }

  /** Returns {@code regions} without the reports that were made under another assignment. */
  public static Liveness dropStaleReports(Round round, Liveness regions) {
    Map<String, ChildReport> reports = new HashMap<>(regions.reports());
    for (Child region : round.getChildrenList()) {
      if (regions.getReport(region.getId()).getAssignmentNumber()
          != region.getAssignment().getNumber()) {
        reports.remove(region.getId());
      }
    }
    return new Liveness(reports, regions.silentIds(), regions.absentIds());
  }

  /** Returns {@code assignment} without its sites, which only its assignee needs. */
  public static Assignment abbreviate(Assignment assignment) {
    return Assignment.newBuilder()
        .setNumber(assignment.getNumber())
        .setStandbyId(assignment.getStandbyId())
        .build();
  }
}
