package org.nareva.privacy;

/** What the sites of a round sum, which determines the sensitivity and the range of a release. */
public enum Query {
  /** One clipped update for each hospital. */
  UPDATE,
  /** One clipped vector for each patient, whose sum is projected and not clamped. */
  PATIENT_STATISTICS,
  /** One clipped gradient for each patient, in stored rounds of mechanisms 3 to 5. */
  PATIENT_GRADIENT;

  public boolean hasPatientUnit() {
    return this != UPDATE;
  }
}
