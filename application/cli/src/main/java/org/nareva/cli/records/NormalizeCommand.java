package org.nareva.cli.records;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.nareva.cli.common.Output;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.records.Declaration;
import org.nareva.records.ReadMode;
import org.nareva.records.RecordSchema;
import org.nareva.records.RecordsInput;
import org.nareva.records.Snapshot;
import org.nareva.records.TableImport;
import org.nareva.storage.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "normalize",
    description =
        "Write an export's rows as the site's own trainer would read them, to score them. The site's snapshot is unchanged.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class NormalizeCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "CONFIG",
      description = "The site's directory or node.toml.")
  Path configPath;

  @Parameters(index = "1", paramLabel = "FILE", description = "A CSV, gzipped CSV or Parquet file.")
  Path file;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "DIRECTORY",
      required = true,
      description = "A new directory, for records.csv and its manifest.")
  Path output;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = NodeConfig.load(configPath);
    Declaration declaration = Declaration.readBeside(config.getFile());
    Optional<RecordSchema> schema = Optional.ofNullable(config.getRoster().getSettings().records());
    String patientId =
        Optional.ofNullable(declaration.patientId())
            .or(() -> schema.map(RecordSchema::patientId))
            .orElseThrow(
                () -> new ConfigException("set patient_id in the site's " + Declaration.FILE_NAME));
    var target =
        new TableImport.Target.OwnTrainer(
            patientId, schema.map(RecordSchema::numeric).orElse(List.of()), /* evaluation= */ null);
    if (Files.exists(output)) {
      throw new IllegalArgumentException("--output " + output + " exists; name a new directory");
    }
    Files.createDirectory(
        output, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Snapshot snapshot;
    try {
      snapshot =
          TableImport.importTable(
                  new RecordsInput.File(file),
                  declaration,
                  target,
                  ReadMode.ATTENDED,
                  output,
                  _ -> {})
              .snapshot();
    } catch (IOException | RuntimeException e) {
      DurableFiles.deleteRecursively(output);
      throw e;
    }
    for (String warning : snapshot.manifest().warnings()) {
      spec.commandLine().getErr().println(Output.toSingleLine(file + ": " + warning));
    }
    spec.commandLine()
        .getOut()
        .printf(
            "Wrote %d records to %s, and skipped %d rows.%n",
            snapshot.manifest().recordCount(),
            snapshot.getRecordsPath(),
            snapshot.manifest().skippedRowCount());
    return ExitCode.OK;
  }
}
