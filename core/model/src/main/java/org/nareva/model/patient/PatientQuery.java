package org.nareva.model.patient;

import org.nareva.privacy.SiteSum;
import org.nareva.records.EncodedRecord;

/** Sums one vector for each patient, which depends only on their rows and on public values. */
interface PatientQuery {
  /** Adds a raw record, whose features are numbered by slots, to the current patient. */
  void addRecord(EncodedRecord record);

  /** Ends the current patient, who may have no record. */
  void commitPatient();

  SiteSum computeTotal();
}
