package org.nareva.model.patient;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.nareva.privacy.SiteSum;
import org.nareva.records.CompactRecords;
import org.nareva.records.EncodedRecord;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.records.RecordSource;
import org.nareva.tensors.Dimensions;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;

/**
 * The built-in trainer under the patient unit. A patient adds either to the round's query or, if
 * held out, to the evaluation of the round's model. Deterministic and thread-safe.
 */
public final class PatientTrainer implements SumTrainer {
  /** In clip norms. It makes a code of about 10 patients frequent. */
  private static final double TRIAL_NOISE = 0.5;

  private final RecordSource records;
  private final RoundLayout layout;

  /** {@code records} are {@linkplain FeatureMap#createRaw raw}, or synthetic with no schema. */
  public PatientTrainer(RecordSource records, @Nullable RecordSchema schema) {
    if (!records.isGroupedByPatient()) {
      throw new IllegalArgumentException("records must be grouped by patient");
    }
    this.records = records;
    layout = new RoundLayout(records.getDimension(), schema);
  }

  @Override
  public boolean acceptsModel(FloatTensors model) {
    try {
      var _ = FeatureMap.fromModel(model, layout.schema);
      var _ = findEncoding(model);
      return true;
    } catch (InvalidTensorFileException _) {
      return false;
    }
  }

  /**
   * Sums over all records, however long that takes: histograms if {@code model} has no encoding
   * yet, and otherwise the gradient and the Hessian.
   */
  @Override
  public SiteSum computeSum(FloatTensors model) throws IOException {
    Dimensions.requireMatch(model.values(), records.getDimension());
    return computeSum(model, findEncoding(model), records.toCompact());
  }

  /** Does the work of both kinds of round, so that its time bounds that of either. */
  @Override
  public void runTrial(FloatTensors model) throws IOException {
    CompactRecords compact = records.toCompact();
    double[] counts = new double[layout.length];
    computeSum(model, null, compact).addTo(counts);
    var _ = computeSum(model, FeatureEncoding.estimate(layout, counts, TRIAL_NOISE), compact);
  }

  @Override
  public float[] computeUpdate(float[] model, long round) {
    throw new UnsupportedOperationException("this trainer serves only the patient unit");
  }

  private @Nullable FeatureEncoding findEncoding(FloatTensors model)
      throws InvalidTensorFileException {
    return FeatureEncoding.isAttached(model) ? FeatureEncoding.readFrom(model, layout) : null;
  }

  private SiteSum computeSum(
      FloatTensors model, @Nullable FeatureEncoding encoding, CompactRecords compact)
      throws IOException {
    int[] rawIndices = compact.indices();
    PatientQuery query =
        encoding == null
            ? new HistogramQuery(layout, rawIndices)
            : new NewtonQuery(encoding, model.values(), rawIndices);
    HeldOutSum evaluation =
        layout
            .findEvaluation()
            .map(
                found ->
                    encoding == null ? found : found.withPatientSize(encoding.totals.patientSize()))
            .map(found -> new HeldOutSum(found, layout.evaluationStart))
            .orElse(null);
    FeatureMap featureMap = FeatureMap.fromModel(model, layout.schema);
    var scored = new EncodedRecord(layout.dimension);
    // The first record decides, so that no patient can be in both sums.
    long[] position = {-1};
    boolean[] isHeldOut = {false};
    compact.forEachPatient(
        record -> {
          if (record.getPosition() != position[0]) {
            position[0] = record.getPosition();
            isHeldOut[0] = record.getEvaluationGroups() != 0;
          }
          if (evaluation != null && isHeldOut[0]) {
            featureMap.convertRecord(record, slot -> rawIndices[slot], scored);
            evaluation.addRecord(scored, scored.computeLogit(model.values()));
          } else {
            query.addRecord(record);
          }
        },
        () -> {
          query.commitPatient();
          if (evaluation != null) {
            evaluation.commitPatient();
          }
        });
    SiteSum total = query.computeTotal();
    return evaluation == null ? total : total.concatenate(evaluation.computeTotal());
  }
}
