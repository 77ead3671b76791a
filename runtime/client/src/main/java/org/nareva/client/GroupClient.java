package org.nareva.client;

import com.google.protobuf.ByteString;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nareva.client.ReplicaCall.Target;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.documents.VersionSignatures;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.Combination;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.protocol.v1.HeaderBatch;
import org.nareva.protocol.v1.HeaderBatchReply;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.PublishRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.ShareBatch;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.SpendRequest;
import org.nareva.protocol.v1.StatusRequest;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.VersionChain;
import org.nareva.protocol.v1.VersionReply;
import org.nareva.protocol.v1.VersionRequest;
import org.nareva.transport.Forwarding;
import org.nareva.transport.Refusals;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gRPC client of one aggregator group. After {@link #close}, or once it {@link #isObsolete},
 * calls fail with {@link UnavailableException}.
 */
public final class GroupClient implements Upstream {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupClient.class);
  private static final Duration UNARY_TIMEOUT = Duration.ofSeconds(20);

  private final NodeConfig config;
  private final RosterFetcher rosters;
  private final String groupId;
  private final String selfId;
  private final String selfGroupId;
  private final GroupReplicas replicas;
  private final LeaderTracker tracker;
  private final Backoff backoff;
  private final TransferMonitor transfers;

  private volatile boolean closed;

  public GroupClient(NodeConfig config, String groupId, List<ClientInterceptor> interceptors) {
    this.config = config;
    this.rosters = new RosterFetcher(config);
    this.groupId = groupId;
    this.selfId = config.getSelf().id();
    this.selfGroupId = config.getSelf().group();
    replicas = new GroupReplicas(config, groupId, interceptors);
    if (replicas.getCurrent().isEmpty()) {
      throw new IllegalArgumentException("the roster has no replica in group " + groupId);
    }
    boolean usesRelays =
        Forwarding.isPermitted(
            config.getRoster(),
            config.getSelf(),
            config.getRoster().getReplicas(groupId).getFirst());
    backoff =
        new Backoff(
            config.getSelf().role() == Role.SITE
                ? config.getRoster().getSites(selfGroupId).size()
                : 1);
    tracker = new LeaderTracker(replicas::getCurrent, usesRelays, rosters::observeStatus);
    transfers = new TransferMonitor(config, groupId, tracker);
  }

  @Override
  public void subscribe(Subscriber subscriber) throws InterruptedException {
    while (true) {
      Operation operation = createOperation("Subscribe", Operation.NO_TIMEOUT);
      operation.callLeader(
          target -> {
            new SubscriptionCall(target, subscriber, rosters, operation::recordProgress).run();
            return target;
          });
    }
  }

  /** Asks all replicas at once, and adopts the highest roster received within {@code timeout}. */
  public void refreshRoster(Duration timeout) throws InterruptedException {
    List<Thread> fetches =
        tracker.getReplicas().stream()
            .map(replica -> Thread.startVirtualThread(() -> rosters.fetchRoster(replica, timeout)))
            .toList();
    for (Thread fetch : fetches) {
      fetch.join();
    }
  }

  @Override
  public SpendRecord getSpend(ByteString nonce) throws InterruptedException {
    return getSpend(selfId, nonce, Operation.NO_TIMEOUT);
  }

  /**
   * Returns the group's record of the spend of {@code siteId}.
   *
   * @throws UnavailableException if no leader answers within {@code timeout}
   */
  public SpendRecord getSpend(String siteId, ByteString nonce, Duration timeout)
      throws InterruptedException {
    SpendRequest request = SpendRequest.newBuilder().setSiteId(siteId).setNonce(nonce).build();
    return callLeader(AggregatorGrpc.getGetSpendMethod(), request, timeout);
  }

  /**
   * Has the national leader commit {@code batch}.
   *
   * @throws UnavailableException if it is not confirmed within {@code timeout}
   */
  public HeaderBatchReply recordHeaders(HeaderBatch batch, Duration timeout)
      throws InterruptedException {
    return callLeader(AggregatorGrpc.getRecordHeadersMethod(), batch, timeout);
  }

  /** Returns once the national leader has offered {@code batch} to the key holders. */
  public void forwardShares(ShareBatch batch) throws InterruptedException {
    callLeader(AggregatorGrpc.getForwardSharesMethod(), batch, Operation.NO_TIMEOUT);
  }

  @Override
  public boolean uploadTrial(long size, Duration timeout) throws InterruptedException {
    Operation operation = createOperation("UploadTrial", timeout);
    try {
      return operation.callLeader(
          target -> {
            try {
              var _ =
                  Transfers.uploadTrial(
                      target, size, /* isProbe= */ false, operation.limitTimeout(timeout));
              return true;
            } catch (StatusException failure) {
              if (Refusals.find(failure)
                  .filter(refusal -> refusal.getReason() != Reason.NOT_LEADER)
                  .isEmpty()) {
                throw failure;
              }
              // A retry would send the whole content again at once.
              throw new UnavailableException(String.valueOf(failure.getMessage()), failure);
            }
          });
    } catch (UnavailableException | RefusedException failure) {
      LOGGER.warn(
          "{} does not check in until a trial upload of {} bytes passes: {}",
          selfId,
          size,
          failure.getMessage());
      return false;
    }
  }

  @Override
  public long uploadProbe(long size, Duration timeout) throws InterruptedException {
    try {
      return createOperation("UploadProbe", timeout)
          .callLeader(
              target -> {
                try {
                  return Transfers.uploadTrial(target, size, /* isProbe= */ true, timeout)
                      .getNextProbeSize();
                } catch (StatusException failure) {
                  LOGGER.debug("a probe of {} failed: {}", selfId, failure.getMessage());
                  return size;
                }
              });
    } catch (UnavailableException _) {
      return size;
    }
  }

  @Override
  public TransferMonitor.Watch watchLinks() {
    return transfers.watchTransfer();
  }

  @Override
  public Receipt deliver(Offer offer, Path payload) throws IOException, InterruptedException {
    return deliverUnlessQueued(offer, payload)
        .orElseThrow(() -> new RefusedException(Reason.MALFORMED, "the group queued the payload"));
  }

  /** As {@link #deliver}, but returns empty if the national tier has queued the summary. */
  public Optional<Receipt> deliverUnlessQueued(Offer offer, Path payload)
      throws IOException, InterruptedException {
    Operation operation = createOperation("Upload", Operation.NO_TIMEOUT);
    // Every national replica checks every summary, and they all arrive within about a second.
    boolean copiesToFollowers = groupId.equals(Roster.NATIONAL_GROUP);
    try (var _ = transfers.watchTransfer()) {
      return operation.callLeader(
          new Delivery(offer, payload, copiesToFollowers, operation::recordProgress)::sendTo);
    }
  }

  /**
   * Makes one attempt to upload a {@code combination} that contains the reserved {@code offer}.
   *
   * @throws UnavailableException if it ends without a receipt
   */
  public Receipt deliverCombination(Offer offer, Combination combination, Path file)
      throws IOException, InterruptedException {
    var delivery = new Delivery(offer, file, /* copiesToFollowers= */ true, () -> {});
    try (var _ = transfers.watchTransfer()) {
      return createOperation("Upload", Operation.NO_TIMEOUT)
          .callLeader(leader -> delivery.sendCombination(leader, combination));
    }
  }

  @Override
  public void download(BlobRef blob, long offset, Sink sink)
      throws IOException, InterruptedException {
    try (var _ = transfers.watchTransfer()) {
      downloadBlob(blob, offset, sink, Operation.NO_TIMEOUT, /* forRound= */ true);
    }
  }

  @Override
  public void downloadAsReader(BlobRef blob, long offset, Sink sink)
      throws IOException, InterruptedException {
    download(blob, offset, sink, Operation.NO_TIMEOUT);
  }

  /**
   * Downloads as a reader, without the capacity reserved for rounds, for as long as bytes arrive.
   *
   * @throws UnavailableException once {@code stallTimeout} passes without a byte
   */
  public void download(BlobRef blob, long offset, Sink sink, Duration stallTimeout)
      throws IOException, InterruptedException {
    downloadBlob(blob, offset, sink, stallTimeout, /* forRound= */ false);
  }

  /** Downloads a whole file that rounds depend on, for as long as bytes arrive. */
  public void downloadForRound(BlobRef blob, Sink sink, Duration stallTimeout)
      throws IOException, InterruptedException {
    try (var _ = transfers.watchTransfer()) {
      downloadBlob(blob, 0, sink, stallTimeout, /* forRound= */ true);
    }
  }

  private void downloadBlob(
      BlobRef blob, long offset, Sink sink, Duration stallTimeout, boolean forRound)
      throws IOException, InterruptedException {
    if (offset < 0 || offset > blob.getSize()) {
      throw new IllegalArgumentException(
          "offset %d is outside [0, %d]".formatted(offset, blob.getSize()));
    }
    Operation operation = createOperation("Download", stallTimeout);
    DownloadRequest.Builder request =
        DownloadRequest.newBuilder()
            .setBlob(blob)
            .setForRound(forRound)
            .setSendsAcknowledgements(config.getSelf().role() == Role.SITE);
    var nextOffset = new AtomicLong(offset);
    Sink countingSink =
        data -> {
          nextOffset.addAndGet(data.remaining());
          sink.accept(data);
          operation.recordProgress();
        };
    operation.callAnyReplica(
        target -> {
          if (nextOffset.get() < blob.getSize()) {
            Transfers.downloadBlob(
                target, request.setOffset(nextOffset.get()).build(), countingSink);
          }
          return blob;
        });
  }

  /**
   * As {@link #getSignedVersion}, by the numbers of the task that this client's configuration
   * selects.
   */
  public Version getTaskVersion(OptionalLong number, Duration timeout) throws InterruptedException {
    return getTaskVersion(config.getRoster().getTaskId(), number, timeout);
  }

  public Version getTaskVersion(String taskId, OptionalLong number, Duration timeout)
      throws InterruptedException {
    VersionRequest.Builder request = VersionRequest.newBuilder().setTaskId(taskId);
    number.ifPresent(request::setNumber);
    Operation operation = createOperation("GetVersion", timeout);
    SignedVersion signed =
        operation.callAnyReplica(
            target ->
                fetchSignedVersion(
                    operation,
                    target,
                    AggregatorGrpc.getGetVersionMethod(),
                    request.build(),
                    version -> Versions.isTaskVersion(version, taskId, number)));
    return Versions.parse(signed.getRecord());
  }

  /** Returns the record of {@link #getSignedVersion}, which numbers the records of all tasks. */
  public ByteString getVersion(OptionalLong number, Duration timeout) throws InterruptedException {
    return getSignedVersion(number, timeout).getRecord();
  }

  /**
   * Returns the version with this {@code number}, or the latest if it is empty, after verifying its
   * signatures.
   *
   * @throws UnavailableException if no replica gives a valid answer within {@code timeout}
   */
  public SignedVersion getSignedVersion(OptionalLong number, Duration timeout)
      throws InterruptedException {
    VersionRequest.Builder request = VersionRequest.newBuilder();
    number.ifPresent(request::setNumber);
    Operation operation = createOperation("GetVersion", timeout);
    return operation.callAnyReplica(
        target ->
            fetchSignedVersion(
                operation,
                target,
                AggregatorGrpc.getGetVersionMethod(),
                request.build(),
                version ->
                    number.isEmpty()
                        || version.getNumber() == number.getAsLong()
                        || (number.getAsLong() == Versions.LATEST_APPROVAL
                            && version.getApprovedVersion() > 0)));
  }

  /** Returns unverified records. */
  public VersionChain getVersionChain(ChainRequest request, Duration timeout)
      throws InterruptedException {
    Operation operation = createOperation("GetVersionChain", timeout);
    return operation.callAnyReplica(
        target ->
            ReplicaCall.callUnary(
                target,
                AggregatorGrpc.getGetVersionChainMethod(),
                request,
                operation.limitTimeout(UNARY_TIMEOUT)));
  }

  /**
   * Sends an operator's command to the leader.
   *
   * @throws UnavailableException if it is not confirmed within {@code timeout}
   */
  public void control(ControlRequest request, Duration timeout) throws InterruptedException {
    callLeader(AggregatorGrpc.getControlMethod(), request, timeout);
  }

  /**
   * Saves an operator's model as the next version, waiting for the round in progress. Retries carry
   * the same request id, so at most one version is saved.
   *
   * @param file the file that {@code request} names, or null to republish a version
   * @return the serialized Version, once a national majority has signed it
   * @throws UnavailableException if it is not confirmed within {@code timeout}
   */
  public ByteString publishModel(PublishRequest request, @Nullable Path file, Duration timeout)
      throws IOException, InterruptedException {
    return publishModel(request, file, timeout, _ -> {});
  }

  /** Also gives {@code onProgress} the number of bytes that the current attempt has sent. */
  public ByteString publishModel(
      PublishRequest request, @Nullable Path file, Duration timeout, LongConsumer onProgress)
      throws IOException, InterruptedException {
    BlobRef weights =
        !request.hasRepublishedVersion()
            ? request.getFile()
            : Versions.parse(getVersion(OptionalLong.of(request.getRepublishedVersion()), timeout))
                .getWeights();
    ByteString claimed =
        createOperation("PublishModel", timeout)
            .callLeader(new Publication(config, request, weights, file, onProgress)::sendTo);
    ByteString record = getVersion(OptionalLong.of(Versions.parse(claimed).getNumber()), timeout);
    if (!Versions.parse(record).getRequestId().equals(request.getRequestId())) {
      throw new IOException("the leader confirmed a version of another request_id");
    }
    return record;
  }

  /**
   * Makes an idempotent call of any service at the leader.
   *
   * @throws UnavailableException if it is not answered within {@code timeout}
   */
  public <Q, R> R callLeader(MethodDescriptor<Q, R> method, Q request, Duration timeout)
      throws InterruptedException {
    Operation operation = createOperation(String.valueOf(method.getBareMethodName()), timeout);
    return operation.callLeader(
        target ->
            ReplicaCall.callUnary(target, method, request, operation.limitTimeout(UNARY_TIMEOUT)));
  }

  /** Returns whether the leader answers within {@code timeout}, on any route. */
  public boolean reachesLeader(Duration timeout) throws InterruptedException {
    Operation operation = createOperation("GetStatus", timeout);
    try {
      return operation.callLeader(
          target -> {
            var request = StatusRequest.getDefaultInstance();
            Duration limit = operation.limitTimeout(timeout);
            if (!ReplicaCall.callUnary(target, AggregatorGrpc.getGetStatusMethod(), request, limit)
                .getLeader()) {
              throw Status.UNAVAILABLE.withDescription("the replica no longer leads").asException();
            }
            return true;
          });
    } catch (UnavailableException | RefusedException _) {
      return false;
    }
  }

  /** Asks all replicas at once. The map is in roster order, with empty for one that failed. */
  public Map<String, Optional<ReplicaStatus>> getStatuses(Duration timeout)
      throws InterruptedException {
    Map<String, CompletableFuture<ReplicaStatus>> requests = new LinkedHashMap<>();
    tracker.getReplicas().forEach(each -> requests.put(each.id(), each.requestStatus(timeout)));
    Map<String, Optional<ReplicaStatus>> statuses = new LinkedHashMap<>();
    for (var request : requests.entrySet()) {
      try {
        statuses.put(request.getKey(), Optional.of(request.getValue().get()));
      } catch (ExecutionException _) {
        statuses.put(request.getKey(), Optional.empty());
      }
    }
    return statuses;
  }

  public TransferMonitor getTransfers() {
    return transfers;
  }

  public String getGroupId() {
    return groupId;
  }

  /** Returns whether a roster has moved the caller, or has removed or recreated the group. */
  public boolean isObsolete() {
    return !config.getSelf().group().equals(selfGroupId) || replicas.isReplaced();
  }

  @Override
  public void close() {
    closed = true;
    replicas.close();
  }

  /** An invalid answer fails only the attempt, since another replica may give a valid one. */
  private <Q> SignedVersion fetchSignedVersion(
      Operation operation,
      Target target,
      MethodDescriptor<Q, VersionReply> method,
      Q request,
      Predicate<Version> isRequested)
      throws StatusException, InterruptedException {
    SignedVersion signed =
        ReplicaCall.callUnary(target, method, request, operation.limitTimeout(UNARY_TIMEOUT))
            .getVersion();
    if (signed.getRosterVersion() > rosters.getVersion()) {
      rosters.fetchRoster(target.replica(), operation.limitTimeout(UNARY_TIMEOUT));
    }
    String failure = "the answer is not the requested version";
    try {
      if (isRequested.test(VersionSignatures.verify(signed, config.getRoster()))) {
        return signed;
      }
    } catch (RefusedException e) {
      failure = e.getRefusal().getDetail();
    }
    throw Status.DATA_LOSS.withDescription(failure).asException();
  }

  boolean hasResponsiveLeader() {
    return tracker.hasResponsiveLeader();
  }

  private Operation createOperation(String methodName, Duration timeout) {
    String name = methodName + " from " + selfId + " to group " + groupId;
    return new Operation(name, tracker, () -> closed || isObsolete(), backoff, timeout);
  }
}
