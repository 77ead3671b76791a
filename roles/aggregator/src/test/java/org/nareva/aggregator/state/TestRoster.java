package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.nareva.aggregator.v1.Command;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.documents.RoundKeys;
import org.nareva.documents.ShareSealing;
import org.nareva.masking.Keystream;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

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
