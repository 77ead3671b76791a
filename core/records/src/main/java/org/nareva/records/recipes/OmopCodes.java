package org.nareva.records.recipes;

import java.util.List;
import java.util.Map;
import org.nareva.records.recipes.RecipeOptions.CodedField;
import org.nareva.records.recipes.Visit.Discharge;

/** The concepts whose meaning is the same at every hospital. */
final class OmopCodes {
  /** Inpatient visit, inpatient and acute care hospital, and four of intensive care. */
  private static final String ACUTE_CARE = "9201 8717 38004279 32037 581379 581382 581383";

  /** Nursing, custodial, long-term, rehabilitation and psychiatric facilities, and hospices. */
  private static final String NON_ACUTE_CARE =
      "8863 8676 8827 42898160 8970 38004277 8920 38004285 581479 8971 38004284 8546";

  /** Outpatient, office, clinic, home and home health care. */
  private static final String AMBULATORY_CARE = "9202 581477 38004207 581476 38004519";

  /** Laboratory, pharmacy, telehealth and ambulance. */
  private static final String SERVICES = "32036 581458 5083 581478 8668 8850";

  /** No matching concept, and PCORnet's no information and unknown. */
  private static final String UNKNOWN = "0 44814650 44814653";

  private OmopCodes() {}

  /** Observation (581385) is absent: it is an admission at some hospitals only. */
  static CodeTable<VisitKind> createVisitTable(RecipeOptions options) {
    return new CodeTable<>(
        CodedField.VISIT,
        "visit_concept_id",
        VisitCollector.DECLARABLE_KINDS,
        Map.of(
            VisitKind.INPATIENT,
            ACUTE_CARE,
            VisitKind.EMERGENCY_AND_INPATIENT,
            "262",
            VisitKind.EMERGENCY,
            "9203 8870 581381",
            VisitKind.SAME_DAY,
            "8756 8883",
            VisitKind.OTHER,
            String.join(" ", NON_ACUTE_CARE, AMBULATORY_CARE, SERVICES),
            VisitKind.UNKNOWN,
            UNKNOWN),
        options);
  }

  static CodeTable<Discharge> createDischargeTable(RecipeOptions options) {
    return new CodeTable<>(
        CodedField.DISCHARGE,
        "discharged_to_concept_id",
        List.of(Discharge.values()),
        Map.of(
            Discharge.DIED,
            "4216643 4306655 32218 32221",
            Discharge.AGAINST_ADVICE,
            "4021968 40482021 44814692",
            Discharge.TRANSFER,
            ACUTE_CARE + " 262 32211",
            Discharge.NOT_ENDED,
            "32220",
            Discharge.OTHER,
            String.join(" ", "8536", NON_ACUTE_CARE, AMBULATORY_CARE),
            Discharge.UNSTATED,
            UNKNOWN),
        options);
  }

  static CodeTable<Sex> createSexTable(RecipeOptions options) {
    return new CodeTable<>(
        CodedField.SEX,
        "gender_concept_id",
        List.of(Sex.values()),
        Map.of(Sex.MALE, "8507", Sex.FEMALE, "8532", Sex.UNKNOWN, UNKNOWN + " 8551 8521 8570"),
        options);
  }
}
