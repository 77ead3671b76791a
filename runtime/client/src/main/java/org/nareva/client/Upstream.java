package org.nareva.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Offer;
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

  /** The child's side of a subscription. It is called on the subscribing thread. */
  interface Subscriber {
    /** Returns the report to send now. The next is taken within its {@code interval_millis}. */
    ChildReport takeReport() throws InterruptedException;

    /** Returns whether a report is due at once. Unpark the thread when this becomes true. */
    boolean hasNewReport();

    /** Receives each message of the leader, which may be an acknowledgement or a stale view. */
    void handleView(RoundView view) throws InterruptedException;
  }

  /**
   * Exchanges reports and views with each successive leader, and never returns normally. A view is
   * delivered only once the node has the roster that it names, or a higher one.
   */
  void subscribe(Subscriber subscriber) throws InterruptedException;

  /**
   * Returns the aggregators' record of the calling site's spend, and the key holders' answers to
   * {@code nonce} unless that is empty.
   */
  SpendRecord getSpend(ByteString nonce) throws InterruptedException;

  /**
   * Returns whether a majority of the group stored {@code size} random bytes within {@code
   * timeout}.
   */
  boolean uploadTrial(long size, Duration timeout) throws InterruptedException;

  /**
   * Sends {@code size} random bytes for the region to measure. Returns the size of the next probe,
   * which is {@code size} after a failure.
   */
  long uploadProbe(long size, Duration timeout) throws InterruptedException;

  /** Compares the replicas' links as during an overdue transfer, until the result is closed. */
  TransferMonitor.Watch watchLinks();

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

  /** As {@link #download}, for any file of a saved version, without the capacity of rounds. */
  void downloadAsReader(BlobRef blob, long offset, Sink sink)
      throws IOException, InterruptedException;

  @Override
  void close();
}
