package org.nareva.aggregator.health;

import com.google.common.collect.Comparators;
import java.util.stream.Stream;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Spec;

/**
 * The uploads of a group's newest round, with those of its adopted regions.
 *
 * @param totalSize the estimated bytes of all children's payloads
 * @param pendingSize the part of {@code totalSize} whose children are undecided
 */
record RoundLoad(long round, Stage stage, long totalSize, long pendingSize) {
  /** Among a group's rounds, the last stage in this order applies. */
  enum Stage {
    IDLE,
    /** The spec is committed, and no upload is reserved. */
    TRAINING,
    /** Before the spec or after the seal, when a transfer of the leadership delays the round. */
    COORDINATING,
    UPLOADING
  }

  private static final RoundLoad EMPTY = new RoundLoad(0, Stage.IDLE, 0, 0);

  static RoundLoad create(GroupState state) {
    return Stream.concat(
            Stream.of(state.getRound()),
            state.getAdoptedRegionsMap().values().stream().map(region -> region.getRound()))
        .filter(round -> !round.getIsReplaced())
        .map(RoundLoad::createForRound)
        .reduce(EMPTY, RoundLoad::add);
  }

  static boolean hasReservedUpload(Round round) {
    return Rounds.isInProgress(round) && round.getChildrenList().stream().anyMatch(Child::hasOffer);
  }

  private static RoundLoad createForRound(Round round) {
    Spec spec = Rounds.parseSpec(round);
    long payloadSize = (long) spec.getDimension() * spec.getUploadBits() / Byte.SIZE;
    Stage stage = getStage(round);
    long pendingCount = round.getChildrenList().stream().filter(Rounds::isUndecided).count();
    return new RoundLoad(
        round.getNumber(),
        stage,
        payloadSize * round.getChildrenCount(),
        stage == Stage.IDLE ? 0 : payloadSize * pendingCount);
  }

  private static Stage getStage(Round round) {
    if (!Rounds.isInProgress(round)) {
      return Stage.IDLE;
    }
    if (round.getPhase() != Phase.PHASE_COLLECTING) {
      return Stage.COORDINATING;
    }
    return hasReservedUpload(round) ? Stage.UPLOADING : Stage.TRAINING;
  }

  private RoundLoad add(RoundLoad other) {
    return new RoundLoad(
        Math.max(round, other.round),
        Comparators.max(stage, other.stage),
        totalSize + other.totalSize,
        pendingSize + other.pendingSize);
  }
}
