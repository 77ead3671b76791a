package org.nareva.cli.backup;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.nareva.client.RosterExchange;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.ConfigException;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.RosterSet;
import org.nareva.storage.BackupRepository;

/** Decides whether a replica's snapshot can work in the node's federation and group. */
final class SnapshotChecks {
  private static final Duration ROSTER_TIMEOUT = Duration.ofSeconds(10);

  private SnapshotChecks() {}

  /** Returns the snapshots whose stored roster is of another federation with the same name. */
  static List<String> findForeignNames(NodeConfig config, BackupRepository repository)
      throws IOException {
    List<String> foreignNames = new ArrayList<>();
    for (String name : repository.listSnapshots()) {
      Optional<byte[]> content;
      try {
        content = repository.findContent(name, "roster");
      } catch (IOException _) {
        continue; // Such a snapshot is neither pruned nor restored.
      }
      if (content.isPresent()
          && isForeign(config.getRosters().getState().active(), content.get())) {
        foreignNames.add(name);
      }
    }
    return foreignNames;
  }

  /** A federation has one chain of root keys, and one certified roster of each version. */
  private static boolean isForeign(CertifiedRoster own, byte[] content) {
    try {
      RosterSet stored = RosterSet.parseFrom(content);
      if (!stored.hasActive()) {
        // A release without certificates stored the roster file itself.
        var _ = own.roster().verifyOtherVersion(ByteString.copyFrom(content));
        return false;
      }
      var other =
          new CertifiedRoster(
              own.roster().verifyOtherVersion(stored.getActive().getContent()),
              stored.getActive().getCertificate());
      return own.isCertified() && other.isCertified() && own.roster().conflictsWith(other.roster());
    } catch (InvalidProtocolBufferException _) {
      return false; // A damaged file shows nothing, and the node fetches its rosters again.
    } catch (ConfigException e) {
      return !(e.getCause() instanceof InvalidProtocolBufferException);
    }
  }

  /** Returns the snapshot's active roster, unless it has no intact, certified one. */
  private static Optional<Roster> findStoredRoster(
      NodeConfig config, BackupRepository repository, String name) throws IOException {
    try {
      RosterSet stored =
          RosterSet.parseFrom(repository.findContent(name, "roster").orElse(new byte[0]));
      return Optional.of(stored)
          .filter(RosterSet::hasActive)
          .map(set -> config.getRosters().getState().parseRoster(set.getActive()))
          .filter(CertifiedRoster::isCertified)
          .map(CertifiedRoster::roster);
    } catch (InvalidProtocolBufferException | ConfigException _) {
      return Optional.empty();
    }
  }

  /**
   * Requires that a log with {@code voterIds} can elect this replica. The other replicas are empty,
   * so no other can be elected. The installed roster may be old, so the newest of it, the servers'
   * and the snapshot's own decides.
   */
  static void requireElectable(
      NodeConfig config, BackupRepository repository, String name, Set<String> voterIds)
      throws IOException {
    Member self = config.getSelf();
    List<Member> servers = new ArrayList<>(config.getRoster().getKeyHolders());
    servers.addAll(config.getRoster().getReplicas(Roster.NATIONAL_GROUP));
    servers.remove(self);
    Roster fetched = new RosterExchange(config, ROSTER_TIMEOUT).fetchActiveRoster(servers);
    Roster roster =
        findStoredRoster(config, repository, name)
            .filter(stored -> stored.getVersion() > fetched.getVersion())
            .orElse(fetched);
    Set<String> listedIds =
        roster.getReplicas(self.group()).stream().map(Member::id).collect(Collectors.toSet());
    Set<String> remainingIds = Sets.intersection(voterIds, listedIds);
    if (!voterIds.isEmpty()
        && (!remainingIds.contains(self.id()) || 2 * remainingIds.size() <= voterIds.size())) {
      throw new IOException(
          ("snapshot %s is from before a change of the group's replicas, so nothing was restored:"
                  + " its voters are %s, roster %d lists %s, and %s could not be elected. Start the"
                  + " group without it. If versions are then lost, return their files from the"
                  + " backup's objects/")
              .formatted(
                  name,
                  new TreeSet<>(voterIds),
                  roster.getVersion(),
                  new TreeSet<>(listedIds),
                  self.id()));
    }
  }
}
