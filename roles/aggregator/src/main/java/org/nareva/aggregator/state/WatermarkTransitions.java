package org.nareva.aggregator.state;

import java.util.Collection;
import java.util.List;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.WatermarkState;
import org.nareva.config.Roster;
import org.nareva.protocol.Registers;
import org.nareva.protocol.v1.WatermarkRegister;
import org.nareva.replication.Watermarks;

/** The national tier's rules for the regions' recovery watermarks, and for its own. */
public final class WatermarkTransitions {
  /** More than a region claims between two national losses. */
  private static final long REGIONAL_EPOCHS_PER_LOSS = 10_000;

  /** Any two quorums of key holders share this many, of which 2 may be old or empty. */
  private static final int QUORUM_OVERLAP = 2 * Roster.KEY_THRESHOLD - Roster.KEY_HOLDER_COUNT;

  private WatermarkTransitions() {}

  /** After a national loss, a region's term starts above every epoch that it may have claimed. */
  public static WatermarkRegister getRegister(GroupState state, String regionId) {
    long epoch = state.getWatermarks().getLossEpoch() * REGIONAL_EPOCHS_PER_LOSS;
    return state
        .getWatermarks()
        .getRegistersOrDefault(
            regionId,
            WatermarkRegister.newBuilder().setTerm(epoch * Watermarks.TERMS_PER_EPOCH).build());
  }

  static GroupState updateRegister(GroupState state, String regionId, WatermarkRegister request) {
    GroupState.Builder next = state.toBuilder();
    next.getWatermarksBuilder()
        .putRegisters(regionId, Registers.update(getRegister(state, regionId), request));
    return next.build();
  }

  /** A leader that a new epoch has fenced may have acceptances that its successor lacks. */
  static GroupState recordReceipts(GroupState state, Command command) {
    WatermarkRegister request = command.getRecordReceipts().getRegister();
    String groupId =
        command.getStandbyId().isEmpty() ? command.getChildId() : command.getStandbyId();
    GroupState next = updateRegister(state, groupId, request);
    return Registers.haveSameOwner(getRegister(next, groupId), request)
        ? ChildTransitions.recordReceipts(next, command)
        : state;
  }

  /** A log that has lost entries may have old watermarks, so they all become unknown. */
  static GroupState recordLoss(GroupState state, long epoch) {
    return epoch <= state.getWatermarks().getLossEpoch()
        ? state
        : state.toBuilder()
            .setWatermarks(WatermarkState.newBuilder().setLossEpoch(epoch).setHasLostEntries(true))
            .build();
  }

  /** Returns the key holders' {@code replies} that have accepted {@code request}. */
  public static List<WatermarkRegister> selectGrants(
      WatermarkRegister request, Collection<WatermarkRegister> replies) {
    return replies.stream()
        .filter(reply -> request.getTerm() == 0 || Registers.haveSameOwner(reply, request))
        .toList();
  }

  /**
   * Returns the national register, from the {@code replies} of at least 5 key holders. It has the
   * owner of {@code request} only if 5 of them do, and a watermark only if 3 of those have one.
   */
  public static WatermarkRegister combineReplies(
      WatermarkRegister request, Collection<WatermarkRegister> replies) {
    List<WatermarkRegister> grants = selectGrants(request, replies);
    if (grants.size() < Roster.KEY_THRESHOLD) {
      long term = replies.stream().mapToLong(WatermarkRegister::getTerm).max().orElseThrow();
      return WatermarkRegister.newBuilder().setTerm(term).build();
    }
    WatermarkRegister merged = grants.stream().reduce(Registers::merge).orElseThrow();
    return grants.stream().filter(WatermarkRegister::hasWatermark).count() >= QUORUM_OVERLAP
        ? merged
        : merged.toBuilder().clearWatermark().build();
  }
}
