package org.nareva.records.recipes;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nareva.records.GzipInput;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.recipes.FactStore.CodeKind;
import org.nareva.records.recipes.Visit.Discharge;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads the patients, encounters, conditions and procedures of a FHIR R4 bulk export. */
public final class FhirRecipe extends Recipe {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();

  /** The type and id in a relative, absolute or versioned reference. */
  private static final Pattern REFERENCE =
      Pattern.compile("(?:^|/)([A-Z][A-Za-z]+/[^/?]+)(?:/_history/[^/]+)?$");

  /** The statuses of an encounter, condition or procedure that did not happen. */
  private static final Set<String> VOID_STATUSES =
      Set.of("entered-in-error", "cancelled", "planned", "not-done", "preparation", "refuted");

  private static final Set<String> OPEN_STATUSES =
      Set.of("arrived", "triaged", "in-progress", "onleave");

  private final Path directory;
  private final List<String> electiveValues;

  public FhirRecipe(Path directory, List<String> electiveValues) {
    this.directory = directory;
    this.electiveValues = List.copyOf(electiveValues);
  }

  @Override
  String getName() {
    return directory.toString();
  }

  private List<Path> listExportFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    var visitor =
        new SimpleFileVisitor<Path>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (file.toString().matches("(?is).*\\.(?:ndjson|jsonl)(?:\\.gz)?")) {
              files.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException failure)
              throws IOException {
            // Every ext4 volume has this directory, and only root can read it.
            return path.endsWith("lost+found")
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(path, failure);
          }
        };
    Files.walkFileTree(directory, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, visitor);
    return files.stream().sorted().toList();
  }

  @Override
  void readFacts(FactStore store) throws IOException {
    List<Path> files = listExportFiles();
    if (files.isEmpty()) {
      throw new InvalidRecordsException(directory, "the directory has no .ndjson file");
    }
    for (Path file : files) {
      readFile(store, file);
    }
  }

  private void readFile(FactStore store, Path file) throws IOException {
    boolean isCompressed = file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
    long line = 1;
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file));
        JsonParser parser =
            MAPPER.createParser(isCompressed ? new GzipInput(file, input) : input)) {
      while (parser.nextToken() != null) {
        line = parser.currentTokenLocation().getLineNr();
        addResource(store, MAPPER.readTree(parser), file.toString(), line);
      }
    } catch (JacksonException e) {
      // Jackson's message can quote the record.
      throw e.getCause() instanceof IOException cause
          ? cause
          : new InvalidRecordsException(
              file.toString(), line, "the JSON is invalid or incomplete, in or after this line");
    }
  }

  private void addResource(FactStore store, JsonNode resource, String source, long line)
      throws IOException {
    switch (getText(resource, "/resourceType")) {
      case "Condition" -> addCodes(store, resource, CodeKind.DIAGNOSIS);
      case "Procedure" -> addCodes(store, resource, CodeKind.PROCEDURE);
      case "Patient" -> {
        String patient = getText(resource, "/id");
        try {
          addPatient(store, patient, resource);
        } catch (InvalidFactException e) {
          store.skipPatient(patient, source, line, e);
        }
      }
      case "Encounter" -> addEncounter(store, resource, source, line);
      case "", "Bundle" ->
          throw new InvalidRecordsException(
              source, line, "expected a resource with a resourceType other than Bundle");
      default -> {}
    }
  }

  private static void addPatient(FactStore store, String patient, JsonNode resource)
      throws IOException, InvalidFactException {
    for (JsonNode link : resource.path("link")) {
      String other = parseId(link.path("other"), "Patient");
      switch (other.isEmpty() ? "" : getText(link, "/type")) {
        case "replaced-by" -> store.addAlias(patient, other);
        case "replaces" -> store.addAlias(other, patient);
        default -> {}
      }
    }
    String gender = getText(resource, "/gender");
    store.addPerson(
        patient,
        Dates.parseYear(getText(resource, "/birthDate"), "birthDate"),
        gender.equals("male") || gender.equals("female") ? gender : "");
    String death = getText(resource, "/deceasedDateTime");
    if (!death.isEmpty() || getText(resource, "/deceasedBoolean").equals("true")) {
      // FHIR permits a year or a month alone.
      store.addDeath(
          patient, death.length() < 10 ? null : Dates.parseDay(death, "deceasedDateTime"));
    }
  }

  private void addEncounter(FactStore store, JsonNode resource, String source, long line)
      throws IOException {
    if (resource.path("class").isArray()) {
      throw new InvalidRecordsException(source, line, "class is a list, as in FHIR R5; export R4");
    }
    String encounterClass = getText(resource, "/class/code");
    if (isVoid(resource) || !Set.of("IMP", "ACUTE", "EMER").contains(encounterClass)) {
      return;
    }
    String patient = parseId(resource.path("subject"), "Patient");
    if (patient.isEmpty()) {
      throw new InvalidRecordsException(source, line, "subject.reference is not Patient/ID");
    }
    try {
      int startDay = Dates.parseDay(getText(resource, "/period/start"), "period.start");
      if (encounterClass.equals("EMER")) {
        store.addEmergency(patient, startDay);
      } else {
        addVisit(store, patient, startDay, resource);
      }
    } catch (InvalidFactException e) {
      store.skipPatient(patient, source, line, e);
    }
  }

  private void addVisit(FactStore store, String patient, int startDay, JsonNode resource)
      throws IOException, InvalidFactException {
    String id = getText(resource, "/id");
    // An open encounter's end is only the expected one.
    boolean isOpen = OPEN_STATUSES.contains(getText(resource, "/status"));
    store.addVisit(
        patient,
        id,
        startDay,
        isOpen ? null : Dates.parseOptionalDay(getText(resource, "/period/end"), "period.end"),
        isElective(resource),
        convertDischarge(resource.at("/hospitalization/dischargeDisposition")));
    for (JsonNode diagnosis : resource.path("diagnosis")) {
      store.addLink(patient, id, parseReference(diagnosis.path("condition")));
    }
  }

  private boolean isElective(JsonNode encounter) {
    List<String> priorities = listCodes(encounter.path("priority"));
    return priorities.contains("EL")
        || Stream.concat(priorities.stream(), listCodes(encounter.path("type")).stream())
            .anyMatch(code -> electiveValues.stream().anyMatch(code::equalsIgnoreCase));
  }

  /** Understands HL7's discharge dispositions, and the NUBC's status codes that US Core uses. */
  private static Discharge convertDischarge(JsonNode disposition) {
    Discharge discharge = Discharge.UNSTATED;
    for (JsonNode coding : disposition.path("coding")) {
      String prefix = getText(coding, "/system").contains("nubc.org") ? "nubc-" : "";
      switch (prefix + getText(coding, "/code")) {
        case "exp", "nubc-20", "nubc-40", "nubc-41", "nubc-42" -> {
          return Discharge.DIED;
        }
        case "aadvice", "nubc-07" -> discharge = Discharge.AGAINST_ADVICE;
        case "other-hcf", "nubc-02", "nubc-66", "nubc-82" -> discharge = Discharge.TRANSFER;
        default -> discharge = discharge == Discharge.UNSTATED ? Discharge.OTHER : discharge;
      }
    }
    return discharge;
  }

  private static void addCodes(FactStore store, JsonNode resource, CodeKind kind)
      throws IOException {
    if (isVoid(resource)) {
      return;
    }
    String patient = parseId(resource.path("subject"), "Patient");
    String visit = parseId(resource.path("encounter"), "Encounter");
    String reference = getText(resource, "/resourceType") + "/" + getText(resource, "/id");
    for (String code : listCodes(resource.path("code"))) {
      store.addCode(patient, visit, kind, code, reference);
    }
  }

  private static boolean isVoid(JsonNode resource) {
    return VOID_STATUSES.contains(getText(resource, "/status"))
        || listCodes(resource.path("verificationStatus")).stream()
            .anyMatch(VOID_STATUSES::contains);
  }

  /** Returns the codes of a CodeableConcept, or of a list of them. */
  private static List<String> listCodes(JsonNode concepts) {
    return (concepts.isArray() ? concepts.valueStream() : Stream.of(concepts))
        .flatMap(concept -> concept.path("coding").valueStream())
        .map(coding -> getText(coding, "/code"))
        .toList();
  }

  /** Returns empty text unless {@code reference} names a resource of that type. */
  private static String parseId(JsonNode reference, String type) {
    String target = parseReference(reference);
    return target.startsWith(type + "/") ? target.substring(type.length() + 1) : "";
  }

  private static String parseReference(JsonNode reference) {
    Matcher matcher = REFERENCE.matcher(getText(reference, "/reference"));
    return matcher.find() ? matcher.group(1) : "";
  }

  private static String getText(JsonNode node, String pointer) {
    JsonNode value = node.at(pointer);
    return value.isValueNode() && !value.isNull() ? value.asString().strip() : "";
  }
}
