package org.nareva.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.model.fitting.FineTuning;
import org.nareva.model.hospital.ReadmissionTrainer;
import org.nareva.records.EncodedRecord;
import org.nareva.records.FeatureHash;
import org.nareva.records.RecordSource;
import org.nareva.records.synthetic.SyntheticRecords;
import tools.jackson.databind.json.JsonMapper;

class TrainingTest {
  private static final int DIMENSION = 1 << 18;

  @Test
  void oneHospitalLearnsFromItsRecords() throws IOException {
    SyntheticRecords records = new SyntheticRecords(0, 0, 20_000, DIMENSION);
    float[] weights = FineTuning.fitWeights(new float[DIMENSION], records, 0.2);
    double heldOutAuc = Evaluation.computeAuc(weights, records.getHeldOut(50_000));
    assertThat(heldOutAuc).isBetween(0.71, 0.75);
    assertThat(Evaluation.computeAuc(weights, records)).isGreaterThan(heldOutAuc + 0.02);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50, DIMENSION})
  void sharedSyntheticSlotsGiveTheWeightsOfTheRecords(int dimension) throws IOException {
    var records = new SyntheticRecords(0, 0, 1_000, dimension);
    var withoutSlots =
        new RecordSource() {
          @Override
          public int getDimension() {
            return dimension;
          }

          @Override
          public void forEach(Consumer<EncodedRecord> consumer) throws IOException {
            records.forEach(consumer);
          }
        };

    assertThat(FineTuning.fitWeights(new float[dimension], records, 0.2))
        .containsExactly(
            FineTuning.fitWeights(new float[dimension], withoutSlots, 0.2), within(1e-6f));
  }

  /** Small dimensions also exercise features that collide inside one record. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 1500})
  void fineTuningReachesTheMinimum(int dimension) throws IOException {
    SyntheticRecords records = new SyntheticRecords(1, 2, 2_000, dimension);
    float[] base = new float[dimension];
    Arrays.fill(base, 0.05f);
    float[] weights = FineTuning.fitWeights(base, records, 0.1);
    double[] gradient = new double[dimension];
    Arrays.setAll(gradient, index -> (weights[index] - base[index]) / (0.1 * 0.1));
    records.forEach(
        record -> {
          double residual =
              1 / (1 + Math.exp(-record.computeLogit(weights))) - (record.isPositive() ? 1 : 0);
          gradient[0] += residual * EncodedRecord.INTERCEPT_VALUE;
          for (int feature = 0; feature < record.getFeatureCount(); feature++) {
            gradient[record.getIndex(feature)] += residual * record.getValue(feature);
          }
        });
    assertThat(gradient).containsExactly(new double[dimension], within(0.5));
  }

  @Test
  void updateIsDeterministicAndLeavesTheModelUnchanged() throws Exception {
    Trainer trainer = createTrainer(1_000);
    float[] model = new float[DIMENSION];
    assertThat(trainer.computeUpdate(model, 1))
        .isEqualTo(trainer.computeUpdate(model, 1))
        .isNotEqualTo(model);
    assertThat(model).isEqualTo(new float[DIMENSION]);
    assertThat(createTrainer(0).computeUpdate(model, 1)).containsExactly(model, within(0f));
  }

  @Test
  void saturatedModelGivesBoundedUpdate() throws Exception {
    float[] model = new float[DIMENSION];
    Arrays.fill(model, Float.MAX_VALUE);
    assertThat(createTrainer(1_000).computeUpdate(model, 1))
        .containsExactly(new float[DIMENSION], within(1.001f));
  }

  @Test
  void interruptionStopsTraining() {
    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> createTrainer(1_000).computeUpdate(new float[DIMENSION], 1))
        .isInstanceOf(InterruptedIOException.class);
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void hospitalsDifferAndCodesAreSkewed() throws IOException {
    DoubleSummaryStatistics positiveCounts = new DoubleSummaryStatistics();
    int[] featureCounts = new int[DIMENSION];
    for (int hospital = 0; hospital < 10; hospital++) {
      SyntheticRecords records = new SyntheticRecords(0, hospital, 10_000, DIMENSION);
      positiveCounts.accept(Evaluation.createReport(new float[DIMENSION], records).positiveCount());
      records.forEach(record -> featureCounts[record.getIndex(record.getFeatureCount() - 1)]++);
    }
    assertThat(positiveCounts.getMax()).isGreaterThan(1.5 * positiveCounts.getMin());
    int[] sorted = Arrays.stream(featureCounts).filter(count -> count > 0).sorted().toArray();
    assertThat(sorted[sorted.length - 1]).isGreaterThan(100 * sorted[sorted.length / 2]);
  }

  @Test
  void featureHashIsSplitMix64() {
    assertThat(FeatureHash.combine(42, 0)).isEqualTo(new SplittableRandom(42).nextLong());
  }

  @Test
  void settingsBindWithDefaultsAndRoundTrip() {
    JsonMapper mapper = new JsonMapper();
    TrainingSettings settings = mapper.readValue("{\"local_epochs\":3}", TrainingSettings.class);
    assertThat(settings).isEqualTo(new TrainingSettings(1, 3, 0.01));
    assertThat(mapper.readValue(mapper.writeValueAsString(settings), TrainingSettings.class))
        .isEqualTo(settings);
    assertThatThrownBy(() -> mapper.readValue("{\"local_epochs\":0}", TrainingSettings.class))
        .hasMessageContaining("local_epochs must be");
  }

  private static Trainer createTrainer(int recordCount) {
    return new ReadmissionTrainer(
        new SyntheticRecords(0, 0, recordCount, DIMENSION),
        null,
        TrainingSettings.DEFAULT,
        () -> 0.3);
  }
}
