package org.nareva.keyholder.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.ConfigException;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Identity;
import org.nareva.config.Provisioner;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterDraft;
import org.nareva.config.RosterState;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.RosterCertificate;

/**
 * Runs {@link RosterVotes} and {@link RosterState} on a tree of root-signed rosters, with 2
 * dishonest key holders and lost, repeated and reordered messages.
 */
@SuppressWarnings("NullAway.Init")
class RosterVotesTest {
  private static final int HONEST_COUNT = 5;
  private static final int SEED_COUNT = 60;

  /** Each roster of the tree, with the certificate that it would get. */
  private static final List<CertifiedRoster> TREE = new ArrayList<>();

  private static Roster first;

  enum PlantedBug {
    NONE,
    FORGETS_VOTES,
    COMPARES_ONLY_VERSIONS,
    TRUSTS_THE_ROOT_SIGNATURE
  }

  @BeforeAll
  static void signTree(@TempDir Path path) throws IOException {
    Settings settings = Settings.create(3000, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    FederationDirectory directory =
        Provisioner.create(
            FederationFile.createLocal(settings, List.of(16), 1, 1), path.resolve("federation"));
    first = directory.loadOperator().getRoster();
    RootKey root = RootKey.load(directory.getRootKeyFile());
    Map<String, Identity> holders = new HashMap<>();
    first
        .getKeyHolders()
        .forEach(each -> holders.put(each.id(), directory.loadNode(each.id()).getIdentity()));
    // A binary tree of 3 levels, in which siblings differ in a revocation.
    List<Path> files = new ArrayList<>(List.of(directory.getRosterFile()));
    for (int index = 0; index < 14; index++) {
      var draft = new RosterDraft(root, files.get(index / 2));
      if (index % 2 == 0) {
        draft.revokeMember("region-0-site-" + index);
      }
      if (index % 5 == 4) {
        draft.declareEmergency();
      }
      files.add(path.resolve("roster-" + index));
      Roster roster = draft.signRoster(files.getLast());
      RosterCertificate.Builder certificate = RosterCertificate.newBuilder();
      holders.forEach(
          (id, keys) -> certificate.putSignatures(id, CertifiedRoster.signVote(roster, keys)));
      TREE.add(new CertifiedRoster(roster, certificate.build()));
    }
  }

  @Test
  void onlyOneRosterOfEachVersionTakesEffectAndNoRevocationIsUndone() {
    int certifiedCount =
        IntStream.range(0, SEED_COUNT).map(seed -> runHistory(seed, PlantedBug.NONE)).sum();

    assertThat(certifiedCount).isGreaterThan(SEED_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "FORGETS_VOTES, one certificate for each version",
    "COMPARES_ONLY_VERSIONS, no revocation is undone",
    "TRUSTS_THE_ROOT_SIGNATURE, no draft takes effect"
  })
  void historyDetectsAPlantedBug(PlantedBug bug, String property) {
    List<String> failures = new ArrayList<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        var _ = runHistory(seed, bug);
      } catch (AssertionError e) {
        failures.add(String.valueOf(e.getMessage()));
      }
    }

    assertThat(failures).anyMatch(message -> message.contains(property));
  }

  @Test
  void provisionalRosterYieldsToItsParentUnlessThatUndoesARevocation() {
    CertifiedRoster parent = TREE.get(1);
    CertifiedRoster revocation = TREE.get(4);
    CertifiedRoster other = TREE.get(5);

    assertThat(
            RosterState.createInstalled(other.roster()).activateRoster(parent, _ -> true).active())
        .isEqualTo(parent);
    assertThat(
            RosterState.createInstalled(other.roster())
                .activateRoster(parent, _ -> false)
                .active()
                .roster())
        .isEqualTo(other.roster());
    assertThat(
            RosterState.createInstalled(revocation.roster())
                .activateRoster(parent, _ -> true)
                .active()
                .roster())
        .isEqualTo(revocation.roster());
  }

  @Test
  void nodeRefusesEvenACertifiedRosterThatUndoesARevocation() {
    RosterState state = RosterState.createInstalled(first).publishRoster(TREE.getFirst());

    assertThatThrownBy(() -> state.publishRoster(TREE.get(5)))
        .hasMessageContaining("would undo the revocation of region-0-site-0");
  }

  /** Returns the number of certified rosters. */
  private static int runHistory(int seed, PlantedBug bug) {
    var random = new Random(seed);
    var section = new RosterVotes();
    List<RosterState> states =
        new ArrayList<>(Collections.nCopies(HONEST_COUNT, RosterState.createInstalled(first)));
    List<ByteString> votes = new ArrayList<>(Collections.nCopies(HONEST_COUNT, ByteString.EMPTY));
    Map<CertifiedRoster, Integer> voterMasks = new HashMap<>();
    TreeMap<Long, CertifiedRoster> certified = new TreeMap<>();
    for (int step = 0; step < 24; step++) {
      CertifiedRoster next = TREE.get(random.nextInt(Math.min(TREE.size(), 2 + step)));
      long version = next.roster().getVersion();
      for (int index = 0; index < HONEST_COUNT; index++) {
        if (random.nextBoolean() && isVotable(states.get(index), votes.get(index), next, bug)) {
          votes.set(index, section.merge(votes.get(index), next.roster().toBytes(), first));
          voterMasks.merge(next, 1 << index, (left, right) -> left | right);
        }
      }
      // The 2 dishonest holders sign everything.
      boolean isCertified =
          Integer.bitCount(voterMasks.getOrDefault(next, 0)) + 2 >= Roster.KEY_THRESHOLD;
      if (isCertified) {
        assertThat(certified.computeIfAbsent(version, _ -> next))
            .as("one certificate for each version")
            .isSameAs(next);
        certified.forEach(
            (otherVersion, other) ->
                assertKeepsRevocations(
                    (otherVersion < version ? other : next).roster(),
                    (otherVersion < version ? next : other).roster()));
      }
      int index = random.nextInt(HONEST_COUNT);
      RosterState before = states.get(index);
      RosterState after =
          deliverRoster(
              before,
              isCertified || bug == PlantedBug.TRUSTS_THE_ROOT_SIGNATURE
                  ? next
                  : CertifiedRoster.createUncertified(next.roster()),
              random.nextBoolean());
      states.set(index, after);
      assertThat(List.of(after.active(), after.published()))
          .as("no draft takes effect")
          .allMatch(each -> each.roster().equals(first) || certified.containsValue(each));
      assertThat(after.active().getCertifiedVersion())
          .isBetween(
              before.active().getCertifiedVersion(), after.published().getCertifiedVersion());
      assertKeepsRevocations(before.published().roster(), after.createEffectiveRoster());
      if (isCertified) {
        assertKeepsRevocations(next.roster(), after.createEffectiveRoster());
      }
    }
    return certified.size();
  }

  private static boolean isVotable(
      RosterState state, ByteString vote, CertifiedRoster next, PlantedBug bug) {
    if (bug == PlantedBug.COMPARES_ONLY_VERSIONS) {
      return vote.isEmpty()
          || next.roster().getVersion() > first.verifyOtherVersion(vote).getVersion();
    }
    try {
      RosterVotes.requireVotable(
          state, bug == PlantedBug.FORGETS_VOTES ? ByteString.EMPTY : vote, next.roster());
      return true;
    } catch (ConfigException _) {
      return false;
    }
  }

  private static RosterState deliverRoster(
      RosterState state, CertifiedRoster next, boolean isActive) {
    try {
      return isActive ? state.activateRoster(next, _ -> true) : state.publishRoster(next);
    } catch (ConfigException _) {
      return state;
    }
  }

  private static void assertKeepsRevocations(Roster earlier, Roster later) {
    assertThat(earlier.getRevocations())
        .as("no revocation is undone")
        .allMatch(each -> later.isRevoked(each.getSigningKey()));
  }
}
