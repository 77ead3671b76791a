package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.CombinedAcceptance;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Summary;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Combination;
import org.nareva.protocol.v1.PlanRequest;
import org.nareva.protocol.v1.SummaryStep;

/**
 * Runs the real planner and transitions under seeded schedules. A file's hash is the list of the
 * regions that were really added into it.
 */
class CombinationScheduleTest {
  private static final int REGION_COUNT = 50;
  private static final int MAX_STEP_COUNT = 50_000;
  private static final Duration TIMEOUT = Duration.ofDays(1);

  @Test
  void acceptedFilesContainEachRegionOnceAfterFailuresAndLateCommits() {
    for (int seed = 0; seed < 40; seed++) {
      assertThat(new Schedule(seed, /* faultProbability= */ 0.01).runRound())
          .as("seed %d", seed)
          .flatMap(CombinationScheduleTest::listContent)
          .containsExactlyInAnyOrderElementsOf(listRegionIds());
    }
  }

  @Test
  void saturatedNationalTierReceivesAFractionOfTheFiles() {
    for (int seed = 0; seed < 10; seed++) {
      assertThat(new Schedule(seed, /* faultProbability= */ 0).runRound())
          .as("seed %d", seed)
          .hasSizeLessThan(REGION_COUNT / 2)
          .allMatch(file -> listContent(file).size() <= CombinationPlanner.MAX_REGION_COUNT);
    }
  }

  private static List<String> listRegionIds() {
    return IntStream.range(0, REGION_COUNT).mapToObj(index -> "c" + index).toList();
  }

  private static List<String> listContent(BlobRef file) {
    return List.of(file.getHash().toStringUtf8().split(","));
  }

  private static BlobRef createFile(String content) {
    return BlobRef.newBuilder().setHash(ByteString.copyFromUtf8(content)).build();
  }

  private static final class Schedule {
    private static final double UPLOAD_COMPLETION_PROBABILITY = 0.05;

    private final Random random;
    private final double faultProbability;
    private final TestGroup national = new TestGroup(Tier.NATIONAL);
    private final List<Command> lateCommands = new ArrayList<>();
    private CombinationPlanner planner = new CombinationPlanner();

    Schedule(int seed, double faultProbability) {
      random = new Random(seed);
      this.faultProbability = faultProbability;
      national.openWithSpec(1, REGION_COUNT, 8);
    }

    /** Returns the accepted files. The time stands still, so no timeout helps the round end. */
    List<BlobRef> runRound() {
      List<Region> regions = listRegionIds().stream().map(Region::new).toList();
      for (int count = 0; listDecidedIds().size() < REGION_COUNT; count++) {
        assertThat(count).isLessThan(MAX_STEP_COUNT);
        regions.get(random.nextInt(REGION_COUNT)).runStep();
        if (random.nextDouble() < faultProbability / 5) {
          planner = new CombinationPlanner(); // A national failover.
        }
        if (!lateCommands.isEmpty() && random.nextDouble() < faultProbability) {
          var _ = tryCommit(lateCommands.get(random.nextInt(lateCommands.size())));
        }
      }
      for (Command command : lateCommands) {
        var _ = tryCommit(command);
      }
      return Derivations.getAcceptedSummaries(national.getRound()).stream()
          .map(Summary::getPayload)
          .toList();
    }

    private Set<String> listDecidedIds() {
      return Rounds.getAcceptedChildren(national.getRound()).stream()
          .map(Child::getId)
          .collect(Collectors.toSet());
    }

    private boolean tryCommit(Command command) {
      try {
        national.apply(command.toBuilder());
        return true;
      } catch (RefusedException _) {
        return false;
      }
    }

    private boolean drawFault() {
      return random.nextDouble() < faultProbability;
    }

    /** Mirrors {@code SummarySender} and {@code QueuedSummary}. */
    private final class Region {
      private final String id;
      private final Combination own;
      private Combination held;
      private boolean isQueued;
      private boolean hasFailed;
      private @Nullable Command upload;

      Region(String id) {
        this.id = id;
        own = Combination.newBuilder().setPayload(createFile(id)).addRegionIds(id).build();
        held = own;
      }

      void runStep() {
        Child child = Rounds.getChild(national.getRound(), id);
        if (drawFault()) { // A regional failover.
          abandonUpload();
          held = own;
          isQueued = false;
          hasFailed = false;
        } else if (upload != null) {
          continueUpload(upload);
        } else if (!child.getAccepted() && isQueued) {
          requestStep();
        } else if (!child.getAccepted()) {
          national.apply(Commands.forChild(1, id).setReserve(TestGroup.createOffer(1, id, 8, 0)));
          held = own;
          isQueued = !planner.admitUpload(id, child.hasOffer());
          upload = isQueued ? null : Commands.forChild(1, id).setAccept(own.getPayload()).build();
        }
      }

      private void requestStep() {
        var request = PlanRequest.newBuilder().setHeld(held).setHasFailed(hasFailed).build();
        planner.recordRequest(id, id, request, 0);
        planner.assignSteps(listDecidedIds(), TIMEOUT, 0);
        if (drawFault()) {
          return; // The reply is lost.
        }
        SummaryStep step = planner.getStep(id);
        hasFailed = false;
        switch (step.getKind()) {
          case KIND_ADD -> addSummary(step.getAddend());
          case KIND_DISCARD -> held = own;
          case KIND_UPLOAD_OWN -> isQueued = false;
          case KIND_UPLOAD_COMBINATION -> {
            var parts = CombinedAcceptance.newBuilder();
            held.getRegionIdsList().forEach(part -> parts.addPartsBuilder().setRegionId(part));
            upload =
                Commands.forChild(1, id).setAccept(held.getPayload()).setCombination(parts).build();
          }
          case KIND_WAIT, UNRECOGNIZED -> {}
        }
      }

      private void addSummary(Combination addend) {
        hasFailed = drawFault();
        if (!hasFailed) {
          String content =
              addend.getPayload().getHash().toStringUtf8()
                  + ","
                  + held.getPayload().getHash().toStringUtf8();
          held =
              addend.toBuilder()
                  .setPayload(createFile(content))
                  .addAllRegionIds(held.getRegionIdsList())
                  .build();
        }
      }

      private void continueUpload(Command acceptance) {
        if (drawFault()) {
          abandonUpload();
          hasFailed = true;
        } else if (random.nextDouble() < UPLOAD_COMPLETION_PROBABILITY) {
          planner.releaseSlot(id);
          hasFailed = !tryCommit(acceptance);
          abandonUpload();
        }
      }

      /** Its acceptance may still be committed, at any time and repeatedly. */
      private void abandonUpload() {
        if (upload != null) {
          lateCommands.add(upload);
          upload = null;
        }
      }
    }
  }
}
