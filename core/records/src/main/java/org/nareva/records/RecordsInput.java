package org.nareva.records;

import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where records are read from. */
public sealed interface RecordsInput permits RecordsInput.File, RecordsInput.Query, StoredExport {
  /** Returns the name for messages, which holds no secret. */
  String getName();

  /** A CSV file, possibly gzipped, a Parquet file, or the directory of a {@link Snapshot}. */
  record File(Path path) implements RecordsInput {
    @Override
    public String getName() {
      return path.toString();
    }
  }

  /** A JDBC query. Its {@code url} appears in messages, so it must not hold a password. */
  record Query(String url, String sql, @Nullable String user, @Nullable String password)
      implements RecordsInput {
    private static final Pattern SECRET =
        Pattern.compile(
            "(?i)(?:password|pwd)\\s*=|^(?!jdbc:sqlite:).*[^:/?&]@[^&]*/|^jdbc:oracle:\\w+:[^@]*/[^@]+@|://[^/@?;]*:[^/@?;]*@");

    public Query {
      if (SECRET.matcher(url).find()) {
        throw new IllegalArgumentException(
            "the JDBC URL must not hold credentials; use --user and --password-file");
      }
    }

    @Override
    public String getName() {
      return url;
    }

    @Override
    public String toString() {
      return url;
    }
  }
}
