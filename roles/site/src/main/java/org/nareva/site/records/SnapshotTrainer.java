package org.nareva.site.records;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.nareva.config.NodeConfig;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Settings;
import org.nareva.model.Trainer;
import org.nareva.model.patient.SumTrainer;
import org.nareva.records.CsvRecords;
import org.nareva.records.EncodedRecords;
import org.nareva.records.ReadMode;
import org.nareva.records.Snapshot;
import org.nareva.records.TimeBudget;
import org.nareva.site.SiteNode;
import org.nareva.tensors.FloatTensors;

/** The built-in trainer on a snapshot, whose records it encodes once. */
public final class SnapshotTrainer implements Trainer, SnapshotReader, Closeable {
  private final Snapshot snapshot;
  private final EncodedRecords records;
  private final Trainer trainer;

  private SnapshotTrainer(NodeConfig config, Snapshot snapshot, EncodedRecords records) {
    this.snapshot = snapshot;
    this.records = records;
    trainer = SiteNode.createBuiltInTrainer(config, records);
  }

  public static SnapshotTrainer load(NodeConfig config, Snapshot snapshot) throws IOException {
    return new SnapshotTrainer(
        config, snapshot, encodeRecords(config, snapshot, ReadMode.UNATTENDED));
  }

  /** For a command: rejects a snapshot whose last rows {@link #load} would omit. */
  static void requireFeatureLimit(NodeConfig config, Snapshot snapshot) throws IOException {
    Settings settings = config.getRoster().getSettings();
    if (config.getTrainer().isEmpty()
        && settings.unit() == PrivacyUnit.HOSPITAL
        && settings.dimension() > EncodedRecords.MAX_FEATURE_COUNT) {
      encodeRecords(config, snapshot, ReadMode.ATTENDED).close();
    }
  }

  private static EncodedRecords encodeRecords(NodeConfig config, Snapshot snapshot, ReadMode mode)
      throws IOException {
    Settings settings = config.getRoster().getSettings();
    var source =
        new CsvRecords(
            snapshot.directory(),
            Objects.requireNonNull(settings.records()),
            settings.createTrainingMap());
    return EncodedRecords.encodeFile(
        source,
        SnapshotStore.findScratchDirectory(config),
        settings.unit() == PrivacyUnit.PATIENT,
        mode);
  }

  @Override
  public Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the import's warnings, and those about omitted rows. */
  public List<String> listWarnings() {
    List<String> warnings = new ArrayList<>(snapshot.manifest().warnings());
    records.getSummary().describeTruncatedPatients().ifPresent(warnings::add);
    if (records.getOmittedCount() > 0) {
      warnings.add(
          "omitted the last %d rows, which exceed the limit of %d distinct categories and codes"
              .formatted(records.getOmittedCount(), EncodedRecords.MAX_FEATURE_COUNT));
    }
    return warnings;
  }

  public boolean hasOneOutcome() {
    return records.getSummary().getMinorityClassCount() == 0;
  }

  @Override
  public float[] computeUpdate(float[] model, long round) throws Exception {
    return trainer.computeUpdate(model, round);
  }

  @Override
  public float[] computeUpdate(FloatTensors model, long round, TimeBudget budget) throws Exception {
    return trainer.computeUpdate(model, round, budget);
  }

  @Override
  public Optional<SumTrainer> findSumTrainer() {
    return trainer.findSumTrainer();
  }

  @Override
  public void close() throws IOException {
    records.close();
  }
}
