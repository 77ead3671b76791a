package org.nareva.site;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.ledger.TrainingOutcome;
import org.nareva.site.release.Clipping;
import org.nareva.site.release.ReleaseBuilder;
import org.nareva.site.release.ReleaseSchedule;
import org.nareva.site.release.RoundedUpdate;
import org.nareva.site.release.Workspace;
import org.nareva.site.storage.PlatformTask;
import org.nareva.site.training.TrainerSetupException;
import org.nareva.site.training.Training;
import org.nareva.site.training.TrainingInput;

/**
 * Trains and builds one release on a {@link ReleaseSchedule}.
 *
 * <p>The schedule starts before any record is read. Building starts at a fixed offset, whenever and
 * however training ended, so a machine that builds too slowly sends late by a time that does not
 * include the trainer's. The wait for the schedule's end hides what varies in building itself. That
 * does not hold for a site that had to wait for a shared core.
 */
final class ScheduledRelease implements AutoCloseable {
  private final SiteContext site;
  private final SiteAction.Draw draw;
  private final ReleaseSchedule schedule;
  private final long round;
  private boolean started;
  private boolean hasUnfinishedOverrun;
  private long startNanos;
  private @Nullable PendingGrant grant;
  private TrainingOutcome outcome = TrainingOutcome.SUCCEEDED;

  private @Nullable TrainingInput input;

  ScheduledRelease(SiteContext site, SiteAction.Draw draw, ReleaseSchedule schedule) {
    this.site = site;
    this.draw = draw;
    this.schedule = schedule;
    this.round = draw.spec().getRound();
  }

  /** Writes the payload to the outbox, without syncing it, and returns its header. */
  Signed buildPayload(BlobRef modelFile) throws IOException, InterruptedException {
    long readyNanos = System.nanoTime();
    try (var workspace = site.workspaces().acquire()) {
      long coreWaitNanos = site.training().sharesCores() ? System.nanoTime() - readyNanos : 0;
      TrainingInput model = site.openModel(modelFile, workspace);
      input = model;
      requireTimeForRelease();
      site.unpaidTrainingLimit().recordTraining();
      site.storageMonitor().suspendProbes(schedule.duration());
      started = true;
      startNanos = System.nanoTime() - coreWaitNanos;
      var request =
          GrantRequest.newBuilder()
              .setRound(round)
              .setProcessId(site.standby().processId)
              .setTotalSpent(draw.totalSpent());
      grant =
          new PendingGrant(
              site.subscription(),
              site.upstream(),
              request.build(),
              getTimeUntil(schedule.getGrantTime()),
              getTimeUntil(schedule.duration()));
      RoundedUpdate update;
      try {
        update = trainModel(model, workspace);
        site.workspaces().awaitContention(getTimeUntil(schedule.buildStart()));
        // After any outcome, since a full disk may have caused a failure that must stay hidden.
        if (!site.storage().hasSpaceForVectors()) {
          throw new RefusedException(Reason.STORAGE_FAILURE, "the site's data directory is full");
        }
      } catch (InterruptedException | RefusedException failure) {
        // Also if the trainer has ended: the next round's check-in must not show whether it had.
        workspace.discardBuffer();
        throw failure;
      }

      var builder = new ReleaseBuilder(site.config(), site.outbox());
      ReleaseBuilder.Listener listener =
          (start, values, count) ->
              site.listener().accept(new SiteEvent.ValuesMasked(round, start, values, count));
      Signed header =
          PlatformTask.call(
              () ->
                  builder.writePayload(
                      update,
                      draw.spec(),
                      draw.totalSpent(),
                      draw.taskSpent(),
                      draw.otherTasks(),
                      listener));
      site.listener().accept(new SiteEvent.ReleaseDrawn(round));
      PlatformTask.run(() -> builder.verifyPayload(header, draw.spec()));
      return header;
    }
  }

  TrainingOutcome getOutcome() {
    return outcome;
  }

  /** Returns whether a sum over patients was interrupted after the end of the duration. */
  boolean hasUnfinishedOverrun() {
    return hasUnfinishedOverrun;
  }

  /** Returns whether the site may pay now. */
  boolean hasGrant() {
    return grant != null && grant.isValid();
  }

  /**
   * Returns once the site may pay, and at least once a second. Before the end of the schedule it
   * sends nothing, which would reveal when the payload was complete.
   */
  void awaitGrant() throws InterruptedException {
    PendingGrant pending = Objects.requireNonNull(grant);
    pending.awaitAnswer(getTimeUntil(schedule.duration()));
    if (!pending.isValid()) {
      awaitEnd();
      site.subscription().updateReport(report -> report.setBuiltRound(round));
      pending.awaitRenewal(Duration.ofSeconds(1));
    }
  }

  @Override
  public void close() {
    if (grant != null) {
      grant.close();
    }
    if (input != null) {
      // Freeing a large file takes time, which must not delay the release.
      PlatformTask.EXECUTOR.execute(input::close);
    }
  }

  /** Returns once the site may send the release or a decline. */
  void awaitEnd() throws InterruptedException {
    if (started) {
      Thread.sleep(getTimeUntil(schedule.duration()));
    }
  }

  /** The duration is never shortened, which would make a healthy trainer pay for an overrun. */
  private void requireTimeForRelease() {
    Duration roundAge =
        Duration.ofNanos(System.nanoTime() - site.subscription().getOpenedAtNanos());
    Duration deadline = site.config().getRoster().getSettings().schedule().deadline();
    if (!schedule.fitsRound(roundAge, deadline)) {
      throw new RefusedException(
          Reason.DEADLINE_MISSED,
          "the training duration of %d ms and the upload no longer fit the round's deadline of %d ms"
              .formatted(schedule.duration().toMillis(), deadline.toMillis()));
    }
  }

  /** Returns the rounded update, or the encoded failure. */
  private RoundedUpdate trainModel(TrainingInput model, Workspace workspace)
      throws IOException, InterruptedException {
    RoundedUpdate update;
    try {
      update =
          draw.spec().getCalibration().query().hasPatientUnit()
              ? computePatientSum(model)
              : site.training().computeRoundedUpdate(model, round, schedule);
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof TrainerSetupException setupFailure) {
        throw setupFailure;
      }
      workspace.discardBuffer();
      var event =
          new SiteEvent.TrainingFailed(
              round, Objects.requireNonNullElse(failure.getCause(), failure));
      outcome = event.getOutcome();
      site.listener().accept(event);
      return PlatformTask.call(
          () -> Clipping.encodeFailure(model.reopenValues(), draw.spec().getCalibration()));
    }
    site.listener().accept(new SiteEvent.Trained(round));
    return update;
  }

  private RoundedUpdate computePatientSum(TrainingInput model)
      throws IOException, InterruptedException {
    long trainingStartNanos = System.nanoTime();
    Training.PatientResult result;
    try {
      result = site.training().computePatientSum(model, draw.spec(), schedule);
    } catch (InterruptedException interrupt) {
      hasUnfinishedOverrun =
          System.nanoTime() - trainingStartNanos >= schedule.duration().toNanos();
      if (hasUnfinishedOverrun) {
        recordOverrun();
      }
      throw interrupt;
    }
    if (result.outcome() == TrainingOutcome.LATE) {
      recordOverrun();
    }
    return result.sum();
  }

  private void recordOverrun() {
    outcome = TrainingOutcome.LATE;
    site.listener().accept(new SiteEvent.TrainedLate(round));
  }

  private Duration getTimeUntil(Duration offset) {
    return offset.minusNanos(System.nanoTime() - startNanos);
  }
}
