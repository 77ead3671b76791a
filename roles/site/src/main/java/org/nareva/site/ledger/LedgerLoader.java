package org.nareva.site.ledger;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.nareva.config.FileStamp;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.ledger.LedgerEntry.Origin;
import org.nareva.site.ledger.SqlConnection.Mode;

/** Reads and verifies the ledger database {@code file}, of any format, without changing it. */
record LedgerLoader(Path file) {
  /** Without {@code keepsRows}, {@code contents} has no entries, terms or notes. */
  private record Result(LedgerContents contents, LedgerSummary summary) {}

  /**
   * Returns the committed contents. The site may be running.
   *
   * @throws NoSuchFileException if the file does not exist
   * @throws CorruptLedgerException if it fails verification
   */
  LedgerContents loadContents() throws IOException {
    return loadLedger(/* keepsRows= */ true).contents;
  }

  /** Verifies what {@link #loadContents} does, in constant memory. */
  LedgerSummary loadSummary() throws IOException {
    return loadLedger(/* keepsRows= */ false).summary;
  }

  private Result loadLedger(boolean keepsRows) throws IOException {
    // SQLite takes an empty file for a new database, and deletes its write-ahead log.
    require(Files.size(file) > 0, "it is empty");
    // A locking connection would create the log. A site that starts during this read writes to the
    // file only while its log exists, and changes the stamp.
    FileStamp stamp = FileStamp.read(file);
    if (isClosedAndUnchanged(stamp)) {
      try (var database = new SqlConnection(file, Mode.IMMUTABLE)) {
        Result result = selectLedger(database, keepsRows);
        if (isClosedAndUnchanged(stamp)) {
          return result;
        }
      } catch (IOException failure) {
        if (isClosedAndUnchanged(stamp)) {
          throw failure;
        }
      }
    }
    byte[] log = readLog();
    long checkpointedTotal = log.length == 0 ? 0 : readCheckpointedTotal();
    try (var database = new SqlConnection(file, Mode.READ_ONLY)) {
      Result result = selectLedger(database, keepsRows);
      require(
          selectFormatVersion(database) > 1 || !WalVerifier.isCorrupt(log),
          "its write-ahead log has an invalid frame before later transactions");
      require(
          result.summary.state().totalSpent() >= checkpointedTotal,
          "its write-ahead log belongs to an older copy");
      return result;
    }
  }

  int selectFormatVersion(SqlConnection database) throws IOException {
    int version = Integer.parseInt(database.selectValue("PRAGMA user_version"));
    require(version > 0, "it has no format version");
    if (version > LedgerSchema.FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d, expected at most %d"
              .formatted(file, version, LedgerSchema.FORMAT_VERSION));
    }
    return version;
  }

  private boolean isClosedAndUnchanged(FileStamp stamp) throws IOException {
    return Files.notExists(getLogFile()) && stamp.equals(FileStamp.read(file));
  }

  /** SQLite keeps the log beside the target of a symbolic link. */
  private Path getLogFile() throws IOException {
    return Path.of(file.toRealPath() + "-wal");
  }

  private byte[] readLog() throws IOException {
    try {
      return Files.readAllBytes(getLogFile());
    } catch (NoSuchFileException _) {
      return new byte[0];
    }
  }

  /** SQLite applies any log that is beside the file, even one that predates a restored backup. */
  private long readCheckpointedTotal() throws IOException {
    try (var database = new SqlConnection(file, Mode.IMMUTABLE)) {
      return selectLedger(database, /* keepsRows= */ false).summary.state().totalSpent();
    } catch (CorruptLedgerException _) {
      return 0; // The file alone is inconsistent until a checkpoint has finished.
    }
  }

  private Result selectLedger(SqlConnection database, boolean keepsRows) throws IOException {
    database.executeUpdate("BEGIN"); // One snapshot, until the connection closes.
    int formatVersion = selectFormatVersion(database);
    require(database.selectValue("PRAGMA integrity_check").equals("ok"), "integrity_check failed");
    String siteId = database.selectValue("SELECT site_id FROM site");
    try {
      long closedRound =
          formatVersion == 1
              ? 0
              : Long.parseLong(database.selectValue("SELECT closed_round FROM site"));
      boolean hasTerms =
          formatVersion >= 4 && !database.selectValue("SELECT round FROM terms LIMIT 1").isEmpty();
      var summary =
          new AtomicReference<>(
              new LedgerSummary(
                  siteId, LedgerState.EMPTY.withClosedRound(closedRound), 0, null, hasTerms));
      var digest = new AtomicReference<>("");
      List<LedgerEntry> entries =
          selectRows(
              database,
              keepsRows,
              "SELECT round, origin, cost, total_spent, header, recorded_at, receipt, %s AS training"
                      .formatted(formatVersion == 1 ? "'U'" : "training")
                  + " FROM releases ORDER BY id",
              row -> {
                LedgerEntry entry = parseEntry(row);
                summary.set(summary.get().withEntry(entry));
                digest.set(LedgerSchema.extendDigest(digest.get(), entry));
                return entry;
              });
      if (formatVersion == 1) {
        return new Result(
            new LedgerContents(siteId, entries, Map.of(), List.of(), List.of(), null, 0),
            summary.get());
      }
      require(
          digest.get().equals(database.selectValue("SELECT digest FROM site")),
          "its releases do not match their digest");
      String reconciledAt = database.selectValue("SELECT IFNULL(reconciled_at, '') FROM site");
      List<SpendDoubt> doubts =
          formatVersion == 2
              ? List.of()
              : database.selectRows("SELECT * FROM doubts ORDER BY id", LedgerLoader::parseDoubt);
      return new Result(
          new LedgerContents(
              siteId,
              entries,
              formatVersion < 4
                  ? Map.of()
                  : ImmutableMap.copyOf(
                      selectRows(database, keepsRows, "SELECT * FROM terms", this::parseTerms)),
              selectRows(
                  database,
                  keepsRows,
                  "SELECT round, kind, recorded_at FROM notes ORDER BY rowid",
                  LedgerLoader::parseNote),
              doubts,
              reconciledAt.isEmpty() ? null : reconciledAt,
              closedRound),
          doubts.isEmpty() ? summary.get() : summary.get().withDoubt(doubts.getLast()));
    } catch (InvalidProtocolBufferException | RefusedException | IllegalArgumentException e) {
      throw new CorruptLedgerException(file, "a row cannot be parsed: " + e.getMessage());
    }
  }

  /** Maps, and thereby verifies, every row, even if it returns none. */
  private static <T> List<T> selectRows(
      SqlConnection database, boolean keepsRows, String sql, SqlConnection.RowMapper<T> mapper)
      throws IOException {
    if (keepsRows) {
      return database.selectRows(sql, mapper);
    }
    database.visitRows(sql, mapper::mapRow);
    return List.of();
  }

  private LedgerEntry parseEntry(ResultSet row) throws SQLException, IOException {
    byte[] receipt = row.getBytes("receipt");
    var entry =
        new LedgerEntry(
            Origin.valueOf(row.getString("origin").toUpperCase(Locale.ROOT)),
            Signed.parseFrom(row.getBytes("header")),
            row.getString("recorded_at"),
            receipt == null ? null : Receipt.parseFrom(receipt),
            TrainingOutcome.parseCode(row.getString("training")));
    Header header = entry.getHeader();
    require(
        header.getRound() == row.getLong("round")
            && header.getCost() == row.getLong("cost")
            && header.getTotalSpent() == row.getLong("total_spent"),
        "a row differs from its header");
    return entry;
  }

  private Map.Entry<Long, ReleaseTerms> parseTerms(ResultSet row) throws SQLException, IOException {
    long round = row.getLong("round");
    var terms =
        new ReleaseTerms(
            row.getInt("floor"),
            row.getBoolean("has_own_trainer"),
            row.getBoolean("has_automatic_duration"));
    require(
        LedgerSchema.computeChecksum(round, terms).equals(row.getString("checksum")),
        "the terms of a release do not match their checksum");
    return Map.entry(round, terms);
  }

  private static LedgerNote parseNote(ResultSet row) throws SQLException {
    return new LedgerNote(
        row.getLong("round"),
        LedgerNote.Kind.valueOf(row.getString("kind")),
        row.getString("recorded_at"));
  }

  private static SpendDoubt parseDoubt(ResultSet row) throws SQLException {
    String resolution = row.getString("resolution");
    return new SpendDoubt(
        row.getLong("first_round"),
        row.getLong("last_round"),
        row.getLong("max_total"),
        row.getString("updated_at"),
        resolution == null ? null : SpendDoubt.Resolution.valueOf(resolution));
  }

  private void require(boolean condition, String problem) throws CorruptLedgerException {
    if (!condition) {
      throw new CorruptLedgerException(file, problem);
    }
  }
}
