package org.nareva.site.records;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Settings;
import org.nareva.config.TaskKind;
import org.nareva.records.ColumnType;
import org.nareva.records.Declaration;
import org.nareva.records.ReadMode;
import org.nareva.records.RecordSchema;
import org.nareva.records.Snapshot;
import org.nareva.records.StoredExport;
import org.nareva.records.TableImport;
import org.nareva.records.TableImport.Target;

/** Selects and writes what the task of a configuration reads from an export. */
final class SnapshotWriter {
  private final NodeConfig config;

  SnapshotWriter(NodeConfig config) {
    this.config = config;
  }

  /** Fills the empty {@code directory}. */
  Snapshot deriveSnapshot(StoredExport export, ReadMode mode, Path directory) throws IOException {
    Declaration declaration = export.declaration();
    Optional<Target> target = findTarget(declaration);
    if (target.isPresent()) {
      return TableImport.importTable(export, declaration, target.get(), mode, directory, _ -> {})
          .snapshot();
    }
    if (export.layout().isSpooled()) {
      throw createQueryRefusal();
    }
    return copyRecords(export.getDataPath(), export.getName(), declaration, directory);
  }

  /** Fills the empty {@code directory} with an own trainer's records that are no table. */
  Snapshot copyRecords(Path path, String name, Declaration declaration, Path directory)
      throws IOException {
    var store = new SnapshotStore(config);
    List<String> ruledColumns =
        declaration.columns().entrySet().stream()
            .filter(entry -> store.hasFirstSource() && !entry.getValue().values().isEmpty())
            .map(entry -> entry.getKey())
            .sorted()
            .toList();
    ConfigException.require(
        ruledColumns.isEmpty(),
        "an own trainer would read the rows outside the declared values of %s; set patient_id in %s",
        ruledColumns,
        Declaration.FILE_NAME);
    return RecordsCopy.copyRecords(
        /* source= */ path,
        name,
        /* configuredPath= */ store.getSource(),
        config.getDataDirectory(),
        directory);
  }

  /** Returns whether a training task would get a snapshot of the same kind now. */
  boolean isSuitable(Snapshot snapshot, Declaration declaration) throws IOException {
    Map<String, ColumnType> columns = snapshot.manifest().columns();
    boolean isForBuiltIn = columns.containsValue(ColumnType.LABEL);
    return switch (findTarget(declaration).orElse(null)) {
      case null -> columns.isEmpty();
      case Target.OwnTrainer own ->
          !columns.isEmpty()
              && !isForBuiltIn
              && (own.evaluation() == null) == snapshot.selectTrainerView().equals(snapshot);
      default -> isForBuiltIn;
    };
  }

  /** Returns whether {@code declaration} excludes rows by a column that {@code snapshot} lacks. */
  static boolean lacksFilterColumn(Snapshot snapshot, Declaration declaration) {
    List<String> filters =
        declaration.columns().keySet().stream()
            .filter(name -> declaration.getRules(name).excludesRows())
            .toList();
    return RecordSchema.findUnlistedColumn(
            filters, List.copyOf(snapshot.manifest().columns().keySet()))
        .isPresent();
  }

  static ConfigException createQueryRefusal() {
    return new ConfigException(
        "an own trainer's query needs patient_id in " + Declaration.FILE_NAME);
  }

  /** Only the hospital and the root can name this column, never a task. */
  Optional<String> findPatientId(Declaration declaration) {
    return Optional.ofNullable(declaration.patientId()).or(config.getRoster()::findPatientId);
  }

  /** Returns nothing if the records are an own trainer's, and are not declared to be a table. */
  Optional<Target> findTarget(Declaration declaration) {
    Settings settings = config.getRoster().getSettings();
    RecordSchema schema = settings.records();
    boolean isByPatient = settings.unit() == PrivacyUnit.PATIENT;
    if (config.getRoster().getTaskKind() == TaskKind.STATISTICS) {
      return Optional.of(
          new Target.Query(
              StatisticsTrainer.getQuery(config.getRoster()).createReader().columns(),
              isByPatient
                  ? findPatientId(declaration)
                      .orElseThrow(
                          () ->
                              new ConfigException(
                                  "a query needs patient_id in " + Declaration.FILE_NAME))
                  : null));
    }
    Optional<String> ownPatientId =
        Optional.ofNullable(declaration.patientId())
            .or(
                () ->
                    Optional.ofNullable(isByPatient && schema != null ? schema.patientId() : null))
            .filter(_ -> config.getTrainer().isPresent());
    if (config.getRoster().findEvaluation().isPresent()) {
      return Optional.of(
          new Target.Evaluation(Objects.requireNonNull(schema), ownPatientId.orElse(null)));
    }
    if (config.getTrainer().isEmpty()) {
      return Optional.of(new Target.BuiltIn(Objects.requireNonNull(schema), isByPatient));
    }
    return ownPatientId.map(
        id ->
            schema == null
                ? new Target.OwnTrainer(id, List.of(), null)
                : new Target.OwnTrainer(id, schema.numeric(), schema.evaluation()));
  }
}
