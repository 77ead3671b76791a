package org.nareva.records;

/** Whether one row may reject its file. */
public enum ReadMode {
  /** A person runs the command, and can correct the file: a wrong structure rejects it. */
  ATTENDED,
  /** Others could observe a rejection, so a row with a wrong structure is skipped. */
  UNATTENDED
}
