package org.nareva.aggregator.unmasking;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.signing.SummarySignatures;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.transfers.RunningSum;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.replication.Futures;
import org.nareva.storage.BlobId;
import org.nareva.storage.TaskFailures;
import org.nareva.tensors.ChannelChunks;

/** Writes a sealed region's summary and delivers it to the national tier. */
public final class SummarySender {
  /** It is not fsynced, since any leader can write it again. */
  private static final String FILE_NAME = "summary.tmp";

  /** The sites whose shares are read and verified at once. */
  private static final int SHARE_BATCH_SIZE = 16;

  private final LocalReplica replica;
  private final GroupClient national;
  private final RunningSum sum;

  public SummarySender(LocalReplica replica, GroupClient national, RunningSum sum) {
    this.replica = replica;
    this.national = national;
    this.sum = sum;
  }

  public void deliverSummary(long number) throws IOException, InterruptedException {
    Round round = replica.getRound();
    Rounds.requireSealed(round, number);
    long assignmentNumber = round.getAssignment().getNumber();
    Path file = replica.getWorkFile(FILE_NAME);
    BlobId summary;
    try {
      summary = writeSummary(round, file);
    } catch (NoSuchFileException e) {
      String siteId = findSiteWithLostPayload(round).orElseThrow(() -> e);
      replica.commit(
          Commands.createRefusal(
                  number, Reason.PAYLOAD_LOST, "no replica has an intact payload of " + siteId)
              .toBuilder()
              .setAssignmentNumber(assignmentNumber)
              .build());
      return;
    }
    RoundSpec spec = replica.getSpec(round.getSpec());
    ReplicaSignature signature =
        SummarySignatures.signSummary(replica.config.getIdentity(), Blobs.toRef(summary), spec);
    Command.Builder outcome = Commands.forRound(number).setAssignmentNumber(assignmentNumber);
    try {
      Offer offer =
          Offer.newBuilder()
              .setRound(number)
              .setPayload(Blobs.toRef(summary))
              .setSignature(signature)
              .setAssignmentNumber(assignmentNumber)
              .addAllHeaders(Rounds.getAcceptedHeaders(round))
              .build();
      while (national.deliverUnlessQueued(offer, file).isEmpty()) {
        try (var queued = new QueuedSummary(replica, national, offer, file, spec)) {
          if (queued.performSteps()) {
            break;
          }
        }
      }
      outcome.setConfirmDelivery(Commands.MARKER);
    } catch (RefusedException e) {
      outcome.setRefuse(e.getRefusal());
    } finally {
      deleteFile(file);
    }
    replica.commit(outcome.build());
  }

  /** The national tier awaits a region that has paid, unless it says that it cannot deliver. */
  private Optional<String> findSiteWithLostPayload(Round round)
      throws IOException, InterruptedException {
    for (Child site : Rounds.getAcceptedChildren(round)) {
      BlobId id = Blobs.toId(site.getOffer().getPayload());
      try {
        var _ = replica.getPayloads().getFile(id);
      } catch (NoSuchFileException _) {
        if (replica.getPayloads().findPossibleHolders(id).isEmpty()) {
          return Optional.of(site.getId());
        }
      }
    }
    return Optional.empty();
  }

  /** Every leader writes the same bytes, so a successor resumes its predecessor's upload. */
  private BlobId writeSummary(Round round, Path file) throws IOException, InterruptedException {
    RoundSpec spec = replica.getSpec(round.getSpec());
    MessageDigest digest = BlobId.createDigest();
    sum.moveTotal(round, file, digest);
    long size = spec.getVectorSize(PayloadKind.SUMMARY);
    // Concatenated bundles are one bundle, so only one batch's shares are in memory.
    for (List<Child> sites : Lists.partition(Rounds.getAcceptedChildren(round), SHARE_BATCH_SIZE)) {
      byte[] shares = readShares(sites, spec);
      appendShares(file, size, shares);
      digest.update(shares);
      size += shares.length;
    }
    return BlobId.of(digest.digest(), size);
  }

  private byte[] readShares(List<Child> sites, RoundSpec spec)
      throws IOException, InterruptedException {
    List<CompletableFuture<ByteString>> reads =
        sites.stream()
            .map(
                site ->
                    Futures.startTask(
                        () -> replica.getChildPayloads().readShares(site, spec).toByteString()))
            .toList();
    ByteString shares = ByteString.EMPTY;
    for (Future<ByteString> read : reads) {
      shares = shares.concat(TaskFailures.awaitResult(read));
    }
    return shares.toByteArray();
  }

  /** The national tier rejects a region whose bytes twice differ from their hash. */
  private void appendShares(Path file, long offset, byte[] shares) throws IOException {
    try (var _ = replica.work.startOperation(shares.length);
        FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      ChannelChunks.writeFully(channel, offset, ByteBuffer.wrap(shares));
      ByteBuffer stored = ByteBuffer.allocate(shares.length);
      ChannelChunks.readFully(channel, offset, stored);
      if (!Arrays.equals(stored.array(), shares)) {
        throw new IOException(file + " differs from the bytes that were written");
      }
    }
  }

  private void deleteFile(Path file) throws IOException {
    try (var _ = replica.work.startOperation(0)) {
      Files.deleteIfExists(file);
    }
  }
}
