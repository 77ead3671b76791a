package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.CopiesGrpc;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.transport.Channels;
import org.nareva.transport.Refusals;

class AuthorizationTest {
  private static final Set<String> CHILD_METHODS =
      Set.of(
          "GetStatus",
          "GetVersion",
          "GetVersionChain",
          "Download",
          "Subscribe",
          "GetSpend",
          "Reserve",
          "Upload",
          "UploadTrial");
  private static final Set<String> READ_METHODS =
      Set.of("GetStatus", "GetVersion", "GetVersionChain", "Download");
  private static final String REGION_ID = "region-0-replica-0";

  @TempDir Path directory;

  @Test
  void everyMethodAdmitsExactlyItsCallers() throws Exception {
    Set<String> operatorMethods = new TreeSet<>(READ_METHODS);
    operatorMethods.addAll(List.of("Control", "PublishModel"));
    Set<String> regionMethods = new TreeSet<>(CHILD_METHODS);
    regionMethods.addAll(
        List.of("ForwardShares", "PlanSummary", "RecordHeaders", "RecordReceipts"));
    Set<String> siteMethods = Sets.union(CHILD_METHODS, Set.of("WatchCopyRequests"));
    Map<List<String>, Set<String>> admitted =
        Map.of(
            List.of("region-0-site-0", REGION_ID),
            siteMethods,
            // Region 0 is a standby of region 3, and not of region 1. Before the first round, its
            // own site's copy is unauthorized, whereas this site is told to wait for an adoption.
            List.of("region-3-site-0", REGION_ID),
            Sets.union(siteMethods, Set.of("UploadCopy")),
            List.of("region-1-replica-0", REGION_ID),
            Set.of("GetStatus"),
            List.of(REGION_ID, REGION_ID),
            Set.of("GetStatus"),
            List.of("operator", REGION_ID),
            READ_METHODS,
            List.of("national-0", REGION_ID),
            Set.of(
                "GetStatus",
                "Download",
                "ReadChain",
                "StoreChain",
                "CopyVersion",
                "PrefetchFile",
                "FindFiles",
                "FindVersions",
                "RepairCopy",
                "StoreControls"),
            List.of("national-0", "national-0"),
            Set.of("GetStatus", "SignVersion"),
            List.of(REGION_ID, "national-0"),
            regionMethods,
            List.of("region-1-replica-0", "national-0"),
            regionMethods,
            List.of("operator", "national-0"),
            operatorMethods);
    try (var federation = new InProcessFederation(directory, List.of(8, 8, 8, 8), 1, 1)) {
      federation.startKeyHolders();
      federation.startNode("national-0");
      federation.startNode(REGION_ID);
      for (int index = 1; index < 4; index++) {
        federation.startNode("region-" + index + "-replica-0");
      }
      federation.control(ControlRequest.newBuilder().setSetPaused(true));
      for (String serverId : List.of(REGION_ID, "national-0")) {
        for (String callerId :
            List.of(
                "region-0-site-0",
                "region-1-site-0",
                "region-3-site-0",
                REGION_ID,
                "region-1-replica-0",
                "national-0",
                "keyholder-0",
                "operator")) {
          assertThat(findAdmittedMethods(federation, callerId, serverId))
              .as("%s calling %s", callerId, serverId)
              .isEqualTo(admitted.getOrDefault(List.of(callerId, serverId), Set.of()));
        }
      }
    }
  }

  @Test
  void payloadsAreNotServedAndUploadsMustMatchTheirReservation() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(9), 1, 1)) {
      federation.startNodes("region-0-site-0", "region-0-site-1");
      federation.resumeTraining();
      ManagedChannel channel = openChannel(federation, "region-0-site-0", REGION_ID);
      try (var site = new ScriptedSite(federation, "region-0-site-0");
          var other = new ScriptedSite(federation, "region-0-site-1")) {
        CompletableFuture<Offer> otherOffer = CompletableFuture.supplyAsync(() -> deliver(other));
        Offer offer = site.writeOffer(site.joinRound(1));
        var download = DownloadRequest.newBuilder().setBlob(otherOffer.get().getPayload()).build();
        assertThat(call(channel, AggregatorGrpc.getDownloadMethod(), List.of(download)))
            .isEqualTo(Reason.NOT_FOUND);

        var upload = AggregatorGrpc.getUploadMethod();
        assertThat(call(channel, upload, List.of(createChunk(0, 1))))
            .isEqualTo(Reason.NOT_RESERVED);
        assertThat(AggregatorGrpc.newBlockingStub(channel).reserve(offer).getOffset()).isZero();
        assertThat(call(channel, upload, List.of(createChunk(5, 1))))
            .isEqualTo(Reason.WRONG_OFFSET);
        assertThat(call(channel, upload, List.of(createChunk(-1, 1)))).isEqualTo(Reason.MALFORMED);
        List<UploadChunk> pastTheEnd = new ArrayList<>();
        for (long offset = 0; offset < 10 * offer.getPayload().getSize(); offset += 4096) {
          pastTheEnd.add(createChunk(offset, 4096));
        }
        assertThat(call(channel, upload, pastTheEnd)).isEqualTo(Reason.MALFORMED);

        // The stored prefix is now garbage, so this upload fails its hash and starts again.
        site.region.deliver(offer, site.payloadFile);
        assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(9);
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private static Offer deliver(ScriptedSite site) {
    try {
      Offer offer = site.writeOffer(site.joinRound(1));
      site.region.deliver(offer, site.payloadFile);
      return offer;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private static UploadChunk createChunk(long offset, int length) {
    return UploadChunk.newBuilder()
        .setRound(1)
        .setOffset(offset)
        .setData(ByteString.copyFrom(new byte[length]))
        .build();
  }

  private static Set<String> findAdmittedMethods(
      InProcessFederation federation, String callerId, String serverId) throws Exception {
    ManagedChannel channel = openChannel(federation, callerId, serverId);
    try {
      Set<String> methods = new TreeSet<>();
      Collection<MethodDescriptor<?, ?>> tierMethods =
          serverId.equals(REGION_ID) ? CopiesGrpc.getServiceDescriptor().getMethods() : List.of();
      for (MethodDescriptor<?, ?> method :
          Iterables.concat(AggregatorGrpc.getServiceDescriptor().getMethods(), tierMethods)) {
        if (callWithEmptyRequest(channel, method) != Reason.UNAUTHORIZED) {
          methods.add(method.getBareMethodName());
        }
      }
      return methods;
    } finally {
      channel.shutdownNow();
    }
  }

  private static ManagedChannel openChannel(
      InProcessFederation federation, String callerId, String serverId) {
    return Channels.open(
        federation.directory.loadNode(callerId),
        federation.roster.findMember(serverId).orElseThrow());
  }

  private static <Q> Reason callWithEmptyRequest(
      ManagedChannel channel, MethodDescriptor<Q, ?> method) throws Exception {
    return call(channel, method, List.of(method.parseRequest(InputStream.nullInputStream())));
  }

  /** Returns the refusal's reason, or REASON_UNSPECIFIED for success. Other failures throw. */
  private static <Q, R> Reason call(
      ManagedChannel channel, MethodDescriptor<Q, R> method, List<Q> requests) throws Exception {
    CompletableFuture<Reason> reason = new CompletableFuture<>();
    ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            var failure = status.asException(trailers);
            if (status.isOk()) {
              reason.complete(Reason.REASON_UNSPECIFIED);
            } else {
              Refusals.find(failure)
                  .map(RefusedException::getReason)
                  .ifPresentOrElse(reason::complete, () -> reason.completeExceptionally(failure));
            }
          }
        },
        new Metadata());
    call.request(Integer.MAX_VALUE);
    requests.forEach(call::sendMessage);
    call.halfClose();
    return reason.get(InProcessFederation.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }
}
