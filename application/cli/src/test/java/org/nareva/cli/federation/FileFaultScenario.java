package org.nareva.cli.federation;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.copyDirectory;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nareva.aggregator.ScriptedLeader;
import org.nareva.cli.CommandResult;
import org.nareva.client.Blobs;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/** What {@link FileFaultsTest} runs. Once a fault has ended, every stored byte must still exist. */
enum FileFaultScenario {
  /** Each role starts, or refuses to, with each fault in each kind of its files. */
  START {
    @Override
    void runScenario(Path directory) throws Exception {
      try (var federation = new InProcessFederation(directory, List.of(8), 3, 1)) {
        Version version = trainVersion(federation);
        List<String> ids =
            List.of(
                NATIONAL_ID,
                REGIONAL_ID,
                SITE_ID,
                federation.roster.getKeyHolders().getFirst().id());
        for (String id : ids) {
          storeRoster(federation, id);
        }
        for (Member member : federation.roster.getMembers()) {
          if (member.role() != Role.OPERATOR) {
            federation.stopNode(member.id());
          }
        }
        for (String id : ids) {
          Path data = getData(directory, id);
          for (List<Path> files : groupFilesByKind(data)) {
            for (FileFault fault : FileFault.values()) {
              // A site that starts writes to its ledger.
              Map<Path, String> expected = readFiles(id.equals(SITE_ID) ? files : listFiles(data));
              Path roster = data.resolve("roster");
              Object rosterInode = Files.getAttribute(roster, "unix:ino");
              fault.injectInto(files);
              tryStart(federation, id);
              FileFault.removeFrom(files);
              assertThat(readFiles(expected.keySet()))
                  .as("%s in %s", fault, files)
                  .isEqualTo(expected);
              assertThat(Files.getAttribute(roster, "unix:ino")).isEqualTo(rosterInode);
            }
          }
        }
        federation.startNodes();
        assertThat(federation.getLatestVersion()).isEqualTo(version);
      }
    }
  },

  /** A national recovery waits for the region that has the only copies, which are unreadable. */
  RECOVERY {
    @Override
    void runScenario(Path directory) throws Exception {
      try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
        Version version = trainVersion(federation);
        List<Path> files = List.of(getKeySumFile(directory, REGIONAL_ID, version));
        Map<Path, String> expected = readFiles(files);
        for (FileFault fault : FileFault.values()) {
          federation.stopNode(NATIONAL_ID);
          federation.stopNode(REGIONAL_ID);
          DurableFiles.deleteRecursively(getData(directory, NATIONAL_ID));
          fault.injectInto(files);
          federation.startNode(REGIONAL_ID);
          federation.startNode(NATIONAL_ID);

          federation.awaitLeaderStatus(
              status -> status.getRecoveryProgress().contains("[region-0] may have the only copy"));
          FileFault.removeFrom(files);

          assertThat(federation.getLatestVersion()).as("%s", fault).isEqualTo(version);
          assertThat(readFiles(files)).isEqualTo(expected);
        }
      }
    }
  },

  /** Each tier replaces a file with a lasting read error by the other tier's copy. */
  BAD_SECTOR {
    @Override
    void runScenario(Path directory) throws Exception {
      try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
        Version version = trainVersion(federation);
        BlobId keySumId = Blobs.toId(version.getKeySum());
        for (String id : List.of(REGIONAL_ID, NATIONAL_ID)) {
          FileFault.READ_EIO.injectInto(List.of(getKeySumFile(directory, id, version)));
          var payloads = ScriptedLeader.getReplica(federation.getAggregator(id)).getPayloads();
          assertThat(BlobId.compute(payloads.getVerified(keySumId))).isEqualTo(keySumId);
        }
      }
    }
  },

  /** Only an earlier snapshot has one of a version's files, and pruning keeps one snapshot. */
  BACKUP {
    @Override
    void runScenario(Path directory) throws Exception {
      Version version;
      try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
        version = trainVersion(federation);
      }
      Path data = getData(directory, NATIONAL_ID);
      Path node = data.resolveSibling("node.toml");
      Path backups = directory.resolve("backups");
      runSuccessfully("backup", node, backups);
      Path lastCopy = getKeySumFile(directory, NATIONAL_ID, version);
      Map<Path, String> expected = readFiles(listFiles(data.resolve("payloads")));
      Files.delete(lastCopy);
      Path original = directory.resolve("original");
      copyDirectory(backups, original);
      for (List<Path> files :
          Stream.concat(groupFilesByKind(data).stream(), groupFilesByKind(backups).stream())
              .toList()) {
        for (FileFault fault : FileFault.values()) {
          fault.injectInto(files);
          var _ = runCommand("backup", node, backups, "--keep=1", "--catch-up-timeout=0");
          FileFault.removeFrom(files.stream().filter(file -> !Files.notExists(file)).toList());

          runSuccessfully("backup", node, backups, "--keep=1", "--catch-up-timeout=0");
          for (Path payload : expected.keySet()) {
            Path object = backups.resolve("objects").resolve(payload.getFileName());
            assertThat(readContent(object))
                .as("%s in %s", fault, files)
                .isEqualTo(expected.get(payload));
          }
          DurableFiles.deleteRecursively(backups);
          copyDirectory(original, backups);
        }
      }

      DurableFiles.deleteRecursively(data);
      List<Path> copies =
          Stream.concat(
                  listFiles(backups.resolve("objects")).stream(),
                  listFiles(backups.resolve("duplicates")).stream())
              .toList();
      FileFault.OPEN_EACCES.injectInto(copies);
      CommandResult result = runCommand("restore", node, backups);
      assertThat(result.err()).contains("cannot read", "nothing was restored");
      assertThat(data).doesNotExist();
    }
  },

  /** Status 2 would keep a service manager from restarting the node once the error has ended. */
  EXIT_STATUS {
    @Override
    void runScenario(Path directory) throws Exception {
      try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
        federation
            .directory
            .loadNode(NATIONAL_ID)
            .getRosters()
            .storeFirstRoster(DurableFiles::write);
      }
      Path node = getData(directory, NATIONAL_ID).resolveSibling("");
      for (String name : List.of("node.toml", "../../roster", "signing.key", "data/roster")) {
        List<Path> files = List.of(node.resolve(name));
        FileFault.READ_EIO.injectInto(files);
        CommandResult result = runCommand("backup", node, directory.resolve("backups"));
        FileFault.removeFrom(files);

        assertThat(result.status()).as("%s", result).isOne();
        assertThat(result.err()).contains("Input/output error");
      }
    }
  },

  /** A region whose disk can create no file checks no site in, so that none pays. */
  NO_FREE_INODE {
    @Override
    void runScenario(Path directory) throws Exception {
      try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
        federation.startNodes();
        federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 8);
        FileFault.setExhausted(getData(directory, REGIONAL_ID), true);
        federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 0);
        FileFault.setExhausted(getData(directory, REGIONAL_ID), false);
        federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 8);
      }
    }
  };

  private static final String NATIONAL_ID = "national-0";
  private static final String REGIONAL_ID = "region-0-replica-0";
  private static final String SITE_ID = "region-0-site-0";

  /** Files that hold nothing of lasting value. */
  private static final Pattern SCRATCH_PATH =
      Pattern.compile("(^|/)(uploads|cache|models)/|probe|lock$|bootstrap$|\\.tmp$|-shm$");

  abstract void runScenario(Path directory) throws Exception;

  @SuppressWarnings({"SystemExitOutsideMain", "CatchAndPrintStackTrace"})
  public static void main(String[] arguments) {
    try {
      valueOf(arguments[0]).runScenario(Path.of(arguments[1]));
      System.exit(0);
    } catch (Exception | AssertionError e) {
      e.printStackTrace();
      System.exit(1);
    }
  }

  /** Starts every node, and returns version 1 once it is served. */
  static Version trainVersion(InProcessFederation federation) throws Exception {
    federation.startNodes();
    federation.resumeTraining();
    return waitUntil(federation::getLatestVersion, version -> version.getNumber() == 1);
  }

  /** A node's process does this, but {@link InProcessFederation} does not. */
  private static void storeRoster(InProcessFederation federation, String id) throws IOException {
    federation.getStartedConfig(id).getRosters().storeFirstRoster(DurableFiles::write);
  }

  private static void tryStart(InProcessFederation federation, String id) throws Exception {
    try {
      federation.startNode(id);
    } catch (IOException | RuntimeException _) {
      return; // A refusal to start is a correct outcome.
    }
    storeRoster(federation, id);
    federation.stopNode(id);
  }

  private static Path getData(Path directory, String id) {
    return directory.resolve("federation/nodes").resolve(id).resolve("data");
  }

  private static Path getKeySumFile(Path directory, String id, Version version) {
    return getData(directory, id)
        .resolve("payloads")
        .resolve(Blobs.toId(version.getKeySum()).toFileName());
  }

  private static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(Files::isRegularFile)
          .filter(file -> !SCRATCH_PATH.matcher(root.relativize(file).toString()).find())
          .toList();
    }
  }

  /** Files are of one kind if their paths differ only in hashes and numbers. */
  private static Collection<List<Path>> groupFilesByKind(Path root) throws IOException {
    return listFiles(root).stream()
        .collect(
            groupingBy(
                file -> file.toString().replaceAll("[0-9a-f]{64}|[0-9]+", ""),
                TreeMap::new,
                Collectors.toList()))
        .values();
  }

  private static Map<Path, String> readFiles(Collection<Path> files) throws IOException {
    Map<Path, String> contents = new HashMap<>();
    for (Path file : files) {
      contents.put(file, readContent(file));
    }
    return contents;
  }

  /** Returns a hash that ignores the zeros with which Ratis pads a segment. */
  private static String readContent(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int length = content.length;
    while (length > 0 && content[length - 1] == 0) {
      length--;
    }
    return BlobId.compute(Arrays.copyOf(content, length)).toFileName();
  }
}
