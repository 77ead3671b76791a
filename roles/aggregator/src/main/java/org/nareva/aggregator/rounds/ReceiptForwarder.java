package org.nareva.aggregator.rounds;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.GroupCommit;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.watermarks.NationalWatermarks;
import org.nareva.aggregator.watermarks.RegisterCall;
import org.nareva.client.GroupClient;
import org.nareva.config.Member;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReceiptBatch;
import org.nareva.protocol.v1.ReceiptBatchReply;
import org.nareva.replication.NotLeaderException;
import org.nareva.replication.Watermarks;
import org.nareva.transport.Callers;

/** Has the national tier record a region's acceptances and watermark, in batches. Thread-safe. */
final class ReceiptForwarder {
  /** Below the timeout of the site's own call, which waits for the result. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private static final int MAX_BATCH_SIZE = 256;

  private final GroupClient national;
  private final Watermarks watermarks;
  private long round;
  private long assignmentNumber;
  private @Nullable GroupCommit<String, String> commits;

  ReceiptForwarder(GroupClient national, Watermarks watermarks) {
    this.watermarks = watermarks;
    this.national = national;
  }

  /** Completes once the site may get its receipt, or else with a {@link RefusedException}. */
  synchronized CompletableFuture<?> forwardAcceptance(long number, long assignment, String siteId) {
    if (commits == null || round != number || assignmentNumber != assignment) {
      round = number;
      assignmentNumber = assignment;
      commits =
          new GroupCommit<>(
              siteIds -> sendBatch(number, assignment, siteIds), _ -> 1, MAX_BATCH_SIZE);
    }
    return commits.submit(siteId);
  }

  private List<String> sendBatch(long number, long assignment, List<String> siteIds)
      throws InterruptedException {
    var batch =
        ReceiptBatch.newBuilder()
            .setRound(number)
            .setAssignmentNumber(assignment)
            .addAllSiteIds(siteIds);
    RegisterCall carrier =
        request ->
            national
                .callLeader(
                    AggregatorGrpc.getRecordReceiptsMethod(),
                    batch.setRegister(request).build(),
                    TIMEOUT)
                .getRegister();
    try {
      watermarks.storeWith(carrier);
      return siteIds;
    } catch (IOException | NotLeaderException e) {
      throw RegisterCall.convertToRefusal(e);
    }
  }

  /** The national leader's handler of a batch. */
  static ReceiptBatchReply recordBatch(LocalReplica replica, String regionId, ReceiptBatch batch)
      throws InterruptedException {
    if (!Set.copyOf(Lists.transform(replica.getRoster().getSites(regionId), Member::id))
        .containsAll(batch.getSiteIdsList())) {
      throw new RefusedException(
          Reason.NOT_FOUND, "the batch names a site outside region " + regionId);
    }
    String groupId = Callers.getCaller().group();
    replica.commit(
        Commands.forChild(batch.getRound(), regionId)
            .setStandbyId(groupId.equals(regionId) ? "" : groupId)
            .setRecordReceipts(batch)
            .build());
    return ReceiptBatchReply.newBuilder()
        .setRegister(NationalWatermarks.readRegister(replica, groupId))
        .build();
  }
}
