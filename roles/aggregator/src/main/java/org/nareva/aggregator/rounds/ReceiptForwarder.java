package org.nareva.aggregator.rounds;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.GroupCommit;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Commands;
import org.nareva.client.GroupClient;
import org.nareva.client.UnavailableException;
import org.nareva.config.Member;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReceiptBatch;
import org.nareva.protocol.v1.ReceiptBatchReply;

/** Has the national tier record a region's acceptances, in batches. Thread-safe. */
final class ReceiptForwarder {
  /** Below the timeout of the site's own call, which waits for the result. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private static final int MAX_BATCH_SIZE = 256;

  private final GroupClient national;
  private long round;
  private @Nullable GroupCommit<String, ReceiptBatchReply> commits;

  ReceiptForwarder(GroupClient national) {
    this.national = national;
  }

  /** Completes once the site may get its receipt, or else with a {@link RefusedException}. */
  synchronized CompletableFuture<?> forwardAcceptance(long number, String siteId) {
    if (commits == null || round != number) {
      round = number;
      commits = new GroupCommit<>(siteIds -> sendBatch(number, siteIds), _ -> 1, MAX_BATCH_SIZE);
    }
    return commits.submit(siteId);
  }

  private List<ReceiptBatchReply> sendBatch(long number, List<String> siteIds)
      throws InterruptedException {
    ReceiptBatch batch = ReceiptBatch.newBuilder().setRound(number).addAllSiteIds(siteIds).build();
    try {
      return Collections.nCopies(
          siteIds.size(),
          national.callLeader(AggregatorGrpc.getRecordReceiptsMethod(), batch, TIMEOUT));
    } catch (UnavailableException e) {
      throw new RefusedException(
          Reason.BUSY, "the national tier has not recorded the acceptance: " + e.getMessage());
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
    replica.commit(Commands.forChild(batch.getRound(), regionId).setRecordReceipts(batch).build());
    return ReceiptBatchReply.getDefaultInstance();
  }
}
