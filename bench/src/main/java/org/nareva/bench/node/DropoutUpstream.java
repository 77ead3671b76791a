package org.nareva.bench.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import org.nareva.bench.control.NodeEvent.Kind;
import org.nareva.bench.workload.Dropout;
import org.nareva.client.Upstream;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CheckInReply;
import org.nareva.protocol.v1.CheckInRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.SpendRecord;

/** Makes one site drop out of the rounds, and at the phases, that the workload selects. */
final class DropoutUpstream implements Upstream {
  private final Upstream delegate;
  private final SiteSilencer silencer;
  private final LongFunction<Optional<Dropout.Phase>> dropoutByRound;
  private final long lastRound;
  private final ObjLongConsumer<Kind> reporter;

  /** While open, views are withheld, or the site would cancel its late upload. */
  private volatile CountDownLatch lateUpload = new CountDownLatch(0);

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
  }

  @Override
  public RoundView poll(long knownRound, Phase knownPhase) throws InterruptedException {
    RoundView view = delegate.poll(knownRound, knownPhase);
    if (isOffline(view.getRound())) {
      silencer.silenceRound(view.getRound());
    }
    silencer.awaitSilenceEnd();
    lateUpload.await();
    return view;
  }

  @Override
  public CheckInReply checkIn(CheckInRequest request) throws InterruptedException {
    long round = request.getRound();
    if (isOffline(round) || silencer.hasDroppedOut(round)) {
      dropOut(round);
      throw SiteSilencer.createDropoutRefusal(round);
    }
    return delegate.checkIn(request);
  }

  @Override
  public SpendRecord getSpend() throws InterruptedException {
    return delegate.getSpend();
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
  public void close() {
    delegate.close();
  }

  private Receipt deliverLate(Offer offer, Path payload) throws IOException, InterruptedException {
    long round = offer.getRound();
    var finished = new CountDownLatch(1);
    lateUpload = finished;
    reporter.accept(Kind.LATE_UPLOAD_PENDING, round);
    try {
      dropOut(round);
      RoundView view = RoundView.getDefaultInstance();
      while (view.getRound() <= round
          && !(view.getRound() == lastRound && view.getPhaseValue() >= Phase.PHASE_SEALED_VALUE)) {
        view = delegate.poll(view.getRound(), view.getPhase());
      }
      return delegate.deliver(offer, payload);
    } finally {
      finished.countDown();
      reporter.accept(Kind.LATE_UPLOAD_FINISHED, round);
    }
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
