package org.nareva.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.nareva.privacy.Query;

/** What the noise hides. */
public enum PrivacyUnit {
  /** Any change to one hospital's records. A roster or policy that names no unit has this one. */
  HOSPITAL,
  /** The presence of one patient, with all their rows, at one hospital. */
  PATIENT;

  static PrivacyUnit parse(String text) {
    return switch (text) {
      case "hospital" -> HOSPITAL;
      case "patient" -> PATIENT;
      default ->
          throw new IllegalArgumentException(
              "expected \"patient\" or \"hospital\", got \"" + text + "\"");
    };
  }

  static PrivacyUnit readFrom(TomlTable table) {
    return table.get("unit", value -> value.convert(PrivacyUnit::parse), HOSPITAL);
  }

  /** Returns the query of this unit's rounds. */
  public Query getQuery() {
    return this == HOSPITAL ? Query.UPDATE : Query.PATIENT_STATISTICS;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
