package org.nareva.records.recipes;

import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An unlinked SQLite file, with batched inserts. Not thread-safe. */
final class ScratchDatabase implements Closeable {
  interface RowsReader<T> {
    T readRows(ResultSet rows) throws SQLException, IOException;
  }

  /** One statement for many rows is faster than a JDBC batch, which runs one for each. */
  private static final int BATCH_SIZE = 256;

  private record Batch(
      int columnCount, PreparedStatement fullInsert, List<@Nullable Object> values) {}

  private final Connection connection;
  private final Map<String, Batch> batchesByTable = new HashMap<>();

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
      Batch batch = batchesByTable.get(table);
      if (batch == null) {
        batch =
            new Batch(
                values.length, prepareInsert(table, values.length, BATCH_SIZE), new ArrayList<>());
        batchesByTable.put(table, batch);
      }
      batch.values().addAll(Arrays.asList(values));
      if (batch.values().size() == BATCH_SIZE * batch.columnCount()) {
        executeInsert(batch.fullInsert(), batch.values());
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
    for (Map.Entry<String, Batch> entry : batchesByTable.entrySet()) {
      Batch batch = entry.getValue();
      int rowCount = batch.values().size() / batch.columnCount();
      if (rowCount > 0) {
        try (PreparedStatement insert =
            prepareInsert(entry.getKey(), batch.columnCount(), rowCount)) {
          executeInsert(insert, batch.values());
        }
      }
    }
  }

  private PreparedStatement prepareInsert(String table, int columnCount, int rowCount)
      throws SQLException {
    String row = "(?" + ", ?".repeat(columnCount - 1) + ")";
    return prepareStatement(
        "INSERT INTO "
            + table
            + " VALUES "
            + String.join(", ", Collections.nCopies(rowCount, row)));
  }

  /** Clears {@code values}. */
  private static void executeInsert(PreparedStatement insert, List<@Nullable Object> values)
      throws SQLException {
    for (int index = 0; index < values.size(); index++) {
      insert.setObject(index + 1, values.get(index));
    }
    // Unlike executeUpdate, executeBatch does not query the generated keys.
    insert.addBatch();
    insert.executeBatch();
    values.clear();
  }

  private static IOException createError(SQLException cause) {
    return new IOException("the temporary database in TMPDIR failed: " + cause.getMessage(), cause);
  }
}
