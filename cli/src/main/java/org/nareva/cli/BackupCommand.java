package org.nareva.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import java.util.concurrent.Callable;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Role;
import org.nareva.site.Ledger;
import org.nareva.storage.BackupRepository;
import org.nareva.storage.BlobId;
import org.nareva.storage.DirectoryLock;
import org.nareva.storage.DurableFiles;
import org.nareva.storage.ReplicaBackup;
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
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class BackupCommand implements Callable<Integer> {
  /** Longer than a round, after which the log is idle. */
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  private static final DateTimeFormatter NAME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

  @Spec CommandSpec spec;
  @Mixin BackupOptions options;

  @Option(
      names = "--keep",
      paramLabel = "N",
      defaultValue = "14",
      description = "Delete all but the newest N snapshots. Default: 14.")
  int keptCount;

  @Option(
      names = "--verify",
      description = "Also read the earlier copies. Exits with 1 if any was damaged.")
  boolean verify;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (keptCount < 1) {
      throw new IllegalArgumentException("--keep must be at least 1, not " + keptCount);
    }
    NodeConfig config = options.loadConfig();
    PrintWriter out = spec.commandLine().getOut();
    var repository =
        BackupRepository.openOrCreate(options.directory, BackupOptions.getOwner(config));
    try (var _ = DirectoryLock.acquire(options.directory)) {
      int damagedCount = verify ? repository.deleteDamagedObjects() : 0;
      Map<String, BlobId> files =
          config.getSelf().role() == Role.SITE
              ? copyLedger(config, repository)
              : new ReplicaBackup(config.getDataDirectory(), repository).copyFiles(TIMEOUT);
      String name = NAME_FORMAT.format(Instant.now());
      repository.writeSnapshot(name, files);
      repository.pruneSnapshots(keptCount);
      out.printf(
          "Saved snapshot %s of %s: %d %s, %d bytes.%n",
          name,
          config.getSelf().id(),
          files.size(),
          files.size() == 1 ? "file" : "files",
          files.values().stream().mapToLong(BlobId::size).sum());
      if (damagedCount > 0) {
        throw new IOException(
            "damaged copies: %d. The new snapshot is complete, but earlier ones may not be; check the disk of %s"
                .formatted(damagedCount, options.directory));
      }
    }
    return ExitCode.OK;
  }

  private Map<String, BlobId> copyLedger(NodeConfig config, BackupRepository repository)
      throws IOException {
    Path temporary = Files.createTempDirectory(options.directory, ".ledger");
    try {
      Ledger.copyDatabase(config.getDataDirectory(), temporary);
      return Map.of(Ledger.FILE_NAME, repository.addObject(temporary.resolve(Ledger.FILE_NAME)));
    } finally {
      DurableFiles.deleteRecursively(temporary);
    }
  }
}
