package org.nareva.site.records;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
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
      if (Files.exists(directory)) {
        DurableFiles.deleteRecursively(directory);
      }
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
        DurableFiles.deleteRecursively(directory);
      }
    }
  }

  private static List<Path> listDirectories(NodeConfig config) throws IOException {
    try (Stream<Path> entries = Files.list(config.getTasksDirectory())) {
      return entries.sorted().toList();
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
