package org.nareva.site;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.nareva.client.TransferMonitor;
import org.nareva.client.Upstream;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.UnrecordedRounds;

/** A region with one site, in memory. It enforces the reservation rules and records each call. */
final class FakeRegion implements Upstream {
  /** The points at which a call can be made to block. */
  enum Stall {
    NONE,
    MID_DOWNLOAD,
    MID_TRIAL,
    BEFORE_GRANT,
    MID_UPLOAD,
    BEFORE_RECEIPT
  }

  static final Duration GRANT_VALIDITY = Duration.ofMillis(1800);

  final List<ChildReport> reports = new CopyOnWriteArrayList<>();
  final List<Long> downloadOffsets = new ArrayList<>();
  final Map<Long, Signed> reservations = new HashMap<>();
  final Map<Long, ByteString> uploads = new HashMap<>();
  final List<Long> trialSizes = new CopyOnWriteArrayList<>();
  private final List<Long> probeSizes = new ArrayList<>();
  volatile int probeNumber;
  volatile Duration grantValidity = GRANT_VALIDITY;
  volatile Refusal grantRefusal;
  volatile boolean passesTrials = true;

  /** Maps a site's nonce to the answers that this region relays. */
  volatile Function<ByteString, List<Signed>> keyHolders;

  long uploadedByteCount;

  private RoundView view = RoundView.getDefaultInstance();
  private RoundView acknowledgedView = view;
  private long openedAtNanos;
  private long sentViewCount;
  private ByteString model = ByteString.EMPTY;
  private Signed highestHeader;
  private SpendRecord spendRecord = SpendRecord.getDefaultInstance();
  private Stall stall = Stall.NONE;
  private boolean stalled;
  private int subscriptionCount;
  private int grantRequestCount;
  private ChildReport openRequest;
  private volatile Thread subscriberThread;

  synchronized void publishView(RoundView nextView, ByteString servedModel) {
    view = nextView;
    model = servedModel;
    LockSupport.unpark(subscriberThread);
    notifyAll();
  }

  synchronized void setStall(Stall point) {
    stall = point;
    stalled = false;
    notifyAll();
  }

  synchronized void awaitStall() throws InterruptedException {
    waitUntil(() -> stalled);
  }

  /** Waits until the site's subscription has received the current view. */
  synchronized void awaitAcknowledgement() throws InterruptedException {
    waitUntil(() -> acknowledgedView.equals(view));
  }

  /** Returns once the site has received a view with the higher age. */
  synchronized void increaseAge(Duration increase) throws InterruptedException {
    openedAtNanos -= increase.toNanos();
    long previousCount = sentViewCount;
    waitUntil(() -> sentViewCount > previousCount);
  }

  synchronized Reason awaitDecline(long round) throws InterruptedException {
    waitUntil(
        () ->
            !reports.isEmpty()
                && reports.getLast().getFinishedRound() == round
                && reports.getLast().hasRefusal());
    return reports.getLast().getRefusal().getReason();
  }

  synchronized void awaitCheckIn(int siteCount) throws InterruptedException {
    waitUntil(
        () ->
            !reports.isEmpty()
                && reports.getLast().hasCheckIn()
                && reports.getLast().getCheckIn().getSiteCount() == siteCount);
  }

  @Override
  public void subscribe(Subscriber subscriber) throws InterruptedException {
    subscriberThread = Thread.currentThread();
    synchronized (this) {
      subscriptionCount++;
    }
    while (!Thread.interrupted()) {
      exchangeMessages(subscriber);
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
    }
    throw new InterruptedException();
  }

  private synchronized void exchangeMessages(Subscriber subscriber) throws InterruptedException {
    if (view.getRound() != acknowledgedView.getRound()) {
      openedAtNanos = System.nanoTime();
    }
    var sent =
        view.toBuilder()
            .setAgeMillis(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - openedAtNanos));
    subscriber.handleView(
        (highestHeader == null ? sent : sent.setHighestHeader(highestHeader)).build());
    acknowledgedView = view;
    sentViewCount++;
    if (subscriber.hasNewReport()) {
      ChildReport report = subscriber.takeReport();
      reports.add(report);
      if (report.hasGrantRequest()) {
        grantRequestCount++;
        openRequest = report;
      }
    }
    if (openRequest != null && stall != Stall.BEFORE_GRANT) {
      subscriber.handleView(RoundView.newBuilder().setGrant(createGrant(openRequest)).build());
      openRequest = null;
    }
    notifyAll();
  }

  private Grant createGrant(ChildReport report) {
    Grant.Builder grant =
        Grant.newBuilder()
            .setRound(report.getGrantRequest().getRound())
            .setReportSentAtNanos(report.getSentAtNanos());
    Duration waitTime = Duration.ofNanos(System.nanoTime() - report.getSentAtNanos());
    return grantRefusal == null
        ? grant.setValidityMillis(waitTime.plus(grantValidity).toMillis()).build()
        : grant.setRefusal(grantRefusal).setProbeNumber(probeNumber).build();
  }

  /** Answers the site's last request again. */
  synchronized void refuseGrant(Refusal refusal) {
    grantRefusal = refusal;
    probeNumber = 0;
    openRequest = reports.getLast();
  }

  synchronized void awaitGrantRequests(int expectedCount) throws InterruptedException {
    waitUntil(() -> grantRequestCount >= expectedCount);
  }

  synchronized void awaitBuiltRound(long round) throws InterruptedException {
    waitUntil(() -> !reports.isEmpty() && reports.getLast().getBuiltRound() == round);
  }

  @Override
  public synchronized boolean uploadTrial(long size, Duration timeout) throws InterruptedException {
    trialSizes.add(size);
    blockAt(Stall.MID_TRIAL);
    return passesTrials;
  }

  @Override
  public synchronized long uploadProbe(long size, Duration timeout) {
    probeSizes.add(size);
    notifyAll();
    return 2 * size;
  }

  @Override
  public TransferMonitor.Watch watchLinks() {
    return () -> {};
  }

  synchronized List<Long> awaitProbes(int expectedCount) throws InterruptedException {
    waitUntil(() -> probeSizes.size() >= expectedCount);
    return List.copyOf(probeSizes);
  }

  @Override
  public synchronized Receipt deliver(Offer offer, Path payload)
      throws IOException, InterruptedException {
    long round = offer.getRound();
    reserveHeader(round, offer.getHeaders(0));
    if (uploads.getOrDefault(round, ByteString.EMPTY).size() < offer.getPayload().getSize()) {
      ByteString content = ByteString.copyFrom(Files.readAllBytes(payload));
      appendUpload(round, content, content.size() / 2);
      blockAt(Stall.MID_UPLOAD);
      appendUpload(round, content, content.size());
    }
    if (!Hashes.compute(uploads.get(round)).equals(offer.getPayload().getHash())) {
      throw new RefusedException(Reason.HASH_MISMATCH, "the payload has another hash");
    }
    blockAt(Stall.BEFORE_RECEIPT);
    return Receipt.newBuilder().setRound(round).setPayload(offer.getPayload()).build();
  }

  @Override
  public synchronized void download(BlobRef blob, long offset, Sink sink)
      throws IOException, InterruptedException {
    downloadOffsets.add(offset);
    int middle = Math.max((int) offset, model.size() / 2);
    sink.accept(model.substring((int) offset, middle).asReadOnlyByteBuffer());
    blockAt(Stall.MID_DOWNLOAD);
    sink.accept(model.substring(middle).asReadOnlyByteBuffer());
  }

  @Override
  public void downloadAsReader(BlobRef blob, long offset, Sink sink)
      throws IOException, InterruptedException {
    download(blob, offset, sink);
  }

  @Override
  public synchronized SpendRecord getSpend(ByteString nonce) {
    SpendRecord.Builder record =
        spendRecord.toBuilder().addAllHolderAnswers(keyHolders.apply(nonce));
    return (highestHeader == null ? record : record.addHeaders(highestHeader)).build();
  }

  synchronized void setUnrecordedRounds(UnrecordedRounds.Builder rounds) {
    spendRecord = SpendRecord.newBuilder().addUnrecorded(rounds).build();
  }

  synchronized void clearHighestHeader() {
    highestHeader = null;
  }

  synchronized void setHighestHeader(Signed header) {
    highestHeader = header;
  }

  @Override
  public void close() {}

  synchronized void awaitSubscriptionCount(int expectedCount) throws InterruptedException {
    waitUntil(() -> subscriptionCount >= expectedCount);
  }

  void awaitDisconnection() throws InterruptedException {
    subscriberThread.join();
  }

  synchronized void reserveHeader(long round, Signed signed) {
    Signed reserved = reservations.get(round);
    if (reserved != null) {
      if (!reserved.equals(signed)) {
        throw new RefusedException(Reason.CONFLICTING_HEADER, "round " + round);
      }
      return;
    }
    Header header = SiteHeader.parse(signed);
    if (highestHeader != null
        && header.getTotalSpent() - header.getCost()
            < SiteHeader.parse(highestHeader).getTotalSpent()) {
      throw new RefusedException(Reason.STALE_TOTAL, "round " + round);
    }
    reservations.put(round, signed);
    highestHeader = signed;
  }

  private void appendUpload(long round, ByteString content, int end) {
    ByteString prefix = uploads.getOrDefault(round, ByteString.EMPTY);
    ByteString data = content.substring(prefix.size(), end);
    uploadedByteCount += data.size();
    uploads.put(round, prefix.concat(data));
  }

  private void blockAt(Stall point) throws InterruptedException {
    if (stall == point) {
      stalled = true;
      notifyAll();
      waitUntil(() -> stall != point);
    }
  }

  private synchronized void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      wait();
    }
  }
}
