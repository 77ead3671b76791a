package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.ChildAnswer;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.CopyCommand;
import org.nareva.aggregator.v1.GrantAssignment;
import org.nareva.aggregator.v1.Marker;
import org.nareva.aggregator.v1.Open;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundView;

/** Builds log commands. */
public final class Commands {
  /** The version of the commands and snapshots that this release writes. */
  public static final int FORMAT_VERSION = 6;

  /**
   * The oldest format that {@link GroupTransitions} applies. Earlier ones have their own replay.
   */
  public static final int OLDEST_FORMAT_VERSION = 5;

  public static final Marker MARKER = Marker.getDefaultInstance();

  private Commands() {}

  /** Returns whether release 0.5.0 wrote {@code command}, which must keep its effect of then. */
  public static boolean isFormat5(Command command) {
    return command.getFormatVersion() == 5;
  }

  public static Command.Builder forRound(long round) {
    return Command.newBuilder().setFormatVersion(FORMAT_VERSION).setRound(round);
  }

  public static Command.Builder forChild(long round, String childId) {
    return forRound(round).setChildId(childId);
  }

  public static Command createRefusal(long round, Reason reason, String detail) {
    return forRound(round).setRefuse(RefusedException.createRefusal(reason, detail)).build();
  }

  public static Command createSpec(long round, ByteString spec) {
    return forRound(round).setSetSpec(spec).build();
  }

  /** Returns {@code open} with the spec that {@code setSpec} would commit after it. */
  static Command attachSpec(Command open, Command setSpec) {
    return open.toBuilder()
        .setOpen(open.getOpen().toBuilder().setSpec(setSpec.getSetSpec()))
        .addAllCheckedInSiteCounts(setSpec.getCheckedInSiteCountsList())
        .build();
  }

  /** Returns a decline for each undecided child that reports that it has finished {@code round}. */
  static List<Command> createDeclines(Round round, Liveness liveness) {
    List<Command> declines = new ArrayList<>();
    for (Child child : round.getChildrenList()) {
      ChildReport report = liveness.getReport(child.getId());
      if (report.getFinishedRound() == round.getNumber()
          && Rounds.isUndecided(child)
          && !Assignments.isRequired(round, child.getId())
          && !Rounds.isAtLeast(round.getPhase(), Phase.PHASE_SEALED)) {
        // Only a group that was restored from a backup can lack an acceptance that has a receipt.
        Refusal refusal =
            report.hasRefusal()
                ? report.getRefusal()
                : RefusedException.createRefusal(
                    Reason.PAYLOAD_LOST, "the payload was deleted after its receipt");
        var answer =
            ChildAnswer.newBuilder()
                .setRefusal(refusal)
                .setExhaustedSiteCount(report.getCheckIn().getExhaustedSiteCount());
        declines.add(
            forChild(round.getNumber(), child.getId())
                .setAssignmentNumber(report.getAssignmentNumber())
                .setAnswer(answer)
                .build());
      }
    }
    return declines;
  }

  /** Makes the requester the grantee of the site, unless another process becomes it first. */
  public static Command createGrant(Child site, GrantRequest request) {
    return forChild(request.getRound(), site.getId())
        .setGrant(
            GrantAssignment.newBuilder().setRequest(request).setPreviousId(site.getGranteeId()))
        .build();
  }

  public static Command createSeal(long round) {
    return forRound(round).setSeal(MARKER).build();
  }

  public static Command createRecovery(RecoveryCommand.Builder command) {
    return forRound(0).setRecovery(command).build();
  }

  public static Command createCopy(CopyCommand.Builder command) {
    return forRound(0).setCopy(command).build();
  }

  /** Opens a national round for every region of {@code roster}. */
  static Command createNationalOpen(
      long round, Roster roster, BlobRef model, List<String> barredSites) {
    Open.Builder open = createOpen(roster.getVersion(), model, barredSites);
    for (String regionId : roster.getRegionIds()) {
      open.addChildren(createChild(regionId, roster.getSites(regionId).size()));
    }
    return forRound(round).setOpen(open).build();
  }

  /** Opens the round of {@code nationalView} for the sites of {@code regionId}. */
  static Command createRegionalOpen(RoundView nationalView, Roster roster, String regionId) {
    Open.Builder open =
        createOpen(
            nationalView.getRosterVersion(),
            nationalView.getModel(),
            nationalView.getBarredSitesList());
    open.putAllSuspendedSites(nationalView.getSuspendedSitesMap());
    open.setBaseVersion(nationalView.getBaseVersion());
    if (nationalView.hasTask()) {
      open.setTask(nationalView.getTask());
    }

    roster.getSites(regionId).forEach(site -> open.addChildren(createChild(site.id(), 1)));
    return forRound(nationalView.getRound()).setOpen(open).build();
  }

  private static Open.Builder createOpen(
      long rosterVersion, BlobRef model, List<String> barredSites) {
    return Open.newBuilder()
        .setRosterVersion(rosterVersion)
        .setModel(model)
        .addAllBarredSites(barredSites);
  }

  private static Child createChild(String id, int rosterSiteCount) {
    return Child.newBuilder().setId(id).setRosterSiteCount(rosterSiteCount).build();
  }
}
