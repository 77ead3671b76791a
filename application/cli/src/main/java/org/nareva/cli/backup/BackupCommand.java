package org.nareva.cli.backup;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.nareva.cli.common.ProgressBar;
import org.nareva.client.GroupClient;
import org.nareva.config.NodeConfig;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.site.ledger.Ledger;
import org.nareva.storage.BackupRepository;
import org.nareva.storage.BlobId;
import org.nareva.storage.DirectoryLock;
import org.nareva.storage.DurableFiles;
import org.nareva.storage.ReplicaBackup;
import org.nareva.storage.ReplicaProgress;
import org.nareva.storage.SnapshotRanking;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "backup",
    description =
        "Add a snapshot of a replica's data, or a site's ledger. The node may be running.")
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class BackupCommand implements Callable<Integer> {
  /**
   * The files of a new snapshot.
   *
   * @param isConfirmed whether they have the progress that a leader reported
   * @param lag the evidence that they are outdated
   */
  private record Copy(ReplicaBackup.Content content, boolean isConfirmed, Optional<String> lag) {}

  /** Longer than a round, after which the log is idle. */
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final Pattern NAME_PATTERN = Pattern.compile("\\d{8}T\\d{6}\\.\\d{3}Z");
  private static final DateTimeFormatter NAME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

  @Spec CommandSpec spec;
  @Mixin BackupOptions options;

  @Option(
      names = "--keep",
      paramLabel = "N",
      defaultValue = "14",
      description = "Keep the newest N snapshots, and any with data that they lack. Default: 14.")
  int keptCount;

  @Option(
      names = "--verify",
      description = "Also read the earlier snapshots. Exits with 1 if any is damaged.")
  boolean verify;

  /** Lets tests shorten the wait. No value skips a check. */
  @Option(names = "--catch-up-timeout", hidden = true, defaultValue = "30")
  int catchUpTimeoutSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (keptCount < 1) {
      throw new IllegalArgumentException("--keep must be at least 1, not " + keptCount);
    }
    NodeConfig config = options.loadConfig();
    PrintWriter out = spec.commandLine().getOut();
    var repository =
        BackupRepository.openOrCreate(options.directory, BackupOptions.getOwner(config));
    try (var _ = DirectoryLock.acquire(options.directory);
        var progress = ProgressBar.create(spec.commandLine().getErr())) {
      repository.setProgressListener(progress);
      Optional<ReplicaBackup> replica = BackupOptions.createReplicaBackup(config, repository);
      List<String> foreignNames = SnapshotChecks.findForeignNames(config, repository);
      if (!foreignNames.isEmpty()) {
        throw new IOException(
            ("snapshots %s are of another federation named %s, so nothing was saved or pruned."
                    + " Move %s aside, or name a new directory")
                .formatted(foreignNames, config.getRoster().getFederation(), options.directory));
      }
      pruneExcess(repository, replica);
      Copy copy =
          replica.isPresent()
              ? copyReplica(config, repository, replica.get())
              : new Copy(
                  new ReplicaBackup.Content(copyLedger(config, repository), List.of()),
                  false,
                  Optional.empty());
      ReplicaBackup.Content content = copy.content;
      Map<String, BlobId> files = content.files();
      String name = createName(repository.listSnapshots());
      repository.writeSnapshot(name, files);
      if (!content.missingIds().isEmpty()) {
        throw new IOException(
            ("snapshot %s is incomplete, so nothing was pruned. %s has no intact copy of %s."
                    + " Correct the permissions of any unreadable one, and try again once the replica has repaired the others")
                .formatted(
                    name,
                    config.getDataDirectory(),
                    BackupOptions.describePayloads(content.missingIds())));
      }
      if (copy.lag.isPresent()) {
        throw new IOException(
            ("snapshot %s is outdated, so nothing was pruned: %s. Back up another replica, or try"
                    + " again once nareva status shows %s as a leader or follower")
                .formatted(name, copy.lag.get(), config.getSelf().id()));
      }
      progress.close();
      out.printf(
          "Saved snapshot %s of %s: %d %s, %d bytes.%n",
          name,
          config.getSelf().id(),
          files.size(),
          files.size() == 1 ? "file" : "files",
          files.values().stream().mapToLong(BlobId::size).sum());
      repository.pruneSnapshots(keptCount, name, selectRetained(repository, replica));
      if (replica.isPresent()) {
        repository.repairLogs();
      }
      requireIntactCopies(repository);
      if (!copy.isConfirmed && BackupOptions.hasPeers(config)) {
        throw new IOException(
            ("snapshot %s is complete, but may be outdated: no leader of group %s confirmed it."
                    + " Try again once nareva status shows one")
                .formatted(name, config.getSelf().group()));
      }
    }
    return ExitCode.OK;
  }

  /** Repeats the copy while it is behind the group, since a follower can lag briefly. */
  private Copy copyReplica(NodeConfig config, BackupRepository repository, ReplicaBackup replica)
      throws IOException, InterruptedException {
    Duration catchUpTimeout = Duration.ofSeconds(catchUpTimeoutSeconds);
    GroupProgress group = awaitCurrentReplica(config, catchUpTimeout);
    long endNanos = System.nanoTime() + catchUpTimeout.toNanos();
    while (true) {
      boolean isLastAttempt = System.nanoTime() - endNanos >= 0;
      ReplicaBackup.Content content = replica.copyFiles(TIMEOUT, catchUpTimeout);
      ReplicaProgress progress = replica.readProgress(content.files());
      Optional<String> lag = group.findLag(progress);
      if (lag.isEmpty() && !group.hasLeader()) {
        SnapshotRanking ranking = replica.rankSnapshots(repository.listSnapshots());
        return new Copy(
            content,
            false,
            ranking
                .findFurthest()
                .filter(
                    name ->
                        progress.compareTo(
                                Objects.requireNonNull(ranking.progressByName().get(name)))
                            < 0)
                .map("the log of snapshot %s reaches further"::formatted));
      }
      if (lag.isEmpty() || isLastAttempt) {
        return new Copy(content, lag.isEmpty(), lag);
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  /**
   * Waits while the replica reports that it may be behind its group, which no file shows, and while
   * a running group has no leader. A replica that has never answered counts as stopped.
   */
  private static GroupProgress awaitCurrentReplica(NodeConfig config, Duration timeout)
      throws IOException, InterruptedException {
    String id = config.getSelf().id();
    long endNanos = System.nanoTime() + timeout.toNanos();
    try (var client = new GroupClient(config, config.getSelf().group(), List.of())) {
      Map<String, ReplicaStatus> statuses = new TreeMap<>();
      while (true) {
        statuses.keySet().retainAll(Set.of(id));
        client
            .getStatuses(STATUS_TIMEOUT)
            .forEach(
                (replicaId, answer) -> answer.ifPresent(status -> statuses.put(replicaId, status)));
        var group = new GroupProgress(id, List.copyOf(statuses.values()));
        Optional<String> state = group.findLaggingState();
        boolean isLastAttempt = System.nanoTime() - endNanos >= 0;
        boolean awaitsLeader =
            BackupOptions.hasPeers(config) && !statuses.isEmpty() && !group.hasLeader();
        if (state.isEmpty() && (isLastAttempt || !awaitsLeader)) {
          return group;
        }
        if (state.isPresent() && isLastAttempt) {
          throw new IOException(
              ("%s is %s and may lack served versions, so no snapshot was saved; back up another"
                      + " replica, or try again once nareva status shows it as a leader or follower")
                  .formatted(id, state.get()));
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static Set<String> selectRetained(
      BackupRepository repository, Optional<ReplicaBackup> replica) throws IOException {
    return replica.isPresent()
        ? replica.get().rankSnapshots(repository.listSnapshots()).selectRetained()
        : LedgerCoverage.readSnapshots(repository).selectRetained();
  }

  /**
   * Frees space on a full disk after a lower {@code --keep}, if the newest snapshot is complete.
   */
  private void pruneExcess(BackupRepository repository, Optional<ReplicaBackup> replica)
      throws IOException {
    List<String> names = repository.listSnapshots();
    try {
      if (names.size() > keptCount
          && (replica.isPresent()
              ? replica.get().isComplete(names.getLast())
              : repository.verifySnapshot(names.getLast()))) {
        repository.pruneSnapshots(keptCount, names.getLast(), selectRetained(repository, replica));
      }
    } catch (IOException e) {
      spec.commandLine().getErr().println("Not pruning before the copy: " + e.getMessage());
    }
  }

  /**
   * Returns the current time, or the first that sorts after the name from a clock that was ahead.
   */
  private static String createName(List<String> names) {
    Instant time = Instant.now();
    for (String name : names) {
      if (NAME_PATTERN.matcher(name).matches() && name.compareTo(NAME_FORMAT.format(time)) >= 0) {
        time = NAME_FORMAT.parse(name, Instant::from).plusMillis(1);
      }
    }
    return NAME_FORMAT.format(time);
  }

  private void requireIntactCopies(BackupRepository repository) throws IOException {
    List<String> incompleteNames = new ArrayList<>();
    for (String name : verify ? repository.listSnapshots() : List.<String>of()) {
      if (!repository.verifySnapshot(name)) {
        incompleteNames.add(name);
      }
    }
    List<Path> failedCopies = repository.listFailedCopies();
    if (repository.countDamagedCopies() > 0 || !incompleteNames.isEmpty()) {
      throw new IOException(
          "damaged copies: %d. The new snapshot is complete. %s; check the disk of %s%s"
              .formatted(
                  repository.countDamagedCopies(),
                  verify
                      ? "Earlier snapshots that lack files: "
                          + incompleteNames
                          + (incompleteNames.isEmpty()
                              ? ""
                              : ". To give one up, delete its file in snapshots/")
                      : "Add --verify to check the earlier ones",
                  options.directory,
                  failedCopies.isEmpty()
                      ? ""
                      : ". These have no replacement, and are kept until you delete them: "
                          + BackupOptions.describeFiles(failedCopies)));
    }
  }

  private Map<String, BlobId> copyLedger(NodeConfig config, BackupRepository repository)
      throws IOException {
    Path temporary = options.directory.resolve(".ledger");
    DurableFiles.deleteRecursively(temporary); // An interrupted run leaves it.
    Files.move(Files.createTempDirectory(options.directory, ".ledger"), temporary);
    try {
      Ledger.copyDatabase(config.getDataDirectory(), temporary);
      return Map.of(Ledger.FILE_NAME, repository.addObject(temporary.resolve(Ledger.FILE_NAME)));
    } finally {
      DurableFiles.deleteRecursively(temporary);
    }
  }
}
