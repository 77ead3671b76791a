package org.nareva.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.control.NodeEvent.Kind;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.Target;

class TriggerMatcherTest {
  private static TriggerMatcher createMatcher(Fault.Trigger trigger) {
    var target = new Target.Replicas(OptionalInt.empty(), Target.Selector.LEADER);
    var fault =
        new Fault(
            2, trigger, Fault.Action.KILL, target, null, Fault.Repetition.ONCE, Fault.Options.NONE);
    return new TriggerMatcher(List.of(new FaultRecord(fault)));
  }

  private static NodeEvent createEvent(Kind kind, long round, long value, String detail) {
    return new NodeEvent(0, kind, "national-0", "national", round, value, detail);
  }

  @Test
  void acceptedFiresOnceInItsRound() {
    TriggerMatcher matcher = createMatcher(new Fault.Accepted(3));
    assertThat(matcher.takeDueFaults(createEvent(Kind.ACCEPTED, 1, 3, ""))).isEmpty();
    assertThat(matcher.takeDueFaults(createEvent(Kind.ACCEPTED, 2, 2, ""))).isEmpty();
    assertThat(matcher.takeDueFaults(createEvent(Kind.ACCEPTED, 2, 3, ""))).hasSize(1);
    assertThat(matcher.takeDueFaults(createEvent(Kind.ACCEPTED, 2, 4, ""))).isEmpty();
  }

  @Test
  void acceptedFiresAtSealThatListsEnoughChildren() {
    TriggerMatcher matcher = createMatcher(new Fault.Accepted(10));
    assertThat(matcher.takeDueFaults(createEvent(Kind.SEALED, 2, 9, ""))).isEmpty();
    assertThat(matcher.takeDueFaults(createEvent(Kind.SEALED, 2, 10, ""))).hasSize(1);
  }

  @Test
  void uploadingCountsDistinctChildren() {
    TriggerMatcher matcher = createMatcher(new Fault.Uploading(2));
    assertThat(matcher.takeDueFaults(createEvent(Kind.UPLOADING, 2, 0, "region0"))).isEmpty();
    assertThat(matcher.takeDueFaults(createEvent(Kind.UPLOADING, 2, 0, "region0"))).isEmpty();
    assertThat(matcher.isAwaitingUploads(2)).isTrue();
    assertThat(matcher.takeDueFaults(createEvent(Kind.UPLOADING, 2, 0, "region1"))).hasSize(1);
    assertThat(matcher.isAwaitingUploads(2)).isFalse();
  }

  @Test
  void sealedFiresOnLaterPhaseButNotOnNationalRefusal() {
    TriggerMatcher matcher = createMatcher(new Fault.AtPhase(Fault.Phase.SEALED));
    assertThat(matcher.takeDueFaults(createEvent(Kind.REFUSED, 2, 0, ""))).isEmpty();
    assertThat(matcher.takeDueFaults(createEvent(Kind.UNMASKING, 2, 0, ""))).hasSize(1);
  }
}
