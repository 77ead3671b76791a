package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each export has one patient with the stay 1, from 2024-01-01 to 2024-01-05, to which a test adds
 * rows. A row of the result is VISIT:NIGHTS:READMITTED:DIED. JSON is written with apostrophes.
 */
class DeriveExportsTest {
  private static final String VISIT_HEADER =
      "visit_occurrence_id,person_id,visit_concept_id,visit_start_date,visit_end_date,"
          + "discharged_to_concept_id,visit_source_concept_id,visit_source_value,admitted_from_source_value\n";
  private static final String INPATIENT = "'status':'finished','class':{'code':'IMP'}";
  private static final String READMISSION = "'period':{'start':'2024-01-15','end':'2024-01-22'}";
  private static final String GERMAN_REASON =
      "'extension':[{'url':'http://fhir.de/StructureDefinition/Entlassungsgrund','extension':["
          + "{'valueCoding':{'system':'http://fhir.de/CodeSystem/dkgev/EntlassungsgrundErsteUndZweiteStelle','code':'CODE'}},"
          + "{'valueCoding':{'system':'http://fhir.de/CodeSystem/dkgev/EntlassungsgrundDritteStelle','code':'9'}}]}]";

  @TempDir Path directory;

  @BeforeEach
  void writeExports() throws IOException {
    appendText("omop/person.csv", "person_id,gender_concept_id,year_of_birth\n1,8507,1950\n");
    appendText("omop/death.csv", "person_id,death_date,death_datetime\n");
    appendText(
        "omop/visit_occurrence.csv", VISIT_HEADER + "1,1,9201,2024-01-01,2024-01-05,0,0,,\n");
    for (String domain : List.of("condition", "procedure")) {
      appendText(
          "omop/%s_occurrence.csv".formatted(domain),
          "person_id,visit_occurrence_id,%s_source_value\n".formatted(domain));
    }
    appendText("fhir/Patient.ndjson", "{'resourceType':'Patient','id':'a','gender':'male'}\n");
    appendText("fhir/Condition.ndjson", "");
    appendText("fhir/Procedure.ndjson", "");
    addEncounter("1", INPATIENT + ",'period':{'start':'2024-01-01','end':'2024-01-05'}");
  }

  /** A visit is CONCEPT,START,END,DISCHARGE,SOURCE_CONCEPT. The refusal is without the options. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          581379,2024-01-15,2024-01-22,0,0 ~ ~ ~ 1:4:1:0 2:7:0:0
          581379,2024-01-05,2024-01-09,0,0 9201,2024-01-09,2024-01-12,0,0 ~ ~ ~ 1:11:0:0
          8863,2024-01-05,2024-02-22,0,0 ~ ~ ~ 1:4:0:0
          9203,2024-01-15,2024-01-16,0,0 ~ ~ ~ 1:4:0:0
          8870,2024-01-15,2024-01-22,0,0 ~ visit_concept_id 8870 is no admission, but 1 of its 1 ~ --visit=8870=inpatient ~ 1:4:1:0 2:7:0:0
          8870,2024-01-15,2024-01-22,0,0 ~ add --visit 8870=MEANING ~ --visit=8870=emergency ~ 1:4:0:0
          8883,2024-01-15,2024-01-22,0,77 ~ add --visit 8883=MEANING ~ --visit=8883=inpatient --elective=77 ~ 1:4:0:0 2:7:0:0
          581385,2024-01-15,2024-01-15,0,0 ~ visit_concept_id has codes that the recipe cannot classify: 581385 (1 times) ~ --visit=581385=inpatient ~ 1:4:1:0 2:0:0:0
          9201,2024-01-15,2024-01-22,32218,0 ~ ~ ~ 1:4:1:1
          9201,2024-01-15,2024-01-22,40482021,0 ~ ~ ~ 1:4:1:0
          9201,2024-01-15,2024-01-22,581379,0 ~ ~ ~ 1:4:1:0
          9201,2024-01-15,2024-01-22,2000000001,0 ~ add --discharge 2000000001=MEANING ~ --discharge=2000000001=died ~ 1:4:1:1
          9203,2024-01-15,2024-01-15,4216643,0 ~ ~ ~ 1:4:0:1
          9201,2024-01-15,2024-01-22,4216643,0 9201,2024-01-22,2024-01-24,0,0 ~ ~ ~ 1:4:1:1
          9201,2020-01-01,2099-12-31,0,0 9201,2024-01-15,2024-01-22,0,0 ~ ~ ~ 1:4:1:0 3:7:0:0
          9201,2024-03-01,2099-12-31,32220,0 32037,2024-03-03,2024-03-06,0,0 32037,2024-03-10,2024-03-12,0,0 ~ ~ ~ 1:4:0:0
          9201,2024-02-05T00:00+01:00,2024-02-09T12:00+01:00,0,0 ~ ~ ~ 1:4:0:0 2:4:0:0
          9201,2024-02-04T23:00:00Z,2024-02-09T11:00:00Z,0,0 ~ add --time-zone ~ --time-zone=Europe/Berlin ~ 1:4:0:0 2:4:0:0
          9201,2024-02-05T00:00:00Z,2024-02-09T00:00:00Z,0,0 ~ ~ ~ 1:4:0:0 2:4:0:0
          """)
  void classifiesOmopVisits(String visits, String refusal, String options, String expected)
      throws IOException {
    int id = 2;
    for (String visit : visits.split(" ", -1)) {
      appendText("omop/visit_occurrence.csv", id++ + ",1," + visit + ",,\n");
    }
    assertDerivation("omop", refusal, options, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          'coding':[{'system':'urn:oid:2.16.840.1.113883.6.301.5','code':'20'}] ~ ~ ~ 1:4:1:1
          'coding':[{'system':'http://terminology.hl7.org/CodeSystem/v2-0112','code':'20'}] ~ ~ ~ 1:4:1:1
          'coding':[{'system':'http://www.nubc.org/patient-discharge','code':'7'}] ~ ~ ~ 1:4:1:0
          'coding':[{'system':'urn:x','code':'9'},{'code':'home'}] ~ ~ ~ 1:4:1:0 2:7:0:0
          'coding':[{'code':'oth'},{'system':'urn:x','code':'9'}] ~ add --discharge 'urn:x|9=MEANING' ~ --discharge=urn:x|9=died ~ 1:4:1:1
          'coding':[{'system':'urn:x','code':'hosp'}] ~ dischargeDisposition has codes ~ --discharge=urn:x|hosp=transfer ~ 1:4:1:0
          'coding':[{'code':'20'}] ~ add --discharge 20=MEANING ~ --discharge=20=other ~ 1:4:1:0 2:7:0:0
          'text':'Expired' ~ in Encounter/2; for each text, add --discharge TEXT=MEANING ~ --discharge=expired=died ~ 1:4:1:1
          'coding':[{'code':'home'}],'extension':[{'url':'urn:x','valueCode':'4'}] ~ urn:x|4 ~ --discharge=urn:x|4=against-advice ~ 1:4:1:0
          'extension':[{'url':'http://hl7.org/fhir/StructureDefinition/data-absent-reason','valueCode':'unknown'}] ~ ~ ~ 1:4:1:0 2:7:0:0
          'text':'Expired','extension':[{'url':'urn:x','valueDate':'2024-01-19'}] ~ in Encounter/2 ~ --discharge=Expired=died ~ 1:4:1:1
          'text':'a=b' ~ in Encounter/2 ~ --discharge=a=b=died ~ 1:4:1:1
          'coding':[{'system':'http://www.nubc.org/x','code':'62'}] ~ ~ --discharge=http://www.nubc.org/x|62=transfer ~ 1:4:1:0
          'coding':[{'code':'other-hcf'},{'system':'http://www.nubc.org/x','code':'03'}] ~ ~ ~ 1:4:1:0 2:7:0:0
          'coding':[{'code':'other-hcf'},{'system':'http://www.nubc.org/x','code':'02'}] ~ ~ ~ 1:4:1:0
          07 ~ ~ ~ 1:4:1:1
          04 ~ ~ ~ 1:4:1:0
          01 ~ ~ ~ 1:4:1:0 2:7:0:0
          21 ~ dkgev|21 ~ --discharge=dkgev|21=transfer ~ 1:4:1:0
          """)
  void classifiesFhirDischarges(String concept, String refusal, String options, String expected)
      throws IOException {
    addEncounter(
        "2",
        "%s,%s,'hospitalization':{'dischargeDisposition':{%s}}"
            .formatted(
                INPATIENT,
                READMISSION,
                concept.length() == 2 ? GERMAN_REASON.replace("CODE", concept) : concept));
    assertDerivation("fhir", refusal, options, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          'class':{'code':'OBSENC'} ~ Encounter.class has codes ~ --visit=OBSENC=inpatient ~ 1:4:1:0 2:7:0:0
          'class':{'code':'EMER'} ~ add --visit EMER=MEANING ~ --visit=EMER=emergency ~ 1:4:0:0
          'class':{'code':'imp'} ~ ~ ~ 1:4:1:0 2:7:0:0
          'class':{'code':'IMP'},'status':'canceled' ~ add --status canceled=MEANING ~ --status=canceled=void ~ 1:4:0:0
          'class':{'code':'IMP'},'priority':{'coding':[{'system':'urn:x','code':'P'}]} ~ Encounter.priority has codes ~ --priority=urn:x|P=elective ~ 1:4:0:0 2:7:0:0
          'class':{'code':'IMP'},'extension':[{'url':'urn:DischargeMethod','valueCodeableConcept':{'coding':[{'system':'urn:x','code':'4'}]}}] ~ urn:x|4 ~ --discharge=urn:x|4=died ~ 1:4:1:1
          'class':{'code':'IMP'},'extension':[{'url':'urn:discharge-plan','valueCoding':{'code':'other-hcf'}}] ~ 'urn:discharge-plan=MEANING' ~ --discharge=urn:discharge-plan=unstated ~ 1:4:1:0 2:7:0:0
          'class':{'code':'IMP'},'extension':[{'url':'urn:discharge-state','valueString':'dead'}] ~ the code URL|VALUE ~ --discharge=urn:discharge-state|dead=died ~ 1:4:1:1
          'class':{'code':'IMP'},'priority':{'coding':[{'code':'R'},{'system':'urn:x','code':'3'}]} ~ ~ --priority=urn:x|3=elective ~ 1:4:0:0 2:7:0:0
          'class':{'code':'IMP'},'priority':{'coding':[{'code':'EL'}]} ~ ~ --priority=EL=other ~ 1:4:1:0 2:7:0:0
          'class':{'code':'IMP'},'extension':[{'url':'urn:DischargeMethod','valueCoding':{'code':'home'}}],'hospitalization':{'dischargeDisposition':{'text':'Expired'}} ~ in Encounter/2 ~ --discharge=Expired=died ~ 1:4:1:1
          'class':{'code':'IMP'},'partOf':{'reference':'Encounter/9'} ~ it lacks 1 visits ~ --allow-absent-references ~ 1:4:1:0 2:7:0:0
          'class':{'code':'IMP'},'diagnosis':[{'condition':{'reference':'Condition/9'}}] ~ Encounter.diagnosis ~ --allow-absent-references ~ 1:4:1:0 2:7:0:0
          """)
  void classifiesFhirEncounters(String fields, String refusal, String options, String expected)
      throws IOException {
    addEncounter("2", fields + "," + READMISSION);
    assertDerivation("fhir", refusal, options, expected);
  }

  @Test
  void keepsTheDischargeOfTheEncounterThatAWardIsPartOf() throws IOException {
    String discharge = ",'hospitalization':{'dischargeDisposition':{'coding':[{'code':'%s'}]}}";
    addEncounter("2", INPATIENT + "," + READMISSION + discharge.formatted("home"));
    addEncounter(
        "ward",
        INPATIENT
            + ",'period':{'start':'2024-01-22','end':'2024-01-22'},'partOf':{'reference':'Encounter/2'}"
            + discharge.formatted("other-hcf"));
    assertDerivation("fhir", null, null, "1:4:1:0 2:7:0:0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          'deceasedDateTime':'2025-06' ~ ~ ~ 1:4:0:0
          'deceasedDateTime':'2024-01' ~ ~ ~ 1:4:0:1
          'deceasedDateTime':'2024' ~ ~ ~ 1:4:0:
          '_deceasedDateTime':{} ~ ~ ~ 1:4:0:
          'deceasedDateTime':'20240120' ~ ~ ~ 1:4:0:1
          'deceasedDateTime':'1/20/24' ~ line 1: deceasedDateTime is not a date ~ ~
          'deceasedDateTime':'1900-01-01' ~ before the first admission ~ ~
          'deceasedDateTime':'1900' ~ patient a: the date of a death ~ ~
          'deceasedDateTime':'9999-12-31' ~ line 1: deceasedDateTime is a placeholder ~ ~
          'deceasedBoolean':'Y' ~ deceasedBoolean is neither ~ ~
          'gender':'M' ~ Patient.gender has codes ~ --sex=M=male ~ 1:4:0:0
          """)
  void readsFhirPatients(String fields, String refusal, String options, String expected)
      throws IOException {
    Files.delete(directory.resolve("fhir/Patient.ndjson"));
    appendText("fhir/Patient.ndjson", "{'resourceType':'Patient','id':'a'," + fields + "}");
    assertDerivation("fhir", refusal, options, expected);
  }

  /** The lines are added to the file, and a semicolon separates them. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          omop/death.csv ~ 1,,2024-01-20 10:00:00 ~ ~ ~ 1:4:0:1
          omop/death.csv ~ 1,20.01.24, ~ death_date is not a date ~ ~
          omop/death.csv ~ 01,2024-01-20, ~ it lacks 1 persons ~ --allow-absent-references ~ 1:4:0:0
          omop/person.csv ~ 2,2000000001,1950 ~ gender_concept_id has codes ~ --sex=2000000001=female ~ 1:4:0:0
          omop/person.csv ~ 1,8532,1971 ~ two persons have one id ~ ~
          omop/person.csv ~ 9007199254740994.0,8532,1971 ~ line 3: person_id is not an integer but a floating-point ~ ~
          omop/visit_occurrence.csv ~ 9007199254740994.0,1,9202,2024-01-15,2024-01-15,0,0,, ~ visit_occurrence_id is not an integer but ~ ~
          omop/visit_occurrence.csv ~ 1,1,9201,2024-01-15,2024-01-22,0,0,, ~ two visits of a patient have one id ~ ~
          omop/visit_occurrence.csv ~ 2,1,9201,1900-01-01,2024-01-22,0,0,, ~ over 10 years before ~ ~
          omop/condition_occurrence.csv ~ 1,2,I50.9 ~ it lacks 1 visits ~ --allow-absent-references ~ 1:4:0:0
          omop/visit_occurrence_2.csv ~ 2,1,9201,2024-01-15,2024-01-22,0,0,, ~ more rows of the table visit_occurrence ~ ~
          omop/new-death.csv ~ person_id,death_date;1,2024-01-20 ~ more rows of the table death ~ ~
          omop/person_ext.csv ~ person_id,state;1,NJ ~ ~ ~ 1:4:0:0
          fhir/log.ndjson ~ {'eventId':'kickoff'};{'eventId':'download_error','eventDetail':{'fileUrl':'x'}};{'eventId':'download_complete','eventDetail':{'fileUrl':'x'}} ~ ~ ~ 1:4:0:0
          fhir/log.ndjson ~ {'eventId':'download_error','eventDetail':{'fileUrl':'x'}} ~ download_error for 1 files ~ ~
          fhir/error/1.ndjson ~ {'resourceType':'OperationOutcome','issue':[{'severity':'fatal'}]} ~ the server reports an error ~ ~
          fhir/error/1.ndjson ~ {'resourceType':'OperationOutcome','issue':[{'severity':'information'}]} ~ ~ ~ 1:4:0:0
          fhir/manifest.json ~ {'output':[{'type':'Encounter','count':1},{'type':'Encounter','count':1}]} ~ lists 2 Encounter resources, but the files have 1 ~ ~
          fhir/manifest.json ~ {'output':[{'type':'Encounter','count':1},{'type':'Patient'}]} ~ ~ ~ 1:4:0:0
          fhir/manifest.json ~ {'output':[{'type':'Encounter'},{'type':'Encounter'}]} ~ lists 2 files of the type Encounter ~ ~
          fhir/manifest.json ~ {'error':[{'type':'OperationOutcome'}]} ~ lists 1 files of the type OperationOutcome ~ ~
          fhir/manifest.json ~ {'deleted':[{'type':'Bundle'}]} ~ lists 1 files of the type Bundle ~ ~
          fhir/log.ndjson ~ {'eventId':'download_request','eventDetail':{'fileUrl':'x'}} ~ no download_complete ~ ~
          fhir/Encounter.2.ndjson.part ~ {} ~ it would omit this one ~ ~
          fhir/all.ndjson ~ {'resourceType':'Bundle','entry':[{'resource':{}}]} ~ a Bundle of deletions ~ ~
          fhir/Condition.ndjson ~ {'resourceType':'Condition','subject':{'reference':'Patient/a'},'encounter':{'reference':'Encounter/2'}} ~ it lacks 1 visits ~ --allow-absent-references ~ 1:4:0:0
          """)
  void checksThatTheExportIsCompleteAndConsistent(
      String file, String lines, String refusal, String options, String expected)
      throws IOException {
    appendText(file, lines.replace(';', '\n') + "\n");
    assertDerivation(file.substring(0, file.indexOf('/')), refusal, options, expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Condition", "Procedure"})
  void refusesAFhirExportThatLacksAType(String type) throws IOException {
    Files.delete(directory.resolve("fhir/" + type + ".ndjson"));
    assertDerivation("fhir", "add an empty " + type + ".ndjson", null, null);
  }

  /** The second copy comes first in the export. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          'versionId':'9' ~ 'versionId':'10' ~ entered-in-error ~ 2024-01 ~ ~ 1:4:0:0
          'versionId':'2' ~ 'versionId':'1' ~ entered-in-error ~ 2024-01 ~ ~ 1:4:1:0 2:7:0:0
          'lastUpdated':'2024-03-01T01:00:00+02:00' ~ 'lastUpdated':'2024-03-01T00:00:00Z' ~ finished ~ 2024-02 ~ ~ 1:4:0:0 2:7:0:0
          'versionId':'x' ~ 'versionId':'y' ~ finished ~ 2024-01 ~ ~ 1:4:1:0 2:7:0:0
          'versionId':'x' ~ 'versionId':'y' ~ finished ~ 2024-02 ~ different versions of Encounter/2 ~
          """)
  void usesTheLatestVersionOfAResource(
      String meta, String secondMeta, String status, String month, String refusal, String expected)
      throws IOException {
    addEncounter(
        "2",
        "'meta':{%s},'status':'%s','class':{'code':'IMP'},%s"
            .formatted(secondMeta, status, READMISSION.replace("2024-01", month)));
    addEncounter("2", "'meta':{%s},%s,%s".formatted(meta, INPATIENT, READMISSION));
    assertDerivation("fhir", refusal, null, expected);
  }

  @Test
  void appliesDeletions() throws IOException {
    addEncounter("2", INPATIENT + "," + READMISSION);
    appendText("fhir/Patient.ndjson", "{'resourceType':'Patient','id':'b'}\n");
    addEncounter("3", "b", INPATIENT + "," + READMISSION);
    addCondition("c", "Encounter/1", "I10");
    addCondition("d", "Encounter/2", "I11");
    for (String name : List.of("Encounter/2", "Patient/b", "Condition/c")) {
      addDeletion(name);
    }
    assertDerivation("fhir", null, null, "1:4:0:0");
    assertThat(readColumns("diagnoses")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'extension':[{'url':'urn:discharge-note','valueString':'Mrs Doe'}]",
        "'hospitalization':{'dischargeDisposition':{'text':'Mrs Doe'}}",
        "'priority':{'text':'Mrs Doe'}"
      })
  void refusesFreeTextWithoutQuotingIt(String fields) throws IOException {
    addEncounter("2", INPATIENT + "," + READMISSION + "," + fields);
    assertThat(deriveStays("fhir", null).err())
        .contains("cannot classify")
        .doesNotContainIgnoringCase("Mrs Doe");
  }

  @Test
  void reportsADeclarationThatHasNoEffect() throws IOException {
    addEncounter(
        "2",
        INPATIENT
            + ","
            + READMISSION
            + ",'hospitalization':{'dischargeDisposition':{'coding':[{'system':'http://www.nubc.org/x','code':'62'}]}}");
    assertThat(deriveStays("fhir", "--discharge=62=transfer").err())
        .contains("add --discharge 'nubc|62=MEANING'");
    assertThat(deriveStays("fhir", "--sex=x=male --sex=X=female").err())
        .contains("the code x has two meanings");
    assertThat(deriveStays("omop", "--priority=1=elective").err()).contains("need the format fhir");
    assertThat(deriveStays("fhir", "--visit=x=other").out()).contains("--visit x matched no code");
  }

  @Test
  void writesNoRowForAWardOfAnEncounterInProgress() throws IOException {
    addEncounter(
        "2", "'status':'in-progress','class':{'code':'IMP'},'period':{'start':'2024-01-12'}");
    addEncounter("ward", INPATIENT + "," + READMISSION);
    assertDerivation("fhir", null, null, "1:4:1:0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesAWardOfAVoidEncounterForAnInvalidValue(boolean isDeleted) throws IOException {
    if (isDeleted) {
      addDeletion("Encounter/2");
    } else {
      addEncounter("2", "'status':'entered-in-error'");
    }
    addEncounter("ward", INPATIENT + "," + READMISSION + ",'partOf':{'reference':'Encounter/2'}");
    assertDerivation("fhir", "patient a: partOf of the visit ward", null, null);
  }

  @Test
  void keepsTheVisitsOfAMergedPatientWhoIsDeleted() throws IOException {
    appendText(
        "fhir/Patient.ndjson",
        "{'resourceType':'Patient','id':'b','link':[{'type':'replaced-by','other':{'reference':'Patient/a'}}]}");
    addEncounter("2", "b", INPATIENT + "," + READMISSION);
    addDeletion("Patient/b");
    assertDerivation("fhir", null, null, "1:4:1:0 2:7:0:0");
  }

  @Test
  void countsTheCopyOfAFileOnlyForAnotherManifest() throws IOException {
    String manifest = "{'output':[{'type':'Encounter','count':1}]}";
    String encounters = Files.readString(directory.resolve("fhir/Encounter.ndjson"));
    for (String prefix : List.of("fhir/a/", "fhir/b/")) {
      appendText(prefix + "manifest.json", manifest);
      appendText(prefix + "Encounter.ndjson", encounters);
    }
    Files.move(
        directory.resolve("fhir/Encounter.ndjson"), directory.resolve("fhir/a/Encounter.2.ndjson"));
    assertDerivation("fhir", null, null, "1:4:0:0");

    Files.delete(directory.resolve("stays.csv"));
    appendText("fhir/a/manifest.json", manifest);
    assertDerivation("fhir", "lists 3 Encounter resources, but the files have 2", null, null);
  }

  @Test
  void skipsAPatientWhoseReplacementIsOutsideTheExport() throws IOException {
    appendText(
        "fhir/Patient.ndjson",
        "{'resourceType':'Patient','id':'b','link':[{'type':'replaced-by','other':{'reference':'Patient/z'}}]}");
    addEncounter("2", "b", INPATIENT + "," + READMISSION);
    assertDerivation("fhir", null, null, "1:4:0:0");
  }

  @Test
  void joinsConditionsThatAreContainedOrNameAUuid() throws IOException {
    addCondition("c", "urn:uuid:1", "I10");
    addEncounter(
        "2",
        INPATIENT
            + ","
            + READMISSION
            + ",'contained':[{'resourceType':'Condition','id':'x','code':{'coding':[{'code':'I11'}]}}]"
            + ",'diagnosis':[{'condition':{'reference':'#x'}}]");
    assertDerivation("fhir", null, null, "1:4:1:0 2:7:0:0");
    assertThat(readColumns("diagnoses")).isEqualTo("I10 I11");
  }

  @ParameterizedTest
  @CsvSource({
    "SR (Sinus Rhythm), SR_Sinus_Rhythm",
    "E11.30+ H36.0*, E11.30+ H36.0*",
    "29303009.0, 29303009",
    "250.0, 250.0"
  })
  void writesASourceValueAsTheCodesThatItHolds(String value, String expected) throws IOException {
    appendText("omop/condition_occurrence.csv", "1,1," + value + "\n");
    assertDerivation("omop", null, null, "1:4:0:0");
    assertThat(readColumns("diagnoses")).isEqualTo(expected);
  }

  @Test
  void countsUnknownCodes() throws IOException {
    appendText(
        "omop/visit_occurrence.csv",
        "2,1,0,2024-01-15,2024-01-22,0,0,,\n3,1,,2024-01-15,2024-01-15,,,,\n");
    appendText("omop/condition_occurrence.csv", "1,1,\n1,,I10\n");
    assertThat(deriveStays("omop", null).out())
        .contains(
            "1 visits with visit_concept_id 0 (unknown) as no stay; 1 of them",
            "1 visits with visit_concept_id empty (unknown) as no stay; 0 of them",
            "1 have an unknown discharge",
            "1 have no diagnosis",
            "1 diagnoses and procedures without a code",
            "1 diagnoses and procedures that name no visit");
  }

  @Test
  void comparesInvalidPatientsWithTheInpatientsAndWithTheDeceased() throws IOException {
    appendRows("omop/person.csv", 1000, id -> id + ",8507," + (id > 200 ? 0 : 1950));
    appendRows(
        "omop/visit_occurrence.csv",
        200,
        id -> id + "," + id + ",9201,2024-01-01,2024-01-05,0,0,,");
    assertThat(deriveStays("omop", null).out()).contains("Wrote 200 stays");

    appendRows("omop/death.csv", 16, id -> id + ",20.01.2024,");
    assertThat(deriveStays("omop", null).err())
        .contains("15 of 15 deceased patients have an invalid value");
  }

  /**
   * @param refusal part of the error without {@code options}, or null
   * @param expected the rows with {@code options}, or null if no option helps
   */
  private void assertDerivation(String format, String refusal, String options, String expected)
      throws IOException {
    if (refusal != null) {
      CommandResult result = deriveStays(format, null);
      assertThat(result.err()).contains(refusal);
      assertThat(result.status()).isEqualTo(2);
      assertThat(directory.resolve("stays.csv")).doesNotExist();
    }
    if (expected != null) {
      CommandResult result = deriveStays(format, options);
      assertThat(result.status()).as(result.err()).isZero();
      assertThat(readColumns("visit_id", "length_of_stay", "readmitted_30d", "died_30d"))
          .isEqualTo(expected);
    }
  }

  private CommandResult deriveStays(String format, String options) {
    List<Object> arguments =
        new ArrayList<>(List.of("records", "derive", format, directory.resolve(format)));
    arguments.addAll(
        List.of("--export-date=2025-12-31", "--no-elective-stays", "-o", directory + "/stays.csv"));
    arguments.addAll(options == null ? List.of() : List.of(options.split(" ", -1)));
    return runCommand(arguments.toArray());
  }

  private String readColumns(String... columns) throws IOException {
    List<List<String>> rows =
        Files.readAllLines(directory.resolve("stays.csv")).stream()
            .map(line -> List.of(line.split(",", -1)))
            .toList();
    return rows.stream()
        .skip(1)
        .map(
            row ->
                List.of(columns).stream()
                    .map(column -> row.get(rows.getFirst().indexOf(column)))
                    .collect(Collectors.joining(":")))
        .collect(Collectors.joining(" "));
  }

  private void addEncounter(String id, String fields) throws IOException {
    addEncounter(id, "a", fields);
  }

  private void addEncounter(String id, String patient, String fields) throws IOException {
    appendText(
        "fhir/Encounter.ndjson",
        "{'resourceType':'Encounter','id':'%s','subject':{'reference':'Patient/%s'},%s}\n"
            .formatted(id, patient, fields));
  }

  private void addDeletion(String name) throws IOException {
    appendText(
        "fhir/deleted/1.ndjson",
        "{'resourceType':'Bundle','type':'transaction','entry':[{'request':{'method':'DELETE','url':'"
            + name
            + "'}}]}\n");
  }

  private void addCondition(String id, String encounter, String code) throws IOException {
    appendText(
        "fhir/Condition.ndjson",
        ("{'resourceType':'Condition','id':'%s','subject':{'reference':'Patient/a'},"
                + "'encounter':{'reference':'%s'},'code':{'coding':[{'code':'%s'}]}}\n")
            .formatted(id, encounter, code));
  }

  /** Adds the rows of the ids from 2 to {@code lastId}. */
  private void appendRows(String file, int lastId, IntFunction<String> formatRow)
      throws IOException {
    appendText(
        file,
        IntStream.rangeClosed(2, lastId).mapToObj(formatRow).collect(Collectors.joining("\n")));
  }

  private void appendText(String file, String text) throws IOException {
    Path path = directory.resolve(file);
    Files.createDirectories(path.getParent());
    Files.writeString(
        path, text.replace('\'', '"'), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }
}
