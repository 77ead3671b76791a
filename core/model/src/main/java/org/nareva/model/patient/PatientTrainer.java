package org.nareva.model.patient;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.model.Trainer;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Query;
import org.nareva.privacy.SiteSum;
import org.nareva.records.RecordSchema;
import org.nareva.records.RecordSource;
import org.nareva.tensors.Dimensions;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;

/** The built-in trainer under the patient unit. Deterministic and thread-safe. */
public final class PatientTrainer implements Trainer {
  private static final FeatureStatistics TRIAL_STATISTICS =
      new FeatureStatistics(1, 1, 0.5f, 1, new int[0], new float[0], new float[0]);

  private final RecordSource records;
  private final StatisticsQuery statisticsQuery;

  /** {@code schema} is null for synthetic records. */
  public PatientTrainer(RecordSource records, @Nullable RecordSchema schema) {
    if (!records.isGroupedByPatient()) {
      throw new IllegalArgumentException("records must be grouped by patient");
    }
    this.records = records;
    statisticsQuery = new StatisticsQuery(records.getDimension(), schema);
  }

  /** Returns, without reading a record, whether {@link #computeSum} accepts {@code model}. */
  public boolean acceptsModel(FloatTensors model, Query query) {
    try {
      if (query != Query.PATIENT_STATISTICS) {
        var _ = FeatureStatistics.readFrom(model, records.getDimension());
      }
      return true;
    } catch (InvalidTensorFileException _) {
      return false;
    }
  }

  /** Answers the query of {@code calibration} from all records, however long that takes. */
  public SiteSum computeSum(FloatTensors model, Calibration calibration) throws IOException {
    Dimensions.requireMatch(model.values(), records.getDimension());
    if (calibration.query() == Query.PATIENT_STATISTICS) {
      return statisticsQuery.sumPatients(records.toCompact(), model.values());
    }
    FeatureStatistics statistics = FeatureStatistics.readFrom(model, records.getDimension());
    return sumGradients(model, statistics, new GradientScales(statistics, calibration));
  }

  /** Does the work of a gradient round, so that its time can be measured. */
  public void runTrial(FloatTensors model) throws IOException {
    var _ = sumGradients(model, TRIAL_STATISTICS, new GradientScales(TRIAL_STATISTICS, 1));
  }

  @Override
  public Optional<PatientTrainer> findPatientTrainer() {
    return Optional.of(this);
  }

  @Override
  public float[] computeUpdate(float[] model, long round) {
    throw new UnsupportedOperationException("this trainer serves only the patient unit");
  }

  private SiteSum sumGradients(
      FloatTensors model, FeatureStatistics statistics, GradientScales scales) throws IOException {
    return new PatientGradient(records.toCompact(), model.values(), statistics, scales)
        .sumPatients();
  }
}
