package org.nareva.aggregator.rounds;

import com.google.protobuf.ByteString;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.RecoveryGrace;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.HeartbeatAttachment;

/** Encodes and applies the state that a leader attaches to its Raft heartbeats. Thread-safe. */
record HeartbeatExchange(LocalReplica replica, TimerExchange timers) {
  byte[] createAttachment() {
    return HeartbeatAttachment.newBuilder()
        .setTimers(timers.exportTimers())
        .setExtensionAgeMillis(TimerExchange.getMillisSince(replica.recoveryGrace.resumedAtNanos()))
        .build()
        .toByteArray();
  }

  void handleAttachment(byte[] message) {
    HeartbeatAttachment attachment =
        Rounds.parseCommitted(HeartbeatAttachment.parser(), ByteString.copyFrom(message));
    timers.inheritTimers(attachment.getTimers());
    if (attachment.hasExtensionAgeMillis()) {
      replica.recoveryGrace =
          new RecoveryGrace(TimerExchange.subtractFromNow(attachment.getExtensionAgeMillis()));
    }
  }
}
