package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundTiming;
import org.nareva.protocol.v1.Spec;

class RoundTimingsTest {
  private final TestGroup region = new TestGroup(Tier.REGIONAL);

  @ParameterizedTest
  @CsvSource({"3010, c8", "7000, c9"})
  void resultNamesTheLastChildOrTheSilentOne(long sealedAtMillis, String expectedId) {
    region.apply(region.createOpen(1, 10).setProposedAtMillis(1000));
    var spec = Spec.newBuilder().setFloor(8).build().toByteString();
    region.apply(Commands.createSpec(1, spec).toBuilder().setProposedAtMillis(2000));
    for (int index = 0; index < 8; index++) {
      region.deliver(index, 1);
    }
    region.apply(
        Commands.forChild(1, "c8")
            .setReject(RefusedException.createRefusal(Reason.MALFORMED, "invalid"))
            .setProposedAtMillis(3000));
    region.apply(Commands.createSeal(1).toBuilder().setProposedAtMillis(sealedAtMillis));
    region.apply(
        Commands.createRefusal(1, Reason.ROUND_CLOSED, "closed").toBuilder()
            .setProposedAtMillis(9000));

    assertThat(region.state.getRecentRounds(0).getTiming())
        .isEqualTo(
            RoundTiming.newBuilder()
                .setOpenedAtMillis(1000)
                .setSpecAtMillis(2000)
                .setDecidedAtMillis(3000)
                .setSealedAtMillis(sealedAtMillis)
                .setEndedAtMillis(9000)
                .setAwaitedChildId(expectedId)
                .build());
  }
}
