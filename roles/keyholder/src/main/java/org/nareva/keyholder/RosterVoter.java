package org.nareva.keyholder;

import com.google.protobuf.ByteString;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.ConfigException;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.keyholder.checkpoint.HolderCheckpoint;
import org.nareva.keyholder.checkpoint.RosterVotes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/** Decides who may ask this key holder to vote for a roster, and stores each vote. Thread-safe. */
final class RosterVoter {
  private final NodeConfig config;
  private final HolderCheckpoint checkpoint;

  RosterVoter(NodeConfig config, HolderCheckpoint checkpoint) {
    this.config = config;
    this.checkpoint = checkpoint;
  }

  /** Returns this holder's signature, under the keys that the roster in {@code content} lists. */
  synchronized ByteString signRoster(ByteString content, Member caller) {
    try {
      Roster next = config.verifyRoster(content);
      requireCaller(next, caller);
      RosterVotes.requireVotable(
          config.getRosters().getState(), checkpoint.getSection(RosterVotes.NAME), next);
      Identity identity =
          next.findMember(config.getSelf().id())
              .flatMap(config::findIdentity)
              .orElseThrow(
                  () ->
                      new RefusedException(Reason.BUSY, "it lacks the keys that the roster lists"));
      checkpoint.updateSection(RosterVotes.NAME, content);
      return CertifiedRoster.signVote(next, identity);
    } catch (ConfigException e) {
      throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
    }
  }

  private void requireCaller(Roster next, Member caller) {
    Roster active = config.getRoster();
    boolean isActive = next.getHash().equals(active.getHash());
    // An operator that only the new roster lists has no authority but the root's emergency.
    boolean isOperator =
        caller.role() == Role.OPERATOR
            && (next.isEmergency()
                || active.findMember(caller.id()).filter(caller::equals).isPresent());
    if (!isActive && !isOperator) {
      throw new RefusedException(
          Reason.UNAUTHORIZED, "only an operator of the active roster may publish the next");
    }
    // An emptied holder may have forgotten a vote. A new machine starts with the new roster.
    boolean remembersVotes = checkpoint.isReady() || (checkpoint.isFirstStart() && !isActive);
    if (!remembersVotes && !(isOperator && next.isEmergency())) {
      throw new RefusedException(Reason.ROUND_NOT_READY, "it is empty, and has not caught up");
    }
  }
}
