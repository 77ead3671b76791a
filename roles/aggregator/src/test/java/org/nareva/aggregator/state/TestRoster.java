package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.nareva.aggregator.v1.Command;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterDraft;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.config.TaskKind;
import org.nareva.documents.RoundKeys;
import org.nareva.documents.ShareSealing;
import org.nareva.masking.Keystream;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A roster, by default of two regions of 10 sites. */
final class TestRoster {
  static final int MIN_SITES = 12;

  final Roster roster;
  private final FederationDirectory directory;

  TestRoster(Path path, Schedule schedule) {
    this(path, schedule, List.of(10, 10));
  }

  TestRoster(Path path, Schedule schedule, List<Integer> regionSizes) {
    Settings settings = Settings.create(16, new Budget(8, 1e-6, 5), MIN_SITES, schedule);
    directory = Provisioner.create(FederationFile.createLocal(settings, regionSizes, 1, 1), path);
    roster = directory.loadNode("national-0").getRoster();
  }

  /** Signs a task of 5 rounds. */
  Task signTask(String id, Duration period) {
    Schedule schedule =
        new Schedule(period, Duration.ofMinutes(1), Duration.ofMinutes(1), null, null, 0, false);
    Settings settings = Settings.create(16, new Budget(8, 1e-6, 5, 0.1), MIN_SITES, schedule);
    return Task.sign(
        directory.loadOperator(),
        id,
        TaskKind.TRAINING,
        settings,
        JsonMapper.shared().createObjectNode(),
        1);
  }

  Task signQuery(String id, boolean ignoresPause) {
    String parameters =
        """
        {"max_records": 9, "statistics": {"type": "mean", "column": "age", "min": 0, "max": 99}}
        """;
    return signQuery(id, JsonMapper.shared().readTree(parameters), ignoresPause);
  }

  Task signQuery(String id, JsonNode parameters, boolean ignoresPause) {
    return Task.sign(
        directory.loadOperator(),
        id,
        TaskKind.STATISTICS,
        roster.getSettings().forOneRound(0.1),
        parameters,
        1,
        ignoresPause);
  }

  /** Signs one successor for each of {@code roundCounts}, and returns the last. */
  Roster signPlans(int... roundCounts) throws IOException {
    Path file = directory.getRosterFile();
    Roster next = roster;
    for (int roundCount : roundCounts) {
      String settings =
          """
          name = "%s"
          model.dimension = 16
          privacy = { unit = "hospital", epsilon = 8, planned_rounds = %d, min_sites = %d }
          """
              .formatted(roster.getFederation(), roundCount, MIN_SITES);
      var draft = new RosterDraft(RootKey.load(directory.getRootKeyFile()), file);
      draft.setSettingsFile(Files.writeString(file.resolveSibling("plan.toml"), settings));
      file = file.resolveSibling("roster-" + (next.getVersion() + 1));
      next = draft.signRoster(file);
    }
    return next;
  }

  /** Returns a signed key for {@code round} from each key holder. */
  List<Signed> createRoundKeys(long round) {
    return roster.getKeyHolders().stream()
        .map(
            holder ->
                RoundKeys.sign(
                    directory.loadNode(holder.id()).getIdentity(),
                    roster,
                    round,
                    ShareSealing.generateKeyPair(Keystream.createSecret()).getPublicKey()))
        .toList();
  }

  /** Returns the commands that {@code actions} propose. */
  static List<Command> getProposals(Set<Action> actions) {
    return actions.stream()
        .filter(Action.Propose.class::isInstance)
        .map(action -> ((Action.Propose) action).command())
        .toList();
  }

  static void assertProposesRefusal(Set<Action> actions, Reason expected) {
    assertThat(getProposals(actions))
        .extracting(command -> command.getRefuse().getReason())
        .containsExactly(expected);
  }
}
