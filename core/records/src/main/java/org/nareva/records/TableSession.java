package org.nareva.records;

import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Opens several tables of one export. Its queries, which must name one database, share a
 * transaction, so that a reload between them cannot mix two states. Not thread-safe.
 */
public final class TableSession implements Closeable {
  private @Nullable Connection connection;

  /** The table must have all {@code columns}. Messages call it {@code name}. */
  public TextTable openTable(String name, RecordsInput input, List<String> columns)
      throws IOException {
    if (!(input instanceof RecordsInput.Query query)) {
      return new TextTable(name, input, columns);
    }
    if (connection == null) {
      connection = JdbcSource.openConnection(query);
      try {
        int isolation = Connection.TRANSACTION_REPEATABLE_READ;
        if (connection.getMetaData().supportsTransactionIsolationLevel(isolation)) {
          connection.setTransactionIsolation(isolation);
        }
      } catch (SQLException e) {
        throw new IOException(query.getName() + ": " + e.getMessage());
      }
    }
    return new TextTable(
        name, new JdbcSource(query, connection, /* ownsConnection= */ false), columns);
  }

  @Override
  public void close() throws IOException {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException e) {
      throw new IOException("the database connection failed: " + e.getMessage());
    }
  }
}
