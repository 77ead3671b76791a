package org.nareva.cli.task;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.common.Publications;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.RosterWatcher;
import org.nareva.client.status.TaskSummary;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.config.TaskFile;
import org.nareva.config.TaskKind;
import org.nareva.derivation.ModelDescriptions;
import org.nareva.documents.Versions;
import org.nareva.model.ModelFile;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.PublishRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.tensors.TensorFile;
import tools.jackson.databind.JsonNode;

/** Adds a task of any kind to a running federation. */
public final class TaskAddition {
  /** The status lists another operator's task only once its version 0 is served. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  private TaskAddition() {}

  /** Returns the roster with the terms of such a task, if they are valid. Sends nothing. */
  static Roster validateDraft(
      NodeConfig operator, String id, TaskKind kind, Settings settings, JsonNode parameters) {
    Task draft = Task.sign(operator, id, kind, settings, parameters, /* firstRound= */ 1);
    Roster terms = operator.getRoster().selectTask(draft.signed());
    terms.requireValidTask();
    return terms;
  }

  /**
   * Signs the task, and returns its version 0 once that is served.
   *
   * @param parameters a JSON object for the kind
   */
  public static Version addTask(
      NodeConfig operator,
      ClientOptions options,
      TaskFile file,
      TaskKind kind,
      JsonNode parameters,
      PrintWriter progress)
      throws IOException, InterruptedException {
    long endNanos =
        System.nanoTime() + Publications.computeTimeout(operator, options.getTimeout()).toNanos();
    while (true) {
      try {
        return attemptAddition(operator, options, file, kind, parameters, progress);
      } catch (RefusedException e) {
        if (e.getReason() != Reason.STALE_TASK_LIST || System.nanoTime() - endNanos > 0) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static Version attemptAddition(
      NodeConfig operator,
      ClientOptions options,
      TaskFile file,
      TaskKind kind,
      JsonNode parameters,
      PrintWriter progress)
      throws IOException, InterruptedException {
    TaskPlan plan = TaskPlan.fetch(operator, options);
    String name = Task.formatName(file.id());
    if (plan.status().tasks().stream().anyMatch(task -> task.id().equals(name))) {
      throw new IllegalArgumentException(
          "task " + name + " already exists, and an id is never used twice");
    }
    plan.requireFreeShare(file.settings().budget().share());
    // After a restore, the national tier shows round 0 until it opens the next one.
    long nextRound =
        1
            + Math.max(
                plan.status().getNationalGroup().round(),
                plan.status().tasks().stream().mapToLong(TaskSummary::roundCount).sum());
    boolean ignoresPause = kind.isOneRound() && plan.isPaused();
    Task task =
        Task.sign(operator, file.id(), kind, file.settings(), parameters, nextRound, ignoresPause);
    operator.getRoster().selectTask(task.signed()).requireValidTask();
    byte[] requestId = new byte[Versions.REQUEST_ID_SIZE];
    new SecureRandom().nextBytes(requestId);
    PublishRequest.Builder request =
        PublishRequest.newBuilder()
            .setRequestId(ByteString.copyFrom(requestId))
            .setTaskId(file.id())
            .setTaskDefinition(task.signed())
            .setKnownTaskCount(plan.status().tasks().size());
    Path canonicalFile = Files.createTempFile("nareva-model", ".safetensors");
    try (var _ = RosterWatcher.start(operator);
        GroupClient client = ClientOptions.openClient(operator)) {
      if (file.initialModel() != null) {
        try (TensorFile model = TensorFile.open(file.initialModel().file());
            OutputStream output = Files.newOutputStream(canonicalFile)) {
          ModelFile.writeCanonical(
              output,
              model,
              ModelDescriptions.createInitial(operator.selectTask(task).getRoster()));
        }
        request.setFile(Blobs.toRef(BlobId.compute(canonicalFile)));
      }
      return Publications.sendRequest(
          client,
          request.build(),
          request.hasFile() ? canonicalFile : null,
          Publications.computeTimeout(operator, options.getTimeout()),
          progress);
    } finally {
      Files.delete(canonicalFile);
    }
  }
}
