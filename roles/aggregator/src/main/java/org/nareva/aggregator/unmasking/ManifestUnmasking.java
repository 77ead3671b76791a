package org.nareva.aggregator.unmasking;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.KeySum;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.versions.StoredAggregate;
import org.nareva.aggregator.versions.VersionWriter;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.documents.HolderKey;
import org.nareva.documents.ManifestApprovals;
import org.nareva.documents.RoundManifest;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.Unmasking;
import org.nareva.masking.Ring;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.ApproveRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.UnmaskRequest;

/**
 * One attempt to have a sealed round's manifest approved and its total unmasked.
 *
 * <p>Each holder has a thread that asks for its approval, waits until 5 have approved, and asks for
 * its share sum. Holders repeat their answers, so a new leader can start over.
 */
public final class ManifestUnmasking implements AutoCloseable {
  /** {@code keySum} has the sum of the listed sites' mask keys, and the holders' approvals. */
  public record Outcome(KeySum keySum, StoredAggregate aggregate) {}

  /** Unmasks the round's total, or returns empty if {@code keySum} is wrong. */
  @FunctionalInterface
  public interface Unmasker {
    Optional<StoredAggregate> unmaskTotal(KeySum keySum) throws IOException;
  }

  private sealed interface Reply {}

  private record Approved(Signed approval) implements Reply {}

  private record Unmasked(int point, List<Integer> shareSum) implements Reply {}

  private record Unopenable(String holderId, Set<String> siteIds) implements Reply {}

  /** {@code isFinal} is false while the holder's thread keeps retrying. */
  private record Failed(String holderId, Reason reason, boolean isFinal) implements Reply {}

  @FunctionalInterface
  private interface Step<T> {
    T run() throws IOException;
  }

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final LocalReplica replica;
  private final KeyHolders keyHolders;
  private final Round round;
  private final RoundSpec spec;
  private final ByteString manifest;
  private final ByteString manifestHash;
  private final ApproveRequest abbreviatedRequest;
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
  private final CompletableFuture<Approvals> quorum = new CompletableFuture<>();
  private final List<Thread> threads = new ArrayList<>();
  private final Map<String, Set<String>> shareReports = new TreeMap<>();

  /** Starts asking for approvals. */
  public ManifestUnmasking(LocalReplica replica, KeyHolders keyHolders, Round round) {
    this.replica = replica;
    this.keyHolders = keyHolders;
    this.round = round;
    spec = replica.getSpec(round.getSpec());
    manifest = Rounds.createManifest(round);
    manifestHash = Hashes.compute(manifest);
    abbreviatedRequest =
        ApproveRequest.newBuilder()
            .setManifest(RoundManifest.abbreviate(manifest))
            .setFullHash(manifestHash)
            .build();
    for (int index = 0; index < spec.getHolderKeys().size(); index++) {
      int keyIndex = index;
      shareReports.put(spec.getHolderKeys().get(index).holder().id(), Set.of());
      threads.add(Thread.startVirtualThread(() -> askHolder(keyIndex)));
    }
  }

  /**
   * Waits for the holders for at most the schedule's grace period.
   *
   * @throws RefusedException TOO_FEW_KEY_HOLDERS or INTEGRITY_FAILURE: the round must be refused
   */
  public Outcome unmask(Unmasker unmasker) throws IOException, InterruptedException {
    Approvals.Builder approvals = Approvals.newBuilder();
    Map<Integer, int[]> shareSums = new HashMap<>();
    Set<KeySum> triedKeySums = new HashSet<>();
    Map<String, String> failures = new TreeMap<>();
    int activeCount = threads.size();
    long endNanos = System.nanoTime() + replica.getSchedule().grace().toNanos();
    while (activeCount > 0 && activeCount + shareSums.size() >= Roster.KEY_THRESHOLD) {
      Reply reply = replies.poll(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (reply == null) {
        break;
      }
      switch (reply) {
        case Approved approved -> {
          if (approvals.addApprovals(approved.approval()).getApprovalsCount()
              == Roster.KEY_THRESHOLD) {
            replica.listener.accept(new AggregatorEvent.Unmasking(round.getNumber()));
            quorum.complete(approvals.build());
          }
        }
        case Unmasked unmasked -> {
          activeCount--;
          shareSums.put(
              unmasked.point(), unmasked.shareSum().stream().mapToInt(value -> value).toArray());
          for (int[] values : Unmasking.interpolateKeySums(shareSums, spec)) {
            KeySum keySum = VersionWriter.createKeySum(values, quorum.join());
            Optional<StoredAggregate> aggregate =
                triedKeySums.add(keySum) ? unmasker.unmaskTotal(keySum) : Optional.empty();
            if (aggregate.isPresent()) {
              return new Outcome(keySum, aggregate.get());
            }
          }
        }
        case Unopenable report -> shareReports.put(report.holderId(), report.siteIds());
        case Failed failed -> {
          shareReports.remove(failed.holderId(), Set.<String>of());
          failures.put(
              failed.holderId(),
              failed.reason() == Reason.BUSY ? "unreachable or busy" : failed.reason().name());
          activeCount -= failed.isFinal() ? 1 : 0;
        }
      }
    }
    if (shareSums.size() >= Roster.KEY_THRESHOLD) {
      throw new RefusedException(
          Reason.INTEGRITY_FAILURE,
          "no 5 of %d share sums unmask a total that passes the norm check"
              .formatted(shareSums.size()));
    }
    throw new RefusedException(
        Reason.TOO_FEW_KEY_HOLDERS,
        "%d approvals and %d share sums; 5 are required; failures: %s"
            .formatted(approvals.getApprovalsCount(), shareSums.size(), failures));
  }

  /** Returns the unopenable sites by holder id, without the holders that failed in another way. */
  Map<String, Set<String>> getShareReports() {
    return shareReports;
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void askHolder(int keyIndex) {
    HolderKey key = spec.getHolderKeys().get(keyIndex);
    Member holder = key.holder();
    try {
      replies.add(new Approved(retryStep(holder, () -> requestApproval(holder, keyIndex))));
      UnmaskRequest request =
          UnmaskRequest.newBuilder()
              .setManifestHash(manifestHash)
              .setApprovals(quorum.get())
              .build();
      replies.add(
          new Unmasked(key.point(), retryStep(holder, () -> requestShareSum(holder, request))));
    } catch (RefusedException e) {
      replies.add(new Failed(holder.id(), e.getReason(), true));
    } catch (InterruptedException | ExecutionException e) {
      // The attempt has ended.
    }
  }

  private Signed requestApproval(Member holder, int keyIndex) throws IOException {
    Signed approval;
    try {
      approval =
          keyHolders.call(
              holder, KeyHolders.CALL_TIMEOUT, stub -> stub.approve(abbreviatedRequest));
    } catch (RefusedException e) {
      if (e.getReason() != Reason.MISSING_SHARES && e.getReason() != Reason.INVALID_SHARES) {
        throw e;
      }
      Set<String> unopenableSites = new TreeSet<>();
      for (Child region : Rounds.getAcceptedChildren(round)) {
        unopenableSites.addAll(
            keyHolders.deliverShares(
                spec,
                keyIndex,
                region.getOffer().getHeadersList(),
                replica.getChildPayloads().readShares(region, spec)));
      }
      replies.add(new Unopenable(holder.id(), unopenableSites));
      ApproveRequest request = ApproveRequest.newBuilder().setManifest(manifest).build();
      approval = keyHolders.call(holder, KeyHolders.CALL_TIMEOUT, stub -> stub.approve(request));
    }
    String signerId =
        ManifestApprovals.verifyOne(approval, manifestHash, replica.getRoster()).getHolderId();
    if (!signerId.equals(holder.id())) {
      throw new RefusedException(Reason.INVALID_SIGNATURE, "the approval is from " + signerId);
    }
    return approval;
  }

  private List<Integer> requestShareSum(Member holder, UnmaskRequest request) {
    List<Integer> values =
        keyHolders
            .call(holder, KeyHolders.CALL_TIMEOUT, stub -> stub.unmask(request))
            .getValuesList();
    int modulus = spec.getMessage().getModulus();
    if (values.size() != Ring.DEGREE
        || values.stream().anyMatch(value -> value < 0 || value >= modulus)) {
      throw new RefusedException(Reason.MALFORMED, "the share sum is not a ring element");
    }
    return values;
  }

  private <T> T retryStep(Member holder, Step<T> step) throws InterruptedException {
    while (true) {
      try {
        return step.run();
      } catch (IOException | RuntimeException e) {
        RefusedException refusal = GroupFailures.convertToRefusal(e);
        if (!refusal.isRetryable()) {
          throw refusal;
        }
        replies.add(new Failed(holder.id(), refusal.getReason(), false));
        Thread.sleep(RETRY_DELAY);
      }
    }
  }
}
