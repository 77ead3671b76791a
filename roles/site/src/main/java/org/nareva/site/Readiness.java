package org.nareva.site;

/** Whether a site's own machine can produce a release, apart from its records and its budget. */
public enum Readiness {
  READY,
  /** The policy has no rule that admits the round's task, or no operator has signed that task. */
  TASK_NOT_JOINED,
  /** The task's records or trainer have not passed a trial. */
  TASK_UNAVAILABLE,
  /** The trainer failed in a round under the patient unit, and has not passed a trial since. */
  TRAINER_FAILED,
  /** The last 2 paid releases got no receipt, and no trial upload has passed since. */
  TRIAL_UPLOAD_PENDING,
  /** The public training duration does not fit the roster's deadline. */
  DURATION_TOO_LONG,
  /** The data directory fails or blocks writes, or lacks the space for a round's files. */
  STORAGE_UNAVAILABLE,
  /** The policy file no longer permits all that the running site's policy does. */
  POLICY_OUTDATED
}
