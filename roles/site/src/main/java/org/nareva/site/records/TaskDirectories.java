package org.nareva.site.records;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.Task;
import org.nareva.protocol.v1.Signed;
import org.nareva.storage.DurableFiles;

/** A site's directory for each task after the first. All their content can be obtained again. */
public final class TaskDirectories {
  private static final String DEFINITION_FILE_NAME = "definition";

  private TaskDirectories() {}

  /**
   * Creates the directory of the task that {@code config} selects, and empties one of another
   * definition.
   */
  public static void storeDefinition(NodeConfig config, Task task) throws IOException {
    Path directory = config.getTaskDirectory();
    if (!readDefinition(directory).equals(Optional.of(task))) {
      deleteTree(directory);
      DurableFiles.createDirectories(directory);
      DurableFiles.write(directory.resolve(DEFINITION_FILE_NAME), task.signed().toByteArray());
    }
  }

  /** Returns the tasks that the site has joined and not left. The site may be running. */
  public static List<Task> listTasks(NodeConfig config) throws IOException {
    List<Task> tasks = new ArrayList<>();
    for (Path directory : listDirectories(config)) {
      readDefinition(directory).ifPresent(tasks::add);
    }
    return tasks;
  }

  public static void deleteOthers(NodeConfig config, List<String> retainedIds) throws IOException {
    for (Path directory : listDirectories(config)) {
      if (!retainedIds.contains(String.valueOf(directory.getFileName()))) {
        deleteTree(directory);
      }
    }
  }

  /** Deletes the copy of the records of a task that the site has left. */
  public static void deleteSnapshot(NodeConfig config, String taskId) throws IOException {
    deleteTree(config.getTasksDirectory().resolve(taskId).resolve(Generations.DIRECTORY_NAME));
  }

  /** Deletes the selected task's snapshot, and returns a directory that only its owner can read. */
  static Path createSnapshotDirectory(NodeConfig config) throws IOException {
    Path parent = config.getTaskDirectory().toAbsolutePath().resolve(Generations.DIRECTORY_NAME);
    deleteTree(parent);
    DurableFiles.createDirectories(parent);
    return Files.createTempDirectory(parent, Generations.PREFIX);
  }

  /** Deletes each task's snapshot unless it derives from {@code generation}, whatever its rule. */
  static void deleteSnapshotsExcept(NodeConfig config, String generation) throws IOException {
    for (Path directory : listDirectories(config)) {
      Path parent = directory.resolve(Generations.DIRECTORY_NAME);
      if (!isOfGeneration(parent.resolve(Generations.LINK_NAME), generation)) {
        deleteTree(parent);
      }
    }
  }

  /** A task's snapshot can be derived again, so an unreadable one counts as outdated. */
  private static boolean isOfGeneration(Path snapshot, String generation) {
    try {
      return !generation.isEmpty() && Origin.read(snapshot).generation().equals(generation);
    } catch (IOException _) {
      return false;
    }
  }

  /** An import and the running site can delete the same files at once. */
  private static void deleteTree(Path directory) throws IOException {
    while (!Files.notExists(directory)) {
      try {
        DurableFiles.deleteRecursively(directory);
      } catch (NoSuchFileException _) {
        // The other process has made progress.
      } catch (UncheckedIOException failure) {
        if (!(failure.getCause() instanceof NoSuchFileException)) {
          throw failure.getCause();
        }
      }
    }
  }

  private static List<Path> listDirectories(NodeConfig config) throws IOException {
    try (Stream<Path> entries = Files.list(config.getTasksDirectory())) {
      return entries.filter(path -> !Files.isRegularFile(path)).sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private static Optional<Task> readDefinition(Path directory) throws IOException {
    try {
      return Optional.of(
          Task.parse(
              Signed.parseFrom(Files.readAllBytes(directory.resolve(DEFINITION_FILE_NAME)))));
    } catch (NoSuchFileException | InvalidProtocolBufferException | ConfigException _) {
      return Optional.empty();
    }
  }
}
