package org.nareva.privacy;

/** What the sites of a round sum, which determines the sensitivity and the range of a release. */
public enum Query {
  /** One clipped update for each hospital. */
  UPDATE,
  /** One clipped vector of counts for each patient. */
  PATIENT_STATISTICS,
  /** One clipped gradient for each patient. */
  PATIENT_GRADIENT;

  public boolean hasPatientUnit() {
    return this != UPDATE;
  }
}
