package org.nareva.model.evaluation;

import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import org.nareva.model.nesterov.FeatureStatistics;
import org.nareva.model.patient.FeatureEncoding;
import org.nareva.model.patient.RoundLayout;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;

/** The features' national means that a model of the patient unit has in its metadata. */
final class NationalStatistics {
  private NationalStatistics() {}

  /** Returns the mean of the feature at each weight index, which is 0 for a rare code. */
  static Optional<IntToDoubleFunction> findMeans(FloatTensors model, RecordSchema schema)
      throws InvalidTensorFileException {
    int dimension = model.values().length;
    if (FeatureEncoding.isAttached(model)) {
      return Optional.of(
          FeatureEncoding.readFrom(model, new RoundLayout(dimension, schema))::getCodeFrequency);
    }
    return FeatureStatistics.isAttached(model)
        ? Optional.of(FeatureStatistics.readFrom(model, dimension)::getMean)
        : Optional.empty();
  }
}
