package org.nareva.site;

import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CheckInReply;

/**
 * The part of a site's round that a restart forgets.
 *
 * @param model the downloaded model, which the update comes from
 */
public record RoundProgress(
    long round, @Nullable CheckInReply checkInReply, @Nullable BlobRef model, boolean hasUpdate) {
  public static RoundProgress start(long round) {
    return new RoundProgress(round, null, null, false);
  }

  public RoundProgress withCheckIn(CheckInReply reply) {
    return new RoundProgress(round, reply, model, hasUpdate);
  }

  public RoundProgress withModel(BlobRef downloadedModel) {
    return new RoundProgress(round, checkInReply, downloadedModel, hasUpdate);
  }

  public RoundProgress withUpdate() {
    return new RoundProgress(round, checkInReply, model, true);
  }
}
