package org.nareva.records;

import java.io.IOException;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** The rows of a query, streamed in one read-only transaction. */
final class JdbcSource implements RowSource {
  private static final int FETCH_SIZE = 4096;
  private static final String SQLITE_OPEN_READONLY = "1";

  private final RecordsInput.Query query;
  private final List<String> names = new ArrayList<>();
  private final List<FieldType> types = new ArrayList<>();

  /** Of a type of the database's own, whose Java class may not print its value. */
  private final BitSet printedFields = new BitSet();

  /** Of instants, which the driver would print in this machine's time zone, without the offset. */
  private final BitSet zonedFields = new BitSet();

  private final Connection connection;
  private final boolean ownsConnection;
  private final ResultSet rows;
  private long rowNumber;

  JdbcSource(RecordsInput.Query query) throws IOException {
    this(query, openConnection(query), /* ownsConnection= */ true);
  }

  /** Reads in the current transaction of {@code connection}. */
  JdbcSource(RecordsInput.Query query, Connection connection, boolean ownsConnection)
      throws IOException {
    this.query = query;
    this.connection = connection;
    this.ownsConnection = ownsConnection;
    try {
      if (connection.getAutoCommit()) {
        // PostgreSQL's driver holds the whole result in memory unless there is a transaction.
        connection.setAutoCommit(false);
        connection.setReadOnly(true);
      }
      Statement statement = connection.createStatement();
      statement.setFetchSize(FETCH_SIZE);
      rows = statement.executeQuery(query.sql());
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        names.add(rows.getMetaData().getColumnLabel(column));
        int sqlType = rows.getMetaData().getColumnType(column);
        String typeName = rows.getMetaData().getColumnTypeName(column);
        types.add(classifyType(sqlType, typeName));
        zonedFields.set(
            column - 1,
            sqlType == Types.TIMESTAMP_WITH_TIMEZONE
                || (sqlType == Types.TIMESTAMP && typeName.equals("timestamptz")));
        printedFields.set(
            column - 1, sqlType == Types.OTHER || sqlType == Types.CLOB || sqlType == Types.NCLOB);
      }
    } catch (SQLException e) {
      close();
      throw createError(query, e);
    }
  }

  static Connection openConnection(RecordsInput.Query query) throws IOException {
    var properties = new Properties();
    if (query.user() != null) {
      properties.setProperty("user", query.user());
    }
    if (query.password() != null) {
      properties.setProperty("password", query.password());
    }
    if (query.url().startsWith("jdbc:sqlite:")) {
      // This driver is read-only from the start or never, and would create a missing database.
      properties.setProperty("open_mode", SQLITE_OPEN_READONLY);
    }
    try {
      return DriverManager.getConnection(query.url(), properties);
    } catch (SQLException e) {
      throw createError(query, e);
    }
  }

  @Override
  public List<String> getNames() {
    return names;
  }

  @Override
  public FieldType getFieldType(int fieldIndex) {
    return types.get(fieldIndex);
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
        fields.add(TypedValues.formatValue(readValue(column)));
      }
      return new Row(++rowNumber, fields);
    } catch (SQLException e) {
      throw createError(query, e);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      if (ownsConnection) {
        connection.close();
      }
    } catch (SQLException e) {
      throw createError(query, e);
    }
  }

  private @Nullable Object readValue(int column) throws SQLException {
    if (!types.get(column - 1).isReadable()) {
      return null;
    }
    if (zonedFields.get(column - 1)) {
      return rows.getObject(column, OffsetDateTime.class);
    }
    Object value = printedFields.get(column - 1) ? rows.getString(column) : rows.getObject(column);
    return value instanceof Array array ? array.getArray() : value;
  }

  /** PostgreSQL names an array's type by an underscore and its items' type. */
  private FieldType classifyType(int sqlType, String typeName) throws SQLException {
    return switch (typeName.toLowerCase(Locale.ROOT)) {
      case "interval" -> FieldType.DURATION;
      case "record", "hstore", "xml" -> FieldType.NESTED;
      // PostgreSQL prints it with the symbol and the separators of the server's locale.
      case "money" ->
          query.url().startsWith("jdbc:postgresql:") ? FieldType.EXTENSION : FieldType.VALUE;
      default ->
          switch (sqlType) {
            case Types.ARRAY ->
                classifyType(findItemType(typeName), typeName.replaceFirst("^_", "")).toList();
            case Types.STRUCT, Types.SQLXML, Types.REF, Types.JAVA_OBJECT -> FieldType.NESTED;
            case Types.CHAR,
                Types.VARCHAR,
                Types.LONGVARCHAR,
                Types.NCHAR,
                Types.NVARCHAR,
                Types.LONGNVARCHAR,
                Types.CLOB,
                Types.NCLOB,
                Types.OTHER ->
                FieldType.TEXT;
            default -> FieldType.VALUE;
          };
    };
  }

  /**
   * Returns {@link Types#STRUCT} for an array of a composite type, and otherwise {@link
   * Types#OTHER}.
   */
  private int findItemType(String arrayTypeName) throws SQLException {
    // The name has its schema and quotes unless that is on the search path.
    String itemName = arrayTypeName.replaceFirst("^(?:\".*\"\\.\")?_(.*?)\"?$", "$1");
    try (ResultSet composites =
        connection.getMetaData().getUDTs(null, null, itemName, new int[] {Types.STRUCT})) {
      return composites.next() ? Types.STRUCT : Types.OTHER;
    }
  }

  private static IOException createError(RecordsInput.Query query, SQLException cause) {
    return new IOException(query.getName() + ": " + cause.getMessage());
  }
}
