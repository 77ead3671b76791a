package org.nareva.client;

import io.grpc.StatusException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.client.ReplicaCall.Target;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.Combination;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Reservation;
import org.nareva.storage.BlobId;
import org.nareva.transport.Refusals;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The attempts at delivering one payload: each reserves the offer, and uploads what is missing. */
final class Delivery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Delivery.class);
  private static final Duration RESERVE_TIMEOUT = Duration.ofSeconds(20);

  /** A leader needs about half of this size to measure the upload's rate. */
  private static final long MIN_COPIED_SIZE = 2 << 20;

  private final Offer offer;
  private final Path payload;
  private final Runnable progressListener;
  private boolean needsCopies;

  /** With {@code copiesToFollowers}, the first attempt also sends the payload to every follower. */
  Delivery(Offer offer, Path payload, boolean copiesToFollowers, Runnable progressListener) {
    this.offer = offer;
    this.payload = payload;
    this.progressListener = progressListener;
    needsCopies = copiesToFollowers;
  }

  /** Returns empty if the national tier has queued the offer. */
  Optional<Receipt> sendTo(Target leader)
      throws IOException, StatusException, InterruptedException {
    Reservation reservation;
    do {
      reservation =
          ReplicaCall.callUnary(leader, AggregatorGrpc.getReserveMethod(), offer, RESERVE_TIMEOUT);
      // A region answers so only after the site's call has waited for an upload slot.
    } while (reservation.getIsQueued() && !offer.hasSignature());
    if (reservation.getIsQueued()) {
      return Optional.empty();
    }
    // Until the list is committed, a standby may sum another one, so no byte may leave earlier.
    if (needsCopies && !reservation.hasReceipt()) {
      needsCopies = false;
      startCopies(leader, null);
    }
    return Optional.of(
        verifyReceipt(
            reservation.hasReceipt()
                ? reservation.getReceipt()
                : uploadPayload(leader, reservation.getOffset())));
  }

  /** Uploads the file as a {@code combination} that contains the reserved offer. */
  Receipt sendCombination(Target leader, Combination combination)
      throws IOException, InterruptedException {
    startCopies(leader, combination);
    try {
      return verifyReceipt(
          Transfers.uploadPayload(
              leader,
              AggregatorGrpc.getUploadMethod(),
              offer,
              combination,
              payload,
              0,
              progressListener));
    } catch (StatusException failure) {
      // A new leader does not know the combination, so a retry would race with its other regions.
      throw new UnavailableException(String.valueOf(failure.getMessage()), failure);
    }
  }

  private void startCopies(Target leader, @Nullable Combination combination) {
    leader.tracker().getReplicas().stream()
        .filter(replica -> !replica.id().equals(leader.replica().id()))
        .forEach(
            follower ->
                Thread.startVirtualThread(() -> sendCopy(leader, follower, combination, 0)));
  }

  private Receipt verifyReceipt(Receipt receipt) {
    if (receipt.getRound() != offer.getRound()
        || !receipt.getPayload().equals(offer.getPayload())) {
      throw new RefusedException(
          Reason.MALFORMED, "the receipt does not match the offer of round " + offer.getRound());
    }
    return receipt;
  }

  /** A failure is harmless: the leader pushes the payload to a follower that it needs. */
  private void sendCopy(
      Target leader, Replica follower, @Nullable Combination combination, long offset) {
    Duration timeout = leader.stallTimeout();
    var target = new Target(leader.tracker(), follower, leader.term(), timeout, timeout);
    try {
      var _ =
          Transfers.uploadPayload(
              target,
              AggregatorGrpc.getUploadCopyMethod(),
              offer,
              combination,
              payload,
              offset,
              () -> {});
    } catch (IOException | StatusException | InterruptedException | RuntimeException e) {
      LOGGER.debug("the copy to {} failed: {}", follower.id(), e.getMessage());
    }
  }

  /** Returns null if the leader would request no copy, or if its followers have their own. */
  private @Nullable CopyWatch watchCopyRequests(Target leader, long offset) {
    if (offer.hasSignature()
        || leader.replica().relay() != null
        || offer.getPayload().getSize() - offset < MIN_COPIED_SIZE) {
      return null;
    }
    return new CopyWatch(
        leader.replica(),
        offer.getPayload(),
        request ->
            leader.tracker().getReplicas().stream()
                .filter(replica -> replica.id().equals(request.getReplicaId()))
                .forEach(follower -> sendCopy(leader, follower, null, request.getOffset())));
  }

  private Receipt uploadPayload(Target leader, long offset)
      throws IOException, StatusException, InterruptedException {
    try (var _ = watchCopyRequests(leader, offset)) {
      return Transfers.uploadPayload(
          leader, AggregatorGrpc.getUploadMethod(), offer, null, payload, offset, progressListener);
    } catch (StatusException failure) {
      LOGGER.info(
          "the upload of round {} to {} ended without a receipt: {}",
          offer.getRound(),
          leader.replica().id(),
          failure.getMessage());
      // A group answers a first hash mismatch with WRONG_OFFSET, and a second with HASH_MISMATCH.
      Reason reason = Refusals.find(failure).map(RefusedException::getReason).orElse(null);
      if ((reason == Reason.WRONG_OFFSET || reason == Reason.HASH_MISMATCH)
          && !BlobId.compute(payload).equals(Blobs.toId(offer.getPayload()))) {
        throw new IOException(payload + " does not have the offered hash", failure);
      }
      throw failure;
    }
  }
}
