package org.nareva.audit;

import static org.nareva.audit.ViolationException.require;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.nareva.audit.PublishedHistory.DownloadedVersion;
import org.nareva.audit.ViolationException.Rule;
import org.nareva.client.ModelReader;
import org.nareva.client.ModelReader.PublishedVersion;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.config.TaskDimensions;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.ProgressListener;
import org.nareva.storage.TaskFailures;

/**
 * One audit, from the version after the last verified one to the latest.
 *
 * <p>A bounded window of versions is downloaded and verified in parallel. Results are applied in
 * order, so the reported violation is the earliest, and the state file holds a verified prefix.
 */
public final class Auditor {
  private static final int MAX_WINDOW_SIZE = 8;
  private static final int VERSIONS_PER_CHECKPOINT = 32;

  /** The models of this many tasks wait for their next versions. Others are downloaded again. */
  private static final int MAX_RETAINED_MODEL_COUNT = 4;

  /**
   * The inputs of an audit.
   *
   * @param roster verified with {@code rootPublicKey}
   * @param temporaryDirectory an empty directory for downloads, which the caller deletes
   * @param capOverride replaces the rosters' cap on each site's spend, in units of 1e-12 rho
   * @param progress receives the count of verified versions
   */
  public record Options(
      Roster roster,
      ByteString rootPublicKey,
      Path stateFile,
      Path temporaryDirectory,
      OptionalLong capOverride,
      ProgressListener progress) {}

  /** {@code newVersionCount} excludes the versions that earlier audits verified. */
  public record Result(AuditState state, int newVersionCount) {}

  private final Options options;
  private final PublishedHistory history;
  private final TrustedRosters rosters;
  private final StateFile stateFile;
  private final AuditState state;

  private Auditor(ModelReader reader, Options options) {
    this.options = options;
    Roster roster = options.roster();
    history =
        new PublishedHistory(
            reader, options.temporaryDirectory(), TaskDimensions.getLimit(roster.getSettings()));
    rosters = new TrustedRosters(roster, history);
    stateFile =
        new StateFile(
            options.stateFile(), roster.getFederation(), Hashes.toHex(options.rootPublicKey()));
    state = stateFile.read();
  }

  /**
   * Verifies the history. Progress is saved also after a failure, so a retry continues.
   *
   * @throws ViolationException if the history breaks a rule; any other exception is no verdict
   */
  public static Result verifyHistory(ModelReader reader, Options options)
      throws IOException, InterruptedException {
    Auditor auditor = new Auditor(reader, options);
    // The stored roster comes first, so that its revocations and root key rotations stay in force.
    if (!auditor.state.getSigningRoster().isEmpty()) {
      reader.adoptRoster(auditor.state.getSigningRoster());
    }
    reader.adoptRoster(options.roster().toBytes());
    PublishedVersion latest = auditor.history.getLatestVersion();
    if (auditor.state.raiseSigningRoster(auditor.history.getNewestRoster())
        && !auditor.state.getVersions().isEmpty()) {
      auditor.stateFile.write(auditor.state);
    }
    return auditor.verifyUpTo(latest);
  }

  private Result verifyUpTo(PublishedVersion latest) throws IOException, InterruptedException {
    int firstNumber = state.getVersions().size();
    long lastNumber = latest.version().getNumber();
    require(
        lastNumber >= Math.max(0, firstNumber - 1),
        lastNumber,
        Rule.HISTORY,
        "it is served as the latest, but %d versions were verified earlier",
        firstNumber);
    PublishedVersion previous = null;
    if (firstNumber > 0) {
      previous = history.getVersion(firstNumber - 1);
      requireVerified(state, previous);
      verifyStoredSpend(previous);
    }
    try {
      verifyRange(state, previous, lastNumber);
    } finally {
      if (state.getVersions().size() > firstNumber) {
        stateFile.write(state);
      }
    }
    requireVerified(state, latest);
    verifyReturnedVersions(firstNumber, latest);
    return new Result(state, state.getVersions().size() - firstNumber);
  }

  /**
   * Verifies the history again if the files of a lost version below {@code endNumber} have
   * returned, since the checks of its spends and its server step involve other versions.
   */
  private void verifyReturnedVersions(long endNumber, PublishedVersion latest)
      throws IOException, InterruptedException {
    for (long number : state.getLostVersions().headSet(endNumber, false)) {
      if (history.hasReturned(number, state.getLostVersions())) {
        repeatAudit(latest);
        return;
      }
    }
  }

  /**
   * An earlier audit may have had a higher cap. Only a whole audit finds the earliest violation.
   */
  private void verifyStoredSpend(PublishedVersion lastVerified)
      throws IOException, InterruptedException {
    OptionalLong capOverride = options.capOverride();
    long cap = capOverride.orElse(history.getNewestRoster().getHighestCap());
    if (state.getSites().values().stream().allMatch(site -> site.totalSpent() <= cap)) {
      return;
    }
    repeatAudit(lastVerified);
    // That audit omits lost versions. Without an override, an earlier roster may allow more.
    state
        .getSites()
        .forEach(
            (id, site) ->
                require(
                    capOverride.isEmpty() || site.totalSpent() <= cap,
                    site.versions().length() - 1L,
                    Rule.SPEND,
                    "total_spent %d of %s exceeds the cap %d",
                    site.totalSpent(),
                    id,
                    cap));
  }

  /** Verifies the state's versions again, from version 0 to {@code last}. */
  private void repeatAudit(PublishedVersion last) throws IOException, InterruptedException {
    AuditState repeated = AuditState.createEmpty();
    verifyRange(repeated, null, last.version().getNumber());
    requireVerified(repeated, last);
    state.mergeAudit(repeated);
    stateFile.write(state);
  }

  /** Appends the versions up to {@code lastNumber} to {@code target}. */
  private void verifyRange(
      AuditState target, @Nullable PublishedVersion lastVerified, long lastNumber)
      throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        verifyRange(executor, target, lastVerified, lastNumber);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private void verifyRange(
      ExecutorService executor,
      AuditState target,
      @Nullable PublishedVersion lastVerified,
      long lastNumber)
      throws IOException, InterruptedException {
    int firstNumber = target.getVersions().size();
    var spendCap = new SpendCap(options.roster(), rosters);
    int windowSize = computeWindowSize();
    Queue<Future<VerifiedVersion>> window = new ArrayDeque<>();
    Map<String, Signed> definitions = new HashMap<>();
    SequencedMap<Long, Future<DownloadedVersion>> models = new LinkedHashMap<>();
    PublishedVersion previous = lastVerified;
    for (long number = firstNumber; number <= lastNumber; number++) {
      if (window.size() == windowSize) {
        applyResult(window.remove(), target, spendCap, firstNumber, lastNumber);
      }
      PublishedVersion published;
      Signed definition;
      try {
        published = history.getVersion(number);
        definition = findDefinition(published.version(), target, definitions);
      } catch (RuntimeException e) {
        window.add(
            CompletableFuture.failedFuture(e)); // An earlier version's violation comes first.
        break;
      }
      PublishedVersion predecessor = previous;
      Future<DownloadedVersion> parent = takeParent(executor, published.version(), models);
      Future<DownloadedVersion> download =
          executor.submit(() -> history.downloadVersion(published));
      window.add(executor.submit(() -> verifyVersion(download, predecessor, parent, definition)));
      models.put(number, download);
      if (models.size() > MAX_RETAINED_MODEL_COUNT
          && models.firstEntry().getKey() < target.getVersions().size()) {
        history.deleteFiles(models.pollFirstEntry().getKey());
      }
      previous = published;
    }
    while (!window.isEmpty()) {
      applyResult(window.remove(), target, spendCap, firstNumber, lastNumber);
    }
  }

  /** Returns the definition of the task of {@code version}, and adds it to {@code definitions}. */
  private Signed findDefinition(Version version, AuditState target, Map<String, Signed> definitions)
      throws InterruptedException {
    String id = version.getTask().getId();
    if (!id.equals(Task.FIRST_ID) && !definitions.containsKey(id)) {
      List<Integer> numbers = target.getTasks().getNumbers().get(id);
      Version initial = version;
      if (numbers != null) {
        PublishedVersion verified = history.getVersion(numbers.getFirst());
        requireVerified(target, verified);
        initial = verified.version();
      }
      definitions.put(id, initial.getTask().getDefinition());
    }
    return definitions.getOrDefault(id, Signed.getDefaultInstance());
  }

  /** Returns null for a task's version 0. {@link AuditedTasks} verifies the parent's number. */
  private @Nullable Future<DownloadedVersion> takeParent(
      ExecutorService executor, Version version, Map<Long, Future<DownloadedVersion>> models) {
    long number = Versions.getParentNumber(version);
    if (number < 0 || number >= version.getNumber()) {
      return null;
    }
    return Objects.requireNonNullElseGet(
        models.remove(number),
        () -> executor.submit(() -> history.downloadOptimizerState(history.getVersion(number))));
  }

  private VerifiedVersion verifyVersion(
      Future<DownloadedVersion> download,
      @Nullable PublishedVersion predecessor,
      @Nullable Future<DownloadedVersion> parent,
      Signed definition)
      throws IOException, InterruptedException {
    DownloadedVersion version = TaskFailures.awaitResult(download);
    var verifier = new VersionVerifier(history, options.roster(), version, definition);
    try {
      if (predecessor == null) {
        return verifier.verifyInitial();
      }
      if (parent == null) {
        return verifier.verifyTaskInitial(predecessor, rosters);
      }
      DownloadedVersion base = TaskFailures.awaitResult(parent);
      return verifier
          .verifyNext(predecessor, base, rosters)
          .withParent(new PublishedVersion(base.version(), base.hash()));
    } finally {
      version.recomputedState().complete(Optional.empty());
    }
  }

  private void applyResult(
      Future<VerifiedVersion> pending,
      AuditState target,
      SpendCap spendCap,
      int firstNumber,
      long lastNumber)
      throws IOException, InterruptedException {
    VerifiedVersion verified = TaskFailures.awaitResult(pending);
    if (verified.parent() != null) {
      requireVerified(target, verified.parent());
    }
    OptionalLong capOverride = options.capOverride();
    target.appendVersion(
        verified,
        capOverride.isPresent()
            ? capOverride.getAsLong()
            : spendCap.getCap(target.getVersions(), verified),
        firstNumber);
    options
        .progress()
        .reportProgress(
            "Verifying versions",
            target.getVersions().size() - firstNumber,
            lastNumber + 1 - firstNumber);
    history.deleteFiles(Versions.getParentNumber(verified.record()));
    if (target.equals(state) && state.getVersions().size() % VERSIONS_PER_CHECKPOINT == 0) {
      stateFile.write(state);
    }
  }

  private static void requireVerified(AuditState state, PublishedVersion published) {
    int number = Math.toIntExact(published.version().getNumber());
    String servedHash = Hashes.toHex(published.hash());
    String verifiedHash = state.getVersions().get(number).hash();
    require(
        servedHash.equals(verifiedHash),
        number,
        Rule.HISTORY,
        "the history has forked: it was verified with hash %s, and is now served with hash %s",
        verifiedHash,
        servedHash);
  }

  /** A step on files needs no heap, and its window only overlaps the next version's download. */
  private int computeWindowSize() {
    long affordableCount = VersionVerifier.countAffordableSteps(options.roster().getSettings());
    int limit = Math.min(Runtime.getRuntime().availableProcessors() + 1, MAX_WINDOW_SIZE);
    return affordableCount == 0 ? 2 : (int) Math.min(affordableCount, limit);
  }
}
