package org.nareva.keyholder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.KeyUsageReport;

class DrainStateTest {
  private static final ByteString KEY_HASH = ByteString.copyFromUtf8("key");
  private static final KeyHolderStatus WITH_KEY =
      KeyHolderStatus.newBuilder().setKeyHash(KEY_HASH).build();
  private static final KeyUsageReport IN_PROGRESS =
      KeyUsageReport.newBuilder().addKeyHashes(KEY_HASH).build();
  private static final KeyUsageReport ENDED = KeyUsageReport.newBuilder().setEndedRound(1).build();

  private long nowNanos;
  private final DrainState state = new DrainState(() -> nowNanos);

  @Test
  void holderWithKeyStaysUntilItsRoundEnds() {
    assertThat(state.mayStop()).isTrue();
    state.admitKeyRequest(1);
    state.startDrain();

    assertThat(state.applyReport(IN_PROGRESS, WITH_KEY).getIsDraining()).isTrue();
    assertThatThrownBy(() -> state.admitKeyRequest(2)).hasMessageContaining("stopping");
    assertThat(state.mayStop()).isFalse();
    assertThat(state.isReady()).isFalse();
    state.applyReport(ENDED, WITH_KEY);
    assertThat(state.mayStop()).isTrue();
  }

  @Test
  void holderStopsWithoutLeaderAfterTimeout() {
    state.admitKeyRequest(1);
    state.startDrain();
    nowNanos += DrainState.LEADER_TIMEOUT.toNanos() - 1;
    assertThat(state.mayStop()).isFalse();
    nowNanos++;
    assertThat(state.mayStop()).isTrue();
  }

  @Test
  void restartedHolderIsNotReadyDuringRoundWithoutItsKey() {
    assertThat(state.isReady()).isFalse();
    state.applyReport(IN_PROGRESS, KeyHolderStatus.getDefaultInstance());
    nowNanos += DrainState.FIRST_REPORT_TIMEOUT.toNanos();
    assertThat(state.isReady()).isFalse();
    state.applyReport(ENDED, KeyHolderStatus.getDefaultInstance());
    assertThat(state.isReady()).isTrue();
  }

  @Test
  void holderIsReadyWithoutNationalTierAfterTimeout() {
    nowNanos += DrainState.FIRST_REPORT_TIMEOUT.toNanos();
    assertThat(state.isReady()).isTrue();
  }
}
