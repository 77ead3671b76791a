package org.nareva.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.nareva.aggregator.state.GroupTransitions.INITIAL_STATE;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.aggregator.state.RecoveryPlanner;
import org.nareva.aggregator.state.RecoveryPlanner.Answer;
import org.nareva.aggregator.state.RecoveryQuorum;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.ChainPage;
import org.opentest4j.MultipleFailuresError;

class RevokedKeysRecoveryTest {
  @Test
  void emptyGroupOmitsARecordOfAnOlderRosterThatOnlyOneRegionHas(@TempDir Path directory) {
    Roster roster = createRoster(directory);
    List<String> ids = roster.getRegionIds();
    Answer forged = createAnswer(ids.get(0), roster.getVersion() - 1, 100, "first", "forged");
    Answer current = createAnswer(ids.get(1), roster.getVersion(), 1, "first", "second");
    Answer lagging = createAnswer(ids.get(2), roster.getVersion() - 1, 1, "first");
    Answer alsoCurrent = createAnswer(ids.get(2), roster.getVersion(), 1, "first", "second");

    assertThat(isComplete(roster, forged, current)).isFalse();
    assertThat(isComplete(roster, lagging, current)).isTrue();
    assertThat(
            RecoveryPlanner.selectChain(INITIAL_STATE, roster, List.of(forged, current, lagging)))
        .contains(current);

    List<Answer> restarted = restartLeaders(forged, current, alsoCurrent);
    assertThat(RecoveryPlanner.selectChain(INITIAL_STATE, roster, restarted))
        .contains(restarted.get(1));
  }

  @Test
  @ExpectedToFail(
      value = "restarted regions cannot prove that they have every served record",
      withExceptions = MultipleFailuresError.class)
  void forgedRecordIsOmittedAfterARestartOfRegionsThatLackTheNewerRoster(@TempDir Path directory) {
    Roster roster = createRoster(directory);
    List<String> ids = roster.getRegionIds();
    List<Answer> answers =
        restartLeaders(
            createAnswer(ids.get(0), roster.getVersion() - 1, 100, "first", "forged"),
            createAnswer(ids.get(1), roster.getVersion(), 1, "first"),
            createAnswer(ids.get(2), roster.getVersion() - 1, 1, "first"));

    Answer selected = RecoveryPlanner.selectChain(INITIAL_STATE, roster, answers).orElseThrow();

    assertSoftly(
        softly ->
            softly
                .assertThat(selected.page().getRecordsList())
                .doesNotContain(ByteString.copyFromUtf8("forged")));
  }

  private static Roster createRoster(Path directory) {
    return new Federation(
            directory.resolve("federation"), Collections.nCopies(3, Roster.MIN_REGION_SITES))
        .roster;
  }

  private static List<Answer> restartLeaders(Answer... answers) {
    return Stream.of(answers)
        .map(
            each -> new Answer(each.regionId(), each.page().toBuilder().clearIsConfirmed().build()))
        .toList();
  }

  private static boolean isComplete(Roster roster, Answer... answers) {
    return new RecoveryQuorum(INITIAL_STATE, roster, List.of(answers), true, List.of())
        .isComplete(Set.of(), Set.of());
  }

  private static Answer createAnswer(
      String regionId, long rosterVersion, long generation, String... records) {
    ChainPage.Builder page = ChainPage.newBuilder().setIsConfirmed(true);
    Stream.of(records).map(ByteString::copyFromUtf8).forEach(page::addRecords);
    page.getStatusBuilder().setGeneration(generation).setRecordCount(records.length);
    page.getHeadBuilder().setIsLatest(true).getVersionBuilder().setRosterVersion(rosterVersion);
    return new Answer(regionId, page.build());
  }
}
