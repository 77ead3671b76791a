package org.nareva.records.recipes;

import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An unlinked SQLite file, with batched inserts. Not thread-safe. */
final class ScratchDatabase implements Closeable {
  interface RowsReader<T> {
    T readRows(ResultSet rows) throws SQLException, IOException;
  }

  private static final int BATCH_SIZE = 4096;

  private final Connection connection;
  private final Map<String, PreparedStatement> insertsByTable = new HashMap<>();
  private long insertCount;

  ScratchDatabase(String schema) throws IOException {
    try {
      connection = DriverManager.getConnection("jdbc:sqlite:");
      executeScript(
          "PRAGMA journal_mode = OFF; PRAGMA cache_size = -65536; PRAGMA threads = 4;" + schema);
      connection.setAutoCommit(false);
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  void insertRow(String table, @Nullable Object... values) throws IOException {
    try {
      PreparedStatement insert = insertsByTable.get(table);
      if (insert == null) {
        insert =
            prepareStatement(
                "INSERT INTO %s VALUES (?%s)".formatted(table, ", ?".repeat(values.length - 1)));
        insertsByTable.put(table, insert);
      }
      for (int index = 0; index < values.length; index++) {
        insert.setObject(index + 1, values[index]);
      }
      insert.addBatch();
      if (++insertCount % BATCH_SIZE == 0) {
        executeBatches();
      }
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  void executeScript(String script) throws IOException {
    try (Statement statement = connection.createStatement()) {
      executeBatches();
      statement.executeUpdate(script);
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  <T> T executeQuery(String query, RowsReader<T> reader) throws IOException {
    try (Statement statement = connection.createStatement()) {
      executeBatches();
      try (ResultSet rows = statement.executeQuery(query)) {
        return reader.readRows(rows);
      }
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  /** {@code query} has one row of one number. */
  long queryNumber(String query) throws IOException {
    return executeQuery(query, rows -> rows.next() ? rows.getLong(1) : 0);
  }

  PreparedStatement prepareStatement(String sql) throws SQLException {
    return connection.prepareStatement(sql);
  }

  @Override
  public void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  private void executeBatches() throws SQLException {
    for (PreparedStatement insert : insertsByTable.values()) {
      insert.executeBatch();
    }
  }

  private static IOException createError(SQLException cause) {
    return new IOException("the temporary database in TMPDIR failed: " + cause.getMessage(), cause);
  }
}
