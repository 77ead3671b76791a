package org.nareva.site.records;

import java.io.IOException;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.model.patient.SumTrainer;
import org.nareva.model.statistics.CohortQuery;
import org.nareva.model.statistics.StatisticsSum;
import org.nareva.privacy.SiteSum;
import org.nareva.records.Snapshot;
import org.nareva.tensors.FloatTensors;

/**
 * A site's contribution to a query. It depends on no model, so it is computed with the import, and
 * a round takes the same time whatever the records are.
 */
public final class StatisticsTrainer implements SumTrainer, SnapshotReader {
  private final Snapshot snapshot;
  private final SiteSum sum;
  private final double clipNorm;

  private StatisticsTrainer(Snapshot snapshot, SiteSum sum, double clipNorm) {
    this.snapshot = snapshot;
    this.sum = sum;
    this.clipNorm = clipNorm;
  }

  public static StatisticsTrainer load(NodeConfig config, SnapshotStore store) throws IOException {
    Snapshot snapshot = store.openSnapshot();
    Roster task = config.getRoster();
    return new StatisticsTrainer(
        snapshot,
        StatisticsSum.compute(getQuery(task), snapshot, SnapshotStore.findScratchDirectory(config)),
        task.getSettings().clipNorm());
  }

  static CohortQuery getQuery(Roster task) {
    return (CohortQuery) task.findAnalysis().orElseThrow();
  }

  @Override
  public Snapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public boolean acceptsModel(FloatTensors model) {
    return true;
  }

  @Override
  public SiteSum computeSum(FloatTensors model) {
    return sum;
  }

  @Override
  public void runTrial(FloatTensors model) {
    // A round reads no record.
  }

  /** Under the hospital unit. */
  @Override
  public float[] computeUpdate(float[] model, long round) {
    double[] values = new double[model.length];
    sum.addTo(values);
    float[] update = new float[values.length];
    for (int index = 0; index < update.length; index++) {
      update[index] = (float) (clipNorm * values[index]);
    }
    return update;
  }
}
