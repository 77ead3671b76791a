package org.nareva.config;

import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The TOML file from which an operator adds a task. See docs/reference/tasks.md.
 *
 * @param initialModel the supplied version 0, which {@code settings} names by its hash
 */
public record TaskFile(String id, Settings settings, @Nullable InitialModel initialModel) {
  /**
   * Reads a task for the federation of {@code roster}. Unless null, {@code id} replaces the file's.
   */
  public static TaskFile load(Path file, Roster roster, @Nullable String id) {
    return TomlTable.read(
        file,
        root -> {
          Optional<String> ownId = root.find("id").map(TomlValue::asString);
          String name = id != null ? id : ownId.orElseGet(() -> root.get("id").asString());
          FederationTerms terms = FederationTerms.readTask(root, roster);
          return new TaskFile(Task.parseName(name), terms.settings(), terms.initialModel());
        });
  }

  /** Returns this task, which must have records, without held-out patients. */
  public TaskFile withoutEvaluation() {
    ObjectNode tree = Mappers.JSON.valueToTree(settings);
    tree.withObjectProperty("records").remove("evaluation");
    return new TaskFile(id, Mappers.JSON.treeToValue(tree, Settings.class), initialModel);
  }

  /**
   * Returns this task with {@code file} as its version 0. Under the hospital unit, that run
   * averages.
   */
  public TaskFile withInitialModel(Path file) {
    InitialModel model = InitialModel.read(file);
    ObjectNode tree = Mappers.JSON.valueToTree(settings);
    tree.put("initial_model_sha256", model.sha256());
    if (settings.optimizer() == Optimizer.CALIBRATED) {
      tree.set("optimizer", Mappers.JSON.valueToTree(Optimizer.AVERAGING));
    }
    return new TaskFile(id, Mappers.JSON.treeToValue(tree, Settings.class), model);
  }
}
