package org.nareva.config;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.TrainingSettings;
import org.nareva.model.patient.RoundLayout;
import org.nareva.privacy.Budget;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.RunPlan;
import org.nareva.tensors.TensorInfo;

/** What a roster takes from a federation file besides its members. */
record FederationTerms(String name, Settings settings, @Nullable InitialModel initialModel) {

  private record Privacy(Budget budget, int minSites, double floorFraction, PrivacyUnit unit) {}

  private record Model(
      int dimension,
      double clipNorm,
      double serverRate,
      Optimizer optimizer,
      @Nullable InitialModel initial) {}

  FederationTerms {
    ConfigException.require(!name.isBlank(), "name must not be blank");
  }

  /**
   * {@code siteCount} determines the defaults of min_sites and server_rate.
   *
   * @param previous the settings of the current roster; null for a new federation
   */
  static FederationTerms read(TomlTable root, int siteCount, @Nullable Settings previous) {
    Privacy privacy = root.readTable("privacy", table -> readPrivacy(table, siteCount, previous));
    Schedule schedule = root.readTable("schedule", FederationTerms::readSchedule);
    return read(
        root,
        root.get("name").asString(),
        siteCount,
        privacy,
        schedule,
        ModelFile.DEFAULT_DIMENSION,
        previous);
  }

  /** Reads a task's file, which has only the keys that tasks do not share. */
  static FederationTerms readTask(TomlTable root, Roster roster) {
    Settings shared = roster.getSettings();
    Budget budget =
        root.readTable(
            "privacy",
            table ->
                new Budget(
                    shared.budget().epsilon(),
                    shared.budget().delta(),
                    table.get("planned_rounds").asLong(),
                    table.get("share").asDouble()));
    Duration period =
        root.readTable(
            "schedule",
            table -> table.get("period", TomlValue::asDuration, shared.schedule().period()));
    return read(
        root,
        roster.getFederation(),
        roster.getSites().size(),
        new Privacy(budget, shared.minSites(), shared.floorFraction(), shared.unit()),
        new Schedule(
            period, shared.schedule().deadline(), shared.schedule().grace(), null, null, 0, false),
        TaskDimensions.getDefault(shared),
        /* previous= */ null);
  }

  private static FederationTerms read(
      TomlTable root,
      String name,
      int siteCount,
      Privacy privacy,
      Schedule schedule,
      int builtInDimension,
      @Nullable Settings previous) {
    Optimizer builtInOptimizer =
        privacy.unit() == PrivacyUnit.PATIENT ? Optimizer.NEWTON : Optimizer.CALIBRATED;
    Optimizer defaultOptimizer =
        root.find("trainer").isPresent() ? Optimizer.AVERAGING : builtInOptimizer;
    Optimizer optimizer = previous == null ? defaultOptimizer : previous.optimizer();
    Model model =
        root.readTable(
            "model", table -> readModel(table, siteCount, privacy, optimizer, builtInDimension));

    TensorInfo initial =
        previous == null && model.initial() != null ? model.initial().tensors() : null;
    try {
      RecordSchema records =
          readRecords(root, previous == null ? findRecords(initial) : previous.records());
      if (records != null
          && privacy.unit() == PrivacyUnit.PATIENT
          && (model.optimizer() == Optimizer.NEWTON
              || (records.patientId() != null && records.hasIndependentRows()))) {
        records = addDefaultEvaluation(records, previous);
      }
      Settings settings = readSettings(root, privacy, model, records, schedule);
      if (initial != null) {
        settings.requirePublishable(initial);
      }
      if (previous == null && model.optimizer() == Optimizer.NEWTON) {
        requireLayout(settings);
      }
      return new FederationTerms(name, settings, model.initial());
    } catch (InvalidTensorFileException e) {
      throw new ConfigException("model.initial: " + e.getMessage(), e);
    }
  }

  /** A running federation keeps its own, since its held-out patients must never have trained. */
  private static RecordSchema addDefaultEvaluation(
      RecordSchema records, @Nullable Settings previous) {
    if (records.evaluation() != null) {
      HeldOutLimits.requireTrainingFraction(records.evaluation());
      return records;
    }
    if (previous == null) {
      return records.withEvaluation(EvaluationSettings.DEFAULT);
    }
    return previous.records() == null
        ? records
        : records.withEvaluation(previous.records().evaluation());
  }

  private static void requireLayout(Settings settings) {
    try {
      var _ = new RoundLayout(settings.dimension(), settings.records());
    } catch (IllegalArgumentException e) {
      throw new ConfigException("model.dimension: " + e.getMessage(), e);
    }
  }

  private static @Nullable RecordSchema findRecords(@Nullable TensorInfo model)
      throws InvalidTensorFileException {
    return model == null
        ? null
        : ModelDescription.find(model).map(ModelDescription::records).orElse(null);
  }

  /** The default encoding is that of the running federation's or the initial model's weights. */
  private static @Nullable RecordSchema readRecords(
      TomlTable root, @Nullable RecordSchema trained) {
    int encoding = trained == null ? RecordSchema.LATEST_ENCODING : trained.encoding();
    return root.find("records")
        .map(value -> value.withDefault("encoding", encoding).bind(RecordSchema.class))
        .orElse(null);
  }

  private static Settings readSettings(
      TomlTable root,
      Privacy privacy,
      Model model,
      @Nullable RecordSchema records,
      Schedule schedule) {
    return new Settings(
        model.dimension(),
        privacy.budget(),
        privacy.minSites(),
        privacy.floorFraction(),
        model.clipNorm(),
        model.serverRate(),
        model.optimizer(),
        root.get("training", value -> value.bind(TrainingSettings.class), TrainingSettings.DEFAULT),
        records,
        schedule,
        model.initial() == null ? null : model.initial().sha256(),
        privacy.unit(),
        /* wideSums= */ false);
  }

  private static Model readModel(
      TomlTable table,
      int siteCount,
      Privacy privacy,
      Optimizer defaultOptimizer,
      int builtInDimension) {
    double clipNorm = table.get("clip_norm", TomlValue::asDouble, Settings.DEFAULT_CLIP_NORM);
    ConfigException.require(clipNorm > 0, "clip_norm must be positive, not %s", clipNorm);
    InitialModel initial =
        table.find("initial").map(value -> InitialModel.read(value.asPath())).orElse(null);
    int defaultDimension =
        initial == null ? builtInDimension : initial.tensors().layout().getValueCount();
    int dimension = table.get("dimension", TomlValue::asInt, defaultDimension);
    ConfigException.require(
        initial == null || dimension == defaultDimension,
        "dimension is %d, but the initial model has %d values; remove dimension",
        dimension,
        defaultDimension);
    boolean keepsDefault =
        initial == null
            || (defaultOptimizer == Optimizer.NEWTON && ModelFile.isBuiltIn(initial.tensors()));
    Optimizer optimizer =
        table.get(
            "optimizer",
            value -> value.convert(Optimizer::parse),
            keepsDefault ? defaultOptimizer : Optimizer.AVERAGING);
    ConfigException.require(
        privacy.unit() == PrivacyUnit.HOSPITAL
            || optimizer != Optimizer.AVERAGING
            || table.find("server_rate").isPresent()
            || (initial != null && usesAdam(initial.tensors())),
        "server_rate is required for an own trainer under privacy.unit \"patient\"; set it to the learning rate divided by an average site's patient count, or save model.initial with the optimizer Adam");
    return new Model(
        dimension,
        clipNorm,
        table.get(
            "server_rate",
            TomlValue::asDouble,
            ServerOptimizer.computeDefaultRate(
                clipNorm, siteCount, privacy.budget().plannedRounds())),
        optimizer,
        initial);
  }

  /** Adam does not use server_rate. */
  private static boolean usesAdam(TensorInfo model) {
    try {
      return RunPlan.find(model)
          .filter(plan -> plan.optimizer() == RunPlan.Method.ADAM)
          .isPresent();
    } catch (InvalidTensorFileException e) {
      throw new ConfigException("initial: " + e.getMessage(), e);
    }
  }

  /** A running federation's file may be from a release that had defaults for every key. */
  private static Privacy readPrivacy(TomlTable table, int siteCount, @Nullable Settings previous) {
    if (previous == null) {
      ConfigException.require(
          table.find("unit").isPresent(),
          "unit is required: \"patient\" protects each patient and gives the better model; \"hospital\" hides each hospital's whole data set, and needs hundreds of hospitals");
      ConfigException.require(
          table.find("planned_rounds").isPresent(),
          "planned_rounds is required: the budget is divided among that many rounds; 20 suit the patient unit's built-in model, and 2160 are 30 days at the default period");
    }
    Budget defaults = Settings.DEFAULT_BUDGET;
    return new Privacy(
        new Budget(
            table.get("epsilon", TomlValue::asDouble, defaults.epsilon()),
            table.get("delta", TomlValue::asDouble, defaults.delta()),
            table.get("planned_rounds", TomlValue::asLong, defaults.plannedRounds()),
            table.get("share", TomlValue::asDouble, 1.0)),
        table.get("min_sites", TomlValue::asInt, Math.ceilDiv(siteCount, 2)),
        table.get("floor_fraction", TomlValue::asDouble, Settings.DEFAULT_FLOOR_FRACTION),
        PrivacyUnit.readFrom(table));
  }

  private static Schedule readSchedule(TomlTable table) {
    Schedule defaults = Schedule.DEFAULT;
    return new Schedule(
        table.get("period", TomlValue::asDuration, defaults.period()),
        table.get("deadline", TomlValue::asDuration, defaults.deadline()),
        table.get("grace", TomlValue::asDuration, defaults.grace()),
        table.find("check_in_window").map(TomlValue::asDuration).orElse(null),
        table.find("site_timeout").map(TomlValue::asDuration).orElse(null),
        table.get("max_rounds", TomlValue::asLong, defaults.maxRounds()),
        table.get("start_paused", TomlValue::asBoolean, defaults.startPaused()));
  }
}
