package org.nareva.site;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.LedgerEntry.Origin;
import org.nareva.storage.DurableFiles;

/**
 * A site's durable record of its privacy spend: a database and its {@link HighWaterMark}.
 *
 * <p>Each write is fsynced before it returns. The site holds its data directory's lock, so it is
 * the only writer and can keep the state in memory.
 */
public final class Ledger implements AutoCloseable {
  public static final String FILE_NAME = "ledger.db";
  public static final int FORMAT_VERSION = LedgerSchema.FORMAT_VERSION;

  private final Path dataDirectory;
  private final LedgerLoader loader;
  private final SqlConnection database;

  /** Null after a failed write, whose outcome is unknown. */
  private @Nullable LedgerState state;

  private boolean reconciled;

  private Ledger(Path dataDirectory) throws IOException {
    this.dataDirectory = dataDirectory;
    loader = new LedgerLoader(dataDirectory.resolve(FILE_NAME));
    database = new SqlConnection(loader.file(), SqlConnection.Mode.READ_WRITE);
  }

  /** Opens the ledger of {@code siteId} for writing. Creates it, or migrates it from format 1. */
  static Ledger open(Path dataDirectory, String siteId) throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    if (Files.notExists(file)) {
      createDatabase(file, siteId);
    }
    // Verified first, because a connection that can write also discards a corrupt log.
    LedgerContents contents = new LedgerLoader(file).loadContents();
    requireOwner(file, contents.siteId(), siteId);
    var ledger = new Ledger(dataDirectory);
    try {
      if (ledger.loader.selectFormatVersion(ledger.database) < FORMAT_VERSION) {
        LedgerSchema.createTables(ledger.database, siteId, contents.entries());
      }
      ledger.synchronizeMark(contents);
      // SQLite recovers a commit that a killed process wrote but never fsynced, and does not fsync
      // it. The site would send that release. A checkpoint writes it again, and fsyncs it.
      if (!ledger.database.checkpointLog(/* waitForReaders= */ true)) {
        throw new IOException(
            "cannot checkpoint " + file + ": another process holds a transaction");
      }
      return ledger;
    } catch (IOException | RuntimeException failure) {
      ledger.close();
      throw failure;
    }
  }

  /**
   * Returns the contents that {@link #open} would give, without writing. The site may be running.
   *
   * @throws NoSuchFileException if {@code dataDirectory} has no ledger
   */
  public static LedgerContents readContents(Path dataDirectory) throws IOException {
    // A running site writes the mark last, so this order never finds the mark ahead.
    Optional<LedgerEntry> mark = HighWaterMark.readEntry(dataDirectory);
    Path file = dataDirectory.resolve(FILE_NAME);
    LedgerContents contents =
        mark.isPresent() && Files.notExists(file)
            ? new LedgerContents(mark.get().getHeader().getSiteId(), List.of(), List.of(), null, 0)
            : new LedgerLoader(file).loadContents();
    return mark.isPresent() && isBehindMark(dataDirectory, contents, mark.get())
        ? contents.withEntry(mark.get())
        : contents;
  }

  /** Returns the entries of {@link #readContents}. */
  public static List<LedgerEntry> readEntries(Path dataDirectory) throws IOException {
    return readContents(dataDirectory).entries();
  }

  /** Returns the state of {@link #readContents}. */
  public static LedgerState readState(Path dataDirectory) throws IOException {
    return readContents(dataDirectory).computeState();
  }

  synchronized LedgerState getState() throws IOException {
    return state == null ? synchronizeMark(loader.loadContents()) : state;
  }

  /** Commits a new release and its spend. Refuses one that {@link LedgerState#canRecord} does. */
  synchronized void recordRelease(Signed signedHeader, long cap, TrainingOutcome training)
      throws IOException {
    Header header = SiteHeader.parse(signedHeader);
    LedgerState current = getState();
    if (!current.canRecord(header, cap)) {
      throw new IllegalStateException(
          "round %d with total %d does not continue round %d with total %d within the cap %d"
              .formatted(
                  header.getRound(),
                  header.getTotalSpent(),
                  current.getLastRound(),
                  current.totalSpent(),
                  cap));
    }
    appendEntry(
        new LedgerEntry(Origin.DRAWN, signedHeader, Instant.now().toString(), null, training));
  }

  /** Commits a header that this site signed earlier. The caller has verified the signature. */
  synchronized void adoptHeader(Signed signedHeader) throws IOException {
    appendEntry(new LedgerEntry(Origin.ADOPTED, signedHeader, Instant.now().toString(), null));
  }

  /** Commits the {@code entries} that a comparison with the aggregators gave, and its time. */
  synchronized void recordReconciliation(List<LedgerEntry> entries) throws IOException {
    for (LedgerEntry entry : entries) {
      appendEntry(entry);
    }
    LedgerSchema.updateReconciledAt(database, Instant.now().toString());
    reconciled = true;
    database.checkpointLog(/* waitForReaders= */ false);
  }

  /** Returns whether {@link #recordReconciliation} has succeeded since the ledger was opened. */
  synchronized boolean isReconciled() {
    return reconciled;
  }

  /**
   * Commits that the total includes every release up to {@code round}, which has closed. Requires
   * {@link #isReconciled}. The value may fall, so that a region's false round has no lasting
   * effect.
   */
  synchronized void recordClosedRound(long round) throws IOException {
    LedgerState previous = getState();
    LedgerState nextState = previous.withClosedRound(round);
    if (nextState.getCoveredRound() != previous.getCoveredRound()) {
      state = null;
      LedgerSchema.updateClosedRound(database, round);
      state = nextState;
      database.checkpointLog(/* waitForReaders= */ false);
    }
  }

  synchronized void recordReceipt(LedgerEntry entry, Receipt receipt) throws IOException {
    LedgerState nextState = getState().withEntry(entry.withReceipt(receipt));
    state = null;
    LedgerSchema.updateReceipt(database, entry, receipt);
    state = nextState;
    database.checkpointLog(/* waitForReaders= */ false);
  }

  /** Commits a note, unless {@code round} already has one of this {@code kind}. */
  synchronized void recordNote(long round, LedgerNote.Kind kind) throws IOException {
    LedgerSchema.insertNote(database, new LedgerNote(round, kind, Instant.now().toString()));
    database.checkpointLog(/* waitForReaders= */ false);
  }

  @Override
  public synchronized void close() throws IOException {
    database.close();
  }

  private void appendEntry(LedgerEntry entry) throws IOException {
    LedgerState previous = getState();
    // The log holds at most one entry. It is normally empty here, so a release is not delayed.
    database.checkpointLog(/* waitForReaders= */ false);
    state = null;
    LedgerSchema.insertEntry(database, entry);
    if (entry.getHeader().getTotalSpent() >= previous.totalSpent()) {
      HighWaterMark.writeEntry(dataDirectory, entry);
    }
    state = previous.withEntry(entry);
  }

  /** Raises the database or the mark, whichever is behind, and returns the new state. */
  private synchronized LedgerState synchronizeMark(LedgerContents stored) throws IOException {
    Optional<LedgerEntry> mark = HighWaterMark.readEntry(dataDirectory);
    LedgerState result = stored.computeState();
    if (mark.isPresent() && isBehindMark(dataDirectory, stored, mark.get())) {
      LedgerSchema.insertEntry(database, mark.get());
      result = result.withEntry(mark.get());
    } else if (result.totalSpent() > mark.map(Ledger::getTotalSpent).orElse(0L)) {
      HighWaterMark.writeEntry(
          dataDirectory,
          Collections.max(stored.entries(), Comparator.comparingLong(Ledger::getTotalSpent)));
    }
    state = result;
    return result;
  }

  private static long getTotalSpent(LedgerEntry entry) {
    return entry.getHeader().getTotalSpent();
  }

  private static boolean isBehindMark(Path dataDirectory, LedgerContents contents, LedgerEntry mark)
      throws IOException {
    Header header = mark.getHeader();
    requireOwner(
        dataDirectory.resolve(HighWaterMark.FILE_NAME), header.getSiteId(), contents.siteId());
    return contents.computeState().isBehind(header);
  }

  private static void requireOwner(Path file, String ownerId, String siteId) throws IOException {
    if (!ownerId.equals(siteId)) {
      throw new IOException("%s belongs to site %s, not to %s".formatted(file, ownerId, siteId));
    }
  }

  /** Creates {@code file} atomically, so that a database without tables is always corrupt. */
  private static void createDatabase(Path file, String siteId) throws IOException {
    Path temporary = file.resolveSibling("ledger" + DurableFiles.TEMPORARY_SUFFIX);
    // SQLite would apply the log of a deleted database to the new one.
    for (String suffix : List.of("-wal", "-shm", "-journal")) {
      Files.deleteIfExists(Path.of(file + suffix));
      Files.deleteIfExists(Path.of(temporary + suffix));
    }
    Files.deleteIfExists(temporary);
    try (var database = new SqlConnection(temporary, SqlConnection.Mode.READ_WRITE)) {
      LedgerSchema.createTables(database, siteId, List.of());
      database.checkpointLog(/* waitForReaders= */ true);
    }
    DurableFiles.move(temporary, file);
  }
}
