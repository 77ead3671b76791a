package org.nareva.bench.node;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import org.nareva.bench.control.NodeEvent.Kind;
import org.nareva.bench.workload.Dropout;
import org.nareva.client.RoundSubscription;
import org.nareva.client.TransferMonitor;
import org.nareva.client.Upstream;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.site.SiteStateMachine;

/** Makes one site drop out of the rounds, and at the phases, that the workload selects. */
final class DropoutUpstream implements Upstream {
  private final Upstream delegate;
  private final SiteSilencer silencer;
  private final LongFunction<Optional<Dropout.Phase>> dropoutByRound;
  private final long lastRound;
  private final ObjLongConsumer<Kind> reporter;

  /** While open, views are withheld, or the site would cancel its late upload. */
  private volatile CountDownLatch lateUpload = new CountDownLatch(0);

  private volatile long lateRound;
  private volatile RoundView latestView = RoundView.getDefaultInstance();
  private volatile boolean isOfflineForNextSpec;
  private boolean withholdsCheckIn;

  DropoutUpstream(
      Upstream delegate,
      SiteSilencer silencer,
      LongFunction<Optional<Dropout.Phase>> dropoutByRound,
      long lastRound,
      ObjLongConsumer<Kind> reporter) {
    this.delegate = delegate;
    this.silencer = silencer;
    this.dropoutByRound = dropoutByRound;
    this.lastRound = lastRound;
    this.reporter = reporter;
    isOfflineForNextSpec = isOfflineForSpecAfter(latestView);
  }

  @Override
  public void subscribe(Subscriber site) throws InterruptedException {
    delegate.subscribe(
        new Subscriber() {
          @Override
          public ChildReport takeReport() throws InterruptedException {
            silencer.awaitSilenceEnd();
            withholdsCheckIn = isOfflineForNextSpec;
            ChildReport report = site.takeReport();
            return withholdsCheckIn
                ? report.toBuilder().setCheckIn(CheckIn.getDefaultInstance()).build()
                : report;
          }

          @Override
          public boolean hasNewReport() {
            return site.hasNewReport() || withholdsCheckIn != isOfflineForNextSpec;
          }

          @Override
          public void handleView(RoundView view) throws InterruptedException {
            recordView(view);
            if (isOffline(view.getRound())) {
              silencer.silenceRound(view.getRound());
            }
            silencer.awaitSilenceEnd();
            if (allowsLateUpload(view)) {
              lateUpload.await();
            }
            boolean isMissed =
                silencer.hasDroppedOut(view.getRound())
                    && !SiteStateMachine.isClosed(view.getRound(), view);
            if (!isMissed && lateUpload.getCount() == 0) {
              site.handleView(view);
            }
          }
        });
  }

  @Override
  public SpendRecord getSpend(ByteString nonce) throws InterruptedException {
    return delegate.getSpend(nonce);
  }

  @Override
  public boolean uploadTrial(long size, Duration timeout) throws InterruptedException {
    return delegate.uploadTrial(size, timeout);
  }

  @Override
  public long uploadProbe(long size, Duration timeout) throws InterruptedException {
    return delegate.uploadProbe(size, timeout);
  }

  @Override
  public TransferMonitor.Watch watchLinks() {
    return delegate.watchLinks();
  }

  @Override
  public Receipt deliver(Offer offer, Path payload) throws IOException, InterruptedException {
    Optional<Dropout.Phase> phase = dropoutByRound.apply(offer.getRound());
    if (phase.isEmpty()) {
      return delegate.deliver(offer, payload);
    }
    return switch (phase.get()) {
      case OFFLINE, AFTER_MASKING -> {
        dropOut(offer.getRound());
        throw SiteSilencer.createDropoutRefusal(offer.getRound());
      }
      case MID_UPLOAD -> {
        silencer.silenceAtHalf(offer);
        yield delegate.deliver(offer, payload);
      }
      case AFTER_UPLOAD -> {
        Receipt receipt = delegate.deliver(offer, payload);
        silencer.silenceRound(offer.getRound());
        yield receipt;
      }
      case LATE -> deliverLate(offer, payload);
    };
  }

  @Override
  public void download(BlobRef blob, long offset, Sink sink)
      throws IOException, InterruptedException {
    delegate.download(blob, offset, sink);
  }

  @Override
  public void downloadAsReader(BlobRef blob, long offset, Sink sink)
      throws IOException, InterruptedException {
    delegate.downloadAsReader(blob, offset, sink);
  }

  @Override
  public void close() {
    delegate.close();
  }

  private Receipt deliverLate(Offer offer, Path payload) throws IOException, InterruptedException {
    long round = offer.getRound();
    var finished = new CountDownLatch(1);
    lateRound = round;
    lateUpload = finished;
    reporter.accept(Kind.LATE_UPLOAD_PENDING, round);
    try {
      dropOut(round);
      synchronized (this) {
        while (!allowsLateUpload(latestView)) {
          wait();
        }
      }
      return delegate.deliver(offer, payload);
    } finally {
      finished.countDown();
      reporter.accept(Kind.LATE_UPLOAD_FINISHED, round);
    }
  }

  private synchronized void recordView(RoundView view) {
    if (RoundSubscription.isLater(view, latestView)) {
      latestView = view;
      isOfflineForNextSpec = isOfflineForSpecAfter(view);
      notifyAll();
    }
  }

  private boolean allowsLateUpload(RoundView view) {
    return view.getRound() > lateRound
        || (view.getRound() == lastRound && view.getPhaseValue() >= Phase.PHASE_SEALED_VALUE);
  }

  /** A site checks in ahead, so one that will be offline must not be counted before it is. */
  private boolean isOfflineForSpecAfter(RoundView view) {
    return isOffline(view.getRound() + (view.getPhase() == Phase.PHASE_OPEN ? 0 : 1));
  }

  /** Returns once {@code round} has ended. */
  private void dropOut(long round) throws InterruptedException {
    silencer.silenceRound(round);
    silencer.awaitSilenceEnd();
  }

  private boolean isOffline(long round) {
    return round > 0 && dropoutByRound.apply(round).equals(Optional.of(Dropout.Phase.OFFLINE));
  }
}
