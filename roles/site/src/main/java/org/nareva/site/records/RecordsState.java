package org.nareva.site.records;

/** Which records a site would train on now. */
public enum RecordsState {
  /** Those of its file as last validated, or synthetic ones. */
  CURRENT,
  /** None, so it declines each round at no cost. */
  UNAVAILABLE
}
