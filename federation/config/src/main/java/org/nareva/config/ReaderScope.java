package org.nareva.config;

import java.util.Locale;

/** A part of the read API. The names are stored in reader entries. */
public enum ReaderScope {
  /** The dashboard and the metrics. */
  STATUS,
  /** Versions, their files and the roster. */
  MODELS;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
