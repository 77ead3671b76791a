package org.nareva.site.ledger;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Receipt;

/**
 * The ledger's tables, as in {@code docs/reference/ledger.md}, and every statement that writes
 * them.
 */
public final class LedgerSchema {
  static final int FORMAT_VERSION = 4;

  private static final List<String> FORMAT_2_STATEMENTS =
      List.of(
          "DROP TABLE IF EXISTS site",
          "DROP TABLE IF EXISTS releases",
          """
          CREATE TABLE site (
            site_id TEXT NOT NULL,
            digest TEXT NOT NULL,
            reconciled_at TEXT,
            closed_round INTEGER NOT NULL
          ) STRICT""",
          """
          CREATE TABLE releases (
            id INTEGER PRIMARY KEY,
            round INTEGER NOT NULL,
            origin TEXT NOT NULL CHECK (origin IN ('drawn', 'adopted', 'assumed')),
            cost INTEGER NOT NULL,
            total_spent INTEGER NOT NULL,
            payload_sha256 TEXT NOT NULL,
            header BLOB NOT NULL,
            recorded_at TEXT NOT NULL,
            receipt BLOB,
            training TEXT NOT NULL
          ) STRICT""",
          """
          CREATE TABLE notes (
            round INTEGER NOT NULL,
            kind TEXT NOT NULL,
            recorded_at TEXT NOT NULL,
            UNIQUE (round, kind)
          ) STRICT""");

  private static final String FORMAT_3_STATEMENT =
      """
      CREATE TABLE doubts (
        id INTEGER PRIMARY KEY,
        first_round INTEGER NOT NULL,
        last_round INTEGER NOT NULL,
        max_total INTEGER NOT NULL,
        updated_at TEXT NOT NULL,
        resolution TEXT CHECK (resolution IN ('CONFIRMED', 'ACCEPTED'))
      ) STRICT""";

  private static final String FORMAT_4_STATEMENT =
      """
      CREATE TABLE terms (
        round INTEGER PRIMARY KEY,
        floor INTEGER NOT NULL,
        has_own_trainer INTEGER NOT NULL,
        has_automatic_duration INTEGER NOT NULL,
        checksum TEXT NOT NULL
      ) STRICT""";

  private LedgerSchema() {}

  /**
   * Migrates a database from {@code formatVersion}, which is 0 if it is new, in one transaction.
   *
   * @param entries those of the database
   */
  static void migrateTables(
      SqlConnection database, int formatVersion, String siteId, List<LedgerEntry> entries)
      throws IOException {
    database.runTransaction(
        () -> {
          if (formatVersion < 2) {
            for (String statement : FORMAT_2_STATEMENTS) {
              database.executeUpdate(statement);
            }
            database.executeUpdate("INSERT INTO site VALUES (?, '', NULL, 0)", siteId);
            for (LedgerEntry entry : entries) {
              insertRow(database, entry);
            }
          }
          if (formatVersion < 3) {
            database.executeUpdate(FORMAT_3_STATEMENT);
          }
          database.executeUpdate(FORMAT_4_STATEMENT);
          database.executeUpdate("PRAGMA user_version = " + FORMAT_VERSION);
        });
  }

  static void insertDoubt(SqlConnection database, SpendDoubt doubt) throws IOException {
    database.executeUpdate(
        "INSERT INTO doubts VALUES (NULL, ?, ?, ?, ?, NULL)",
        doubt.firstRound(),
        doubt.lastRound(),
        doubt.maxTotal(),
        doubt.updatedAt());
  }

  /** Resolves the doubt {@code id} and those that it includes, and closes its rounds. */
  static void updateDoubt(SqlConnection database, long id, SpendDoubt resolved) throws IOException {
    database.executeUpdate(
        "UPDATE doubts SET resolution = ?, updated_at = ? WHERE id <= ? AND resolution IS NULL",
        String.valueOf(resolved.resolution()),
        resolved.updatedAt(),
        id);
    database.executeUpdate(
        "UPDATE site SET closed_round = MAX(closed_round, ?)", resolved.lastRound());
  }

  public static void insertEntry(SqlConnection database, LedgerEntry entry) throws IOException {
    database.runTransaction(() -> insertRow(database, entry));
  }

  static void updateReceipt(SqlConnection database, LedgerEntry entry, Receipt receipt)
      throws IOException {
    database.executeUpdate(
        "UPDATE releases SET receipt = ?"
            + " WHERE id = (SELECT id FROM releases WHERE header = ? ORDER BY id DESC LIMIT 1)",
        receipt.toByteArray(),
        entry.signedHeader().toByteArray());
  }

  static void insertNote(SqlConnection database, LedgerNote note) throws IOException {
    database.executeUpdate(
        "INSERT OR IGNORE INTO notes VALUES (?, ?, ?)",
        note.round(),
        note.kind().name(),
        note.recordedAt());
  }

  static void updateReconciledAt(SqlConnection database, String instant) throws IOException {
    database.executeUpdate("UPDATE site SET reconciled_at = ?", instant);
  }

  static void clearReconciledAt(SqlConnection database) throws IOException {
    database.executeUpdate("UPDATE site SET reconciled_at = NULL");
  }

  static void insertTerms(SqlConnection database, long round, ReleaseTerms terms)
      throws IOException {
    database.executeUpdate(
        "INSERT INTO terms VALUES (?, ?, ?, ?, ?)",
        round,
        terms.floor(),
        terms.hasOwnTrainer(),
        terms.hasAutomaticDuration(),
        computeChecksum(round, terms));
  }

  static String computeChecksum(long round, ReleaseTerms terms) {
    String fields =
        round
            + ","
            + terms.floor()
            + ","
            + terms.hasOwnTrainer()
            + ","
            + terms.hasAutomaticDuration();
    return Hashes.toHex(Hashes.compute(ByteString.copyFromUtf8(fields)));
  }

  static void updateClosedRound(SqlConnection database, long round) throws IOException {
    database.executeUpdate("UPDATE site SET closed_round = ?", round);
  }

  /** Returns the next value of the hash chain over the entries. It starts as an empty string. */
  static String extendDigest(String digest, LedgerEntry entry) {
    String fields =
        String.join(
            ",", digest, entry.origin().name(), entry.recordedAt(), entry.training().getCode());
    return Hashes.toHex(
        Hashes.compute(
            ByteString.copyFromUtf8(fields).concat(entry.signedHeader().toByteString())));
  }

  /** Requires a transaction. An adopted entry invalidates the last reconciliation. */
  static void insertRow(SqlConnection database, LedgerEntry entry) throws IOException {
    Header header = entry.getHeader();
    database.executeUpdate(
        "INSERT INTO releases (round, origin, cost, total_spent, payload_sha256, header,"
            + " recorded_at, training) VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
        header.getRound(),
        entry.origin().name().toLowerCase(Locale.ROOT),
        header.getCost(),
        header.getTotalSpent(),
        Hashes.toHex(header.getPayload().getHash()),
        entry.signedHeader().toByteArray(),
        entry.recordedAt(),
        entry.training().getCode());
    if (entry.origin() == LedgerEntry.Origin.ADOPTED) {
      clearReconciledAt(database);
    }
    if (entry.receipt() != null) {
      updateReceipt(database, entry, entry.receipt());
    }
    database.executeUpdate(
        "UPDATE site SET digest = ?",
        extendDigest(database.selectValue("SELECT digest FROM site"), entry));
  }
}
