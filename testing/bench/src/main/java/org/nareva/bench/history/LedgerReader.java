package org.nareva.bench.history;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Optional;
import org.nareva.protocol.v1.Signed;
import org.sqlite.SQLiteConfig;

/**
 * Reads a site's ledger, as described in {@code docs/reference/ledger.md}. Each read opens a
 * read-only connection, so it sees committed transactions only and keeps no file descriptor.
 */
record LedgerReader(Path dataDirectory) {
  private static final int BUSY_TIMEOUT_MILLIS = 10_000;

  /** Returns the {@code recorded_at} of the row with {@code header}, if there is one. */
  Optional<Instant> findRecordingTime(Signed header) throws SQLException {
    Path file = dataDirectory.resolve("ledger.db");
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    var config = new SQLiteConfig();
    config.setReadOnly(true);
    config.setBusyTimeout(BUSY_TIMEOUT_MILLIS);
    try (Connection connection = config.createConnection("jdbc:sqlite:" + file.toUri());
        PreparedStatement query =
            connection.prepareStatement(
                "SELECT recorded_at FROM releases WHERE header = ? ORDER BY rowid DESC LIMIT 1")) {
      query.setBytes(1, header.toByteArray());
      try (ResultSet rows = query.executeQuery()) {
        return rows.next() ? Optional.of(Instant.parse(rows.getString(1))) : Optional.empty();
      }
    }
  }
}
