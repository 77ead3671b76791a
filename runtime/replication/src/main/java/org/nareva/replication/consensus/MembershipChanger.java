package org.nareva.replication.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.NotLeaderException;
import org.nareva.replication.Voters;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.nareva.replication.peers.PeerNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows the voters of the log, and has the leader move them toward {@link GroupConfig#replicaIds},
 * one replica in each step. verification/membership.cpp checks the rules. Thread-safe.
 */
public final class MembershipChanger {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipChanger.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_LOGGED_CAUSE_COUNT = 16;

  private record CachedVoters(RaftConfiguration source, Voters voters) {}

  private final GroupConfig config;
  private final PeerNetwork network;
  private final RaftNode node;
  private final RaftServer.Division division;
  private final QuorumTracker quorum;
  private final PayloadHooks payloads;
  private volatile @Nullable CachedVoters cached;

  /** The voters of a step whose log entry may be appended at any moment. */
  private volatile @Nullable Voters pendingVoters;

  /** A lasting cause is logged once in each step. */
  private final Set<String> loggedWaitCauses = new HashSet<>();

  MembershipChanger(
      GroupConfig config,
      PeerNetwork network,
      RaftNode node,
      RaftServer.Division division,
      QuorumTracker quorum,
      PayloadHooks payloads) {
    this.config = config;
    this.network = network;
    this.node = node;
    this.division = division;
    this.quorum = quorum;
    this.payloads = payloads;
  }

  /** Returns the voters of this replica's last configuration entry, committed or not. */
  @SuppressWarnings("ReferenceEquality") // A configuration is immutable.
  public Voters getVoters() {
    RaftConfiguration source = division.getRaftConf();
    CachedVoters current = cached;
    if (current == null || current.source != source) {
      Set<String> after = getIds(source.getCurrentPeers());
      Set<String> before = getIds(source.getPreviousPeers());
      Voters voters = Voters.createJoint(config.selfId(), before.isEmpty() ? after : before, after);
      current = new CachedVoters(source, voters);
      cached = current;
    }
    return current.voters;
  }

  /** Returns the replicas of which a majority must store a payload before its command. */
  public Voters getPayloadHolders() {
    return Objects.requireNonNullElseGet(pendingVoters, this::getVoters);
  }

  /** Returns whether this replica may stand for election. */
  public boolean isMember() {
    return division.getRaftConf().getCurrentPeers().stream()
        .anyMatch(peer -> peer.getId().equals(division.getId()));
  }

  private static Set<String> getIds(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> peer.getId().toString()).collect(Collectors.toSet());
  }

  void run() throws InterruptedException {
    while (true) {
      try {
        if (node.isLeader() && runStep()) {
          continue;
        }
      } catch (IOException | NotLeaderException e) {
        logWait(e);
      }
      Thread.sleep(CHECK_INTERVAL);
    }
  }

  /**
   * Removals come first, since a replica that is no longer listed cannot be reached. A new replica
   * that is down does not delay another.
   */
  private Optional<String> findChangedId(Set<String> current, List<String> listed) {
    return current.stream()
        .filter(id -> !listed.contains(id))
        .findFirst()
        .or(
            () ->
                listed.stream()
                    .filter(id -> !current.contains(id))
                    .filter(this::hasSameRoster)
                    .findFirst());
  }

  private boolean hasSameRoster(String peerId) {
    try {
      var _ =
          network
              .getPeer(peerId)
              .call(PeerMethod.GET_LOG_POSITION, FenceProber.createRequest(config), CALL_TIMEOUT);
      return true;
    } catch (IOException e) {
      logWait(e);
      return false;
    }
  }

  /** Returns whether it has added or removed a replica. */
  private boolean runStep() throws IOException, InterruptedException {
    long term = node.getTerm();
    RaftConfiguration start = division.getRaftConf();
    Set<String> current = getIds(start.getCurrentPeers());
    List<String> listed = config.replicaIds().get();
    String changedId = findChangedId(current, listed).orElse(null);
    if (changedId == null
        || !listed.contains(config.selfId())
        || !start.getPreviousPeers().isEmpty()) {
      return false;
    }
    Set<String> next = new HashSet<>(current);
    boolean isAddition = !next.remove(changedId) && next.add(changedId);
    Voters joint = Voters.createJoint(config.selfId(), current, next);
    if (!isAddition) {
      callPeers(next, joint, PeerMethod.GET_LOG_POSITION); // A waiting removal appends no entry.
    }
    // Old disks that restart by the watermark then know the voters to within this step.
    var _ = node.getCalls().commitStartEntry();
    node.getWatermarks().awaitStored();
    try {
      Future<RaftClientReply> change;
      if (isAddition) {
        // Ratis sends the log to the new replica, which it counts only after admitReplica. So that
        // replica can sign versions while the admission waits for a voter that is down.
        change = RatisRoles.startConfigurationChange(division, term, next);
        while (!change.isDone() && !tryAdmission(term, changedId, next, joint)) {
          Thread.sleep(RETRY_DELAY);
        }
      } else {
        spreadPayloads(next, joint);
        change = RatisRoles.startConfigurationChange(division, term, next);
      }
      RaftClientReply reply = Futures.await(change);
      if (!reply.isSuccess()) {
        throw new IOException("the step for " + changedId + " failed", reply.getException());
      }
    } finally {
      pendingVoters = null;
    }
    loggedWaitCauses.clear();
    LOGGER.info("{}: the group's voters are now {}", config.selfId(), new TreeSet<>(next));
    return true;
  }

  private boolean tryAdmission(long term, String addedId, Set<String> next, Voters joint)
      throws InterruptedException {
    try {
      spreadPayloads(next, joint);
      quorum.admitReplica(term, addedId);
    } catch (IOException | NotLeaderException e) {
      pendingVoters = null;
      logWait(e);
      return false;
    }
    var _ = Futures.startTask(node.getCalls()::commitStartEntry); // Makes Ratis check again.
    return true;
  }

  /**
   * Puts every present and future payload on a majority of {@code joint}. The first fetch takes the
   * time, so that commits depend on those replicas only once all of them keep up.
   */
  private void spreadPayloads(Set<String> next, Voters joint)
      throws IOException, InterruptedException {
    // Each must list the same replicas, so that any one of them can update an old disk's roster.
    callPeers(next, joint, PeerMethod.GET_LOG_POSITION);
    payloads.fetchAllPayloads();
    callPeers(next, joint, PeerMethod.FETCH_ALL_PAYLOADS);
    pendingVoters = joint;
    callPeers(next, joint, PeerMethod.FETCH_ALL_PAYLOADS);
  }

  /** Requires an answer from each listed peer in {@code next}, and from a majority of joint. */
  private void callPeers(Set<String> next, Voters joint, PeerMethod method) throws IOException {
    List<PeerClient> peers =
        network.getPeers().stream().filter(peer -> next.contains(peer.getId())).toList();
    if (!joint.isMajorityWith(peers.stream())) {
      throw new IOException("the roster lists no majority of the voters " + joint.ids());
    }
    byte[] request = FenceProber.createRequest(config);
    for (var call :
        peers.stream().map(peer -> peer.startCall(method, request, CALL_TIMEOUT)).toList()) {
      var _ = Futures.await(call);
    }
  }

  private void logWait(Exception cause) {
    if (loggedWaitCauses.size() == MAX_LOGGED_CAUSE_COUNT) {
      loggedWaitCauses.clear();
    }
    if (loggedWaitCauses.add(cause.toString())) {
      LOGGER.warn("{}: the change of voters is waiting: {}", config.selfId(), cause.getMessage());
    }
  }
}
