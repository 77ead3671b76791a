package org.nareva.aggregator.versions;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.recovery.Certifier;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.state.RecoveryTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tasks;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.client.Blobs;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.documents.OperatorApprovals;
import org.nareva.documents.TaskDefinitions;
import org.nareva.documents.Versions;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.PublishChunk;
import org.nareva.protocol.v1.PublishReply;
import org.nareva.protocol.v1.PublishRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.TaskPosition;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;
import org.nareva.tensors.TensorLayout;
import org.nareva.tensors.TensorNames;

/**
 * Saves an operator's supplied or republished model as the next version, between two rounds.
 *
 * <p>A request that arrives during a round is refused and retried. Each attempt renews a lease
 * during which the leader opens no round, so the request succeeds even if rounds run back to back,
 * and an abandoned one leaves nothing behind. The lease lasts while a version is being saved, and
 * affects progress only.
 */
public final class ModelPublisher {
  private static final Duration LEASE = Duration.ofSeconds(5);

  private final LocalReplica replica;
  private final Certifier certifier;

  private final VersionDeriver deriver;
  private final AtomicInteger runningSaveCount = new AtomicInteger();
  private volatile long leaseEndNanos = System.nanoTime();

  public ModelPublisher(LocalReplica replica, Certifier certifier, VersionDeriver deriver) {
    this.replica = replica;
    this.certifier = certifier;
    this.deriver = deriver;
  }

  /** Returns whether an operator is waiting for the interval between two rounds. */
  public boolean isWaiting(PolicyClock clock) {
    return runningSaveCount.get() > 0 || !clock.hasElapsed(leaseEndNanos, Duration.ZERO);
  }

  public Call openCall(String operatorId) {
    return new Call(operatorId);
  }

  /** One attempt. It writes the model to a temporary file. */
  public final class Call implements AutoCloseable {
    private final String operatorId;
    private @Nullable PublishRequest request;
    private @Nullable Path file;
    private long fileSize;
    private boolean closed;

    private Call(String operatorId) {
      this.operatorId = operatorId;
    }

    public synchronized void receiveChunk(PublishChunk chunk) {
      if (request == null) {
        request = validateRequest(chunk.getRequest());
      } else if (!chunk.getData().isEmpty()
          && chunk.getData().size() <= request.getFile().getSize() - fileSize) {
        appendData(chunk.getData());
      } else {
        throw new RefusedException(Reason.MALFORMED, "a chunk is empty or exceeds the file's size");
      }
      leaseEndNanos = System.nanoTime() + LEASE.toNanos();
    }

    private void appendData(ByteString data) {
      if (closed) {
        return;
      }
      try {
        if (file == null) {
          file = deriver.derivedFiles.cache.createTemporaryPath();
        }
        Files.write(file, data.toByteArray(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        fileSize += data.size();
      } catch (IOException e) {
        throw GroupFailures.convertToRefusal(e);
      }
    }

    @Override
    public synchronized void close() {
      closed = true;
      try {
        if (file != null) {
          Files.deleteIfExists(file);
        }
      } catch (IOException _) {
        // The next start deletes it.
      }
    }

    public PublishReply finish() throws IOException, InterruptedException {
      if (request == null) {
        throw new RefusedException(Reason.MALFORMED, "the call has no request");
      }
      GroupState state = replica.getState();
      if (Rounds.findPublished(state, request.getRequestId()).isEmpty()) {
        Rounds.requireBetweenRounds(state);
        certifier.requireAvailable(state);
        validateApprovedVersion(state, request);
        validateKnownTaskCount(state, request);
        ByteString previousHash = Hashes.compute(Chains.listVersions(state).getLast());
        if ((request.hasFile() && file == null)
            || !OperatorApprovals.getPreviousHash(request.getApproval()).equals(previousHash)) {
          return PublishReply.newBuilder().setPreviousHash(previousHash).build();
        }
        saveVersion(state, request);
      }
      leaseEndNanos = System.nanoTime();
      replica.applied.stateChanged.raise();
      ByteString record =
          Rounds.findPublished(replica.getState(), request.getRequestId()).orElseThrow();
      if (!certifier.awaitServed(Rounds.parseVersion(record).getNumber()).equals(record)) {
        throw new RefusedException(Reason.BUSY, "a recovery has replaced the version");
      }
      return PublishReply.newBuilder().setVersion(record).build();
    }

    private void saveVersion(GroupState state, PublishRequest request)
        throws IOException, InterruptedException {
      runningSaveCount.incrementAndGet();
      try {
        VersionWriter versionWriter = createWriter(state, request);
        Version.Builder version =
            request.hasRepublishedVersion()
                ? prepareRepublished(state, request, versionWriter)
                : prepareSupplied(state, request, file, versionWriter);
        version.getTaskBuilder().setId(request.getTaskId());
        versionWriter.savePublished(
            state,
            version
                .setOperatorId(operatorId)
                .setApprovedVersion(request.getApprovedVersion())
                .setRequestId(request.getRequestId())
                .setOperatorApproval(request.getApproval()));
      } finally {
        leaseEndNanos = System.nanoTime() + LEASE.toNanos(); // For the retry of a failed attempt.
        runningSaveCount.decrementAndGet();
        replica.applied.stateChanged.raise();
      }
    }
  }

  private PublishRequest validateRequest(PublishRequest request) {
    if (request.getRequestId().size() != Versions.REQUEST_ID_SIZE
        || !(request.hasFile() || request.hasRepublishedVersion() != request.hasTaskDefinition())) {
      throw new RefusedException(
          Reason.MALFORMED,
          "the request needs a source and a request_id of " + Versions.REQUEST_ID_SIZE + " bytes");
    }
    long size = request.getFile().getSize();
    Roster task = createWriter(replica.getState(), request).getTaskRoster();
    if (task.getTaskKind().isOneRound() && !request.hasTaskDefinition()) {
      throw new RefusedException(
          Reason.MALFORMED, "task " + task.getTaskId() + " has a result, and no models");
    }
    long maxSize = Safetensors.computeMaxSize(task.countModelValues(), Float.BYTES);
    if (request.hasFile() && (size < 1 || size > maxSize)) {
      throw new RefusedException(
          Reason.INVALID_MODEL, "the file has %d bytes, expected 1 to %d".formatted(size, maxSize));
    }
    int versionCount = Chains.countVersions(replica.getState());
    long number = request.getRepublishedVersion();
    if (number < 0 || number >= Math.max(1, versionCount)) {
      throw new RefusedException(Reason.NOT_FOUND, "version " + number + " does not exist");
    }
    if (request.hasRepublishedVersion()
        && !RecoveryTransitions.hasFiles(replica.getState(), number)) {
      throw new RefusedException(
          Reason.NOT_FOUND, "the files of version " + number + " were lost in a restore");
    }
    return request;
  }

  /** The commit names the latest record of {@code state}, so no task can be added in between. */
  private static void validateKnownTaskCount(GroupState state, PublishRequest request) {
    int taskCount = Tasks.getIndex(state).listTasks().size();
    if (request.hasTaskDefinition() && request.getKnownTaskCount() < taskCount) {
      throw new RefusedException(
          Reason.STALE_TASK_LIST,
          "the free share was computed from %d of %d tasks"
              .formatted(request.getKnownTaskCount(), taskCount));
    }
  }

  private static void validateApprovedVersion(GroupState state, PublishRequest request) {
    long number = request.getApprovedVersion();
    if (number == 0) {
      return;
    }
    if (number < 0
        || number >= Chains.countVersions(state)
        || !RecoveryTransitions.hasFiles(state, number)) {
      throw new RefusedException(
          Reason.NOT_FOUND, "version " + number + " does not exist, or has lost its files");
    }
    if (request.getRepublishedVersion()
        != Tasks.getIndex(state).getTask(request.getTaskId()).getLatestNumber()) {
      throw new RefusedException(
          Reason.ROUND_CLOSED, "an approval must republish the latest version");
    }
  }

  private VersionWriter createWriter(GroupState state, PublishRequest request) {
    if (request.hasTaskDefinition()) {
      var _ = TaskDefinitions.verifyAddition(createInitialPosition(request), replica.getRoster());
      return new VersionWriter(replica, request.getTaskDefinition());
    }
    return request.getTaskId().equals(Task.FIRST_ID)
        ? new VersionWriter(replica)
        : new VersionWriter(replica, Tasks.getIndex(state).readDefinition(request.getTaskId()));
  }

  private static TaskPosition createInitialPosition(PublishRequest request) {
    return TaskPosition.newBuilder()
        .setId(request.getTaskId())
        .setDefinition(request.getTaskDefinition())
        .build();
  }

  private Version.Builder prepareSupplied(
      GroupState state, PublishRequest request, @Nullable Path file, VersionWriter versionWriter)
      throws IOException, InterruptedException {
    if (file != null) {
      checkSupplied(state, request, file, versionWriter.getTaskRoster());
    }
    return request.hasTaskDefinition()
        ? versionWriter.putTaskInitial(file).setTask(createInitialPosition(request))
        : versionWriter
            .putSupplied(Objects.requireNonNull(file))
            .setOrigin(Version.Origin.SUPPLIED);
  }

  private void checkSupplied(GroupState state, PublishRequest request, Path file, Roster task)
      throws IOException, InterruptedException {
    if (!Blobs.toRef(BlobId.compute(file)).equals(request.getFile())) {
      throw new RefusedException(Reason.HASH_MISMATCH, "the file does not have the request's hash");
    }
    try (TensorFile model = TensorFile.open(file)) {
      model.requireFinite();
      task.getSettings().requirePublishable(model);
    } catch (InvalidTensorFileException e) {
      throw new RefusedException(Reason.INVALID_MODEL, String.valueOf(e.getMessage()));
    }
    checkLayout(state, request, TensorFile.readInfo(file), task.countModelValues());
  }

  private Version.Builder prepareRepublished(
      GroupState state, PublishRequest request, VersionWriter versionWriter)
      throws IOException, InterruptedException {
    Version earlier =
        Rounds.parseVersion(Chains.getVersion(state, (int) request.getRepublishedVersion()));
    TensorInfo weights = TensorFile.readInfo(obtainFile(earlier.getWeights()));
    checkLayout(state, request, weights, versionWriter.getTaskRoster().getSettings().dimension());
    // Repairs this replica's copy, from which the others get theirs if they lack one.
    var _ = obtainFile(earlier.getOptimizerState());
    Version.Builder version = versionWriter.createVersion();
    if (earlier.hasDelta()) {
      var _ = obtainFile(earlier.getDelta());
      version.setDelta(earlier.getDelta());
    }
    if (earlier.hasTrainingCopy()) {
      var _ = obtainFile(earlier.getTrainingCopy());
      version.setTrainingCopy(earlier.getTrainingCopy());
    }
    return version
        .setWeights(earlier.getWeights())
        .setRiskCalibration(RiskCalibration.fromWeights(weights).getLabel())
        .setOptimizerState(earlier.getOptimizerState())
        .setOrigin(Version.Origin.REPUBLISHED)
        .setRepublishedVersion(earlier.getNumber());
  }

  /** Sites decline a layout that their trainers do not expect, which stops training. */
  private void checkLayout(
      GroupState state, PublishRequest request, TensorInfo model, int dimension)
      throws IOException, InterruptedException {
    TensorLayout layout = model.layout();
    if (layout.getValueCount() != dimension) {
      throw new RefusedException(
          Reason.INVALID_MODEL,
          "the model has %d values, but the federation's dimension is %d"
              .formatted(layout.getValueCount(), dimension));
    }
    if (request.getAllowNewLayout() || request.hasTaskDefinition()) {
      return;
    }
    Optional<String> difference =
        findLayoutChange(
            obtainFile(Tasks.getIndex(state).getLatestVersion(request.getTaskId()).getWeights()),
            model);
    if (difference.isPresent()) {
      throw new RefusedException(
          Reason.INVALID_MODEL,
          "unlike the latest version, the model has "
              + difference.get()
              + "; add --new-layout once every site's trainer expects the new tensors");
    }
  }

  private static Optional<String> findLayoutChange(Path previous, TensorInfo model)
      throws IOException {
    try {
      TensorNames previousNames = TensorNames.readFile(previous);
      TensorNames names = TensorNames.parseMetadata(model.metadata());
      return model
          .layout()
          .findMissing(Safetensors.readLayout(previous))
          .or(() -> names.findDifference(previousNames))
          .or(() -> previousNames.findDifference(names));
    } catch (InvalidTensorFileException e) {
      throw new RefusedException(Reason.INVALID_MODEL, String.valueOf(e.getMessage()));
    }
  }

  /** Peers rarely store a derived file, and asking a silent one first would take seconds. */
  private Path obtainFile(BlobRef file) throws IOException, InterruptedException {
    BlobId id = Blobs.toId(file);
    if (!replica.getPayloads().contains(id)
        && replica.applied.files.findDerivingVersion(id).isPresent()) {
      try {
        deriver.storeFile(file);
      } catch (NoSuchFileException _) {
        // An input is lost, but a peer or a region may have the file itself.
      }
    }
    return replica.getPayloads().getVerified(id);
  }
}
