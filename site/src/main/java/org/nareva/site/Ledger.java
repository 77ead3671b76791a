package org.nareva.site;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.LedgerEntry.Origin;
import org.sqlite.SQLiteConfig;

/**
 * A site's durable record of its privacy spend. The format is in {@code docs/site.md}.
 *
 * <p>Each write is one statement, hence one transaction, and is fsynced before it returns. The site
 * holds its data directory's lock, so it is the only writer and can keep the state in memory. After
 * a failed write, whose outcome is unknown, the state is read again from the database.
 */
public final class Ledger implements AutoCloseable {
  public static final String FILE_NAME = "ledger.db";
  public static final int FORMAT_VERSION = 1;

  private static final String CREATE_SITE = "CREATE TABLE site (site_id TEXT NOT NULL) STRICT";
  private static final String CREATE_RELEASES =
      """
      CREATE TABLE releases (
        id INTEGER PRIMARY KEY,
        round INTEGER NOT NULL,
        origin TEXT NOT NULL CHECK (origin IN ('drawn', 'adopted')),
        cost INTEGER NOT NULL,
        total_spent INTEGER NOT NULL,
        payload_sha256 TEXT NOT NULL,
        header BLOB NOT NULL,
        recorded_at TEXT NOT NULL,
        receipt BLOB
      ) STRICT""";
  private static final int BUSY_TIMEOUT_MILLIS = 10_000;
  private static final int CACHE_PAGE_COUNT = 16;

  private final Path file;
  private final Connection connection;
  private LedgerState state = LedgerState.EMPTY;
  private boolean stateLoaded;

  private Ledger(Path dataDirectory, SQLiteConfig config) throws IOException {
    file = dataDirectory.resolve(FILE_NAME);
    config.setBusyTimeout(BUSY_TIMEOUT_MILLIS);
    config.setCacheSize(CACHE_PAGE_COUNT);
    try {
      connection = config.createConnection("jdbc:sqlite:" + file.toUri());
    } catch (SQLException failure) {
      throw wrapFailure(failure);
    }
  }

  /** Opens the ledger of {@code siteId} for writing, and creates it if it does not exist. */
  static Ledger open(Path dataDirectory, String siteId) throws IOException {
    var config = new SQLiteConfig();
    config.setJournalMode(SQLiteConfig.JournalMode.WAL);
    config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
    var ledger = new Ledger(dataDirectory, config);
    try {
      ledger.initializeSchema(siteId);
      ledger.checkpointLog();
      ledger.getState();
      return ledger;
    } catch (IOException | RuntimeException failure) {
      ledger.close();
      throw failure;
    }
  }

  /**
   * Returns every entry in order of insertion, without writing. The site may be running.
   *
   * @throws NoSuchFileException if {@code dataDirectory} has no ledger
   */
  public static List<LedgerEntry> readEntries(Path dataDirectory) throws IOException {
    if (!Files.exists(dataDirectory.resolve(FILE_NAME))) {
      throw new NoSuchFileException(dataDirectory.resolve(FILE_NAME).toString());
    }
    var config = new SQLiteConfig();
    config.setReadOnly(true);
    try (var ledger = new Ledger(dataDirectory, config)) {
      return ledger.hasSchema() ? ledger.selectEntries() : List.of();
    }
  }

  /** Returns the spend and the last release, like {@link #readEntries} without writing. */
  public static LedgerState readState(Path dataDirectory) throws IOException {
    return foldEntries(readEntries(dataDirectory));
  }

  synchronized LedgerState getState() throws IOException {
    if (!stateLoaded) {
      state = foldEntries(selectEntries());
      stateLoaded = true;
    }
    return state;
  }

  /** Commits a new release and its spend. Refuses one that {@link LedgerState#canRecord} does. */
  synchronized void recordRelease(Signed signedHeader, long cap) throws IOException {
    Header header = SiteHeader.parse(signedHeader);
    if (!getState().canRecord(header, cap)) {
      throw new IllegalStateException(
          "round %d with total %d does not continue round %d with total %d within the cap %d"
              .formatted(
                  header.getRound(),
                  header.getTotalSpent(),
                  state.getLastRound(),
                  state.totalSpent(),
                  cap));
    }
    insertEntry(Origin.DRAWN, signedHeader);
  }

  /** Commits a header that this site signed earlier. The caller has verified the signature. */
  synchronized void adoptHeader(Signed signedHeader) throws IOException {
    insertEntry(Origin.ADOPTED, signedHeader);
  }

  synchronized void recordReceipt(LedgerEntry entry, Receipt receipt) throws IOException {
    commitEntry(
        new LedgerEntry(entry.origin(), entry.signedHeader(), entry.recordedAt(), receipt),
        "UPDATE releases SET receipt = ? WHERE header = ?",
        receipt.toByteArray(),
        entry.signedHeader().toByteArray());
  }

  @Override
  public synchronized void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException failure) {
      throw wrapFailure(failure);
    }
  }

  private void insertEntry(Origin origin, Signed signedHeader) throws IOException {
    var entry = new LedgerEntry(origin, signedHeader, Instant.now().toString(), null);
    Header header = entry.getHeader();
    commitEntry(
        entry,
        "INSERT INTO releases (round, origin, cost, total_spent, payload_sha256, header,"
            + " recorded_at) VALUES (?, ?, ?, ?, ?, ?, ?)",
        header.getRound(),
        origin.name().toLowerCase(Locale.ROOT),
        header.getCost(),
        header.getTotalSpent(),
        Hashes.toHex(header.getPayload().getHash()),
        signedHeader.toByteArray(),
        entry.recordedAt());
  }

  private void commitEntry(LedgerEntry entry, String sql, Object... parameters) throws IOException {
    LedgerState nextState = getState().withEntry(entry);
    stateLoaded = false;
    executeUpdate(sql, parameters);
    state = nextState;
    stateLoaded = true;
  }

  private void initializeSchema(String siteId) throws IOException {
    if (!hasSchema()) {
      executeUpdate("BEGIN IMMEDIATE");
      executeUpdate(CREATE_SITE);
      executeUpdate(CREATE_RELEASES);
      executeUpdate("INSERT INTO site VALUES (?)", siteId);
      executeUpdate("PRAGMA user_version = " + FORMAT_VERSION);
      executeUpdate("COMMIT");
    }
    String ownerId = selectValue("SELECT site_id FROM site");
    if (!ownerId.equals(siteId)) {
      throw new IOException("%s belongs to site %s, not to %s".formatted(file, ownerId, siteId));
    }
  }

  /**
   * SQLite recovers a commit that a killed process wrote but never fsynced, and does not fsync it.
   * The site would send that release. A checkpoint writes it again, and fsyncs it.
   */
  private void checkpointLog() throws IOException {
    if (!selectValue("PRAGMA wal_checkpoint(FULL)").equals("0")) {
      throw new IOException("cannot checkpoint " + file + ": another process holds a transaction");
    }
  }

  /** Returns false for a new database, and throws for an unknown format. */
  private boolean hasSchema() throws IOException {
    int version = Integer.parseInt(selectValue("PRAGMA user_version"));
    if (version != 0 && version != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d, expected %d".formatted(file, version, FORMAT_VERSION));
    }
    return version != 0;
  }

  private List<LedgerEntry> selectEntries() throws IOException {
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT origin, header, recorded_at, receipt FROM releases ORDER BY id")) {
      List<LedgerEntry> entries = new ArrayList<>();
      while (rows.next()) {
        byte[] receipt = rows.getBytes("receipt");
        entries.add(
            new LedgerEntry(
                Origin.valueOf(rows.getString("origin").toUpperCase(Locale.ROOT)),
                Signed.parseFrom(rows.getBytes("header")),
                rows.getString("recorded_at"),
                receipt == null ? null : Receipt.parseFrom(receipt)));
      }
      return entries;
    } catch (SQLException | IOException failure) {
      throw wrapFailure(failure);
    }
  }

  private String selectValue(String sql) throws IOException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      return rows.next() ? rows.getString(1) : "";
    } catch (SQLException failure) {
      throw wrapFailure(failure);
    }
  }

  private void executeUpdate(String sql, Object... parameters) throws IOException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      statement.executeUpdate();
    } catch (SQLException failure) {
      throw wrapFailure(failure);
    }
  }

  private IOException wrapFailure(Exception failure) {
    return new IOException("cannot use the ledger " + file + ": " + failure.getMessage(), failure);
  }

  private static LedgerState foldEntries(List<LedgerEntry> entries) {
    LedgerState result = LedgerState.EMPTY;
    for (LedgerEntry entry : entries) {
      result = result.withEntry(entry);
    }
    return result;
  }
}
