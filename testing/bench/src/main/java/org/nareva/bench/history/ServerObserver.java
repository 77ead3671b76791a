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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.history.HistoryEvent.ApprovalRequested;
import org.nareva.bench.history.HistoryEvent.FilesCopied;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.HolderVoted;
import org.nareva.bench.history.HistoryEvent.MarkerFound;
import org.nareva.bench.history.HistoryEvent.PayloadSampled;
import org.nareva.bench.history.HistoryEvent.ShareSumSent;
import org.nareva.bench.history.HistoryEvent.SpecInfo;
import org.nareva.bench.history.HistoryEvent.SummaryAccepted;
import org.nareva.bench.history.HistoryEvent.SummaryOffered;
import org.nareva.bench.history.HistoryEvent.SummaryReserved;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.protocol.v1.Approval;
import org.nareva.protocol.v1.ApproveRequest;
import org.nareva.protocol.v1.CertificateRequest;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.CopyVersionRequest;
import org.nareva.protocol.v1.HolderReply;
import org.nareva.protocol.v1.HolderReport;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Proposal;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Reservation;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SummaryStep;
import org.nareva.protocol.v1.UnmaskRequest;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.protocol.v1.Vote;
import org.nareva.transport.Callers;
import org.nareva.transport.Delegation;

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
    return Delegation.findChildId()
        .orElse(caller.role() == Role.REGION ? caller.group() : caller.id());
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
    private final long startSequence = recorder.getSequence();
    private volatile @Nullable Object lastRequest;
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
      lastRequest = request;
      scan(((MessageLite) request).toByteString());
      if (national && request instanceof Offer offer) {
        var headers = Documents.parseHeaders(offer.getHeadersList());
        recorder.append(new SummaryOffered(node, childId.get(), offer.getRound(), headers));
      } else if (request instanceof ApproveRequest approve) {
        recordApprovalRequest(approve);
      }
    }

    private void recordResponse(Object response) throws IOException {
      Object request = lastRequest;
      if (response instanceof Reservation reservation) {
        if (national && request instanceof Offer offer) {
          List<String> sites =
              Documents.parseHeaders(offer.getHeadersList()).stream()
                  .map(HeaderInfo::site)
                  .toList();
          recorder.append(new SummaryReserved(node, offer.getRound(), sites));
        }
        if (reservation.hasReceipt()) {
          recordResponse(reservation.getReceipt());
        }
      } else if (response instanceof SummaryStep step && step.hasReceipt()) {
        recordResponse(step.getReceipt());
      } else if (national && response instanceof Receipt receipt) {
        recorder.append(new SummaryAccepted(node, receipt.getChildId(), receipt.getRound()));
      } else if (request instanceof UnmaskRequest unmask) {
        recordShareSum(unmask);
      } else if (request instanceof CopyVersionRequest copy) {
        recorder.append(new FilesCopied(node, Documents.computeHash(copy.getRecord())));
      } else if (response instanceof HolderReply reply) {
        HolderReport report = HolderReport.parseFrom(reply.getReport().getBody());
        if (report.getIsGrant()) {
          recorder.append(
              new HolderVoted(
                  node, HolderVoted.Step.GRANT, startSequence, report.getEpoch(), 0, ""));
        }
      } else if (response instanceof Vote vote && !vote.getSignature().isEmpty()) {
        if (request instanceof Proposal proposal) {
          recordVote(HolderVoted.Step.SIGN, proposal.getCheckpoint());
        } else if (request instanceof CertificateRequest store) {
          recordVote(HolderVoted.Step.STORE, store.getCertificate().getCheckpoint());
        }
      }
    }

    private void recordVote(HolderVoted.Step step, ByteString bytes) throws IOException {
      Checkpoint checkpoint = Checkpoint.parseFrom(bytes);
      recorder.append(
          new HolderVoted(
              node,
              step,
              startSequence,
              checkpoint.getEpoch(),
              checkpoint.getRecordCount() - 1,
              Documents.toHex(checkpoint.getRecordHash())));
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
