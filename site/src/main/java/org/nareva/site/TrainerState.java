package org.nareva.site;

/** Whether a site's trainer can produce a release in a round. */
public enum TrainerState {
  READY,
  /** It failed in a round under the patient unit, and has not passed a trial since. */
  FAILED,
  /** The public training duration does not fit the roster's deadline. */
  TOO_SLOW
}
