package org.nareva.protocol;

import java.io.IOException;
import java.nio.file.Path;
import org.nareva.model.Checkpoint;
import org.nareva.model.ServerOptimizer;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.config.Settings;

/**
 * The step from one version's model to the next. Every input is published, so an auditor obtains
 * the same bytes as the national tier.
 */
public final class ServerStep {
  private final ServerOptimizer optimizer;
  private final ServerOptimizer.Step step;

  /** {@code aggregate} is the sum of {@code siteCount} releases. It is not copied or modified. */
  public ServerStep(Roster roster, Calibration calibration, int[] aggregate, int siteCount) {
    Settings settings = roster.getSettings();
    optimizer = new ServerOptimizer(settings.serverRate());
    step =
        new ServerOptimizer.Step(
            aggregate,
            settings.dimension(),
            settings.clipNorm() * calibration.getUnit(),
            roster.getTotalWeight(),
            calibration.getStandardDeviation(siteCount));
  }

  /** Returns the weights and the optimizer state that follow {@code previousState}. */
  public Checkpoint apply(Path previousState) throws IOException {
    return optimizer.applyStep(previousState, step);
  }
}
