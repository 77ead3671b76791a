package org.nareva.records;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What the cells of a column hold. */
public enum ColumnType {
  CATEGORY,
  NUMBER,
  CODE_LIST,
  LABEL,
  PATIENT_ID,
  /** Copied without a check. */
  TEXT;

  /** Returns whether a list's items keep their meaning once they are separated by spaces. */
  boolean allowsLists() {
    return this == CATEGORY || this == CODE_LIST || this == TEXT;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
