package org.nareva.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CheckInReply;
import org.nareva.protocol.v1.CheckInRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.SpendRecord;

/**
 * The aggregator group above a site or a region. Blocking and thread-safe.
 *
 * <p>Each method retries until it succeeds, its thread is interrupted, or the group answers with a
 * final {@link org.nareva.protocol.RefusedException}. An interrupt cancels the call in flight.
 */
public interface Upstream extends AutoCloseable {
  /** Receives a download in order, on the calling thread. */
  @FunctionalInterface
  interface Sink {
    /** Consumes {@code data}, which is valid only during this call. */
    void accept(ByteBuffer data) throws IOException;
  }

  /**
   * Sends a heartbeat and returns the leader's view, as soon as it differs from ({@code
   * knownRound}, {@code knownPhase}) or after at most one second of waiting at the leader.
   */
  RoundView poll(long knownRound, Phase knownPhase) throws InterruptedException;

  /** Returns the phase with which to poll after {@code view}, whose spec may be withheld. */
  static Phase getKnownPhase(RoundView view) {
    return view.getPhase() == Phase.PHASE_COLLECTING && view.getSpec().isEmpty()
        ? Phase.PHASE_OPEN
        : view.getPhase();
  }

  /** Returns the aggregators' record of the calling site's spend. */
  SpendRecord getSpend() throws InterruptedException;

  /** Joins or declines a round. */
  CheckInReply checkIn(CheckInRequest request) throws InterruptedException;

  /**
   * Reserves {@code offer}, then uploads {@code payload} from the offset that the group has.
   *
   * @throws IOException if {@code payload} cannot be read, or its size differs from the offer's
   */
  Receipt deliver(Offer offer, Path payload) throws IOException, InterruptedException;

  /**
   * Passes each byte of {@code blob} from {@code offset} on to {@code sink} exactly once. The
   * caller checks the hash. The download uses the capacity that is reserved for rounds.
   *
   * @throws IOException if {@code sink} throws it
   */
  void download(BlobRef blob, long offset, Sink sink) throws IOException, InterruptedException;

  @Override
  void close();
}
