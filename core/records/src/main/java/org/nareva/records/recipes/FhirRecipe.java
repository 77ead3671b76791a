package org.nareva.records.recipes;

import static org.nareva.records.recipes.FhirJson.getText;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.recipes.FactStore.CodeKind;
import org.nareva.records.recipes.FactStore.FactKind;
import org.nareva.records.recipes.FhirCodes.Status;
import org.nareva.records.recipes.Visit.Discharge;
import org.nareva.records.recipes.VisitCollector.SourceVisit;
import tools.jackson.databind.JsonNode;

/** Reads the patients, encounters, conditions and procedures of a FHIR R4 bulk export. */
public final class FhirRecipe extends Recipe {
  private final Path directory;

  public FhirRecipe(Path directory, RecipeOptions options) {
    super(options);
    this.directory = directory;
  }

  @Override
  String getName() {
    return directory.toString();
  }

  /** Only an export that repeats or deletes a resource is read twice. */
  @Override
  List<String> readFacts(FactStore store, int exportDay) throws IOException {
    var export = new BulkExport(directory);
    var versions = new ResourceVersions(getName(), store.getDatabase());
    var pass = new Pass(store, exportDay, versions, new BitSet());
    export.readResources(pass);
    BitSet staleIndices = versions.findStaleIndices();
    List<String> lines = new ArrayList<>();
    if (!staleIndices.isEmpty()) {
      store.clearFacts();
      pass = new Pass(store, exportDay, null, staleIndices);
      export.readResources(pass);
      lines.add(
          "Ignored %d repeated, outdated or deleted resources."
              .formatted(staleIndices.cardinality()));
    }
    requireNoProblems(Stream.of(pass.visits.listProblems(), pass.codes.listProblems()));
    lines.addAll(pass.visits.describeCounts());
    lines.addAll(pass.codes.describeUnmatchedDeclarations());
    lines.addAll(
        FactChecks.checkAbsentReferences(
            getName(),
            options.allowsAbsentReferences(),
            versions.countAbsentDiagnoses(),
            "resources that Encounter.diagnosis refers to"));
    return lines;
  }

  /** One reading of the export. */
  private final class Pass implements BulkExport.ResourceHandler {
    final FhirCodes codes = new FhirCodes(options);
    final VisitCollector visits;
    private final Dates dates = new Dates(options.timeZone());
    private final FactStore store;
    private final @Nullable ResourceVersions versions;
    private final BitSet staleIndices;
    private int nextIndex;

    /** {@code versions} records each resource, unless it is null. */
    Pass(FactStore store, int exportDay, @Nullable ResourceVersions versions, BitSet staleIndices) {
      this.store = store;
      this.versions = versions;
      this.staleIndices = staleIndices;
      visits =
          new VisitCollector(store, codes.classes, dates, "period.start", "period.end", exportDay);
    }

    @Override
    public void handleResource(String type, JsonNode resource, String source, long line)
        throws IOException {
      if (type.equals("Bundle")) {
        addDeletions(resource);
        return;
      }
      int index = nextIndex++;
      String id = getText(resource, "id");
      if (staleIndices.get(index)) {
        if (type.equals("Patient")) {
          for (String target : listLinkedPatients(resource, "replaced-by")) {
            store.addOutdatedAlias(id, target);
          }
        }
        return;
      }
      String name = type + "/" + id;
      switch (type) {
        case "Patient" -> addPatient(id, resource, source, line);
        case "Encounter" -> addEncounter(id, resource, source, line);
        default ->
            addCodes(
                resource,
                parseSubject(resource, source, line),
                FhirJson.parseEncounterId(resource.path("encounter")),
                name);
      }
      long factHash = store.takeFactHash();
      if (versions != null && !id.isEmpty()) {
        versions.addResource(name, index, resource, factHash);
      }
    }

    private void addDeletions(JsonNode bundle) throws IOException {
      for (JsonNode entry : bundle.path("entry")) {
        int index = nextIndex++;
        String name = FhirJson.parseUrl(getText(entry.path("request"), "url"));
        String id = name.substring(name.indexOf('/') + 1);
        if (name.startsWith("Encounter/")) {
          store.addVisitId(id);
          if (!staleIndices.get(index)) {
            store.addVoidVisit(id);
          }
        } else if (name.startsWith("Patient/") && !staleIndices.get(index)) {
          store.addDeletedPerson(id);
        }
        if (versions != null) {
          versions.addDeletion(name, index, bundle);
        }
      }
      store.takeFactHash();
    }

    private void addPatient(String patient, JsonNode resource, String source, long line)
        throws IOException {
      for (String target : listLinkedPatients(resource, "replaced-by")) {
        store.addAlias(patient, target);
      }
      for (String duplicate : listLinkedPatients(resource, "replaces")) {
        store.addAlias(duplicate, patient);
      }
      try {
        store.addPerson(
            patient,
            Dates.parseYear(getText(resource, "birthDate"), "birthDate"),
            codes.classifySex(resource));
      } catch (InvalidFactException e) {
        store.skipPatient(patient, FactKind.OTHER, source, line, e);
      }
      try {
        String death = getText(resource, "deceasedDateTime");
        String flag = getText(resource, "deceasedBoolean");
        if (!List.of("", "true", "false").contains(flag)) {
          throw new InvalidFactException("deceasedBoolean is neither true nor false");
        }
        // The last one says why the date is absent.
        if (!death.isEmpty() || flag.equals("true") || resource.has("_deceasedDateTime")) {
          store.addDeath(patient, dates.parseDeath(death, "deceasedDateTime"));
        }
      } catch (InvalidFactException e) {
        store.skipPatient(patient, FactKind.DEATH, source, line, e);
      }
    }

    private void addEncounter(String id, JsonNode resource, String source, long line)
        throws IOException {
      JsonNode encounterClass = resource.path("class");
      if (!encounterClass.isMissingNode()
          && !encounterClass.isNull()
          && (!encounterClass.isObject() || encounterClass.has("coding"))) {
        throw new InvalidRecordsException(source, line, "class is not one Coding; export R4");
      }
      store.addVisitId(id);
      Status status = codes.classifyStatus(resource);
      if (status == Status.VOID) {
        store.addVoidVisit(id);
        return;
      }
      String code = getText(encounterClass, encounterClass.has("code") ? "code" : "display");
      VisitKind kind = codes.classes.findMeaning(code);
      boolean isInpatient = kind != null && kind.isInpatient();
      String patient = FhirJson.parsePatientId(resource.path("subject"));
      if (patient.isEmpty() && (isInpatient || kind == VisitKind.EMERGENCY)) {
        throw new InvalidRecordsException(source, line, "subject.reference is not Patient/ID");
      }
      JsonNode period = resource.path("period");
      Discharge discharge = codes.classifyDischarge(resource);
      visits.addVisit(
          new SourceVisit(
              patient,
              id,
              FhirJson.parseEncounterId(resource.path("partOf")),
              code,
              getText(period, "start"),
              status == Status.OPEN ? "" : getText(period, "end"),
              () -> codes.isElective(resource),
              status == Status.OPEN && discharge != Discharge.DIED
                  ? Discharge.NOT_ENDED
                  : discharge),
          source,
          line);
      if (isInpatient) {
        addDiagnoses(patient, id, resource);
      }
    }

    private void addDiagnoses(String patient, String visit, JsonNode encounter) throws IOException {
      for (JsonNode diagnosis : encounter.path("diagnosis")) {
        String target = FhirJson.parseReference(diagnosis.path("condition"), "Condition");
        if (target.startsWith("#")) {
          for (JsonNode contained : encounter.path("contained")) {
            if (getText(contained, "id").equals(target.substring(1))) {
              addCodes(contained, patient, visit, null);
            }
          }
        } else if (!target.isEmpty()) {
          store.addLink(patient, visit, target);
        }
      }
    }

    private void addCodes(JsonNode resource, String patient, String visit, @Nullable String name)
        throws IOException {
      if (codes.classifyStatus(resource) == Status.VOID) {
        return;
      }
      CodeKind kind =
          getText(resource, "resourceType").equals("Procedure")
              ? CodeKind.PROCEDURE
              : CodeKind.DIAGNOSIS;
      List<String> resourceCodes = FhirJson.listCodes(resource.path("code"));
      for (String code : resourceCodes.isEmpty() ? List.of("") : resourceCodes) {
        store.addCode(patient, visit, kind, code, name);
      }
    }

    private static List<String> listLinkedPatients(JsonNode patient, String linkType) {
      return patient
          .path("link")
          .valueStream()
          .filter(link -> getText(link, "type").equals(linkType))
          .map(link -> FhirJson.parsePatientId(link.path("other")))
          .filter(id -> !id.isEmpty())
          .toList();
    }

    /** Returns empty text for a group. */
    private static String parseSubject(JsonNode resource, String source, long line)
        throws InvalidRecordsException {
      JsonNode subject = resource.path("subject");
      String patient = FhirJson.parsePatientId(subject);
      if (patient.isEmpty()
          && resource.has("encounter")
          && !FhirJson.parseReference(subject, "Patient").startsWith("Group/")) {
        throw new InvalidRecordsException(source, line, "subject.reference is not Patient/ID");
      }
      return patient;
    }
  }
}
