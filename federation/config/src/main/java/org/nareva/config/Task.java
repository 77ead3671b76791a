package org.nareva.config;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.nareva.model.analysis.Analysis;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.TaskDefinition;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A task after the first, as an operator has signed it. {@link Roster#selectTask} gives its
 * settings.
 *
 * @param signed the document from which {@code definition} was parsed
 */
public record Task(Signed signed, TaskDefinition definition) {
  /** The first task's id in every message. Users see {@link #FIRST_NAME}. */
  public static final String FIRST_ID = "";

  public static final String FIRST_NAME = "main";

  /** In bytes. Every spec repeats the document. */
  public static final int MAX_SIZE = 32 << 10;

  private static final String DOMAIN = "nareva.task.v1";

  /** An id is also a directory name and a segment of a URL, and every header repeats it. */
  private static final Pattern ID = Pattern.compile("[a-z0-9][a-z0-9_-]{0,31}");

  /** The keys of {@link Settings} that all tasks take from the roster. */
  private static final List<String> SHARED_KEYS =
      List.of("min_sites", "floor_fraction", "unit", "schedule");

  /**
   * Signs a task. Of the schedule in {@code settings}, only the period applies.
   *
   * @param firstRound at most the next round
   */
  public static Task sign(
      NodeConfig operator,
      String id,
      TaskKind kind,
      Settings settings,
      JsonNode parameters,
      long firstRound) {
    return sign(operator, id, kind, settings, parameters, firstRound, /* ignoresPause= */ false);
  }

  /** {@code ignoresPause} lets a one-round task run while an operator has paused training. */
  public static Task sign(
      NodeConfig operator,
      String id,
      TaskKind kind,
      Settings settings,
      JsonNode parameters,
      long firstRound,
      boolean ignoresPause) {
    TaskDefinition definition =
        TaskDefinition.newBuilder()
            .setFederation(operator.getRoster().getFederation())
            .setId(id)
            .setOperatorId(operator.getSelf().id())
            .setKind(kind.toString())
            .setSettingsJson(Mappers.JSON.writeValueAsString(settings))
            .setParametersJson(parameters.toString())
            .setFirstRound(firstRound)
            .setIgnoresPause(ignoresPause)
            .build();
    return parse(operator.getIdentity().sign(DOMAIN, definition));
  }

  /** Parses an untrusted document, without verifying its signature. */
  public static Task parse(Signed signed) {
    int size = signed.getSerializedSize();
    ConfigException.require(
        size <= MAX_SIZE, "the task has %d bytes; the limit is %d", size, MAX_SIZE);
    try {
      var task = new Task(signed, TaskDefinition.parseFrom(signed.getBody()));
      ConfigException.require(
          !parseName(task.getId()).equals(FIRST_ID),
          "\"%s\" is the id of the first task",
          FIRST_NAME);
      ConfigException.require(
          task.getParameters().isObject() && task.definition.getFirstRound() > 0,
          "the task's parameters or first_round are invalid");
      ConfigException.require(
          task.getKind().isOneRound() || !task.definition.getIgnoresPause(),
          "only a one-round task can ignore a pause");
      return task;
    } catch (InvalidProtocolBufferException | JacksonException e) {
      throw new ConfigException("the task's definition cannot be parsed", e);
    }
  }

  /** Reads only the kind of an untrusted document. Returns false if that is malformed or empty. */
  public static boolean declaresOneRound(Signed signed) {
    try {
      return TaskKind.parse(TaskDefinition.parseFrom(signed.getBody()).getKind()).isOneRound();
    } catch (InvalidProtocolBufferException | ConfigException _) {
      return false;
    }
  }

  /** Returns the id of the task that a user calls {@code name}. */
  public static String parseName(String name) {
    ConfigException.require(
        ID.matcher(name).matches(),
        "a task's id must be 1 to 32 lower-case ASCII letters, digits, - or _");
    return name.equals(FIRST_NAME) ? FIRST_ID : name;
  }

  public static String formatName(String id) {
    return id.equals(FIRST_ID) ? FIRST_NAME : id;
  }

  public String getId() {
    return definition.getId();
  }

  public TaskKind getKind() {
    return TaskKind.parse(definition.getKind());
  }

  public JsonNode getParameters() {
    return Mappers.JSON.readTree(definition.getParametersJson());
  }

  /** {@code settings} are this task's. Returns nothing for a training task. */
  Optional<Analysis> parseAnalysis(Settings settings) {
    if (!getKind().isOneRound()) {
      return Optional.empty();
    }
    try {
      Analysis analysis = getKind().parseAnalysis(settings, getParameters());
      ConfigException.require(
          settings.budget().plannedRounds() == 1 && analysis.getLength() <= settings.dimension(),
          "task %s needs planned_rounds 1 and a dimension of at least %d",
          getId(),
          analysis.getLength());
      return Optional.of(analysis);
    } catch (JacksonException | IllegalArgumentException e) {
      throw new ConfigException(
          "task " + getId() + " has invalid parameters: " + e.getMessage(), e);
    }
  }

  /** A renewal of the operator's keys keeps its tasks. A revocation or a removal ends them. */
  boolean isAuthorizedBy(Roster roster) {
    return definition.getFederation().equals(roster.getFederation())
        && roster
            .findMember(definition.getOperatorId())
            .filter(
                member -> member.role() == Role.OPERATOR && member.verifyWithAnyKey(DOMAIN, signed))
            .isPresent();
  }

  /** Returns this task's settings in a federation whose roster has {@code shared}. */
  Settings mergeSettings(Settings shared) {
    try {
      Settings own = Mappers.JSON.readValue(definition.getSettingsJson(), Settings.class);
      ObjectNode merged = Mappers.JSON.valueToTree(own);
      ObjectNode sharedTree = Mappers.JSON.valueToTree(shared);
      ObjectNode schedule = sharedTree.withObjectProperty("schedule");
      schedule.set("period", merged.required("schedule").required("period"));
      schedule.put("max_rounds", own.budget().plannedRounds());
      merged.setAll(sharedTree.retain(SHARED_KEYS));
      return Mappers.JSON.treeToValue(merged, Settings.class);
    } catch (JacksonException | IllegalArgumentException | ClassCastException e) {
      throw new ConfigException("task " + getId() + " has invalid settings", e);
    }
  }
}
