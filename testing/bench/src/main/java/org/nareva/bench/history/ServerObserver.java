package org.nareva.bench.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.io.IOException;
import java.util.Base64;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.history.HistoryEvent.ApprovalRequested;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.MarkerFound;
import org.nareva.bench.history.HistoryEvent.PayloadSampled;
import org.nareva.bench.history.HistoryEvent.ShareSumSent;
import org.nareva.bench.history.HistoryEvent.SpecInfo;
import org.nareva.bench.history.HistoryEvent.SummaryAccepted;
import org.nareva.bench.history.HistoryEvent.SummaryOffered;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.protocol.v1.Approval;
import org.nareva.protocol.v1.ApproveRequest;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Reservation;
import org.nareva.protocol.v1.ShareSum;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.UnmaskRequest;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.transport.Callers;

/** Records what an aggregator replica or a key holder receives and answers. Thread-safe. */
public final class ServerObserver implements ServerInterceptor {
  // Holds SAMPLE_LENGTH values of up to 31 bits at any offset: two rows of 16 words align them.
  private static final int SAMPLE_SIZE = (SiteObserver.SAMPLE_LENGTH + 32) * Integer.BYTES;
  private static final int FULL_SCAN_SIZE = 1 << 20;
  private static final int SAMPLING_INTERVAL = 16;

  private final Recorder recorder;
  private final String node;
  private final boolean national;
  private final Supplier<String> childId;

  public ServerObserver(Recorder recorder, NodeConfig config) {
    this(
        recorder,
        config.getSelf().id(),
        config.getSelf().role() == Role.NATIONAL,
        ServerObserver::getChildId);
  }

  /** {@code childId} returns the site or region that makes the current call. */
  ServerObserver(Recorder recorder, String node, boolean national, Supplier<String> childId) {
    this.recorder = recorder;
    this.node = node;
    this.national = national;
    this.childId = childId;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    var observedCall = new ObservedCall<>(call);
    recorder.observe(node, () -> observedCall.scan(ByteString.copyFromUtf8(headers.toString())));
    return new SimpleForwardingServerCallListener<>(next.startCall(observedCall, headers)) {
      @Override
      public void onMessage(Q request) {
        recorder.observe(node, () -> observedCall.recordRequest(request));
        super.onMessage(request);
      }
    };
  }

  private static String getChildId() {
    Member caller = Callers.getCaller();
    return caller.role() == Role.REGION ? caller.group() : caller.id();
  }

  private void recordApprovalRequest(ApproveRequest request) throws IOException {
    Manifest manifest = Manifest.parseFrom(request.getManifest());
    SpecInfo spec = Documents.parseSpec(manifest.getSpec());
    Map<String, Integer> sitesByRegion = new TreeMap<>();
    Documents.parseHeadersByRegion(manifest)
        .forEach(
            (region, headers) ->
                sitesByRegion.put(
                    region, (int) headers.stream().map(HeaderInfo::site).distinct().count()));
    String hash =
        request.getFullHash().isEmpty()
            ? Documents.computeHash(request.getManifest())
            : Documents.toHex(request.getFullHash());
    recorder.append(new ApprovalRequested(node, spec.round(), hash, spec.floor(), sitesByRegion));
  }

  private void recordShareSum(UnmaskRequest request) throws IOException {
    Set<String> holders = new HashSet<>();
    for (Signed document : request.getApprovals().getApprovalsList()) {
      Approval approval = Approval.parseFrom(document.getBody());
      if (approval.getManifestHash().equals(request.getManifestHash())) {
        holders.add(approval.getHolderId());
      }
    }
    recorder.append(
        new ShareSumSent(node, Documents.toHex(request.getManifestHash()), holders.size()));
  }

  private final class ObservedCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private volatile @Nullable UnmaskRequest unmaskRequest;
    private int previousChunkSize = -1;

    ObservedCall(ServerCall<Q, R> delegate) {
      super(delegate);
    }

    @Override
    public void sendMessage(R response) {
      recorder.observe(node, () -> recordResponse(response));
      super.sendMessage(response);
    }

    private void recordRequest(Object request) throws IOException {
      if (request instanceof UploadChunk chunk) {
        recordChunk(chunk);
        return;
      }
      scan(((MessageLite) request).toByteString());
      if (national && request instanceof Offer offer) {
        var headers = Documents.parseHeaders(offer.getHeadersList());
        recorder.append(new SummaryOffered(node, childId.get(), offer.getRound(), headers));
      } else if (request instanceof ApproveRequest approve) {
        recordApprovalRequest(approve);
      } else if (request instanceof UnmaskRequest unmask) {
        unmaskRequest = unmask;
      }
    }

    private void recordResponse(Object response) throws IOException {
      UnmaskRequest request = unmaskRequest;
      if (response instanceof Reservation reservation && reservation.hasReceipt()) {
        recordResponse(reservation.getReceipt());
      } else if (national && response instanceof Receipt receipt) {
        recorder.append(new SummaryAccepted(node, receipt.getChildId(), receipt.getRound()));
      } else if (response instanceof ShareSum && request != null) {
        recordShareSum(request);
      }
    }

    private void recordChunk(UploadChunk chunk) {
      ByteString data = chunk.getData();
      var random = ThreadLocalRandom.current();
      boolean selected = previousChunkSize < 0 || random.nextInt(SAMPLING_INTERVAL) == 0;
      // A chunk of another size is normally the last one, which holds the payload's trailer.
      if (selected || chunk.getOffset() < FULL_SCAN_SIZE || data.size() != previousChunkSize) {
        scan(data);
      }
      previousChunkSize = data.size();
      if (selected && data.size() >= SAMPLE_SIZE) {
        if (chunk.getOffset() == 0) {
          recordSample(chunk, 0);
        }
        recordSample(chunk, random.nextInt(data.size() - SAMPLE_SIZE + 1));
      }
    }

    private void recordSample(UploadChunk chunk, int index) {
      byte[] sample = chunk.getData().substring(index, index + SAMPLE_SIZE).toByteArray();
      recorder.append(
          new PayloadSampled(
              node,
              childId.get(),
              chunk.getRound(),
              chunk.getOffset() + index,
              Base64.getEncoder().encodeToString(sample)));
    }

    private void scan(ByteString bytes) {
      if (recorder.getMarker().isIn(bytes)) {
        String method = getMethodDescriptor().getFullMethodName();
        recorder.appendOnce(new MarkerFound("a " + method + " call received by " + node));
      }
    }
  }
}
