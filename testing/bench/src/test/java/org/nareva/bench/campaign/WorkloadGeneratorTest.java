package org.nareva.bench.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nareva.bench.workload.Dropout;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.Workload;

class WorkloadGeneratorTest {
  private static final List<Workload> WORKLOADS =
      LongStream.rangeClosed(1, 200)
          .mapToObj(WorkloadGenerator::generateWorkload)
          .map(WorkloadGenerator::parseWorkload)
          .toList();
  private static final List<Fault> FAULTS =
      WORKLOADS.stream().flatMap(workload -> workload.faults().stream()).toList();

  @Test
  void seedDeterminesWorkload() {
    assertThat(WorkloadGenerator.parseWorkload(WorkloadGenerator.generateWorkload(1)))
        .isEqualTo(WORKLOADS.getFirst());
    assertThat(WORKLOADS.stream().map(Workload::faults)).doesNotHaveDuplicates();
  }

  @Test
  void startsNoFaultInLastRound() {
    assertThat(WORKLOADS)
        .allMatch(
            workload -> workload.faults().stream().allMatch(f -> f.round() < workload.rounds()));
  }

  @Test
  void combinesEveryActionWithEveryTargetAndTrigger() {
    assertThat(FAULTS).hasSizeGreaterThan(6 * WORKLOADS.size());
    for (Fault.Action action : FaultGenerator.ACTIONS) {
      List<Fault> faults = FAULTS.stream().filter(fault -> fault.action() == action).toList();
      assertThat(faults.stream().map(f -> f.target().format().replaceAll(":\\d+", "")))
          .contains("site", "keyholder", "region:leader", "region:follower")
          .contains("national:leader", "national:follower");
      assertThat(faults.stream().map(fault -> fault.trigger().getClass()).distinct()).hasSize(4);
      for (Fault.Phase phase : Fault.Phase.values()) {
        assertThat(faults.stream().map(Fault::trigger)).contains(new Fault.AtPhase(phase));
      }
    }
    assertThat(FAULTS.stream().map(f -> f.target().format()))
        .contains("national:all", "region:0:all");
    assertThat(FAULTS).anyMatch(fault -> fault.duration() == null);
  }

  @Test
  void outagesHaveTheOtherActionsAndLeaveMembersDown() {
    List<Fault> faults =
        LongStream.rangeClosed(1, 400)
            .mapToObj(OutageGenerator::generateWorkload)
            .flatMap(json -> WorkloadGenerator.parseWorkload(json).faults().stream())
            .toList();

    assertThat(Stream.concat(faults.stream().map(Fault::action), FaultGenerator.ACTIONS.stream()))
        .contains(Fault.Action.values());
    assertThat(faults)
        .anyMatch(fault -> fault.action() == Fault.Action.KILL && fault.duration() == null)
        .anyMatch(fault -> fault.repetition().count() > 1)
        .anyMatch(fault -> fault.target().format().equals("sites:0.33"))
        .anyMatch(fault -> fault.options().oldBackup());
    assertThat(faults.stream().map(fault -> fault.options().port())).contains("api", "raft");
  }

  @Test
  void variesTopologyAndDropouts() {
    assertThat(WORKLOADS.stream().flatMap(w -> w.dropouts().stream()).map(Dropout::phase))
        .contains(Dropout.Phase.values());
    assertThat(WORKLOADS.stream().flatMap(workload -> workload.regions().stream())).contains(7, 8);
    assertThat(WORKLOADS.stream().map(Workload::regionalReplicas)).contains(1, 3, 5);
    assertThat(WORKLOADS.stream().map(Workload::nationalReplicas)).contains(1, 3, 5);
    assertThat(WORKLOADS.stream().map(Workload::dimension)).contains(1, 4_000_000);
  }
}
