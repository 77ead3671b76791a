package org.nareva.site;

/** Which records a site would train on now. */
public enum RecordsState {
  /** Those of its file as last validated, or synthetic ones. */
  CURRENT,
  /** Its last valid ones, because the changed file was rejected. */
  STALE,
  /** None, so it declines each round at no cost. */
  UNAVAILABLE
}
