package org.nareva.site.ledger;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;

/** A connection to a ledger's SQLite database, which reports failures as {@link IOException}. */
public final class SqlConnection implements AutoCloseable {
  private static final int BUSY_TIMEOUT_MILLIS = 10_000;
  private static final int CACHE_PAGE_COUNT = 16;

  public enum Mode {
    READ_WRITE,
    READ_ONLY,
    /** Reads the database file alone, without its write-ahead log or any lock. */
    IMMUTABLE
  }

  @FunctionalInterface
  interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException, IOException;
  }

  @FunctionalInterface
  interface RowVisitor {
    void visitRow(ResultSet row) throws SQLException, IOException;
  }

  @FunctionalInterface
  interface Transaction {
    void run() throws IOException;
  }

  private final Path file;
  private final Connection connection;

  public SqlConnection(Path file, Mode mode) throws IOException {
    this.file = file;
    var config = new SQLiteConfig();
    config.setBusyTimeout(BUSY_TIMEOUT_MILLIS);
    config.setCacheSize(CACHE_PAGE_COUNT);
    if (mode == Mode.READ_WRITE) {
      config.setJournalMode(SQLiteConfig.JournalMode.WAL);
      config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
    } else {
      config.setReadOnly(true);
    }
    try {
      connection =
          config.createConnection(
              "jdbc:sqlite:" + file.toUri() + (mode == Mode.IMMUTABLE ? "?immutable=1" : ""));
    } catch (SQLException failure) {
      throw wrapFailure(failure);
    }
  }

  /** Commits all statements of {@code transaction}, or none. Its reads see one snapshot. */
  void runTransaction(Transaction transaction) throws IOException {
    executeUpdate("BEGIN");
    try {
      transaction.run();
      executeUpdate("COMMIT");
    } catch (IOException | RuntimeException failure) {
      try {
        executeUpdate("ROLLBACK");
      } catch (IOException rollbackFailure) {
        failure.addSuppressed(rollbackFailure); // SQLite may have rolled back by itself.
      }
      throw failure;
    }
  }

  /**
   * Copies the write-ahead log into the database file, fsyncs that and truncates the log.
   *
   * @return false if a reader's transaction prevented it
   */
  boolean checkpointLog(boolean waitForReaders) throws IOException {
    selectValue("PRAGMA busy_timeout = " + (waitForReaders ? BUSY_TIMEOUT_MILLIS : 0));
    try {
      return selectValue("PRAGMA wal_checkpoint(TRUNCATE)").equals("0");
    } finally {
      selectValue("PRAGMA busy_timeout = " + BUSY_TIMEOUT_MILLIS);
    }
  }

  <T> List<T> selectRows(String sql, RowMapper<T> mapper) throws IOException {
    List<T> results = new ArrayList<>();
    visitRows(sql, row -> results.add(mapper.mapRow(row)));
    return results;
  }

  void visitRows(String sql, RowVisitor visitor) throws IOException {
    try (PreparedStatement statement = connection.prepareStatement(sql);
        ResultSet rows = statement.executeQuery()) {
      while (rows.next()) {
        visitor.visitRow(rows);
      }
    } catch (SQLException failure) {
      throw wrapFailure(failure);
    }
  }

  /** Returns the first column of the first row, or an empty string without a row. */
  String selectValue(String sql) throws IOException {
    List<String> values = selectRows(sql, row -> String.valueOf(row.getString(1)));
    return values.isEmpty() ? "" : values.getFirst();
  }

  public void executeUpdate(String sql, Object... parameters) throws IOException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      statement.execute();
    } catch (SQLException failure) {
      throw wrapFailure(failure);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException failure) {
      throw wrapFailure(failure);
    }
  }

  private IOException wrapFailure(SQLException failure) {
    // The statements are fixed, so SQLITE_ERROR means that the stored schema is not the ledger's.
    return switch (SQLiteErrorCode.getErrorCode(failure.getErrorCode())) {
      case SQLITE_CORRUPT, SQLITE_NOTADB, SQLITE_ERROR ->
          new CorruptLedgerException(file, String.valueOf(failure.getMessage()));
      default ->
          new IOException("cannot use the ledger " + file + ": " + failure.getMessage(), failure);
    };
  }
}
