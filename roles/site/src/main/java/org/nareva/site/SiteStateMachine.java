package org.nareva.site;

import com.google.protobuf.ByteString;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.SitePolicy;
import org.nareva.config.Task;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.documents.VersionSignatures;
import org.nareva.documents.Versions;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Version;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerOwner;
import org.nareva.site.ledger.LedgerState;
import org.nareva.site.ledger.SpendDoubt;
import org.nareva.site.records.RecordsState;

/**
 * A site's decisions, as a pure function of its ledger, its region's view and its progress.
 *
 * <p>The view is untrusted. Whatever it says, {@link SiteAction.Draw} is returned only for an open
 * round above every round in the ledger, after the region's highest header is adopted, for a valid
 * spec within the site's own policy and cap. {@link SiteAction.Deliver} is returned only for a
 * ledger entry, so nothing is sent before its spend is durable.
 */
public final class SiteStateMachine {

  /** Space for a safetensors header, beyond 4 bytes for each value. */
  private static final long MAX_MODEL_OVERHEAD = 16L << 20;

  static final Refusal POLICY_OUTDATED_REFUSAL =
      RefusedException.createRefusal(
          Reason.POLICY_VIOLATION, "policy.toml has become stricter or invalid; restart the site");

  static final Refusal TASK_REFUSAL =
      RefusedException.createRefusal(
          Reason.TASK_NOT_JOINED, "the site's policy does not join this task");

  static final Refusal TRIAL_PENDING_REFUSAL =
      RefusedException.createRefusal(
          Reason.TRIAL_UPLOAD_PENDING,
          "the last 2 paid releases got no receipt, and no trial upload has passed since");

  /** The refusals that a regional group decides by itself. */
  private static final Set<Reason> VOIDABLE_REASONS =
      EnumSet.of(Reason.REGION_TOO_SMALL, Reason.PAYLOAD_LOST);

  private final String siteId;
  private final Roster roster;
  private final int minSites;
  private final Budget budget;
  private final long cap;
  private final boolean acceptsUnit;

  /** The most that this site would pay for a valid spec. */
  private final long maxCost;

  public SiteStateMachine(String siteId, Roster roster, SitePolicy policy) {
    this.siteId = siteId;
    this.roster = roster;
    this.minSites = policy.minSites();
    this.acceptsUnit = policy.acceptsUnit(roster.getSettings().unit());
    this.budget = policy.budget();
    this.cap = policy.budget().getCap();
    this.maxCost =
        Math.min(policy.budget().getAllowance(), roster.getSettings().budget().getAllowance());
  }

  public long getCap() {
    return cap;
  }

  /**
   * Returns the last round whose payload no group can need any more. A region's own seal or refusal
   * is void if the national tier moves the region.
   */
  public static long getLastSettledRound(RoundView view) {
    boolean mayBeVoid =
        view.getPhase() != Phase.PHASE_ENDED
            || VOIDABLE_REASONS.contains(view.getRefusal().getReason());
    return view.getRound() - (mayBeVoid ? 1 : 0);
  }

  /**
   * Returns whether {@code view} shows that {@code round} accepts no release, unless its region
   * moves.
   */
  public static boolean isClosed(long round, RoundView view) {
    return view.getRound() > round
        || (view.getRound() == round
            && (view.getPhaseValue() > Phase.PHASE_COLLECTING_VALUE || view.hasRefusal()));
  }

  /** {@code passedRound} is the round of the last release that a passed trial upload followed. */
  public static boolean needsTrialUpload(LedgerState ledger, long passedRound) {
    return ledger.undeliveredCount() >= Schedule.MAX_WASTED_RELEASES
        && ledger.getLastRound() > passedRound;
  }

  /** Returns whether the site would draw a release for a valid spec of the progress's round. */
  public boolean isWilling(LedgerState ledger, RoundProgress progress) {
    try {
      checkEligibility(ledger, progress);
      return !progress.checksModelFirst();
    } catch (RefusedException _) {
      return false;
    }
  }

  /**
   * Returns {@link #isWilling} and the site's condition on the floor, which depends on the others.
   */
  public CheckIn createCheckIn(LedgerState ledger, RoundProgress progress) {
    if (!isWilling(ledger, progress)) {
      return CheckIn.getDefaultInstance();
    }
    CheckIn.Builder checkIn = CheckIn.newBuilder().setSiteCount(1).setTaskId(roster.getTaskId());
    if (minSites > roster.getSettings().minSites()) {
      checkIn.putSiteCountsByMinFloor(minSites, 1);
    }
    return checkIn.build();
  }

  /**
   * Returns whether {@code view} has a release with this site's signature that the reconciled
   * {@code ledger} lacks, from a round that opened after this process saw {@code firstRound}.
   */
  boolean showsOtherProcess(LedgerState ledger, RoundView view, long firstRound) {
    Signed header = view.getHighestHeader();
    long round = SiteHeader.parse(header).getRound();
    LedgerEntry lastEntry = ledger.lastEntry();
    return round > firstRound
        && round >= ledger.getLastRound()
        && (lastEntry == null || !lastEntry.signedHeader().equals(header))
        && SiteHeader.parse(header).getSiteId().equals(siteId)
        && LedgerOwner.canAdoptHeader(ledger, header, roster);
  }

  /** Returns the next step. {@code view} is the latest, of the progress's round or a later one. */
  public SiteAction decideAction(LedgerState ledger, RoundView view, RoundProgress progress) {
    if (view.getRound() != progress.round() || isClosed(progress.round(), view)) {
      return new SiteAction.Finish();
    }
    LedgerEntry lastEntry = ledger.lastEntry();
    if (lastEntry != null
        && lastEntry.origin() != LedgerEntry.Origin.ASSUMED
        && ledger.getLastRound() == progress.round()) {
      boolean isResendDue = view.getNeedsPayload() && !progress.isDelivered();
      return lastEntry.receipt() == null || isResendDue
          ? new SiteAction.Deliver(lastEntry)
          : new SiteAction.Finish();
    }
    try {
      return decideNewRelease(ledger, view, progress);
    } catch (RefusedException refusal) {
      return new SiteAction.Decline(refusal.getRefusal());
    }
  }

  private SiteAction decideNewRelease(LedgerState ledger, RoundView view, RoundProgress progress) {
    if (view.hasChildRefusal()) {
      throw new RefusedException(view.getChildRefusal());
    }
    checkEligibility(ledger, progress);
    if (progress.checksModelFirst() && progress.model() == null) {
      return decideDownload(view);
    }

    // A header that the ledger covers is not verified: its key may have left the roster.
    if (view.hasHighestHeader() && ledger.isBehind(SiteHeader.parse(view.getHighestHeader()))) {
      verifyOwnHeader(ledger, view.getHighestHeader());
      return new SiteAction.Adopt(view.getHighestHeader());
    }
    BlobRef model = progress.model();
    if (model == null) {
      return decideDownload(view);
    }
    if (view.getSpec().isEmpty()) {
      return new SiteAction.AwaitSpec();
    }
    RoundSpec spec = verifySpec(view.getSpec(), progress.round(), model);
    return new SiteAction.Draw(
        spec,
        model,
        ledger.totalSpent() + spec.getCost(),
        getTaskSpent(ledger) + spec.getCost(),
        ledger.taskSpends().getOtherTasks(roster));
  }

  private long getTaskSpent(LedgerState ledger) {
    return Math.min(ledger.totalSpent(), ledger.taskSpends().computeSpend(roster));
  }

  /**
   * The roster's cap does not bind a site, but a share of it does, since other tasks count on the
   * rest.
   */
  private void checkTaskShare(LedgerState ledger) {
    Budget planned = roster.getSettings().budget();
    boolean hasShare = roster.findTask().isPresent() || planned.share() < 1;
    long taskCap = Math.min(budget.getTaskCap(), hasShare ? planned.getTaskCap() : cap);
    if (maxCost > taskCap - getTaskSpent(ledger)) {
      throw new RefusedException(
          Reason.BUDGET_EXHAUSTED,
          "another round would pass the share of task " + Task.formatName(roster.getTaskId()));
    }
  }

  private SiteAction decideDownload(RoundView view) {
    checkModel(view.getModel());
    Version base = VersionSignatures.verify(view.getBaseVersion(), roster);
    if (!Versions.getTrainingModel(base).equals(view.getModel())
        || !base.getTask().getId().equals(roster.getTaskId())) {
      throw new RefusedException(
          Reason.INVALID_MODEL, "the model is not that of the signed version " + base.getNumber());
    }
    return new SiteAction.Download(view.getModel(), base);
  }

  private void checkEligibility(LedgerState ledger, RoundProgress progress) {
    SpendDoubt doubt = ledger.getOpenDoubt();
    if (doubt != null) {
      throw new RefusedException(
          Reason.SPEND_IN_DOUBT,
          "the spend in %s is in doubt; the site's operator must run 'nareva ledger'"
              .formatted(doubt.describeRounds()));
    }
    if (progress.round() <= ledger.getCoveredRound()) {
      throw new RefusedException(
          Reason.POLICY_VIOLATION,
          "round %d is not above the recorded round %d"
              .formatted(progress.round(), ledger.getCoveredRound()));
    }
    if (progress.readiness() == Readiness.TASK_NOT_JOINED) {
      throw new RefusedException(TASK_REFUSAL);
    }
    if (progress.readiness() == Readiness.TASK_UNAVAILABLE) {
      throw new RefusedException(
          Reason.RECORDS_UNAVAILABLE, "the site has no valid records or trainer for this task");
    }
    if (!acceptsUnit) {
      throw new RefusedException(
          Reason.POLICY_VIOLATION, "the site's policy does not accept the patient unit");
    }
    // The cost is unknown before the spec. A site that joins must be able to pay any valid one.
    if (maxCost > cap - ledger.totalSpent()) {
      throw new RefusedException(
          Reason.BUDGET_EXHAUSTED,
          String.format(
              Locale.ROOT,
              "epsilon %.3f is spent, and another round would pass the cap of %s",
              Math.ceil(
                      1000 * Accountant.computeEpsilonForUnits(ledger.totalSpent(), budget.delta()))
                  / 1000,
              budget.epsilon()));
    }
    checkTaskShare(ledger);
    long rosterAllowance = roster.getSettings().budget().getAllowance();
    if (rosterAllowance > maxCost) {
      throw new RefusedException(
          Reason.POLICY_VIOLATION,
          "at this cost the site's budget would last %d rounds; its allowance requires %d"
              .formatted(cap / rosterAllowance, cap / maxCost));
    }
    if (progress.records() == RecordsState.UNAVAILABLE) {
      throw new RefusedException(Reason.RECORDS_UNAVAILABLE, "the site has no valid records");
    }
    switch (progress.readiness()) {
      case READY, TASK_NOT_JOINED, TASK_UNAVAILABLE -> {}
      case TRAINER_FAILED ->
          throw new RefusedException(
              Reason.REASON_UNSPECIFIED,
              "the site's trainer has not passed a trial since it failed");
      case TRIAL_UPLOAD_PENDING -> throw new RefusedException(TRIAL_PENDING_REFUSAL);
      case STORAGE_UNAVAILABLE ->
          throw new RefusedException(
              Reason.STORAGE_FAILURE, "the site's data directory is full or not writable");
      case POLICY_OUTDATED -> throw new RefusedException(POLICY_OUTDATED_REFUSAL);
      case DURATION_TOO_LONG ->
          throw new RefusedException(
              Reason.DEADLINE_MISSED,
              "the site's training duration does not fit the roster's deadline; restart the site");
    }
    if (!progress.mayTrain()) {
      throw new RefusedException(
          Reason.POLICY_VIOLATION, "too many recent rounds closed while the site was training");
    }
  }

  private void verifyOwnHeader(LedgerState ledger, Signed signedHeader) {
    LedgerOwner.verifyForAdoption(ledger, signedHeader, roster);
    Header header = SiteHeader.parse(signedHeader);
    if (!header.getSiteId().equals(siteId)) {
      throw new RefusedException(
          Reason.INVALID_HEADER,
          "the highest header is from %s, not from %s".formatted(header.getSiteId(), siteId));
    }
  }

  private void checkModel(BlobRef model) {
    long maxSize = (long) Float.BYTES * roster.countModelValues() + MAX_MODEL_OVERHEAD;
    if (model.getHash().size() != Hashes.LENGTH
        || model.getSize() <= 0
        || model.getSize() > maxSize) {
      throw new RefusedException(
          Reason.INVALID_MODEL,
          "the model needs a SHA-256 hash and a size in [1, %d], but its size is %d"
              .formatted(maxSize, model.getSize()));
    }
  }

  private RoundSpec verifySpec(ByteString bytes, long round, BlobRef model) {
    RoundSpec spec = RoundSpec.verify(bytes, roster);
    if (!spec.getRoster().findTask().equals(roster.findTask())) {
      throw new RefusedException(
          Reason.INVALID_SPEC, "the spec is for another task than the round");
    }
    if (spec.getRound() != round) {
      throw new RefusedException(
          Reason.INVALID_SPEC,
          "the spec is for round %d, expected %d".formatted(spec.getRound(), round));
    }
    if (!spec.getMessage().getModelHash().equals(model.getHash())) {
      throw new RefusedException(
          Reason.INVALID_SPEC, "the spec's model_hash is not that of the downloaded model");
    }
    int mechanism =
        spec.getCalibration().query().hasPatientUnit()
            ? RoundSpec.PATIENT_MECHANISM
            : RoundSpec.HOSPITAL_MECHANISM;
    if (spec.getMessage().getMechanism() != mechanism) {
      throw new RefusedException(
          Reason.INVALID_SPEC,
          "the spec has mechanism %d, expected %d"
              .formatted(spec.getMessage().getMechanism(), mechanism));
    }
    Calibration calibration = spec.getCalibration();
    if (calibration.floor() < minSites) {
      throw new RefusedException(
          Reason.POLICY_VIOLATION,
          "floor %d is below the site's min_sites %d".formatted(calibration.floor(), minSites));
    }

    return spec;
  }
}
