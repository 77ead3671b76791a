package org.nareva.records;

/** Whether one row may reject its file. */
public enum ReadMode {
  /** The hospital runs a command, and can correct the file: a systematic error rejects it. */
  ATTENDED,
  /**
   * A task or a running site reads the file. Others could observe a rejection, so only the header
   * causes one, and a row with a wrong structure is skipped.
   */
  UNATTENDED
}
