package org.nareva.model.patient;

import java.io.IOException;
import java.util.Optional;
import org.nareva.model.Trainer;
import org.nareva.privacy.SiteSum;
import org.nareva.tensors.FloatTensors;

/**
 * Computes a site's sum under the patient unit, and clips each patient with this product's code.
 */
public interface SumTrainer extends Trainer {
  /** Returns, without reading a record, whether {@link #computeSum} accepts {@code model}. */
  boolean acceptsModel(FloatTensors model);

  /** Sums over all records, however long that takes. No record's content may make it fail. */
  SiteSum computeSum(FloatTensors model) throws IOException;

  /** Does at least the work of any round. {@code model} may be all zeros. */
  void runTrial(FloatTensors model) throws IOException;

  @Override
  default Optional<SumTrainer> findSumTrainer() {
    return Optional.of(this);
  }
}
