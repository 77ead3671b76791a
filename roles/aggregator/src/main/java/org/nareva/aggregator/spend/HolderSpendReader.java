package org.nareva.aggregator.spend;

import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.nareva.aggregator.checkpoint.HolderCalls.Replies;
import org.nareva.aggregator.checkpoint.HolderConnections;
import org.nareva.aggregator.group.GroupCommit;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.documents.HolderAnswers;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.HolderSpendsGrpc;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRequest;
import org.nareva.protocol.v1.SpendRequests;

/**
 * Relays the sites' nonces to the key holders. It sends one batch at a time, so that sites that
 * start together leave a holder's limited calls to the round.
 */
final class HolderSpendReader {
  private static final int MAX_BATCH_SIZE = 128;
  private static final int MAX_NONCE_SIZE = 32;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** Limits the calls that are open at a slow holder to 10. */
  private static final Duration LINGER = CALL_TIMEOUT.dividedBy(10);

  private final HolderConnections holders;
  private final Supplier<Roster> rosters;
  private final GroupCommit<SpendRequest, List<Signed>> batches =
      new GroupCommit<>(this::sendBatch, _ -> 1, MAX_BATCH_SIZE, CALL_TIMEOUT);

  HolderSpendReader(HolderConnections holders, Supplier<Roster> rosters) {
    this.holders = holders;
    this.rosters = rosters;
  }

  /** Returns the answers of at least 5 holders, or refuses with a retryable reason. */
  List<Signed> readAnswers(SpendRequest request) throws InterruptedException {
    if (request.getNonce().size() > MAX_NONCE_SIZE) {
      throw new RefusedException(
          Reason.MALFORMED, "the nonce exceeds " + MAX_NONCE_SIZE + " bytes");
    }
    SpendRequest knownFields =
        SpendRequest.newBuilder()
            .setSiteId(request.getSiteId())
            .setNonce(request.getNonce())
            .build();
    try {
      return batches.submit(knownFields).get();
    } catch (ExecutionException e) {
      throw new RefusedException(Reason.BUSY, String.valueOf(e.getMessage()));
    }
  }

  private List<List<Signed>> sendBatch(List<SpendRequest> requests) throws InterruptedException {
    Roster roster = rosters.get();
    SpendRequests batch = SpendRequests.newBuilder().addAllRequests(requests).build();
    Replies<List<Signed>> replies =
        holders.callChannels(
            roster.getKeyHolders(),
            (holder, channel) -> callHolder(holder, channel, batch, roster),
            results -> results.size() >= Roster.KEY_THRESHOLD,
            LINGER);
    if (replies.results().size() < Roster.KEY_THRESHOLD) {
      throw new RefusedException(
          Reason.BUSY,
          "these key holders did not return the spend: " + replies.refusals().keySet());
    }
    return IntStream.range(0, requests.size())
        .mapToObj(
            index -> replies.results().values().stream().map(each -> each.get(index)).toList())
        .toList();
  }

  /** An invalid answer must not count, or one dishonest holder could keep a site from starting. */
  private static List<Signed> callHolder(
      Member holder, ManagedChannel channel, SpendRequests batch, Roster roster) {
    List<Signed> answers =
        HolderSpendsGrpc.newBlockingStub(channel)
            .withDeadlineAfter(CALL_TIMEOUT)
            .readSpends(batch)
            .getAnswersList();
    for (int index = 0; index < batch.getRequestsCount(); index++) {
      if (index >= answers.size()
          || !HolderAnswers.verifyAnswer(answers.get(index), batch.getRequests(index), roster)
              .getHolderId()
              .equals(holder.id())) {
        throw new RefusedException(Reason.MALFORMED, holder.id() + " omitted an answer");
      }
    }
    return answers;
  }
}
