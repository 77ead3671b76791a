package org.nareva.cli.records;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.nareva.cli.common.CsvOutput;
import org.nareva.cli.common.Output;
import org.nareva.records.recipes.FhirRecipe;
import org.nareva.records.recipes.OmopRecipe;
import org.nareva.records.recipes.Recipe;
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
          "A further value that marks a planned visit: OMOP's visit_source_value or admitted_from_source_value, or a code of FHIR's Encounter.priority or type.")
  List<String> electiveValues = new ArrayList<>();

  @Option(names = "--no-elective-stays", description = "The hospital has no planned stays.")
  boolean hasNoElectiveStays;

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
    boolean isDatabase = source.startsWith("jdbc:");
    if (isDatabase && format == Format.OMOP) {
      return new OmopRecipe(
          source, table -> database.createQuery(source, "SELECT * FROM " + table), electiveValues);
    }
    if (isDatabase || database.isGiven()) {
      throw new IllegalArgumentException(
          "a JDBC URL needs the format omop, and --user and --password-file need both");
    }
    return format == Format.OMOP
        ? OmopRecipe.createForDirectory(Path.of(source), electiveValues)
        : new FhirRecipe(Path.of(source), electiveValues);
  }
}
