package org.nareva.cli.federation;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.state.CombinationPlanner;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.SummaryStep;
import org.nareva.tensors.ChannelChunks;

/** Each test runs one round, in which blocked uploads fill the slots and three regions queue. */
class CombinedSummariesTest {
  private static final int QUEUED_COUNT = 3;
  private static final int REGION_COUNT = CombinationPlanner.SLOT_COUNT + QUEUED_COUNT;
  private static final int DAMAGE_SIZE = 64;
  private static final int ROUND_COUNT = 7;

  @TempDir static Path directory;
  private static InProcessFederation federation;

  private final CountDownLatch uploadsReleased = new CountDownLatch(1);
  private final Set<String> uploaderIds = ConcurrentHashMap.newKeySet();
  private final List<String> failures = new CopyOnWriteArrayList<>();

  /** The replicas that have held the sum of all queued regions. */
  private final List<String> holderIds = new CopyOnWriteArrayList<>();

  private volatile Consumer<String> pairListener = _ -> {};

  @BeforeAll
  static void startFederation() throws IOException {
    Duration grace = TIMEOUT.multipliedBy(2);
    var schedule = new Schedule(Duration.ZERO, TIMEOUT, grace, TIMEOUT, TIMEOUT, ROUND_COUNT, true);
    Settings settings =
        Settings.create(
            InProcessFederation.DIMENSION, new Budget(8, 1e-6, ROUND_COUNT), 8, schedule);
    federation =
        new InProcessFederation(
            Provisioner.create(
                FederationFile.createLocal(settings, Collections.nCopies(REGION_COUNT, 8), 1, 1),
                directory.resolve("federation")));
    federation.startNodes();
  }

  @AfterAll
  static void stopFederation() {
    federation.close();
  }

  @Test
  void queuedRegionsAreAcceptedWithOneFile() throws Exception {
    FutureTask<RoundResult> round = startRound();
    waitUntil(() -> !holderIds.isEmpty());

    finishRound(round);

    assertThat(uploaderIds).hasSize(CombinationPlanner.SLOT_COUNT + 1);
  }

  @Test
  void wrongSumRejectsNoRegion() throws Exception {
    runRoundWithDamage(_ -> 0);

    assertThat(failures).anyMatch(failure -> failure.contains("fingerprint differs"));
  }

  @Test
  void wrongSharesRejectNoRegion() throws Exception {
    runRoundWithDamage(fileSize -> fileSize - DAMAGE_SIZE);

    assertThat(failures).anyMatch(failure -> failure.contains("does not match its signed hash"));
  }

  /** The holder would sign what the source sends. */
  @Test
  void nationalReplicaIsNoSourceOfAnAddend() throws Exception {
    federation.responseFilter =
        response ->
            response instanceof SummaryStep step && step.hasAddend()
                ? step.toBuilder().setSourceId("national-0").build()
                : response;
    try {
      FutureTask<RoundResult> round = startRound();
      waitUntil(() -> !failures.isEmpty());

      finishRound(round);
    } finally {
      federation.responseFilter = response -> response;
    }

    assertThat(failures).anyMatch(failure -> failure.contains("is not a regional replica"));
    assertThat(uploaderIds).hasSize(REGION_COUNT);
  }

  @Test
  void restartedHolderLosesNoRegion() throws Exception {
    FutureTask<RoundResult> round = startRound();
    waitUntil(() -> !holderIds.isEmpty());

    federation.stopNode(holderIds.getFirst());
    federation.startNode(holderIds.getFirst());

    finishRound(round);
  }

  @Test
  void restartedNationalLeaderLosesNoRegion() throws Exception {
    FutureTask<RoundResult> round = startRound();
    waitUntil(() -> !holderIds.isEmpty());

    String leaderId = federation.awaitLeaderId(Roster.NATIONAL_GROUP);
    federation.stopNode(leaderId);
    federation.startNode(leaderId);

    finishRound(round);
  }

  @Test
  void regionsThatCannotReachEachOtherUploadTheirOwnSummaries() throws Exception {
    federation.isLinkCut =
        (first, second) ->
            first.role() == Role.REGION && second.role() == Role.REGION && !first.equals(second);
    try {
      FutureTask<RoundResult> round = startRound();
      waitUntil(() -> !failures.isEmpty());

      finishRound(round);
    } finally {
      federation.isLinkCut = (_, _) -> false;
    }

    assertThat(uploaderIds).hasSize(REGION_COUNT);
  }

  /** Damages the first sum of two summaries, at an offset that follows from its size. */
  private void runRoundWithDamage(LongUnaryOperator offset) throws Exception {
    var isDamaged = new AtomicBoolean();
    pairListener =
        holderId -> {
          if (!isDamaged.getAndSet(true)) {
            damageCombination(holderId, offset);
          }
        };
    FutureTask<RoundResult> round = startRound();
    waitUntil(() -> !holderIds.isEmpty());

    finishRound(round);
  }

  private FutureTask<RoundResult> startRound() {
    federation.aggregatorListener = this::handleEvent;
    var round = new FutureTask<>(federation::runOneRound);
    Thread.startVirtualThread(round);
    return round;
  }

  private void finishRound(FutureTask<RoundResult> round) throws Exception {
    uploadsReleased.countDown();
    RoundResult result = round.get();
    assertThat(result.getRefusedChildrenMap()).isEmpty();
    assertThat(result.getSiteCount()).isEqualTo(8 * REGION_COUNT);
    RoundTest.assertAggregateIsExact(federation, "national-0", result.getVersion(), directory);
  }

  private void handleEvent(String nodeId, AggregatorEvent event) {
    switch (event) {
      case AggregatorEvent.UploadProgressed upload when nodeId.startsWith("national") -> {
        uploaderIds.add(upload.childId());
        try {
          uploadsReleased.await();
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
        }
      }
      case AggregatorEvent.SummariesCombined(_, List<String> ids) when ids.size() == QUEUED_COUNT ->
          holderIds.add(nodeId);
      case AggregatorEvent.SummariesCombined _ -> pairListener.accept(nodeId);
      case AggregatorEvent.StepFailed(String step, Throwable cause)
          when step.equals("CombineSummaries") ->
          failures.add(cause.toString());
      default -> {}
    }
  }

  /** Zeros are valid residues, and the next addition hashes its own result. */
  private static void damageCombination(String holderId, LongUnaryOperator offset) {
    Path file =
        federation.getStartedConfig(holderId).getDataDirectory().resolve("combination-0.tmp");
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      ChannelChunks.writeFully(
          channel, offset.applyAsLong(channel.size()), ByteBuffer.allocate(DAMAGE_SIZE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
