package org.nareva.cli.records;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.CsvOutput;
import org.nareva.cli.common.Output;
import org.nareva.records.recipes.FhirRecipe;
import org.nareva.records.recipes.OmopRecipe;
import org.nareva.records.recipes.Recipe;
import org.nareva.records.recipes.RecipeOptions;
import org.nareva.records.recipes.RecipeOptions.CodedField;
import org.nareva.records.recipes.StayTable;
import org.nareva.storage.OutputFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "derive",
    description =
        "Derive hospital stays and their 30-day labels from OMOP tables or a FHIR bulk export, as a file to import.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class DeriveCommand implements Callable<Integer> {
  enum Format {
    OMOP,
    FHIR;

    /** picocli accepts this spelling. */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Spec CommandSpec spec;

  @Parameters(index = "0", paramLabel = "FORMAT", description = "omop or fhir.")
  Format format;

  @Parameters(
      index = "1",
      paramLabel = "SOURCE",
      description = "The export's directory, or for OMOP a JDBC URL.")
  String source;

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "FILE",
      description = "The CSV file to write. It is replaced only when complete.")
  Path outputPath;

  @Option(
      names = "--export-date",
      required = true,
      paramLabel = "YYYY-MM-DD",
      description = "The last day whose admissions and deaths are all in the export.")
  LocalDate exportDate;

  @Option(
      names = "--elective",
      paramLabel = "VALUE",
      description =
          "A further value that marks a planned visit: OMOP's visit_source_value, visit_source_concept_id or admitted_from_source_value, or a code of FHIR's Encounter.priority or type.")
  List<String> electiveValues = new ArrayList<>();

  @Option(names = "--no-elective-stays", description = "The hospital has no planned stays.")
  boolean hasNoElectiveStays;

  @Option(
      names = "--visit",
      paramLabel = "CODE=MEANING",
      description =
          "What a visit concept or an encounter class means: inpatient, emergency or other.")
  List<String> visitCodes = new ArrayList<>();

  @Option(
      names = "--discharge",
      paramLabel = "CODE=MEANING",
      description =
          "What a discharge code means: died, against-advice, transfer, not-ended, other or unstated.")
  List<String> dischargeCodes = new ArrayList<>();

  @Option(
      names = "--sex",
      paramLabel = "CODE=MEANING",
      description = "What a gender code means: male, female or unknown.")
  List<String> sexCodes = new ArrayList<>();

  @Option(
      names = "--status",
      paramLabel = "CODE=MEANING",
      description = "What a FHIR status means: valid, open or void.")
  List<String> statusCodes = new ArrayList<>();

  @Option(
      names = "--priority",
      paramLabel = "CODE=MEANING",
      description = "What a code of FHIR's Encounter.priority means: elective or other.")
  List<String> priorityCodes = new ArrayList<>();

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The hospital's time zone, such as Europe/Berlin, for times with an offset.")
  @Nullable ZoneId timeZone;

  @Option(
      names = "--allow-absent-references",
      description =
          "The export omits rows on purpose that others refer to, but has every inpatient and emergency visit of its period.")
  boolean allowsAbsentReferences;

  @Mixin DatabaseOptions database;

  @Override
  public Integer call() throws IOException {
    if (exportDate.isAfter(LocalDate.now(ZoneOffset.MAX))) {
      throw new IllegalArgumentException("--export-date " + exportDate + " is in the future");
    }
    Recipe recipe = createRecipe();
    PrintWriter err = spec.commandLine().getErr();
    var table =
        new StayTable(
            exportDate,
            hasNoElectiveStays,
            message -> {
              err.println(Output.toSingleLine(message));
              err.flush();
            });
    OutputFiles.write(
        outputPath,
        output -> {
          var csv =
              new CsvOutput(
                  new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8)));
          table.writeRows(recipe, csv::writeRow);
          csv.flush();
        });
    table.describeCounts().forEach(spec.commandLine().getOut()::println);
    return ExitCode.OK;
  }

  private Recipe createRecipe() {
    if (format == Format.OMOP && !(statusCodes.isEmpty() && priorityCodes.isEmpty())) {
      throw new IllegalArgumentException("--status and --priority need the format fhir");
    }
    var options =
        new RecipeOptions(
            electiveValues,
            Map.of(
                CodedField.VISIT, visitCodes,
                CodedField.DISCHARGE, dischargeCodes,
                CodedField.SEX, sexCodes,
                CodedField.STATUS, statusCodes,
                CodedField.PRIORITY, priorityCodes),
            timeZone,
            allowsAbsentReferences);
    boolean isDatabase = source.startsWith("jdbc:");
    if (isDatabase && format == Format.OMOP) {
      return new OmopRecipe(
          source, table -> database.createQuery(source, "SELECT * FROM " + table), options);
    }
    if (isDatabase || database.isGiven()) {
      throw new IllegalArgumentException(
          "a JDBC URL needs the format omop, and --user and --password-file need both");
    }
    return format == Format.OMOP
        ? OmopRecipe.createForDirectory(Path.of(source), options)
        : new FhirRecipe(Path.of(source), options);
  }
}
