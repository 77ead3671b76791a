package org.nareva.site;

import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CheckInReply;

/**
 * The part of a site's round that a restart forgets.
 *
 * @param mayTrain false if too many recent trainings ended without a recorded release
 * @param checksModelFirst whether the site refused its previous model. It then checks this one
 *     before it checks in, since a check-in raises the floor that the other sites must reach.
 * @param model the downloaded model, which the update comes from
 */
public record RoundProgress(
    long round,
    RecordsState records,
    boolean mayTrain,
    boolean checksModelFirst,
    @Nullable CheckInReply checkInReply,
    @Nullable BlobRef model) {
  public static RoundProgress start(long round) {
    return start(round, /* mayTrain= */ true, /* checksModelFirst= */ false);
  }

  static RoundProgress start(long round, boolean mayTrain, boolean checksModelFirst) {
    return new RoundProgress(round, RecordsState.CURRENT, mayTrain, checksModelFirst, null, null);
  }

  RoundProgress withRecords(RecordsState state) {
    return new RoundProgress(round, state, mayTrain, checksModelFirst, checkInReply, model);
  }

  public RoundProgress withCheckIn(CheckInReply reply) {
    return new RoundProgress(round, records, mayTrain, checksModelFirst, reply, model);
  }

  public RoundProgress withModel(BlobRef downloadedModel) {
    return new RoundProgress(
        round, records, mayTrain, checksModelFirst, checkInReply, downloadedModel);
  }
}
