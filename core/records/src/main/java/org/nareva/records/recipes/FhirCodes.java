package org.nareva.records.recipes;

import static org.nareva.records.recipes.FhirJson.getText;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nareva.records.recipes.RecipeOptions.CodedField;
import org.nareva.records.recipes.Visit.Discharge;
import tools.jackson.databind.JsonNode;

/** Classifies the coded elements of FHIR resources. Not thread-safe. */
final class FhirCodes {
  enum Status {
    VALID,

    /** The encounter goes on, so its end is only the expected one. */
    OPEN,

    /** The encounter, condition or procedure did not happen. */
    VOID
  }

  enum Priority {
    ELECTIVE,
    OTHER
  }

  /** Of several codes of one discharge, the last of these applies. */
  private static final List<Discharge> DISCHARGE_PRECEDENCE =
      List.of(
          Discharge.UNSTATED,
          Discharge.OTHER,
          Discharge.NOT_ENDED,
          Discharge.TRANSFER,
          Discharge.AGAINST_ADVICE,
          Discharge.DIED);

  /** Its codes stand without a prefix, like those that name no system. */
  private static final Pattern HL7_SYSTEM =
      Pattern.compile(
          "https?://(?:terminology\\.)?hl7\\.org/.*(?:discharge-disposition|ActPriority)"
              + "|urn:oid:2\\.16\\.840\\.1\\.113883\\.(?:4\\.642\\.[14]\\.1093|5\\.7)");

  /** HL7's table 0112 has the NUBC's codes. */
  private static final Pattern NUBC_SYSTEM =
      Pattern.compile(
          ".*(?:nubc\\.org.*|/v2[-/]0112)|(?:urn:oid:)?2\\.16\\.840\\.1\\.113883\\.(?:6\\.301\\.5|12\\.112)");

  /** The last one is the German fitness for work. */
  private static final Pattern UNINFORMATIVE_SYSTEM =
      Pattern.compile(".*(?:data-absent-reason|NullFlavor|/EntlassungsgrundDritteStelle)");

  private static final Pattern DISCHARGE_EXTENSION = Pattern.compile("(?i)discharge|entlass");
  private static final String NO_INFORMATION = "no-information";

  final CodeTable<VisitKind> classes;
  private final CodeTable<Discharge> discharges;
  private final CodeTable<Sex> sexes;
  private final CodeTable<Status> statuses;
  private final CodeTable<Priority> priorities;
  private final RecipeOptions options;

  FhirCodes(RecipeOptions options) {
    this.options = options;
    // OBSENC and SS are absent: they are admissions at some hospitals only.
    classes =
        new CodeTable<>(
            CodedField.VISIT,
            "Encounter.class",
            VisitCollector.DECLARABLE_KINDS,
            Map.of(
                VisitKind.INPATIENT, "IMP ACUTE",
                VisitKind.EMERGENCY, "EMER",
                VisitKind.OTHER, "AMB FLD HH NONAC PRENC VR",
                VisitKind.UNKNOWN, "UNK NI NASK ASKU unknown"),
            options);
    // The prefix dkgev is that of the German reasons for discharge.
    discharges =
        new CodeTable<>(
            CodedField.DISCHARGE,
            "Encounter.hospitalization.dischargeDisposition",
            List.of(Discharge.values()),
            Map.of(
                Discharge.DIED,
                "exp" + qualifyCodes("nubc", "20 40 41 42") + qualifyCodes("dkgev", "07"),
                Discharge.AGAINST_ADVICE,
                "aadvice" + qualifyCodes("nubc", "07") + qualifyCodes("dkgev", "04 15"),
                Discharge.TRANSFER,
                "other-hcf"
                    + qualifyCodes("nubc", "02 66 82 94")
                    + qualifyCodes("dkgev", "06 08 12 16 18 29"),
                Discharge.NOT_ENDED,
                qualifyCodes("nubc", "30"),
                Discharge.OTHER,
                "home alt-home hosp long psy rehab snf oth"
                    + qualifyCodes("nubc", "01 03 04 06 50 51 61 62 63 64 65")
                    + qualifyCodes("nubc", "81 83 84 86 89 90 91 92 93")
                    + qualifyCodes("dkgev", "01 02 03 09 10 11 13 14 28"),
                Discharge.UNSTATED,
                NO_INFORMATION),
            options);
    sexes =
        new CodeTable<>(
            CodedField.SEX,
            "Patient.gender",
            List.of(Sex.values()),
            Map.of(Sex.MALE, "male", Sex.FEMALE, "female", Sex.UNKNOWN, "other unknown"),
            options);
    statuses =
        new CodeTable<>(
            CodedField.STATUS,
            "status or verificationStatus",
            List.of(Status.values()),
            Map.of(
                Status.VALID,
                "finished completed stopped on-hold unknown"
                    + " confirmed unconfirmed provisional differential",
                Status.OPEN,
                "arrived triaged in-progress onleave",
                Status.VOID,
                "entered-in-error cancelled planned not-done preparation refuted"),
            options);
    priorities =
        new CodeTable<>(
            CodedField.PRIORITY,
            "Encounter.priority",
            List.of(Priority.values()),
            Map.of(Priority.ELECTIVE, "EL", Priority.OTHER, "A EM R S UR " + NO_INFORMATION),
            options);
  }

  List<String> listProblems() {
    return Stream.of(discharges, sexes, statuses, priorities)
        .flatMap(table -> table.listProblems().stream())
        .toList();
  }

  Sex classifySex(JsonNode patient) {
    return sexes.classifyCode(getText(patient, "gender"), Sex.UNKNOWN);
  }

  Status classifyStatus(JsonNode resource) {
    List<String> codes = FhirJson.listCodes(resource.path("verificationStatus"));
    return statuses.classifyCode(
        codes.isEmpty() ? getText(resource, "status") : selectCode(statuses, codes), Status.VALID);
  }

  boolean isElective(JsonNode encounter) {
    List<String> codes = FhirJson.listCodes(encounter.path("priority"));
    if (codes.contains("EL")
        || Stream.concat(codes.stream(), FhirJson.listCodes(encounter.path("type")).stream())
            .anyMatch(options::isElectiveValue)) {
      return true;
    }
    String code = selectCode(priorities, listQualifiedCodes(encounter.path("priority")));
    // With --elective, the hospital has said which of its own codes are planned.
    return (options.electiveValues().isEmpty()
            ? priorities.classifyCode(code, Priority.OTHER)
            : priorities.findMeaning(code))
        == Priority.ELECTIVE;
  }

  Discharge classifyDischarge(JsonNode encounter) {
    JsonNode hospitalization = encounter.path("hospitalization");
    if (hospitalization.isMissingNode() && !encounter.has("extension")) {
      return Discharge.UNSTATED;
    }
    JsonNode disposition = hospitalization.path("dischargeDisposition");
    List<List<String>> concepts = new ArrayList<>();
    disposition.path("extension").forEach(extension -> collectConcepts(extension, concepts));
    for (JsonNode parent : List.of(encounter, hospitalization)) {
      for (JsonNode extension : parent.path("extension")) {
        if (DISCHARGE_EXTENSION.matcher(getText(extension, "url")).find()) {
          collectConcepts(extension, concepts);
        }
      }
    }
    if (concepts.isEmpty() || disposition.has("coding")) {
      concepts.add(listQualifiedCodes(disposition));
    }
    return concepts.stream()
        .flatMap(this::classifyDischargeCodes)
        .max(Comparator.comparingInt(DISCHARGE_PRECEDENCE::indexOf))
        .orElse(Discharge.UNSTATED);
  }

  private Stream<Discharge> classifyDischargeCodes(List<String> codes) {
    return Stream.concat(
        Stream.of(discharges.classifyCode(selectCode(discharges, codes), Discharge.UNSTATED)),
        codes.stream().map(discharges::findMeaning).filter(Objects::nonNull));
  }

  /** The codes of one concept translate each other, so one that has a definite meaning suffices. */
  private static String selectCode(CodeTable<?> table, List<String> codes) {
    List<String> definiteCodes =
        codes.stream().filter(code -> !code.equals("oth") && !code.equals(NO_INFORMATION)).toList();
    return definiteCodes.stream()
        .filter(code -> table.findMeaning(code) != null)
        .findFirst()
        .orElse(definiteCodes.isEmpty() ? "" : definiteCodes.getFirst());
  }

  private static void collectConcepts(JsonNode extension, List<List<String>> concepts) {
    extension.path("extension").forEach(child -> collectConcepts(child, concepts));
    concepts.add(listQualifiedCodes(extension.path("valueCodeableConcept")));
    JsonNode coding = extension.path("valueCoding");
    concepts.add(List.of(qualifyCode(getText(coding, "system"), getText(coding, "code"))));
    for (String field : List.of("valueCode", "valueString", "valueInteger")) {
      concepts.add(List.of(qualifyCode(getText(extension, "url"), getText(extension, field))));
    }
  }

  /** The text stands for a concept that has no code. */
  private static List<String> listQualifiedCodes(JsonNode concept) {
    List<String> codes = new ArrayList<>();
    for (JsonNode coding : concept.path("coding")) {
      String code = qualifyCode(getText(coding, "system"), getText(coding, "code"));
      codes.add(code.isEmpty() ? getText(coding, "display") : code);
    }
    codes.removeIf(String::isEmpty);
    return codes.isEmpty() ? List.of(getText(concept, "text")) : codes;
  }

  /** Returns SYSTEM|CODE, with a short name for a system that the recipe knows. */
  private static String qualifyCode(String system, String code) {
    if (code.isEmpty() || system.isEmpty() || HL7_SYSTEM.matcher(system).matches()) {
      return code;
    }
    if (UNINFORMATIVE_SYSTEM.matcher(system).matches()) {
      return NO_INFORMATION;
    }
    String twoDigits = code.length() == 1 ? "0" + code : code;
    if (NUBC_SYSTEM.matcher(system).matches()) {
      return "nubc|" + twoDigits;
    }
    return system.endsWith("/EntlassungsgrundErsteUndZweiteStelle")
        ? "dkgev|" + twoDigits
        : system + "|" + code;
  }

  private static String qualifyCodes(String system, String codes) {
    return (" " + codes).replace(" ", " " + system + "|");
  }
}
