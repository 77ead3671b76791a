package org.nareva.records;

import java.io.IOException;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** The rows of a query, streamed in one read-only transaction. */
final class JdbcSource implements RowSource {
  private static final int FETCH_SIZE = 4096;

  private final RecordsInput.Query query;
  private final List<String> names = new ArrayList<>();
  private final BitSet listFields = new BitSet();
  private final Connection connection;
  private final ResultSet rows;
  private long rowNumber;

  JdbcSource(RecordsInput.Query query) throws IOException {
    this.query = query;
    var credentials = new Properties();
    if (query.user() != null) {
      credentials.setProperty("user", query.user());
    }
    if (query.password() != null) {
      credentials.setProperty("password", query.password());
    }
    try {
      connection = DriverManager.getConnection(query.url(), credentials);
    } catch (SQLException e) {
      throw createError(e);
    }
    try {
      // PostgreSQL's driver holds the whole result in memory unless there is a transaction.
      connection.setAutoCommit(false);
      connection.setReadOnly(true);
      Statement statement = connection.createStatement();
      statement.setFetchSize(FETCH_SIZE);
      rows = statement.executeQuery(query.sql());
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        names.add(rows.getMetaData().getColumnLabel(column));
        listFields.set(column - 1, rows.getMetaData().getColumnType(column) == Types.ARRAY);
      }
    } catch (SQLException e) {
      close();
      throw createError(e);
    }
  }

  @Override
  public List<String> getNames() {
    return names;
  }

  @Override
  public boolean isList(int fieldIndex) {
    return listFields.get(fieldIndex);
  }

  @Override
  public String describeDialect() {
    return "SQL query";
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    try {
      if (!rows.next()) {
        return null;
      }
      List<String> fields = new ArrayList<>(names.size());
      for (int column = 1; column <= names.size(); column++) {
        Object value = rows.getObject(column);
        fields.add(
            TypedValues.formatValue(
                value instanceof Array array ? Arrays.asList((Object[]) array.getArray()) : value));
      }
      return new Row(++rowNumber, fields);
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  private IOException createError(SQLException cause) {
    return new IOException(query.getName() + ": " + cause.getMessage());
  }
}
