package org.nareva.records.recipes;

/** What a visit's concept or class means for the labels. */
enum VisitKind {
  INPATIENT,
  EMERGENCY,
  EMERGENCY_AND_INPATIENT,

  /** A hospital's outpatient department, under which some exports file admissions. */
  SAME_DAY,
  OTHER,
  UNKNOWN;

  boolean isInpatient() {
    return this == INPATIENT || this == EMERGENCY_AND_INPATIENT;
  }

  boolean isEmergency() {
    return this == EMERGENCY || this == EMERGENCY_AND_INPATIENT;
  }
}
