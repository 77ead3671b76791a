package org.nareva.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Query;
import org.nareva.privacy.Release;
import org.opentest4j.MultipleFailuresError;

class NesterovOptimizerTest {
  private static final int SITE_COUNT = 8;

  @TempDir Path directory;

  /**
   * Saved versions are audited against this step, so another hash needs a new mechanism version.
   */
  @Test
  void stepAndCopyAreReproducibleBitForBit() throws Exception {
    Checkpoint checkpoint = runSteps(1000);
    var digest = MessageDigest.getInstance("SHA-256");
    var output = new DigestOutputStream(OutputStream.nullOutputStream(), digest);
    Safetensors.writeFloats(output, checkpoint.optimizerState());
    output.write(TrainingCopy.encode(checkpoint).orElseThrow());

    assertThat(HexFormat.of().formatHex(digest.digest()))
        .isEqualTo("e0fbef1811fb564440d5dde4afa9dea3713479bc5cc33917ecadec97e30c9a0b");
  }

  @Test
  void copyHasTheIterateWhereTheAverageIsLargest() throws IOException {
    int dimension = 1_000_000;
    Checkpoint checkpoint = runSteps(dimension);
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
    byte[] copy = TrainingCopy.encode(runSteps(40)).orElseThrow();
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
        Checkpoint last = runPlan(roundCount, approvalRound, /* isMechanism3= */ false);

        assertThat(PrivateEvaluation.find(last.weights().metadata()))
            .as("%d rounds, approval after round %d", roundCount, approvalRound)
            .hasValueSatisfying(result -> assertThat(result.gradientRoundsSince()).isZero());
      }
    }
  }

  /** The hash is from release 0.3.0. */
  @Test
  void mechanism3KeepsItsEvaluationAndSchedule() throws Exception {
    var digest = MessageDigest.getInstance("SHA-256");
    Safetensors.writeFloats(
        new DigestOutputStream(OutputStream.nullOutputStream(), digest),
        runPlan(12, 0, /* isMechanism3= */ true).optimizerState());

    assertThat(HexFormat.of().formatHex(digest.digest()))
        .isEqualTo("d533fbffbd46fe74a881454565db2648c595c725f2155b8ea56b09994c35b65c");
  }

  @Test
  @ExpectedToFail(
      value = "only the last planned round evaluates the final model",
      withExceptions = MultipleFailuresError.class)
  void finalModelIsEvaluatedAlthoughTheLastPaidRoundIsRefused() throws IOException {
    Checkpoint last = runPlan(8, 7, 0, /* isMechanism3= */ false);

    var staleRoundCount =
        PrivateEvaluation.find(last.weights().metadata())
            .map(PrivateEvaluation::gradientRoundsSince);

    assertSoftly(
        softly ->
            softly
                .assertThat(staleRoundCount.filter(count -> count == 0))
                .as("an evaluation of the final model")
                .isPresent());
  }

  /** An approval's version has no training copy, so a statistics round follows it. */
  private static Checkpoint runPlan(int roundCount, int approvalRound, boolean isMechanism3)
      throws IOException {
    return runPlan(roundCount, roundCount, approvalRound, isMechanism3);
  }

  private static Checkpoint runPlan(
      int roundCount, int savedRoundCount, int approvalRound, boolean isMechanism3)
      throws IOException {
    int dimension = 100;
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
    Checkpoint checkpoint = ServerOptimizer.createInitial(dimension);
    for (int round = 1; round <= savedRoundCount; round++) {
      boolean trains =
          round > 1 && round != approvalRound + 1 && TrainingCopy.encode(checkpoint).isPresent();
      int[] aggregate = new int[Release.getLength(dimension)];
      Arrays.fill(aggregate, trains ? 10 : 100_000_000);
      Query query = trains ? Query.PATIENT_GRADIENT : Query.PATIENT_STATISTICS;
      checkpoint =
          NesterovOptimizer.applyStep(
              checkpoint.optimizerState(),
              aggregate,
              Calibration.compute(query, dimension, SITE_COUNT, SITE_COUNT, 1L << 33),
              SITE_COUNT,
              roundCount - round,
              schema,
              isMechanism3);
    }
    return checkpoint;
  }

  private FloatTensors readCopy(byte[] copy, int dimension) throws IOException {
    return TrainingCopy.read(Files.write(directory.resolve("copy"), copy), dimension);
  }

  /** Features 1 to 19 are frequent, and the gradients are noise. */
  private static Checkpoint runSteps(int dimension) throws IOException {
    var random = new Random(1);
    RecordSchema schema = RecordSchema.create("y", null, null, List.of("a"), List.of("b"), null);
    Checkpoint checkpoint = ServerOptimizer.createInitial(dimension);
    for (int round = 0; round < 5; round++) {
      Query query = round % 3 == 0 ? Query.PATIENT_STATISTICS : Query.PATIENT_GRADIENT;
      int[] aggregate = new int[Release.getLength(dimension)];
      Arrays.setAll(
          aggregate,
          index ->
              random.nextInt(101)
                  - 50
                  + (query == Query.PATIENT_STATISTICS && index < 20 ? 9000 / (index + 1) : 0));
      Calibration calibration =
          Calibration.compute(query, dimension, SITE_COUNT, SITE_COUNT, 1L << 33);
      checkpoint =
          NesterovOptimizer.applyStep(
              checkpoint.optimizerState(),
              aggregate,
              calibration,
              SITE_COUNT,
              9,
              schema,
              /* isMechanism3= */ false);
    }
    return checkpoint;
  }
}
