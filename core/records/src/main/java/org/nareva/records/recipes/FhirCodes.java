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

  /** Such an extension may state the disposition, or something else, such as a plan or a note. */
  private static final Pattern DISCHARGE_EXTENSION = Pattern.compile("(?i)discharge|entlass");

  /** The German and the British extension, which state the disposition. */
  private static final Pattern DISPOSITION_EXTENSION =
      Pattern.compile(".*(?:/Entlassungsgrund|[-/:]DischargeMethod(?:-1)?)");

  /** Any kind of facility, which another code of the same concept can specify. */
  private static final String OTHER_FACILITY = "other-hcf";

  private static final String NO_INFORMATION = "no-information";

  final CodeTable<VisitKind> classes;
  private final CodeTable<Discharge> discharges;
  private final CodeTable<Sex> sexes;
  private final CodeTable<Status> statuses;
  private final CodeTable<Priority> priorities;
  private final RecipeOptions options;
  private boolean hasUndeclaredExtension;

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
                OTHER_FACILITY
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
            options,
            FhirCodes::normalizeDeclaredCode);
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
            options,
            FhirCodes::normalizeDeclaredCode);
  }

  List<String> listProblems() {
    List<String> problems = new ArrayList<>(discharges.listProblems());
    if (hasUndeclaredExtension) {
      problems.add(
          "For the URL of an extension, the meaning unstated ignores it; the code URL|VALUE stands for one of its values");
    }
    Stream.of(sexes, statuses, priorities).forEach(table -> problems.addAll(table.listProblems()));
    return problems;
  }

  List<String> describeUnmatchedDeclarations() {
    return Stream.of(classes, discharges, sexes, statuses, priorities)
        .flatMap(table -> table.describeUnmatchedDeclarations().stream())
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
    JsonNode priority = encounter.path("priority");
    List<String> codes = FhirJson.listCodes(priority);
    List<String> qualifiedCodes = listQualifiedCodes(priority);
    List<String> declaredCodes = qualifiedCodes.stream().filter(priorities::isDeclared).toList();
    if (Stream.concat(codes.stream(), FhirJson.listCodes(encounter.path("type")).stream())
        .anyMatch(options::isElectiveValue)) {
      return true;
    }
    if (!declaredCodes.isEmpty()) {
      return declaredCodes.stream()
          .anyMatch(code -> priorities.findMeaning(code) == Priority.ELECTIVE);
    }
    if (codes.contains("EL")) {
      return true;
    }
    String code =
        qualifiedCodes.isEmpty()
            ? getText(priority, "text")
            : selectCode(priorities, qualifiedCodes);
    // With --elective, the hospital has said which of its own codes are planned.
    if (!options.electiveValues().isEmpty()) {
      return priorities.findMeaning(code) == Priority.ELECTIVE;
    }
    return (qualifiedCodes.isEmpty()
            ? priorities.classifyText(code, getName(encounter), Priority.OTHER)
            : priorities.classifyCode(code, Priority.OTHER))
        == Priority.ELECTIVE;
  }

  Discharge classifyDischarge(JsonNode encounter) {
    JsonNode hospitalization = encounter.path("hospitalization");
    if (hospitalization.isMissingNode() && !encounter.has("extension")) {
      return Discharge.UNSTATED;
    }
    JsonNode disposition = hospitalization.path("dischargeDisposition");
    String name = getName(encounter);
    List<Discharge> meanings = new ArrayList<>();
    disposition
        .path("extension")
        .forEach(extension -> collectDispositions(extension, name, meanings));
    // An unclassified text only describes the code, if the concept's own extension has one.
    if (disposition.has("coding")
        || discharges.findMeaning(getText(disposition, "text")) != null
        || selectDischarge(meanings) == Discharge.UNSTATED) {
      meanings.add(classifyDisposition(disposition, name));
    }
    for (JsonNode parent : List.of(encounter, hospitalization)) {
      for (JsonNode extension : parent.path("extension")) {
        String url = getText(extension, "url");
        boolean isDeclared = discharges.isDeclared(url);
        if (!isDeclared && DISPOSITION_EXTENSION.matcher(url).matches()) {
          collectDispositions(extension, name, meanings);
        } else if (isDeclared || DISCHARGE_EXTENSION.matcher(url).find()) {
          collectLocalMeanings(extension, url, meanings);
        }
      }
    }
    return selectDischarge(meanings);
  }

  /** Adds the meanings of an extension whose values are dispositions. */
  private void collectDispositions(JsonNode extension, String name, List<Discharge> meanings) {
    extension.path("extension").forEach(child -> collectDispositions(child, name, meanings));
    meanings.add(classifyDisposition(extension.path("valueCodeableConcept"), name));
    JsonNode coding = extension.path("valueCoding");
    String url = getText(extension, "url");
    for (String code :
        List.of(
            qualifyCode(getText(coding, "system"), getText(coding, "code")),
            qualifyCode(url, getText(extension, "valueCode")),
            qualifyCode(url, getText(extension, "valueInteger")))) {
      meanings.add(discharges.classifyCode(code, Discharge.UNSTATED));
    }
    meanings.add(
        discharges.classifyText(getText(extension, "valueString"), name, Discharge.UNSTATED));
  }

  /**
   * Adds the meanings of a local extension, in which even a standard code may be no disposition. A
   * value has the meaning that is declared for URL|VALUE, or else for {@code url}.
   */
  private void collectLocalMeanings(JsonNode extension, String url, List<Discharge> meanings) {
    extension.path("extension").forEach(child -> collectLocalMeanings(child, url, meanings));
    JsonNode concept = extension.path("valueCodeableConcept");
    List<String> values = new ArrayList<>(FhirJson.listCodes(concept));
    values.add(getText(concept, "text"));
    values.add(getText(extension.path("valueCoding"), "code"));
    Stream.of("valueCode", "valueString", "valueInteger")
        .forEach(field -> values.add(getText(extension, field)));
    values.removeIf(String::isEmpty);
    List<Discharge> declaredMeanings =
        values.stream()
            .map(value -> discharges.findMeaning(url + "|" + value))
            .filter(Objects::nonNull)
            .toList();
    meanings.addAll(declaredMeanings);
    if (declaredMeanings.isEmpty() && !values.isEmpty()) {
      meanings.add(discharges.classifyCode(url, Discharge.UNSTATED));
      hasUndeclaredExtension |= !discharges.isDeclared(url);
    }
  }

  /** The text stands for a concept that has no code. */
  private Discharge classifyDisposition(JsonNode concept, String name) {
    List<String> codes = listQualifiedCodes(concept);
    if (codes.isEmpty()) {
      return discharges.classifyText(getText(concept, "text"), name, Discharge.UNSTATED);
    }
    if (codes.contains(OTHER_FACILITY)
        && !discharges.isDeclared(OTHER_FACILITY)
        && codes.stream()
            .anyMatch(
                code -> isDefinite(code) && discharges.findMeaning(code) == Discharge.OTHER)) {
      codes.remove(OTHER_FACILITY);
    }
    List<Discharge> meanings = new ArrayList<>();
    meanings.add(discharges.classifyCode(selectCode(discharges, codes), Discharge.UNSTATED));
    codes.stream().map(discharges::findMeaning).filter(Objects::nonNull).forEach(meanings::add);
    return selectDischarge(meanings);
  }

  private static Discharge selectDischarge(List<Discharge> meanings) {
    return meanings.stream()
        .max(Comparator.comparingInt(DISCHARGE_PRECEDENCE::indexOf))
        .orElse(Discharge.UNSTATED);
  }

  /**
   * The codes of one concept translate each other, so one that has a definite meaning suffices. A
   * declared one precedes the others.
   */
  private static String selectCode(CodeTable<?> table, List<String> codes) {
    List<String> definiteCodes = codes.stream().filter(FhirCodes::isDefinite).toList();
    return definiteCodes.stream()
        .filter(code -> table.findMeaning(code) != null)
        .min(Comparator.comparing(code -> !table.isDeclared(code)))
        .orElse(definiteCodes.isEmpty() ? "" : definiteCodes.getFirst());
  }

  private static boolean isDefinite(String code) {
    return !code.equals("oth") && !code.equals(NO_INFORMATION);
  }

  private static String getName(JsonNode encounter) {
    return "Encounter/" + getText(encounter, "id");
  }

  private static List<String> listQualifiedCodes(JsonNode concept) {
    List<String> codes = new ArrayList<>();
    for (JsonNode coding : concept.path("coding")) {
      String code = qualifyCode(getText(coding, "system"), getText(coding, "code"));
      codes.add(code.isEmpty() ? getText(coding, "display") : code);
    }
    codes.removeIf(String::isEmpty);
    return codes;
  }

  private static String normalizeDeclaredCode(String code) {
    int separatorIndex = code.indexOf('|');
    return separatorIndex < 0
        ? code
        : qualifyCode(code.substring(0, separatorIndex), code.substring(separatorIndex + 1));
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
