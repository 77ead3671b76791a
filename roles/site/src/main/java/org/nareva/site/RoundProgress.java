package org.nareva.site;

import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.site.records.RecordsState;

/**
 * The part of a site's round that a restart forgets.
 *
 * @param mayTrain false if too many recent trainings ended without a recorded release
 * @param checksModelFirst whether the site refused its previous model. It then checks this one
 *     before it checks in, since a check-in raises the floor that the other sites must reach.
 * @param model the downloaded model, which the update comes from
 * @param isDelivered whether the site has got a receipt since this progress started
 */
public record RoundProgress(
    long round,
    RecordsState records,
    Readiness readiness,
    boolean mayTrain,
    boolean checksModelFirst,
    @Nullable BlobRef model,
    boolean isDelivered) {
  public RoundProgress(
      long round,
      RecordsState records,
      Readiness readiness,
      boolean mayTrain,
      boolean checksModelFirst,
      @Nullable BlobRef model) {
    this(round, records, readiness, mayTrain, checksModelFirst, model, /* isDelivered= */ false);
  }

  public RoundProgress withDelivery() {
    return new RoundProgress(
        round, records, readiness, mayTrain, checksModelFirst, model, /* isDelivered= */ true);
  }

  public static RoundProgress start(long round) {
    return new RoundProgress(
        round,
        RecordsState.CURRENT,
        Readiness.READY,
        /* mayTrain= */ true,
        /* checksModelFirst= */ false,
        null);
  }

  RoundProgress withCondition(RecordsState state, Readiness newReadiness) {
    return new RoundProgress(
        round, state, newReadiness, mayTrain, checksModelFirst, model, isDelivered);
  }

  public RoundProgress withModel(BlobRef downloadedModel) {
    return new RoundProgress(
        round, records, readiness, mayTrain, checksModelFirst, downloadedModel, isDelivered);
  }
}
