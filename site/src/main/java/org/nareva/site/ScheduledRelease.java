package org.nareva.site;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.nareva.model.FloatTensors;
import org.nareva.privacy.Release;
import org.nareva.protocol.v1.Signed;

/**
 * Trains and builds one release on a {@link ReleaseSchedule}.
 *
 * <p>The schedule starts before any record is read. Building starts at a fixed offset, whenever and
 * however training ended, so a machine that builds too slowly sends late by a time that does not
 * include the trainer's. The wait for the schedule's end hides what varies in building itself.
 */
final class ScheduledRelease {
  private final SiteContext site;
  private final SiteAction.Draw draw;
  private final ReleaseSchedule schedule;
  private final long round;
  private long startNanos = System.nanoTime();
  private TrainingOutcome outcome = TrainingOutcome.SUCCEEDED;

  ScheduledRelease(SiteContext site, SiteAction.Draw draw, ReleaseSchedule schedule) {
    this.site = site;
    this.draw = draw;
    this.schedule = schedule;
    this.round = draw.spec().getRound();
  }

  /** Writes the payload to the outbox, without syncing it, and returns its header. */
  Signed buildPayload() throws IOException, InterruptedException {
    try (var workspace = Workspace.acquire(draw.spec().getCalibration().dimension())) {
      FloatTensors model = site.readModel(draw.model(), workspace);
      site.unpaidTrainingLimit().recordTraining();
      startNanos = System.nanoTime();
      try {
        site.listener().accept(trainModel(model, workspace));
        workspace.holdIdle(getTimeUntil(schedule.buildStart()));
      } catch (InterruptedException interrupt) {
        // Also if the trainer has ended: the next round's check-in must not show whether it had.
        PlatformTask.run(workspace::replaceArrays);
        throw interrupt;
      }

      var builder = new ReleaseBuilder(site.config(), site.outbox());
      int[] release = workspace.getReleaseBuffer();
      PlatformTask.run(() -> builder.addNoise(release, draw.spec()));
      Signed header =
          PlatformTask.call(() -> builder.writePayload(release, draw.spec(), draw.totalSpent()));
      site.listener().accept(new SiteEvent.ReleaseDrawn(round, release));
      return header;
    }
  }

  TrainingOutcome getOutcome() {
    return outcome;
  }

  /** Returns once the site may send the release or a decline. */
  void awaitEnd() throws InterruptedException {
    Thread.sleep(getTimeUntil(schedule.duration()));
  }

  /** Leaves the rounded update, or the encoded failure, in the workspace's release buffer. */
  private SiteEvent trainModel(FloatTensors model, Workspace workspace)
      throws IOException, InterruptedException {
    try {
      site.training()
          .computeRoundedUpdate(
              model, round, workspace.getReleaseBuffer(), schedule.trainingCutoff());
      return new SiteEvent.Trained(round);
    } catch (ExecutionException failure) {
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

  private Duration getTimeUntil(Duration offset) {
    return offset.minusNanos(System.nanoTime() - startNanos);
  }
}
