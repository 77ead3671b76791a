package org.nareva.aggregator.unmasking;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.signing.SummarySignatures;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.UnavailableException;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SumFile;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Combination;
import org.nareva.protocol.v1.DownloadChunk;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.PlanRequest;
import org.nareva.protocol.v1.SummaryStep;
import org.nareva.storage.BlobId;
import org.nareva.tensors.ChannelChunks;
import org.nareva.transport.Channels;

/**
 * A region's side of the national tier's queue. It holds one file, which another region may
 * download: the region's own summary, or a combination that contains it. Create it only once the
 * summary is reserved, since a standby may sum another list until then. Not thread-safe.
 */
final class QueuedSummary implements AutoCloseable {
  /** They alternate, and are not fsynced: after a failure, every region has its own summary. */
  private static final List<String> FILE_NAMES = List.of("combination-0.tmp", "combination-1.tmp");

  /** A combination must leave room for the group's log, whose failed write stops the replica. */
  private static final long MIN_FREE_SIZE = 64 << 20;

  private final LocalReplica replica;
  private final GroupClient national;
  private final Offer offer;
  private final RoundSpec spec;
  private final Path ownFile;
  private final Combination own;
  private Path heldFile;
  private Combination held;
  private int additionCount;

  QueuedSummary(
      LocalReplica replica, GroupClient national, Offer offer, Path ownFile, RoundSpec spec) {
    this.replica = replica;
    this.national = national;
    this.offer = offer;
    this.ownFile = ownFile;
    this.spec = spec;
    own =
        Combination.newBuilder()
            .setPayload(offer.getPayload())
            .addRegionIds(replica.getRegionId())
            .build();
    held = own;
    heldFile = ownFile;
    replica.heldSummaries.put(own.getPayload(), ownFile);
  }

  /**
   * Returns true once the summary is accepted, or false if the region must upload it itself.
   *
   * @throws RefusedException if the round has ended without it
   */
  boolean performSteps() throws IOException, InterruptedException {
    boolean hasFailed = false;
    while (true) {
      SummaryStep step = requestStep(hasFailed);
      hasFailed = false;
      if (step.hasReceipt()) {
        return true;
      }
      try {
        switch (step.getKind()) {
          case KIND_WAIT -> {}
          case KIND_DISCARD -> holdFile(own, ownFile);
          case KIND_ADD -> addSummary(step.getAddend(), step.getSourceId());
          case KIND_UPLOAD_COMBINATION -> {
            uploadCombination();
            return true;
          }
          case KIND_UPLOAD_OWN, UNRECOGNIZED -> {
            return false;
          }
        }
      } catch (IOException | RefusedException | UnavailableException | StatusRuntimeException e) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        replica.listener.accept(new AggregatorEvent.StepFailed("CombineSummaries", e));
        hasFailed = true;
      }
    }
  }

  @Override
  public void close() throws IOException {
    replica.heldSummaries.remove(held.getPayload());
    for (String name : FILE_NAMES) {
      deleteFile(replica.getWorkFile(name));
    }
  }

  private SummaryStep requestStep(boolean hasFailed) throws InterruptedException {
    PlanRequest request =
        PlanRequest.newBuilder()
            .setRound(offer.getRound())
            .setHeld(held)
            .setHasFailed(hasFailed)
            .build();
    Duration timeout = replica.getSchedule().deadline().plus(replica.getSchedule().grace());
    return national.callLeader(AggregatorGrpc.getPlanSummaryMethod(), request, timeout);
  }

  private void addSummary(Combination addend, String sourceId) throws IOException {
    Path file = replica.getWorkFile(FILE_NAMES.get(additionCount++ % FILE_NAMES.size()));
    deleteFile(file);
    long maxSize = addend.getPayload().getSize() + held.getPayload().getSize();
    try (var _ = replica.work.startOperation(0)) {
      if (Files.getFileStore(ownFile).getUsableSpace() - MIN_FREE_SIZE < maxSize) {
        throw new IOException("the disk has no room for a combination of " + maxSize + " bytes");
      }
    }
    downloadSummary(addend.getPayload(), sourceId, file);
    MessageDigest digest = BlobId.createDigest();
    long size;
    try (var _ = replica.work.startOperation(maxSize)) {
      SumFile.addSummary(file, heldFile, spec, digest);
      size = Files.size(file);
    }
    holdFile(
        Combination.newBuilder()
            .setPayload(Blobs.toRef(BlobId.of(digest.digest(), size)))
            .addAllRegionIds(addend.getRegionIdsList())
            .addAllRegionIds(held.getRegionIdsList())
            .build(),
        file);
    replica.listener.accept(
        new AggregatorEvent.SummariesCombined(offer.getRound(), held.getRegionIdsList()));
  }

  /** This replica will sign the result, so a national replica must not be able to supply a part. */
  private void downloadSummary(BlobRef summary, String sourceId, Path file) throws IOException {
    Member source =
        replica
            .getRoster()
            .findMember(sourceId)
            .filter(member -> member.role() == Role.REGION)
            .orElseThrow(() -> new IOException(sourceId + " is not a regional replica"));
    MessageDigest digest = BlobId.createDigest();
    long size = 0;
    ManagedChannel channel = Channels.open(replica.config, source);
    try (FileChannel output = FileChannel.open(file, CREATE_NEW, WRITE)) {
      Iterator<DownloadChunk> chunks =
          ClientCalls.blockingServerStreamingCall(
              channel,
              AggregatorGrpc.getDownloadMethod(),
              CallOptions.DEFAULT.withDeadlineAfter(replica.getSchedule().grace()),
              DownloadRequest.newBuilder().setBlob(summary).build());
      while (size <= summary.getSize() && chunks.hasNext()) {
        ByteBuffer data = chunks.next().getData().asReadOnlyByteBuffer();
        int length = data.remaining();
        digest.update(data.duplicate());
        try (var _ = replica.work.startOperation(size + length)) {
          ChannelChunks.writeFully(output, size, data);
        }
        size += length;
      }
    } finally {
      channel.shutdownNow();
    }
    if (!BlobId.of(digest.digest(), size).equals(Blobs.toId(summary))) {
      throw new IOException("the summary from " + sourceId + " does not match its hash");
    }
  }

  private void uploadCombination() throws IOException, InterruptedException {
    Combination signed =
        held.toBuilder()
            .setSignature(
                SummarySignatures.signSummary(
                    replica.config.getIdentity(), held.getPayload(), spec))
            .build();
    var _ = national.deliverCombination(offer, signed, heldFile);
  }

  private void holdFile(Combination combination, Path file) throws IOException {
    Path previousFile = heldFile;
    replica.heldSummaries.remove(held.getPayload());
    replica.heldSummaries.put(combination.getPayload(), file);
    held = combination;
    heldFile = file;
    if (!previousFile.equals(ownFile)) {
      deleteFile(previousFile);
    }
  }

  private void deleteFile(Path file) throws IOException {
    try (var _ = replica.work.startOperation(0)) {
      Files.deleteIfExists(file);
    }
  }
}
