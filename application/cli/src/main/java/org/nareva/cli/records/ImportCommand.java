package org.nareva.cli.records;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.Output;
import org.nareva.config.NodeConfig;
import org.nareva.records.ColumnProfile;
import org.nareva.records.RecordsInput;
import org.nareva.records.Snapshot;
import org.nareva.records.TableImport;
import org.nareva.site.records.RecordsImport;
import org.nareva.site.records.SnapshotStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "import",
    description =
        "Check an export, and make it the records of all the site's tasks. A running site switches to it. A failed import changes nothing.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ImportCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "CONFIG",
      description = "The site's directory or node.toml.")
  Path configPath;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "SOURCE",
      description = "A CSV, gzipped CSV or Parquet file, or a JDBC URL. Default: records.csv.")
  @Nullable String source;

  @Option(names = "--query", paramLabel = "SQL", description = "The query for a JDBC URL.")
  @Nullable String query;

  @Mixin DatabaseOptions database;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = NodeConfig.load(configPath);
    Optional<RecordsInput> input = createInput();
    requireOwnDirectory(config.getDataDirectory());
    PrintWriter err = spec.commandLine().getErr();
    RecordsImport.Result result =
        RecordsImport.importRecords(
            config,
            input,
            rowCount -> {
              err.println(rowCount + " rows read");
              err.flush();
            });
    result.warnings().forEach(warning -> err.println(Output.toSingleLine(warning)));
    result.first().ifPresent(first -> printResult(first, new SnapshotStore(config).getLink()));
    return ExitCode.OK;
  }

  private void printResult(TableImport.Result result, Path link) {
    PrintWriter err = spec.commandLine().getErr();
    Snapshot.Manifest manifest = result.snapshot().manifest();
    for (String warning : manifest.warnings()) {
      err.println(Output.toSingleLine(manifest.source() + ": " + warning));
    }
    PrintWriter out = spec.commandLine().getOut();
    out.println("Format: " + manifest.dialect());
    if (!result.profiles().isEmpty()) {
      printProfiles(out, result.profiles());
      out.printf(
          "Imported %d records, and skipped %d rows%s.%n",
          manifest.recordCount(),
          manifest.skippedRowCount(),
          manifest.skippedRowCount() == 0
              ? ""
              : ", which " + Snapshot.SKIPPED_ROWS_NAME + " lists");
    }
    out.println("Snapshot: " + link);
  }

  private Optional<RecordsInput> createInput() throws IOException {
    if (source == null || !source.startsWith("jdbc:")) {
      if (query != null || database.isGiven()) {
        throw new IllegalArgumentException(
            "--query, --user and --password-file need a JDBC URL as SOURCE");
      }
      return Optional.ofNullable(source).map(path -> new RecordsInput.File(Path.of(path)));
    }
    if (query == null) {
      throw new IllegalArgumentException("a JDBC URL needs --query");
    }
    return Optional.of(database.createQuery(source, query));
  }

  /** Only its owner can read a snapshot. */
  private static void requireOwnDirectory(Path dataDirectory) throws IOException {
    if (Files.exists(dataDirectory)
        && !Files.getAttribute(dataDirectory, "unix:uid").equals((int) new UnixSystem().getUid())) {
      throw new IllegalArgumentException(
          "%s belongs to %s; run the import as that user"
              .formatted(dataDirectory, Files.getOwner(dataDirectory).getName()));
    }
  }

  private static void printProfiles(PrintWriter out, List<ColumnProfile> profiles) {
    int nameWidth = profiles.stream().mapToInt(each -> each.getName().length()).max().orElse(0);
    String format = "%-" + Math.max(6, nameWidth) + "s  %-10s  %9s  %s%n";
    out.printf(format, "COLUMN", "TYPE", "MISSING", "VALUES");
    for (ColumnProfile profile : profiles) {
      out.printf(
          format,
          Output.toSingleLine(profile.getName()),
          profile.getType(),
          profile.getMissingCount(),
          profile.describeValues());
    }
  }
}
