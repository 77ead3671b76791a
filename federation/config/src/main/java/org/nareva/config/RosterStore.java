package org.nareva.config;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.nareva.config.NodeConfig.Membership;
import org.nareva.config.NodeDirectory.FileWriter;
import org.nareva.protocol.v1.RosterSet;

/**
 * A node's {@link RosterState}, and its keys under the active roster. Each change is durable before
 * it takes effect. Thread-safe.
 */
public final class RosterStore {
  private final NodeDirectory directory;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  /** Whether this node has run under its uncertified roster, in a release without certificates. */
  private final boolean hasMigratedRoster;

  private boolean isStored;
  private volatile RosterState state;
  private volatile Membership membership;

  RosterStore(NodeDirectory directory, RosterState state, Member self) {
    this.directory = directory;
    this.state = state;
    hasMigratedRoster = directory.hasMigratedRoster(state.active().roster());
    membership = new Membership(state.createEffectiveRoster(), self, directory.loadIdentity(self));
  }

  public RosterState getState() {
    return state;
  }

  Membership getMembership() {
    return membership;
  }

  /** Returns the file that {@code enrol install} replaces. It may be a draft. */
  public Path getInstalledFile() {
    return directory.getRosterFile();
  }

  /** Stores an installed first roster, so that installing another does not replace it. */
  public synchronized void storeFirstRoster(FileWriter writer) throws IOException {
    if (!isStored && state.active().isCertified() && !directory.hasCertifiedRoster()) {
      directory.storeRosters(state, writer);
    }
    isStored = true;
  }

  /** Applies {@link RosterState#publishRoster}. */
  public synchronized void publishRoster(CertifiedRoster next, FileWriter writer)
      throws IOException {
    changeState(state.publishRoster(next), writer);
  }

  /** Applies {@link RosterState#activateRoster}. */
  public synchronized void activateRoster(CertifiedRoster next, FileWriter writer)
      throws IOException {
    changeState(state.activateRoster(next, this::mayReturnTo), writer);
  }

  /** Applies {@link RosterState#activateCommitted}, and returns whether the roster changed. */
  @CanIgnoreReturnValue
  public synchronized boolean activateCommitted(ByteString content, FileWriter writer)
      throws IOException {
    RosterState before = state;
    changeState(state.activateCommitted(membership.roster().verifyOtherVersion(content)), writer);
    return !state.equals(before);
  }

  /**
   * Applies the rosters that another node has sent.
   *
   * @param knowsRounds whether the sender is a server, and so knows which roster is active
   */
  public synchronized void receiveRosters(RosterSet update, boolean knowsRounds, FileWriter writer)
      throws IOException {
    RosterState next = state;
    if (update.hasPublished()) {
      next = next.publishRoster(next.parseRoster(update.getPublished()));
    }
    if (update.hasActive()) {
      CertifiedRoster active = next.parseRoster(update.getActive());
      next =
          knowsRounds ? next.activateRoster(active, this::mayReturnTo) : next.publishRoster(active);
    }
    changeState(next, writer);
  }

  /** Looks again for the roster's keys, if this node could not read them when it adopted it. */
  public synchronized void reloadIdentity() {
    membership = createMembership(membership.roster());
  }

  Optional<Identity> findIdentity(Member entry) {
    return Optional.of(membership.identity())
        .filter(entry::hasKeysOf)
        .or(() -> directory.listIdentities().stream().filter(entry::hasKeysOf).findAny());
  }

  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  private boolean mayReturnTo(Roster roster) {
    return !hasMigratedRoster
        && roster.findMember(membership.self().id()).flatMap(this::findIdentity).isPresent();
  }

  private void changeState(RosterState next, FileWriter writer) throws IOException {
    if (!next.equals(state)) {
      directory.storeRosters(next, writer);
      membership = createMembership(next.createEffectiveRoster());
      state = next;
      listeners.forEach(Runnable::run);
    }
  }

  private Membership createMembership(Roster roster) {
    Member self = roster.findMember(membership.self().id()).orElse(membership.self());
    return new Membership(roster, self, findIdentity(self).orElse(membership.identity()));
  }
}
