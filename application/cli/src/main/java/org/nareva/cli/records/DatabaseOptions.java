package org.nareva.cli.records;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nareva.records.RecordsInput;
import picocli.CommandLine.Option;

/** The credentials for a JDBC URL. */
final class DatabaseOptions {
  @Option(names = "--user", paramLabel = "NAME", description = "The database user.")
  @Nullable String user;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "A file whose first line is the database password.")
  @Nullable Path passwordFile;

  boolean isGiven() {
    return user != null || passwordFile != null;
  }

  RecordsInput.Query createQuery(String url, String sql) throws IOException {
    String password =
        passwordFile == null ? null : Files.readString(passwordFile).lines().findFirst().orElse("");
    return new RecordsInput.Query(url, sql, user, password);
  }
}
