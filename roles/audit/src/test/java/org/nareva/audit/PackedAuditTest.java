package org.nareva.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.nareva.audit.TestHistory.Round;
import org.nareva.audit.ViolationException.Rule;

/** From version 2 on, the audit downloads packed aggregates and recomputes the other files. */
class PackedAuditTest extends AuditFixture {
  @BeforeEach
  void publishPackedVersion() throws IOException {
    history.packsAggregates = true;
    history.publishRound(_ -> {});
  }

  @Test
  void downloadsNoDerivedFileExceptToContinue() throws Exception {
    history.publishRound(_ -> {});
    assertThat(runAudit().newVersionCount()).isEqualTo(4);
    history.publishRound(_ -> {});
    assertThat(runAudit().newVersionCount()).isOne();

    assertThat(api.requestedFiles)
        .filteredOn(name -> name.matches("[234]\\.(weights|optimizer_state|aggregate)"))
        .containsExactly("3.optimizer_state");
  }

  static Stream<Arguments> createCases() {
    return Stream.of(
        TamperingTest.createCase(
            Rule.AGGREGATE, "fingerprints", r -> r.editAggregate = values -> values[7]++),
        TamperingTest.createCase(
            Rule.AGGREGATE, "packed", r -> r.editRecord = v -> v.setAggregate(v.getWeights())),
        TamperingTest.createCase(
            Rule.MODEL, "server step", r -> r.editWeights = TamperingTest::flipBit),
        TamperingTest.createCase(
            Rule.MODEL, "server step", r -> r.editOptimizerState = TamperingTest::flipBit),
        TamperingTest.createCase(
            Rule.MODEL,
            "training copy",
            r -> r.editRecord = v -> v.setTrainingCopy(v.getKeySum())));
  }

  @ParameterizedTest(name = "{0}: {1}")
  @MethodSource("createCases")
  void forgedVersionFailsWithItsCause(Rule rule, String detail, Consumer<Round> edit)
      throws IOException {
    history.publishRound(edit);
    history.publishRound(_ -> {});
    assertViolation(3, rule, detail);
    assertViolation(3, rule, detail);
  }

  @Test
  void alteredPackedAggregateFailsAndAnAbsentOneIsReplacedByTheFiles() throws Exception {
    Path file = history.getFile("2.packed_aggregate");
    Files.write(file, new byte[(int) Files.size(file)]);
    assertViolation(2, Rule.FILE, "packed_aggregate");
    Files.delete(file);
    assertThat(runAudit().state().getVersions()).hasSize(3);
  }
}
