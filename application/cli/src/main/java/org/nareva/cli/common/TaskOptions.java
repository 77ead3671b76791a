package org.nareva.cli.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.OptionalLong;
import org.nareva.client.GroupClient;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Task;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.site.records.TaskDirectories;
import picocli.CommandLine.Option;

/** The arguments of a command on one task's models. Its configuration has that task's settings. */
public final class TaskOptions extends ClientOptions {
  @Option(names = "--task", paramLabel = "ID", description = "Default: main, the first task.")
  String name = Task.FIRST_NAME;

  @Override
  public NodeConfig loadConfig() {
    try {
      return selectTask(super.loadConfig(), Task.parseName(name), getTimeout());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the read of task " + name + " was interrupted", e);
    }
  }

  /** A site that runs the task needs no connection for this. */
  public static NodeConfig selectTask(NodeConfig config, String id, Duration timeout)
      throws IOException, InterruptedException {
    if (id.equals(Task.FIRST_ID)) {
      return config;
    }
    for (Task task : TaskDirectories.listTasks(config)) {
      if (task.getId().equals(id)) {
        return config.selectTask(task);
      }
    }
    if (config.getSelf().role() == Role.OPERATOR) {
      refreshRoster(config, timeout);
    }
    try (GroupClient client = openReader(config, timeout)) {
      return config.selectTask(
          Task.parse(
              client.getTaskVersion(id, OptionalLong.of(0), timeout).getTask().getDefinition()));
    } catch (RefusedException e) {
      throw e.getReason() == Reason.NOT_FOUND
          ? new IllegalArgumentException(e.getRefusal().getDetail(), e)
          : e;
    }
  }
}
