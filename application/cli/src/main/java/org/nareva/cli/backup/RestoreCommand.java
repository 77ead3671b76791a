package org.nareva.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.ProgressBar;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.replication.consensus.StaleMarker;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerOwner;
import org.nareva.storage.BackupRepository;
import org.nareva.storage.BlobId;
import org.nareva.storage.DirectoryLock;
import org.nareva.storage.DurableFiles;
import org.nareva.storage.ReplicaBackup;
import org.nareva.storage.ReplicaBackup.Extraction;
import org.nareva.storage.SnapshotRanking;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "restore",
    description = "Verify a snapshot, and give it to a stopped node that has lost its data.")
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class RestoreCommand implements Callable<Integer> {
  private static final String STAGING_NAME = "restoring";

  @Spec CommandSpec spec;
  @Mixin BackupOptions options;

  @Option(
      names = "--snapshot",
      paramLabel = "NAME",
      description = "A file's name in DIRECTORY/snapshots. Default: the furthest in the log.")
  @Nullable String snapshotName;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = options.loadConfig();
    var repository = BackupRepository.open(options.directory, BackupOptions.getOwner(config));
    List<String> names = repository.listSnapshots();
    if (names.isEmpty() || (snapshotName != null && !names.contains(snapshotName))) {
      throw new IllegalArgumentException(
          "no such snapshot; " + options.directory + " has " + names);
    }
    List<String> foreignNames = SnapshotChecks.findForeignNames(config, repository);
    List<String> ownNames = names.stream().filter(each -> !foreignNames.contains(each)).toList();
    if (ownNames.isEmpty() || (snapshotName != null && foreignNames.contains(snapshotName))) {
      throw new IOException(
          "snapshots %s are of another federation named %s, so nothing was restored"
              .formatted(foreignNames, config.getRoster().getFederation()));
    }
    Optional<ReplicaBackup> replica = BackupOptions.createReplicaBackup(config, repository);
    String name =
        snapshotName == null ? selectSnapshot(repository, ownNames, replica) : snapshotName;
    if (replica.isPresent() && BackupOptions.hasPeers(config)) {
      SnapshotChecks.requireElectable(config, repository, name, replica.get().readVoterIds(name));
    }
    Path data = config.getDataDirectory();
    // Only the national tier recovers its records, and with them the use of the payloads.
    boolean omitsLog =
        config.getSelf().role() == Role.NATIONAL && !replica.orElseThrow().hasIntactLog(ownNames);
    // The unreadable snapshot may be further than the selected one, or have the only log.
    List<Path> blockingFiles = new ArrayList<>(repository.listUnreadableSnapshots());
    blockingFiles.addAll(repository.listUnreadableObjects());
    if (snapshotName == null && !blockingFiles.isEmpty()) {
      throw new IOException(
          ("cannot read %s, so nothing was restored. Correct the permissions or the disk, or name a"
                  + " --snapshot of %s")
              .formatted(BackupOptions.describeFiles(blockingFiles), ownNames));
    }
    Extraction extraction;
    try (var _ = DirectoryLock.acquire(data);
        var progress = ProgressBar.create(spec.commandLine().getErr())) {
      repository.setProgressListener(progress);
      DurableFiles.deleteRecursively(data.resolve(STAGING_NAME));
      requireNoData(config);
      extraction = restoreFiles(config, repository, name, replica, omitsLog);
    }
    List<Path> unreadableFiles = repository.listUnreadableObjects();
    if (!unreadableFiles.isEmpty()) {
      spec.commandLine()
          .getErr()
          .printf(
              "Cannot read %s. If you can correct that, empty %s and restore again.%n",
              BackupOptions.describeFiles(unreadableFiles), data);
    }
    if (omitsLog) {
      throw new IOException(
          ("restored snapshot %s to %s without its log, of which no snapshot has an intact copy."
                  + " Start the node: a group without a log recovers its records from the regions,"
                  + " and uses the restored files")
              .formatted(name, data));
    }
    if (extraction.replayFailure().isPresent()) {
      throw new IOException(
          ("restored snapshot %s to %s, but its log is not verified: %s. A replica with peers cuts"
                  + " its newest segment at the damage. If it does not start, empty it and restore"
                  + " an earlier --snapshot")
              .formatted(name, data, extraction.replayFailure().get().getMessage()));
    }
    List<BlobId> missingIds = extraction.missingIds();
    if (!missingIds.isEmpty()) {
      throw new IOException(
          ("restored snapshot %s to %s, but the backup has no intact copy of %s. Start the node,"
                  + " which derives or fetches those that it can")
              .formatted(name, data, BackupOptions.describePayloads(missingIds)));
    }
    String nextSteps =
        config.getSelf().role() == Role.SITE
            ? "Run 'nareva records import', and then start the node"
            : "Start the node";
    spec.commandLine().getOut().printf("Restored snapshot %s to %s. %s.%n", name, data, nextSteps);
    return unreadableFiles.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  /**
   * Prefers a snapshot of a replica that had caught up, since another may lack log entries. The
   * newest of those is skipped only for one that is known to be further in the log.
   */
  private static String selectSnapshot(
      BackupRepository repository, List<String> names, Optional<ReplicaBackup> replica)
      throws IOException {
    if (replica.isEmpty()) {
      LedgerCoverage coverage = LedgerCoverage.readSnapshots(repository);
      return coverage.unreadableNames().contains(names.getLast())
          ? names.getLast()
          : coverage.findFurthest().orElse(names.getLast());
    }
    for (String name : names.reversed()) {
      if (!replica.get().isStale(name)) {
        SnapshotRanking ranking = replica.get().rankSnapshots(names);
        return ranking.unreadableNames().contains(name)
            ? name
            : ranking.findFurthest().orElse(name);
      }
    }
    return names.getLast();
  }

  /** A site keeps its other files, above all its high-water mark. */
  private static void requireNoData(NodeConfig config) throws IOException {
    boolean isSite = config.getSelf().role() == Role.SITE;
    List<String> names =
        DurableFiles.listNames(config.getDataDirectory()).stream()
            .filter(
                name ->
                    isSite
                        ? name.startsWith(Ledger.FILE_NAME)
                        : !name.equals(DirectoryLock.FILE_NAME))
            .toList();
    if (!names.isEmpty()) {
      throw new IllegalArgumentException(
          "a restore overwrites nothing; first move %s out of %s"
              .formatted(String.join(", ", names), config.getDataDirectory()));
    }
  }

  private static Extraction restoreFiles(
      NodeConfig config,
      BackupRepository repository,
      String name,
      Optional<ReplicaBackup> replica,
      boolean omitsLog)
      throws IOException {
    Path data = config.getDataDirectory();
    Path staging = data.resolve(STAGING_NAME);
    try {
      var extraction = new Extraction(List.of(), Optional.empty());
      if (replica.isEmpty()) {
        repository.extractSnapshot(name, staging);
        LedgerOwner.requireOwnFiles(config, staging);
        Ledger.markRestored(staging);
      } else {
        if (omitsLog) {
          replica.get().extractWithoutLog(name, staging);
        } else {
          extraction = replica.get().extractSnapshot(name, staging);
        }

        new StaleMarker(staging).writeCause("was restored from a backup");
      }
      // Until it has its log, a replica counts as one with an empty disk.
      Comparator<String> logLast = Comparator.comparing("raft"::equals);
      for (String entry : DurableFiles.listNames(staging).stream().sorted(logLast).toList()) {
        DurableFiles.move(staging.resolve(entry), data.resolve(entry));
      }
      return extraction;
    } finally {
      DurableFiles.deleteRecursively(staging);
    }
  }
}
