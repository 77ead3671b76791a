package org.nareva.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.nareva.keyholder.KeyHolderState;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.ShareDeliveryReply;
import org.nareva.protocol.v1.ShareSum;
import org.nareva.protocol.v1.Signed;

/** A real {@link KeyHolderState} that may restart before any call. */
final class SimulatedHolder {
  final String id;

  private final World world;

  /** One state; with {@link Mutation#APPROVE_TWICE} also a copy, as if restored from a backup. */
  private final List<KeyHolderState> states = new ArrayList<>();

  private int startCount;

  SimulatedHolder(World world, String id) {
    this.world = world;
    this.id = id;
    restart();
  }

  Signed getRoundKey(long round) {
    injectRestart();
    return states.stream().map(state -> state.getRoundKey(round)).toList().getFirst();
  }

  ShareDeliveryReply deliverShares(ShareDelivery delivery) {
    injectRestart();
    return states.stream().map(state -> state.deliverShares(delivery)).toList().getFirst();
  }

  Signed approve(ByteString manifest) {
    return callState("Approve", manifest, state -> state.approve(manifest));
  }

  ShareSum unmask(ByteString manifest, Approvals approvals) {
    ShareSum sum =
        callState("Unmask", manifest, state -> state.unmask(Hashes.compute(manifest), approvals));
    world.oracle.checkShareSum(id, manifest);
    return sum;
  }

  private <T> T callState(String method, ByteString manifest, Function<KeyHolderState, T> call) {
    injectRestart();
    String label = id + " " + method + " manifest-" + world.oracle.getManifestIndex(manifest);
    try {
      T reply = call.apply(states.getFirst());
      world.scheduler.traceEvent("%s -> answered", label);
      return reply;
    } catch (RefusedException refusal) {
      if (states.size() > 1 && refusal.getReason() == Reason.CONFLICTING_MANIFEST) {
        return call.apply(states.getLast());
      }
      world.scheduler.traceEvent("%s -> refused: %s", label, refusal.getReason());
      world.scheduler.incrementCounter("holder refused: " + refusal.getReason());
      throw refusal;
    }
  }

  private void injectRestart() {
    if (world.scheduler.injectFault(Fault.RESTART_HOLDER, id)) {
      restart();
    }
  }

  private void restart() {
    states.clear();
    String label = id + " start " + startCount++;
    int copyCount = world.scheduler.mutation == Mutation.APPROVE_TWICE ? 2 : 1;
    for (int index = 0; index < copyCount; index++) {
      states.add(
          new KeyHolderState(
              world.federation.identities.get(id),
              world.roster,
              Federation.createKeystream(label)));
    }
  }
}
