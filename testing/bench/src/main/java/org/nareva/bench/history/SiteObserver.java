package org.nareva.bench.history;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.HeaderRecorded;
import org.nareva.bench.history.HistoryEvent.ObserverFailed;
import org.nareva.bench.history.HistoryEvent.OfferReserved;
import org.nareva.bench.history.HistoryEvent.OfferSent;
import org.nareva.bench.history.HistoryEvent.PaymentObserved;
import org.nareva.bench.history.HistoryEvent.ReceiptReceived;
import org.nareva.bench.history.HistoryEvent.ReleaseDrawn;
import org.nareva.bench.history.HistoryEvent.SiteStarted;
import org.nareva.bench.history.HistoryEvent.SpecReceived;
import org.nareva.bench.history.HistoryEvent.TrainingFailed;
import org.nareva.bench.history.HistoryEvent.UploadInterrupted;
import org.nareva.bench.history.HistoryEvent.UploadStarted;
import org.nareva.config.Address;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.model.Trainer;
import org.nareva.model.patient.SumTrainer;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Reservation;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.TrialReply;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.records.TimeBudget;
import org.nareva.site.SiteEvent;
import org.nareva.site.training.StreamingTrainer;
import org.nareva.tensors.FloatTensors;

/**
 * Records one site's releases, its calls to its region, and its ledger at the moment of each call.
 * Use it as the site's listener and as the interceptor nearest to the wire. Thread-safe.
 */
public final class SiteObserver implements ClientInterceptor, Consumer<SiteEvent> {
  /** The number of values in a sample of a release or of a payload. */
  public static final int SAMPLE_LENGTH = 64;

  /** The most that a grant has left when its region issues it. */
  private static final long MAX_LEASE_MILLIS = 1800;

  private final Recorder recorder;
  private final String site;
  private final LedgerReader ledger;
  private final UnaryOperator<String> groupByAuthority;
  private final AtomicLong releaseFingerprint = new AtomicLong();
  private volatile List<Integer> releasePrefix = List.of();
  private ByteString lastSpec = ByteString.EMPTY;
  private long grantedRound;

  /** The time from which each grant's age counts, by the time of its arrival. */
  private final NavigableMap<Long, Long> grantStartMillis = new TreeMap<>();

  /** The time of each report with a request for {@code grantedRound}, by its sent_at_nanos. */
  private final Map<Long, Long> requestMillis = new HashMap<>();

  private boolean hasPassedTrial;
  private @Nullable Signed lastOffered;
  private @Nullable Signed lastReserved;
  private @Nullable ObservedCall<?, ?> openUpload;

  public SiteObserver(Recorder recorder, NodeConfig config) {
    this(
        recorder,
        new SiteStarted(
            config.getSelf().id(),
            config.getSelf().group(),
            config.getPolicy().budget().epsilon(),
            config.getPolicy().budget().delta()),
        config.getDataDirectory(),
        authority -> findGroup(config, Address.parse(authority)));
  }

  SiteObserver(
      Recorder recorder,
      SiteStarted start,
      Path dataDirectory,
      UnaryOperator<String> groupByAuthority) {
    this.groupByAuthority = groupByAuthority;
    this.recorder = recorder;
    site = start.site();
    ledger = new LedgerReader(dataDirectory);
    recorder.append(start);
  }

  private static String findGroup(NodeConfig config, Address address) {
    Roster roster = config.getRoster();
    return roster.getHostIds(config.getSelf().group()).stream()
        .filter(
            group ->
                roster.getReplicas(group).stream()
                    .map(config::getApiDialAddress)
                    .anyMatch(address::equals))
        .findAny()
        .orElseThrow(() -> new IllegalStateException("no host of the region is at " + address));
  }

  /** Returns {@code trainer} with the {@link Marker} planted in each raw update. */
  public Trainer plantMarker(Trainer trainer) {
    if (trainer instanceof StreamingTrainer streaming) {
      return (StreamingTrainer)
          (input, round, budget) ->
              recorder.getMarker().plantIn(streaming.streamUpdate(input, round, budget));
    }
    return new Trainer() {
      @Override
      public float[] computeUpdate(float[] model, long round) throws Exception {
        return markUpdate(trainer.computeUpdate(model, round));
      }

      @Override
      public float[] computeUpdate(FloatTensors model, long round, TimeBudget budget)
          throws Exception {
        return markUpdate(trainer.computeUpdate(model, round, budget));
      }

      @Override
      public Optional<SumTrainer> findSumTrainer() {
        return trainer.findSumTrainer();
      }
    };
  }

  private float[] markUpdate(float[] update) {
    recorder.getMarker().plant(update);
    return update;
  }

  @Override
  public void accept(SiteEvent event) {
    recorder.observe(site, () -> recordEvent(event));
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    ClientCall<Q, R> call = next.newCall(method, options);
    // A copy runs beside the upload, and its empty receipt confirms nothing.
    return method
            .getFullMethodName()
            .equals(AggregatorGrpc.getUploadCopyMethod().getFullMethodName())
        ? call
        : new ObservedCall<>(call, next.authority());
  }

  private void recordEvent(SiteEvent event) throws IOException {
    if (event instanceof SiteEvent.ValuesMasked(_, int start, int[] values, int count)) {
      releaseFingerprint.addAndGet(recorder.getFingerprint().compute(values, count, start));
      if (start == 0) {
        releasePrefix = Arrays.stream(values).limit(SAMPLE_LENGTH).boxed().toList();
      }
    } else if (event instanceof SiteEvent.ReleaseDrawn(long round)) {
      recorder.append(
          new ReleaseDrawn(site, round, releaseFingerprint.getAndSet(0), releasePrefix));
    } else if (event instanceof SiteEvent.RoundOpened) {
      releaseFingerprint.set(0); // A failed build leaves a partial sum.
    } else if (event instanceof SiteEvent.TrainingFailed) {
      recorder.append(new TrainingFailed(site, event.round()));
    } else if (event instanceof SiteEvent.Recorded(long round, Signed header)) {
      recorder.append(new HeaderRecorded(site, round, Documents.parseHeader(header)));
      recordPayment(round, findRecordingTime(header).orElseGet(Instant::now).toEpochMilli());
    }
  }

  private synchronized void recordPayment(long round, long paidAtMillis) {
    var grant = grantedRound == round ? grantStartMillis.floorEntry(paidAtMillis) : null;
    long grantAgeMillis = grant == null ? -1 : paidAtMillis - grant.getValue();
    recorder.append(new PaymentObserved(site, round, paidAtMillis, grantAgeMillis, hasPassedTrial));
    hasPassedTrial = false;
  }

  private synchronized void recordRequest(ObservedCall<?, ?> call, Object request)
      throws IOException {
    if (request instanceof Offer offer) {
      call.header = offer.getHeaders(0);
      // A retry at another replica shows nothing new.
      if (!call.header.equals(lastOffered)) {
        lastOffered = call.header;
        HeaderInfo header = Documents.parseHeader(call.header);
        recorder.append(new OfferSent(site, offer.getRound(), header, isInLedger(call.header)));
      }
    } else if (request instanceof ChildReport report && report.hasGrantRequest()) {
      if (grantedRound != report.getGrantRequest().getRound()) {
        grantedRound = report.getGrantRequest().getRound();
        grantStartMillis.clear();
        requestMillis.clear();
      }
      requestMillis.put(report.getSentAtNanos(), System.currentTimeMillis());
    } else if (request instanceof UploadChunk chunk) {
      if (!call.uploading) {
        startUpload(call, chunk);
      }
      call.endOffset = chunk.getOffset() + chunk.getData().size();
    }
  }

  private void startUpload(ObservedCall<?, ?> call, UploadChunk chunk) {
    // The previous call's onClose may run after its retry has started.
    interruptUpload(openUpload);
    openUpload = call;
    call.uploading = true;
    call.round = chunk.getRound();
    Signed header = lastReserved;
    recorder.append(
        new UploadStarted(
            site,
            chunk.getRound(),
            groupByAuthority.apply(call.authority),
            header == null ? "" : Documents.computeHash(header.getBody()),
            chunk.getOffset(),
            header != null && isInLedger(header)));
  }

  private boolean isInLedger(Signed header) {
    return findRecordingTime(header).isPresent();
  }

  /** An unreadable ledger makes the history incomplete; it is no evidence against the site. */
  private Optional<Instant> findRecordingTime(Signed header) {
    try {
      return ledger.findRecordingTime(header);
    } catch (SQLException e) {
      recorder.appendOnce(new ObserverFailed(site, e.toString()));
      return Optional.of(Instant.now());
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized void interruptUpload(@Nullable ObservedCall<?, ?> call) {
    if (call != null && call == openUpload) {
      openUpload = null;
      recorder.append(new UploadInterrupted(site, call.round, call.endOffset));
    }
  }

  private synchronized void recordResponse(ObservedCall<?, ?> call, Object response)
      throws IOException {
    if (response instanceof RoundView view) {
      if (view.getGrant().getValidityMillis() > 0) {
        recordGrant(view.getGrant());
      }
      if (!view.getSpec().isEmpty() && !view.getSpec().equals(lastSpec)) {
        lastSpec = view.getSpec();
        recorder.appendOnce(new SpecReceived(Documents.parseSpec(lastSpec)));
      }
    } else if (response instanceof Reservation reservation && call.header != null) {
      lastReserved = call.header;
      HeaderInfo header = Documents.parseHeader(call.header);
      recorder.append(new OfferReserved(site, header.round(), header.hash()));
      if (reservation.hasReceipt()) {
        recordReceipt(reservation.getReceipt());
      }
    } else if (response instanceof TrialReply reply && reply.getNextProbeSize() == 0) {
      hasPassedTrial = true;
    } else if (response instanceof Receipt receipt) {
      recordReceipt(receipt);
    }
  }

  /**
   * The validity counts from the echoed report, so a grant that is delayed in transit arrives old.
   */
  private void recordGrant(Grant grant) {
    Long sentAtMillis = requestMillis.get(grant.getReportSentAtNanos());
    if (sentAtMillis != null && grant.getRound() == grantedRound) {
      long arrivalMillis = System.currentTimeMillis();
      long expiryMillis = sentAtMillis + grant.getValidityMillis();
      grantStartMillis.put(arrivalMillis, Math.min(arrivalMillis, expiryMillis - MAX_LEASE_MILLIS));
    }
  }

  private void recordReceipt(Receipt receipt) {
    openUpload = null;
    String payloadHash = Documents.toHex(receipt.getPayload().getHash());
    recorder.append(new ReceiptReceived(site, receipt.getRound(), payloadHash));
  }

  /** The fields are guarded by the observer's lock. */
  private final class ObservedCall<Q, R> extends SimpleForwardingClientCall<Q, R> {
    private final String authority;
    private @Nullable Signed header;
    private boolean uploading;
    private long round;
    private long endOffset;

    ObservedCall(ClientCall<Q, R> delegate, String authority) {
      super(delegate);
      this.authority = authority;
    }

    @Override
    public void sendMessage(Q request) {
      recorder.observe(site, () -> recordRequest(this, request));
      super.sendMessage(request);
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
      super.start(
          new SimpleForwardingClientCallListener<>(listener) {
            @Override
            public void onMessage(R response) {
              recorder.observe(site, () -> recordResponse(ObservedCall.this, response));
              super.onMessage(response);
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              recorder.observe(site, () -> interruptUpload(ObservedCall.this));
              super.onClose(status, trailers);
            }
          },
          headers);
    }
  }
}
