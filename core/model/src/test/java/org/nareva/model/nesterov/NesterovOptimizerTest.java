package org.nareva.model.nesterov;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.model.Checkpoint;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.copies.SparseCopy;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Query;
import org.nareva.privacy.Release;
import org.nareva.privacy.SumRange;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;

class NesterovOptimizerTest {
  private static final int SITE_COUNT = 8;
  private static final int MECHANISM = 5;
  private static final int PLAN_DIMENSION = 100;

  @TempDir Path directory;

  /** Stored versions are audited against this step. The hashes are from release 0.4.3. */
  @ParameterizedTest
  @CsvSource({
    "NARROW, 5, e0fbef1811fb564440d5dde4afa9dea3713479bc5cc33917ecadec97e30c9a0b",
    "BUILT_IN_TRAINER, 20, acf95d38de7e805a8a1b4447904c7a7cc0ad26a18f662dcc7bec11bb340a904f"
  })
  void stepAndCopyAreReproducibleBitForBit(SumRange range, int roundCount, String expectedHash)
      throws Exception {
    Checkpoint checkpoint = runSteps(1000, range, roundCount);
    var digest = MessageDigest.getInstance("SHA-256");
    var output = new DigestOutputStream(OutputStream.nullOutputStream(), digest);
    Safetensors.writeFloats(output, checkpoint.optimizerState());
    output.write(TrainingCopy.encode(checkpoint).orElseThrow());

    assertThat(HexFormat.of().formatHex(digest.digest())).isEqualTo(expectedHash);
  }

  @Test
  void copyHasTheIterateWhereTheAverageIsLargest() throws IOException {
    int dimension = 1_000_000;
    Checkpoint checkpoint = runSteps(dimension, SumRange.NARROW, 5);
    byte[] copy = TrainingCopy.encode(checkpoint).orElseThrow();

    float[] weights = readCopy(copy, dimension).values();

    float[] state = checkpoint.optimizerState().values();
    float threshold = SparseCopy.findThreshold(state, 1, dimension, 100_000);
    assertThat(copy.length).isLessThan(400_000);
    assertThat(Arrays.copyOf(weights, 20))
        .isEqualTo(Arrays.copyOfRange(state, dimension, dimension + 20));
    assertThat(IntStream.range(0, dimension).filter(index -> Math.abs(state[index]) >= threshold))
        .hasSizeGreaterThan(90_000)
        .allMatch(index -> Math.abs(weights[index] - state[dimension + index]) < 1e-3);
  }

  @Test
  void damagedCopyIsDecodedOrRefused() throws IOException {
    byte[] copy = TrainingCopy.encode(runSteps(40, SumRange.NARROW, 5)).orElseThrow();
    int refusalCount = 0;
    for (int length = 8; length < copy.length; length++) {
      byte[] flipped = copy.clone();
      flipped[length] ^= (byte) 0x80;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(copy, length))) {
        try {
          assertThat(readCopy(damaged, 40).values()).hasSize(40);
        } catch (InvalidTensorFileException _) {
          refusalCount++;
        }
      }
    }
    assertThat(refusalCount).isGreaterThan(copy.length);
  }

  @Test
  void finalModelIsEvaluatedUnderEveryPlanAndApproval() throws IOException {
    for (int roundCount = 3; roundCount <= 24; roundCount++) {
      for (int approvalRound = 0; approvalRound < roundCount; approvalRound++) {
        Checkpoint last = runPlan(roundCount, Set.of(), approvalRound, MECHANISM);

        assertThat(PrivateEvaluation.find(last.weights().metadata()))
            .as("%d rounds, approval after round %d", roundCount, approvalRound)
            .hasValueSatisfying(result -> assertThat(result.gradientRoundsSince()).isZero());
      }
    }
  }

  /** The hashes are from releases 0.3.0 and 0.4.0. */
  @ParameterizedTest
  @CsvSource({
    "3, d533fbffbd46fe74a881454565db2648c595c725f2155b8ea56b09994c35b65c",
    "4, 7002e5061144a0b04ef13c65579f2738e94e983b92c8a19aea00a01cef83ea0a"
  })
  void earlierMechanismKeepsItsEvaluationAndSchedule(int mechanism, String expectedHash)
      throws Exception {
    var digest = MessageDigest.getInstance("SHA-256");
    Safetensors.writeFloats(
        new DigestOutputStream(OutputStream.nullOutputStream(), digest),
        runPlan(12, Set.of(), 0, mechanism).optimizerState());

    assertThat(HexFormat.of().formatHex(digest.digest())).isEqualTo(expectedHash);
  }

  @Test
  void finalModelIsEvaluatedAlthoughTheLastPaidRoundIsRefused() throws IOException {
    assertThat(hasCurrentEvaluation(runPlan(8, Set.of(8), 0, MECHANISM))).isTrue();
  }

  @Test
  void finalModelIsEvaluatedWhicheverRoundIsRefused() throws IOException {
    for (int roundCount = 4; roundCount <= 24; roundCount++) {
      for (int refusedRound = 1; refusedRound <= roundCount; refusedRound++) {
        for (int approvalRound : List.of(0, roundCount - 3, roundCount - 2, roundCount - 1)) {
          Checkpoint last = runPlan(roundCount, Set.of(refusedRound), approvalRound, MECHANISM);

          assertThat(hasCurrentEvaluation(last))
              .as(
                  "%d rounds, %d refused, approval after %d",
                  roundCount, refusedRound, approvalRound)
              .isTrue();
        }
      }
    }
  }

  @Test
  void evaluationOfFewerRecordsDoesNotReplaceOneOfTheSameWeights() throws IOException {
    Checkpoint previous = runPlan(8, Set.of(8), 0, MECHANISM);
    PrivateEvaluation expected =
        PrivateEvaluation.find(previous.weights().metadata()).orElseThrow();
    int[] aggregate = new int[Release.getLength(PLAN_DIMENSION)];
    Arrays.fill(aggregate, 50_000_000);

    Checkpoint last = applyPlanStep(previous, aggregate, Query.PATIENT_STATISTICS, 0, MECHANISM);

    assertThat(PrivateEvaluation.find(last.weights().metadata())).hasValue(expected);
  }

  private static boolean hasCurrentEvaluation(Checkpoint checkpoint) throws IOException {
    return PrivateEvaluation.find(checkpoint.weights().metadata())
        .filter(evaluation -> evaluation.gradientRoundsSince() == 0)
        .isPresent();
  }

  /** An approval's version has no training copy, so a statistics round follows it. */
  private static Checkpoint runPlan(
      int roundCount, Set<Integer> refusedRounds, int approvalRound, int mechanism)
      throws IOException {
    Checkpoint checkpoint = ServerOptimizer.createInitial(PLAN_DIMENSION);
    boolean isStatisticsDue = true;
    for (int round = 1; round <= roundCount; round++) {
      isStatisticsDue |= round == approvalRound + 1;
      if (refusedRounds.contains(round)) {
        continue;
      }
      boolean trains = !isStatisticsDue && TrainingCopy.encode(checkpoint).isPresent();
      isStatisticsDue = false;
      int[] aggregate = new int[Release.getLength(PLAN_DIMENSION)];
      Arrays.fill(aggregate, trains ? 10 : 100_000_000);
      Query query = trains ? Query.PATIENT_GRADIENT : Query.PATIENT_STATISTICS;
      checkpoint = applyPlanStep(checkpoint, aggregate, query, roundCount - round, mechanism);
    }
    return checkpoint;
  }

  private static Checkpoint applyPlanStep(
      Checkpoint previous, int[] aggregate, Query query, long remainingRounds, int mechanism)
      throws IOException {
    RecordSchema schema =
        RecordSchema.fromJson(
            "y",
            null,
            null,
            List.of("a"),
            null,
            null,
            null,
            3,
            "id",
            new EvaluationSettings(0.5, Map.of()));
    return NesterovOptimizer.applyStep(
        previous.optimizerState(),
        aggregate,
        Calibration.compute(query, PLAN_DIMENSION, SITE_COUNT, SITE_COUNT, 1L << 33),
        SITE_COUNT,
        remainingRounds,
        schema,
        mechanism);
  }

  private FloatTensors readCopy(byte[] copy, int dimension) throws IOException {
    return TrainingCopy.read(Files.write(directory.resolve("copy"), copy), dimension);
  }

  /** Features 1 to 19 are frequent, and the gradients are noise. */
  private static Checkpoint runSteps(int dimension, SumRange range, int roundCount)
      throws IOException {
    var random = new Random(1);
    RecordSchema schema = RecordSchema.create("y", null, null, List.of("a"), List.of("b"), null);
    Checkpoint checkpoint = ServerOptimizer.createInitial(dimension);
    for (int round = 0; round < roundCount; round++) {
      Query query = round % 3 == 0 ? Query.PATIENT_STATISTICS : Query.PATIENT_GRADIENT;
      int[] aggregate = new int[Release.getLength(dimension)];
      Arrays.setAll(
          aggregate,
          index ->
              random.nextInt(101)
                  - 50
                  + (query == Query.PATIENT_STATISTICS && index < 20 ? 9000 / (index + 1) : 0));
      Calibration calibration =
          Calibration.compute(query, range, dimension, SITE_COUNT, SITE_COUNT, 1L << 33);
      checkpoint =
          NesterovOptimizer.applyStep(
              checkpoint.optimizerState(),
              aggregate,
              calibration,
              SITE_COUNT,
              9,
              schema,
              MECHANISM);
    }
    return checkpoint;
  }
}
