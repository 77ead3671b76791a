package org.nareva.site.training;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nareva.site.storage.SiteStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The working files of one run of an own trainer, which can hold records. Closing deletes them. */
final class RunDirectory implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunDirectory.class);
  private static final String PREFIX = "run-";
  private static final Pattern OWNER_PID = Pattern.compile(PREFIX + "([0-9]{1,18})-.*");
  private static final Set<PosixFilePermission> PERMISSIONS =
      PosixFilePermissions.fromString("rwx------");
  private static final Set<String> OPEN_NAMES = ConcurrentHashMap.newKeySet();

  private final Path parent;
  private final String name =
      PREFIX + ProcessHandle.current().pid() + "-" + UUID.randomUUID().toString().substring(0, 8);

  RunDirectory(Path parent) {
    this.parent = parent;
    OPEN_NAMES.add(name);
  }

  Path getPath() {
    return parent.resolve(name);
  }

  Path getModelFile() {
    return getPath().resolve("model.safetensors");
  }

  /** Holds {@code HOME} and the output. A sandbox mounts a file system in memory over it. */
  Path getScratchDirectory() {
    return getPath().resolve("scratch");
  }

  void createDirectory() throws IOException {
    SiteStorage.restoreSubdirectory(parent);
    Files.createDirectory(getPath(), PosixFilePermissions.asFileAttribute(PERMISSIONS));
    Files.createDirectory(getScratchDirectory());
  }

  /**
   * Deletes what ended runs have left. A trial of this site or of {@code doctor} may be running.
   */
  void deleteStaleSiblings() throws IOException {
    try (DirectoryStream<Path> runs = Files.newDirectoryStream(parent, PREFIX + "*")) {
      for (Path run : runs) {
        if (!isInUse(run.getFileName().toString())) {
          deleteRun(run);
        }
      }
    }
  }

  @Override
  public void close() {
    deleteRun(getPath());
    OPEN_NAMES.remove(name);
  }

  private static boolean isInUse(String runName) {
    Matcher owner = OWNER_PID.matcher(runName);
    return OPEN_NAMES.contains(runName)
        || (owner.matches()
            && ProcessHandle.of(Long.parseLong(owner.group(1)))
                .filter(process -> !process.equals(ProcessHandle.current()))
                .isPresent());
  }

  private static void deleteRun(Path run) {
    try {
      deleteTree(run);
    } catch (IOException | RuntimeException _) {
      // The cause would quote a file name that the command chose.
      LOGGER.warn("cannot delete {}", run);
    }
  }

  /** A trainer can leave directories that are read-only, as by copying one. */
  private static void deleteTree(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      Files.setPosixFilePermissions(path, PERMISSIONS);
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
        for (Path entry : entries) {
          deleteTree(entry);
        }
      }
    }
    Files.deleteIfExists(path);
  }
}
