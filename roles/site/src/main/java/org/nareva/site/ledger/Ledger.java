package org.nareva.site.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nareva.config.ConfigException;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.ledger.LedgerEntry.Origin;
import org.nareva.storage.DurableFiles;

/**
 * A site's durable record of its privacy spend: a database and its {@link HighWaterMark}.
 *
 * <p>Each write is fsynced before it returns. The site holds its data directory's lock, so it is
 * the only writer and can keep the state in memory. The exception is {@link #resolveDoubt}.
 */
public final class Ledger implements AutoCloseable {
  public static final String FILE_NAME = "ledger.db";
  public static final int FORMAT_VERSION = LedgerSchema.FORMAT_VERSION;

  private static final Pattern NETWORK_FILE_SYSTEM =
      Pattern.compile(
          "nfs4?|cifs|smb3|smbfs|afs|afpfs|ceph|lustre|fuse\\.(ceph-fuse|glusterfs|sshfs)");

  private final Path dataDirectory;
  private final LedgerLoader loader;
  private final SqlConnection database;

  /** Null after a failed write, whose outcome is unknown. */
  private @Nullable LedgerState state;

  private volatile LedgerState lastKnownState;

  private boolean reconciled;
  private long reconciledLostRound;
  private boolean hasDrawnRelease;
  private long deliveredRound;

  private Ledger(Path dataDirectory, LedgerState storedState) throws IOException {
    this.dataDirectory = dataDirectory;
    lastKnownState = storedState;
    loader = new LedgerLoader(dataDirectory.resolve(FILE_NAME));
    database = new SqlConnection(loader.file(), SqlConnection.Mode.READ_WRITE);
  }

  /** Opens the ledger of {@code siteId} for writing. Creates it, or migrates an older format. */
  public static Ledger open(Path dataDirectory, String siteId) throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    requireLocalFileSystem(
        file, Files.getFileStore(Files.exists(file) ? file : dataDirectory).type());
    if (Files.notExists(file)) {
      createDatabase(file, siteId);
    }
    // Verified first, because a connection that can write also discards a corrupt log.
    LedgerSummary summary = new LedgerLoader(file).loadSummary();
    LedgerOwner.requireSiteId(file, summary.siteId(), siteId);
    var ledger = new Ledger(dataDirectory, summary.state());
    try {
      int formatVersion = ledger.loader.selectFormatVersion(ledger.database);
      if (formatVersion < FORMAT_VERSION) {
        LedgerSchema.migrateTables(
            ledger.database, formatVersion, siteId, ledger.loader.loadContents().entries());
      }
      // The mark precedes every delivery, so this database was restored without it.
      if (formatVersion > 1
          && summary.deliveredRound() > 0
          && HighWaterMark.readEntry(dataDirectory).isEmpty()) {
        LedgerSchema.clearReconciledAt(ledger.database);
      }
      ledger.synchronizeMark(summary);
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
            ? new LedgerContents(
                mark.get().getHeader().getSiteId(),
                List.of(),
                Map.of(),
                List.of(),
                List.of(),
                null,
                0)
            : new LedgerLoader(file).loadContents();
    if (mark.isEmpty()) {
      // Every signed entry writes the mark, so this database was restored without it.
      return contents.entries().stream().anyMatch(entry -> entry.origin() != Origin.ASSUMED)
          ? contents.withoutReconciliation()
          : contents;
    }
    return isBehindMark(dataDirectory, contents.siteId(), contents.computeState(), mark.get())
        ? contents.withEntry(mark.get())
        : contents;
  }

  /** Marks a restored ledger as not reconciled if it has no entry, and so no mark to miss. */
  public static void markRestored(Path dataDirectory) throws IOException {
    LedgerContents contents = readContents(dataDirectory);
    if (contents.entries().isEmpty() && contents.reconciledAt() != null) {
      try (var database =
          new SqlConnection(dataDirectory.resolve(FILE_NAME), SqlConnection.Mode.READ_WRITE)) {
        LedgerSchema.clearReconciledAt(database);
      }
    }
  }

  /**
   * Writes a verified copy of the database into {@code targetDirectory}. The site may be running.
   */
  public static void copyDatabase(Path dataDirectory, Path targetDirectory) throws IOException {
    var _ = readContents(dataDirectory);
    Path file = dataDirectory.resolve(FILE_NAME);
    try (var database = new SqlConnection(file, SqlConnection.Mode.READ_ONLY)) {
      database.executeUpdate(
          "VACUUM INTO ?", targetDirectory.resolve(FILE_NAME).toAbsolutePath().toString());
    }
    var _ = readContents(targetDirectory);
  }

  /** Returns the entries of {@link #readContents}. */
  public static List<LedgerEntry> readEntries(Path dataDirectory) throws IOException {
    return readContents(dataDirectory).entries();
  }

  /** Returns the state of {@link #readContents}. */
  public static LedgerState readState(Path dataDirectory) throws IOException {
    return readContents(dataDirectory).computeState();
  }

  /**
   * Commits the operator's {@code resolution} of the open doubt. The site may be running.
   *
   * @throws IllegalArgumentException if the ledger has no open doubt
   */
  public static void resolveDoubt(Path dataDirectory, SpendDoubt.Resolution resolution)
      throws IOException {
    LedgerContents contents = readContents(dataDirectory);
    LedgerState state = contents.computeState();
    SpendDoubt doubt = state.getOpenDoubt();
    if (doubt == null) {
      throw new IllegalArgumentException("the spend of " + contents.siteId() + " is not in doubt");
    }
    SpendDoubt resolved = doubt.withResolution(resolution, Instant.now().toString());
    try (var database =
        new SqlConnection(dataDirectory.resolve(FILE_NAME), SqlConnection.Mode.READ_WRITE)) {
      database.runTransaction(
          () -> {
            LedgerSchema.updateDoubt(database, contents.doubts().size(), resolved);
            if (resolution == SpendDoubt.Resolution.ACCEPTED) {
              LedgerSchema.insertRow(
                  database,
                  LedgerEntry.createAssumed(contents.siteId(), state.totalSpent(), resolved));
            }
          });
      database.checkpointLog(/* waitForReaders= */ true);
    }
  }

  public synchronized LedgerState getState() throws IOException {
    if (state != null
        && state.getOpenDoubt() != null
        && database.selectValue("SELECT id FROM doubts WHERE resolution IS NULL").isEmpty()) {
      state = null;
    }
    return state == null ? synchronizeMark(loader.loadSummary()) : state;
  }

  /** Like {@link #getState}, but waits for neither the disk nor a write in progress. */
  public LedgerState getLastKnownState() {
    return lastKnownState;
  }

  /** Commits a new release and its spend. Refuses one that {@link LedgerState#canRecord} does. */
  public void recordRelease(
      Signed signedHeader, long cap, TrainingOutcome training, ReleaseTerms terms)
      throws IOException {
    var _ = recordReleaseIf(() -> true, signedHeader, cap, training, terms);
  }

  /**
   * Like {@link #recordRelease}, but returns false and changes nothing unless {@code mayPay} holds
   * directly before the commit. Under load, a grant can expire on the way here.
   */
  public synchronized boolean recordReleaseIf(
      BooleanSupplier mayPay,
      Signed signedHeader,
      long cap,
      TrainingOutcome training,
      ReleaseTerms terms)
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
    // On both sides of the entry's time, since a renewal can arrive at any instant.
    boolean wasPermitted = mayPay.getAsBoolean();
    var entry =
        new LedgerEntry(Origin.DRAWN, signedHeader, Instant.now().toString(), null, training);
    if (!wasPermitted || !mayPay.getAsBoolean()) {
      return false;
    }
    appendEntry(entry, terms);
    hasDrawnRelease = true;
    return true;
  }

  /** Commits a header that this site signed earlier. The caller has verified the signature. */
  public synchronized void adoptHeader(Signed signedHeader) throws IOException {
    reconciled = false;
    appendEntry(
        new LedgerEntry(Origin.ADOPTED, signedHeader, Instant.now().toString(), null), null);
  }

  /** Commits {@code result} atomically, because a ledger that has adopted looks current. */
  public synchronized void recordReconciliation(SpendReconciler.Result result, long lostRound)
      throws IOException {
    if (result.doubt() != null || !result.adoptedEntries().isEmpty()) {
      state = null;
    }
    database.runTransaction(
        () -> {
          if (result.doubt() != null) {
            LedgerSchema.insertDoubt(database, result.doubt());
          }
          for (LedgerEntry entry : result.adoptedEntries()) {
            LedgerSchema.insertRow(database, entry);
          }
          LedgerSchema.updateReconciledAt(database, Instant.now().toString());
        });
    database.checkpointLog(/* waitForReaders= */ false);
    state = getState();
    reconciled = true;
    reconciledLostRound = lostRound;
  }

  /**
   * Returns whether the ledger has adopted an entry, or lost its mark, since the last
   * reconciliation.
   */
  public synchronized boolean hasLostEntries() throws IOException {
    LedgerEntry lastEntry = getState().lastEntry();
    // Format 1 recorded neither reconciliations nor training outcomes.
    return lastEntry != null
        && !(lastEntry.origin() == Origin.DRAWN && lastEntry.training() == TrainingOutcome.UNKNOWN)
        && database.selectValue("SELECT reconciled_at IS NULL FROM site").equals("1");
  }

  /**
   * Returns whether {@link #recordReconciliation} has succeeded since the ledger was opened. Until
   * its first release, a site that may have been restored with its aggregators also needs one for
   * their {@code lostRound}.
   */
  public synchronized boolean isReconciled(long lostRound) {
    return reconciled && (hasDrawnRelease || lostRound == reconciledLostRound);
  }

  /** Returns the last round with a receipt, or 0. */
  public synchronized long getDeliveredRound() {
    return deliveredRound;
  }

  /**
   * Commits that the total includes every release up to {@code round}, which has closed. Requires
   * {@link #isReconciled}. The value may fall, so that a region's false round has no lasting
   * effect.
   */
  public synchronized void recordClosedRound(long round) throws IOException {
    LedgerState previous = getState();
    LedgerState nextState = previous.withClosedRound(round);
    if (nextState.getCoveredRound() != previous.getCoveredRound()) {
      state = null;
      LedgerSchema.updateClosedRound(database, round);
      setState(nextState);
      database.checkpointLog(/* waitForReaders= */ false);
    }
  }

  public synchronized void recordReceipt(LedgerEntry entry, Receipt receipt) throws IOException {
    LedgerState nextState = getState().withEntry(entry.withReceipt(receipt));
    state = null;
    LedgerSchema.updateReceipt(database, entry, receipt);
    deliveredRound = entry.getHeader().getRound();
    setState(nextState);
    database.checkpointLog(/* waitForReaders= */ false);
  }

  /** Commits a note, unless {@code round} already has one of this {@code kind}. */
  public synchronized void recordNote(long round, LedgerNote.Kind kind) throws IOException {
    LedgerSchema.insertNote(database, new LedgerNote(round, kind, Instant.now().toString()));
    database.checkpointLog(/* waitForReaders= */ false);
  }

  /** Commits a transaction that changes no value. SQLite would skip an UPDATE to the same value. */
  public synchronized void probeLog() throws IOException {
    database.executeUpdate("PRAGMA user_version = " + database.selectValue("PRAGMA user_version"));
  }

  /** Copies the commit of {@link #probeLog} into the database file, unless a reader prevents it. */
  public synchronized void probeDatabase() throws IOException {
    database.checkpointLog(/* waitForReaders= */ false);
  }

  /** Does not replace an intact mark, which may be ahead of this ledger. */
  public synchronized void probeMark() throws IOException {
    var _ = getState(); // Repeats a failed write of the mark.
    HighWaterMark.probeCreation(dataDirectory);
  }

  @Override
  public synchronized void close() throws IOException {
    database.close();
  }

  private void appendEntry(LedgerEntry entry, @Nullable ReleaseTerms terms) throws IOException {
    LedgerState previous = getState();
    // The log holds at most one entry. It is normally empty here, so a release is not delayed.
    database.checkpointLog(/* waitForReaders= */ false);
    state = null;
    database.runTransaction(
        () -> {
          LedgerSchema.insertRow(database, entry);
          if (terms != null) {
            LedgerSchema.insertTerms(database, entry.getHeader().getRound(), terms);
          }
        });
    if (getTotalSpent(entry) >= previous.totalSpent()) {
      HighWaterMark.writeEntry(dataDirectory, entry);
    }
    setState(previous.withEntry(entry));
  }

  private void setState(LedgerState nextState) {
    state = nextState;
    lastKnownState = nextState;
  }

  /** Raises the database or the mark, whichever is behind, and returns the new state. */
  private synchronized LedgerState synchronizeMark(LedgerSummary stored) throws IOException {
    Optional<LedgerEntry> mark = HighWaterMark.readEntry(dataDirectory);
    LedgerSummary summary = stored;
    if (mark.isPresent()
        && isBehindMark(dataDirectory, stored.siteId(), stored.state(), mark.get())) {
      LedgerSchema.insertEntry(database, mark.get());
      summary = stored.withEntry(mark.get());
    }
    if (summary.highestSigned() != null) {
      HighWaterMark.writeEntry(dataDirectory, summary.highestSigned());
    }
    deliveredRound = summary.deliveredRound();
    setState(summary.state());
    return lastKnownState;
  }

  private static long getTotalSpent(LedgerEntry entry) {
    return entry.getHeader().getTotalSpent();
  }

  private static boolean isBehindMark(
      Path dataDirectory, String siteId, LedgerState state, LedgerEntry mark) throws IOException {
    Header header = mark.getHeader();
    LedgerOwner.requireSiteId(
        dataDirectory.resolve(HighWaterMark.FILE_NAME), header.getSiteId(), siteId);
    return state.isBehind(header);
  }

  /** A write-ahead log needs shared memory, which processes on two machines do not have. */
  static void requireLocalFileSystem(Path file, String fileSystemType) {
    if (NETWORK_FILE_SYSTEM.matcher(fileSystemType).matches()) {
      throw new ConfigException(
          "%s is on a network file system (%s), where SQLite can lose commits; stop the site, and move its data_directory to a local disk or a block volume"
              .formatted(file, fileSystemType));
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
      LedgerSchema.migrateTables(database, 0, siteId, List.of());
      database.checkpointLog(/* waitForReaders= */ true);
    }
    DurableFiles.move(temporary, file);
  }
}
