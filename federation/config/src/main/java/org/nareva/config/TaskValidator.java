package org.nareva.config;

import java.util.List;
import java.util.Optional;
import org.nareva.model.analysis.Analysis;
import org.nareva.model.heldout.ModelEvaluation;
import org.nareva.records.RecordSchema;

/** Checks the selected task of a roster against that roster. */
final class TaskValidator {
  private final Roster roster;
  private final Settings settings;
  private final Settings firstSettings;

  TaskValidator(Roster roster, Settings firstSettings) {
    this.roster = roster;
    this.firstSettings = firstSettings;
    settings = roster.getSettings();
  }

  /** Returns why the task can have no round. */
  Optional<String> findConflict() {
    int limit = TaskDimensions.getLimit(firstSettings, settings);
    try {
      ConfigException.require(
          roster.isTaskAuthorized(),
          "no operator of roster %d has signed the task",
          roster.getVersion());
      ConfigException.require(
          settings.dimension() <= limit,
          "the task's dimension is %d, but the nodes' heaps allow %d",
          settings.dimension(),
          limit);
      requireRosterPatientId();
      HeldOutLimits.requireTaskFraction(roster);
      roster.findEvaluation().ifPresent(this::requireModelSizes);
      roster.findAnalysis().ifPresent(this::requireNoPatientId);
      settings.requireCalibration(roster.getSizeClasses());
      return Optional.empty();
    } catch (ConfigException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** With another column, such as a visit's id, a release would not bound a patient's effect. */
  private void requireRosterPatientId() {
    RecordSchema own = settings.records();
    if (settings.unit() != PrivacyUnit.PATIENT || own == null) {
      return;
    }
    String expected = roster.findPatientId().orElse(null);
    ConfigException.require(
        expected != null && expected.equals(own.patientId()),
        "the task's records.patient_id is \"%s\", but the roster's is %s",
        String.valueOf(own.patientId()),
        expected == null ? "not set" : "\"" + expected + "\"");
  }

  private void requireModelSizes(ModelEvaluation evaluation) {
    int limit = TaskDimensions.getLimit(firstSettings);
    ConfigException.require(
        evaluation.getRequest().models().stream().allMatch(model -> model.valueCount() <= limit),
        "an evaluated model may have at most %d values",
        limit);
  }

  private void requireNoPatientId(Analysis parameters) {
    roster
        .findPatientId()
        .filter(
            id -> RecordSchema.findUnlistedColumn(List.of(id), parameters.listColumns()).isEmpty())
        .ifPresent(
            id -> {
              throw new ConfigException("the column \"" + id + "\" is the patient id");
            });
  }
}
