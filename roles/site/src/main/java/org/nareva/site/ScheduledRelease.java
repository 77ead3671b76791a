package org.nareva.site;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.nareva.privacy.Release;
import org.nareva.privacy.SiteSum;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.ledger.TrainingOutcome;
import org.nareva.site.release.ReleaseBuilder;
import org.nareva.site.release.ReleaseSchedule;
import org.nareva.site.release.ReleaseSecrets;
import org.nareva.site.release.Workspace;
import org.nareva.site.storage.PlatformTask;
import org.nareva.site.training.TrainerSetupException;
import org.nareva.site.training.Training;
import org.nareva.tensors.FloatTensors;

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

  /** The part of a sum over patients that is added after the noise. */
  private int @Nullable [] quotients;

  ScheduledRelease(SiteContext site, SiteAction.Draw draw, ReleaseSchedule schedule) {
    this.site = site;
    this.draw = draw;
    this.schedule = schedule;
    this.round = draw.spec().getRound();
  }

  /** Writes the payload to the outbox, without syncing it, and returns its header. */
  Signed buildPayload(BlobRef modelFile) throws IOException, InterruptedException {
    long readyNanos = System.nanoTime();
    try (var workspace = site.workspaces().acquire(draw.spec().getCalibration().dimension())) {
      long coreWaitNanos = site.training().sharesCores() ? System.nanoTime() - readyNanos : 0;
      FloatTensors model = site.readModel(modelFile, workspace);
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
          new PendingGrant(site.upstream(), request.build(), getTimeUntil(schedule.getGrantTime()));
      try {
        site.listener().accept(trainModel(model, workspace));
        site.workspaces().awaitContention(getTimeUntil(schedule.buildStart()));
        // After any outcome, since a full disk may have caused a failure that must stay hidden.
        if (!site.storage().hasSpaceForVectors()) {
          throw new RefusedException(Reason.STORAGE_FAILURE, "the site's data directory is full");
        }
      } catch (InterruptedException | RefusedException failure) {
        // Also if the trainer has ended: the next round's check-in must not show whether it had.
        PlatformTask.run(workspace::replaceArrays);
        throw failure;
      }

      var builder = new ReleaseBuilder(site.config(), site.outbox());
      int[] release = workspace.getReleaseBuffer();
      Signed header =
          PlatformTask.call(
              () -> {
                ReleaseSecrets secrets =
                    workspace.getGenerator().deriveSecrets(draw.spec(), release, quotients);
                secrets.noise().addTo(release, draw.spec().getCalibration());
                if (quotients != null) {
                  SiteSum.addQuotients(release, quotients);
                }
                return builder.writePayload(release, secrets, draw.spec(), draw.totalSpent());
              });
      site.listener().accept(new SiteEvent.ReleaseDrawn(round, release));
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
      pending.renewIfExpired();
      pending.awaitAnswer(Duration.ofSeconds(1));
    }
  }

  @Override
  public void close() {
    if (grant != null) {
      grant.close();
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

  /** Leaves the rounded update, or the encoded failure, in the workspace's release buffer. */
  private SiteEvent trainModel(FloatTensors model, Workspace workspace)
      throws IOException, InterruptedException {
    if (draw.spec().getCalibration().query().hasPatientUnit()) {
      long trainingStartNanos = System.nanoTime();
      Training.PatientResult result;
      try {
        result =
            site.training()
                .computePatientSum(model, draw.spec(), workspace.getReleaseBuffer(), schedule);
      } catch (InterruptedException interrupt) {
        hasUnfinishedOverrun =
            System.nanoTime() - trainingStartNanos >= schedule.duration().toNanos();
        if (hasUnfinishedOverrun) {
          recordOverrun();
        }
        throw interrupt;
      }
      quotients = result.quotients();
      if (result.outcome() == TrainingOutcome.LATE) {
        recordOverrun();
      }
      return new SiteEvent.Trained(round);
    }
    try {
      site.training().computeRoundedUpdate(model, round, workspace.getReleaseBuffer(), schedule);
      return new SiteEvent.Trained(round);
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof TrainerSetupException setupFailure) {
        throw setupFailure;
      }
      PlatformTask.run(
          () -> {
            workspace.replaceArrays();
            Release.encodeFailure(workspace.getReleaseBuffer(), draw.spec().getCalibration());
          });
      var event =
          new SiteEvent.TrainingFailed(
              round, Objects.requireNonNullElse(failure.getCause(), failure));
      outcome = event.getOutcome();
      return event;
    }
  }

  private void recordOverrun() {
    outcome = TrainingOutcome.LATE;
    site.listener().accept(new SiteEvent.TrainedLate(round));
  }

  private Duration getTimeUntil(Duration offset) {
    return offset.minusNanos(System.nanoTime() - startNanos);
  }
}
