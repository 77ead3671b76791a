package org.nareva.bench.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.nareva.bench.control.WorkDirectory;
import org.nareva.storage.DurableFiles;

/** Where a host keeps the files of each run. */
public sealed interface RunStorage {
  WorkDirectory getDirectory(UUID runId);

  /** Makes room for {@code runId}. */
  default void deleteOtherRuns(UUID runId) throws IOException {}

  /** Called once the run's processes have exited. */
  default void cleanUp(UUID runId) throws IOException {}

  /** The runner's own directory, for a single run. The runner decides whether to keep it. */
  record Embedded(Path path) implements RunStorage {
    @Override
    public WorkDirectory getDirectory(UUID runId) {
      return new WorkDirectory(path, path.resolve("data"));
    }
  }

  /** A subdirectory for each run. Only the logs of the last run remain. */
  record Standalone(Path workPath, Path dataPath) implements RunStorage {
    @Override
    public WorkDirectory getDirectory(UUID runId) {
      return new WorkDirectory(workPath.resolve("run-" + runId), dataPath.resolve("data-" + runId));
    }

    @Override
    public void deleteOtherRuns(UUID runId) throws IOException {
      for (Path parent : List.of(workPath, dataPath)) {
        deleteEntries(
            parent,
            name -> name.matches("(run|data)-[0-9a-f-]{36}") && !name.endsWith(runId.toString()));
      }
    }

    @Override
    public void cleanUp(UUID runId) throws IOException {
      WorkDirectory directory = getDirectory(runId);
      DurableFiles.deleteRecursively(directory.dataPath());
      deleteEntries(
          directory.path(),
          name -> !directory.path().resolve(name).equals(directory.getLogDirectory()));
    }

    private static void deleteEntries(Path parent, Predicate<String> isSelected)
        throws IOException {
      if (Files.isDirectory(parent)) {
        try (Stream<Path> entries = Files.list(parent)) {
          for (Path entry : entries.toList()) {
            if (isSelected.test(String.valueOf(entry.getFileName()))) {
              DurableFiles.deleteRecursively(entry);
            }
          }
        }
      }
    }
  }
}
