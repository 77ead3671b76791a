package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.v1.FileLoss;
import org.nareva.protocol.v1.Version;

class FileLossesTest {
  private final GroupState.Builder state = GroupState.newBuilder();

  @BeforeEach
  void loseApprovedVersion() {
    for (int number = 0; number < 3; number++) {
      serveVersion(Version.newBuilder());
    }
    serveVersion(Version.newBuilder().setApprovedVersion(2));
    serveVersion(Version.newBuilder().addLostVersions(1).addLostVersions(2));
    // The files of version 1 have returned.
    state.getRecoveryBuilder().addMissingVersions(2);
  }

  @Test
  void onlyTheCountAndTheApprovedVersionRemainOfAnOldLoss() {
    for (int count = 0; count < FileLosses.RECENT_VERSION_COUNT; count++) {
      assertThat(FileLosses.describeLoss(state.build(), _ -> false).getRecentVersionsList())
          .containsExactly(2L);
      serveVersion(Version.newBuilder());
    }

    assertThat(FileLosses.describeLoss(state.build(), _ -> false))
        .isEqualTo(FileLoss.newBuilder().setVersionCount(1).putApprovedVersions("", 2).build());
  }

  @Test
  void approvedWeightsThatAnotherVersionSharesAreNotLost() {
    assertThat(FileLosses.describeLoss(state.build(), _ -> true).getApprovedVersionsMap())
        .isEmpty();
  }

  private void serveVersion(Version.Builder version) {
    state.addRecentVersions(version.setNumber(Chains.countVersions(state)).build().toByteString());
    state.getRecoveryBuilder().getServedBuilder().setCount(Chains.countVersions(state));
  }
}
