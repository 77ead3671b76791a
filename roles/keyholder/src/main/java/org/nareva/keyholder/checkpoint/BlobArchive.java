package org.nareva.keyholder.checkpoint;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.Hashes;
import org.nareva.storage.DurableFiles;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteOpenMode;

/** A key holder's older records and roster files, in a SQLite database. Thread-safe. */
final class BlobArchive implements AutoCloseable {
  static final String FILE_NAME = "records.db";

  final Path file;

  /** Null before the first call, and after a failure. */
  private @Nullable Connection connection;

  BlobArchive(Path dataDirectory) {
    file = dataDirectory.resolve(FILE_NAME);
  }

  /** Returns no bytes for an absent blob, or a damaged one, which a later write replaces. */
  synchronized ByteString readBlob(String key) throws IOException {
    try (PreparedStatement query =
        getConnection(/* mayCreate= */ false)
            .prepareStatement("SELECT content FROM blobs WHERE key = ?")) {
      query.setString(1, key);
      try (ResultSet row = query.executeQuery()) {
        ByteString blob = row.next() ? ByteString.copyFrom(row.getBytes(1)) : ByteString.EMPTY;
        return BlobTransaction.getKey(Hashes.compute(blob)).equals(key) ? blob : ByteString.EMPTY;
      }
    } catch (SQLException e) {
      throw handleFailure(e);
    }
  }

  /** Returns once all of {@code blobs} are durable. */
  synchronized void writeBlobs(Map<String, ByteString> blobs, boolean mayCreate)
      throws IOException {
    close(); // An open connection would write to a deleted file.
    try (Statement statement = getConnection(mayCreate).createStatement()) {
      statement.executeUpdate("BEGIN");
      statement.executeUpdate(
          "CREATE TABLE IF NOT EXISTS blobs (key TEXT PRIMARY KEY, content BLOB NOT NULL)");
      try (PreparedStatement insert =
          statement.getConnection().prepareStatement("REPLACE INTO blobs VALUES (?, ?)")) {
        for (Map.Entry<String, ByteString> blob : blobs.entrySet()) {
          insert.setString(1, blob.getKey());
          insert.setBytes(2, blob.getValue().toByteArray());
          insert.executeUpdate();
        }
      }
      statement.executeUpdate("COMMIT");
    } catch (SQLException e) {
      throw handleFailure(e);
    }
    // The commit is the deletion of SQLite's journal.
    DurableFiles.syncDirectory(file.toAbsolutePath().resolveSibling(""));
  }

  private Connection getConnection(boolean mayCreate) throws SQLException {
    if (connection == null) {
      var config = new SQLiteConfig();
      config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
      if (!mayCreate) {
        config.resetOpenMode(SQLiteOpenMode.CREATE);
      }
      connection = config.createConnection("jdbc:sqlite:" + file.toUri());
    }
    return connection;
  }

  private IOException handleFailure(SQLException failure) throws IOException {
    close(); // Rolls the transaction back.
    return new IOException(file + ": " + failure.getMessage(), failure);
  }

  @Override
  public synchronized void close() throws IOException {
    Connection open = connection;
    connection = null;
    try {
      if (open != null) {
        open.close();
      }
    } catch (SQLException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }
}
