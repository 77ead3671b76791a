package org.nareva.site.ledger;

import org.nareva.config.NodeConfig;
import org.nareva.documents.RoundSpec;

/**
 * What the guarantee of one release depends on, beyond its cost. A later policy or roster does not
 * change it.
 *
 * @param hasAutomaticDuration whether the training duration came from a trial on the records
 */
public record ReleaseTerms(int floor, boolean hasOwnTrainer, boolean hasAutomaticDuration) {
  public static ReleaseTerms create(NodeConfig config, RoundSpec spec) {
    return new ReleaseTerms(
        spec.getCalibration().floor(),
        config.getTrainer().isPresent(),
        config.getPolicy().trainingDuration() == null);
  }
}
