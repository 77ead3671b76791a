package org.nareva.aggregator.signing;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.documents.Certificates;
import org.nareva.documents.VersionSignatures;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.Certificate;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.SignatureRequest;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.transport.Refusals;

/**
 * Collects a national majority's signatures on committed records, and caches them. Thread-safe.
 *
 * <p>Signatures are not stored: any majority can make them again, and does so after a restart or a
 * change of its keys. They are collected in the background, so that a replica can serve numbered
 * versions without its peers.
 */
public final class SignatureCollector implements AutoCloseable {
  private static final Duration COLLECTION_TIMEOUT = Duration.ofSeconds(3);

  /** A peer that validates a supplied model reads all of it. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration PREFETCH_RETRY_DELAY = Duration.ofSeconds(1);

  /** A roster can be installed without a commit. */
  private static final Duration ROSTER_CHECK_INTERVAL = Duration.ofSeconds(10);

  private static final int MAX_SET_COUNT = 256;

  private final LocalReplica replica;
  private final VersionSigner signer;
  private final SignatureFile storedSignatures;
  private final Map<ByteString, SignatureSet> setsByRecord =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_SET_COUNT)
          .<ByteString, SignatureSet>build()
          .asMap();
  private final Map<ByteString, SignatureSet> endorsementsByRecord = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  public SignatureCollector(LocalReplica replica, VersionSigner signer) {
    this.replica = replica;
    this.signer = signer;
    storedSignatures = new SignatureFile(replica.config.getDataDirectory());
    threads.execute(this::runPrefetchLoop);
  }

  /**
   * Returns {@code record} with the signatures of a majority of the current roster.
   *
   * @throws RefusedException BUSY if no majority signs in time
   */
  public SignedVersion collectSignatures(ByteString record) throws InterruptedException {
    SignatureSet set = getSet(setsByRecord, SignatureRequest.newBuilder().setRecord(record));
    Roster roster = replica.getRoster();
    if (set.toSignedVersion(roster).getSignaturesCount()
        < VersionSignatures.getQuorumSize(roster)) {
      set.addCommittedSignatures(storedSignatures.readSignatures(record, roster), roster);
    }
    return completeSignatures(set);
  }

  private SignedVersion completeSignatures(SignatureSet set) throws InterruptedException {
    SignedVersion head = replica.getState().getRecovery().getServed().getHead().getVersion();
    if (head.getRecord().equals(set.record)) {
      set.addCommittedSignatures(head.getSignaturesList(), replica.getRoster());
    }
    return awaitMajority(set);
  }

  /** Signs a record that is not served yet, given the votes of the 5 holders that store it. */
  public SignedVersion collectSignatures(ByteString record, Certificate proof)
      throws InterruptedException {
    SignatureRequest.Builder request =
        SignatureRequest.newBuilder().setRecord(record).setProof(proof);
    SignatureSet set = getSet(setsByRecord, request);
    set.request = request.build();
    SignedVersion signed = completeSignatures(set);
    endorsementsByRecord.remove(record);
    return signed;
  }

  /** As {@link #collectSignatures(ByteString)}, for the key holders. */
  public List<ReplicaSignature> collectEndorsements(ByteString record) throws InterruptedException {
    var request = SignatureRequest.newBuilder().setRecord(record).setIsEndorsement(true);
    return awaitMajority(getSet(endorsementsByRecord, request)).getSignaturesList();
  }

  private static SignatureSet getSet(
      Map<ByteString, SignatureSet> sets, SignatureRequest.Builder request) {
    return sets.computeIfAbsent(request.getRecord(), _ -> new SignatureSet(request.build()));
  }

  private SignedVersion awaitMajority(SignatureSet set) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + COLLECTION_TIMEOUT.toNanos();
    while (true) {
      Signal.Subscription change = set.changed.subscribe();
      Roster roster = replica.getRoster();
      SignedVersion signed = set.toSignedVersion(roster);
      if (signed.getSignaturesCount() >= VersionSignatures.getQuorumSize(roster)) {
        return signed;
      }
      roster.getReplicas(Roster.NATIONAL_GROUP).forEach(member -> startRequest(set, member.id()));
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        throw new RefusedException(
            Reason.BUSY,
            "no national majority has signed version %d: %s"
                .formatted(Versions.parse(set.record).getNumber(), set.failuresByReplica));
      }
      change.await(Duration.ofNanos(remainingNanos));
    }
  }

  /** Returns whether this replica and a majority have refused to endorse {@code record}. */
  public boolean isRejected(ByteString record) {
    SignatureSet set = endorsementsByRecord.get(record);
    return set != null
        && set.rejectingReplicaIds.contains(replica.config.getSelf().id())
        && set.rejectingReplicaIds.size() >= VersionSignatures.getQuorumSize(replica.getRoster());
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void startRequest(SignatureSet set, String replicaId) {
    if (set.hasSignatureOf(replicaId) || !set.pendingReplicaIds.add(replicaId)) {
      return;
    }
    try {
      threads.execute(() -> runRequest(set, replicaId));
    } catch (RejectedExecutionException _) {
      throw new RefusedException(Reason.BUSY, "the replica is stopping");
    }
  }

  private void runRequest(SignatureSet set, String replicaId) {
    try {
      try {
        set.addSignature(requestSignature(set.request, replicaId), replica.getRoster());
        set.failuresByReplica.remove(replicaId);
        set.rejectingReplicaIds.remove(replicaId);
      } catch (IOException | RuntimeException e) {
        set.failuresByReplica.put(replicaId, String.valueOf(e.getMessage()));
        if (Refusals.find(e).filter(refusal -> !refusal.isRetryable()).isPresent()
            && set.rejectingReplicaIds.add(replicaId)) {
          replica.applied.stateChanged.raise();
        }
        Thread.sleep(RETRY_DELAY);
      }
    } catch (InterruptedException _) {
      // The node is closing.
    } finally {
      set.pendingReplicaIds.remove(replicaId);
      set.changed.raise();
    }
  }

  private ReplicaSignature requestSignature(SignatureRequest request, String replicaId)
      throws IOException, InterruptedException {
    if (replicaId.equals(replica.config.getSelf().id())) {
      return signer.signRecord(request);
    }
    Member peer = replica.getRoster().findMember(replicaId).orElseThrow();
    return AggregatorGrpc.newBlockingStub(replica.getPeerChannel(peer))
        .withDeadlineAfter(REQUEST_TIMEOUT)
        .signVersion(request)
        .toBuilder()
        .setReplicaId(replicaId)
        .build();
  }

  /** Covers each served record once for each roster. Until then, only the leader collects. */
  private void runPrefetchLoop() {
    int collectedCount = 0;
    long rosterVersion = 0;
    try {
      while (true) {
        Signal.Subscription change = replica.applied.stateChanged.subscribe();
        if (rosterVersion != replica.getRoster().getVersion()) {
          rosterVersion = replica.getRoster().getVersion();
          collectedCount = 0;
        }
        GroupState state = replica.getState();
        int count = (int) state.getRecovery().getServed().getCount();
        if (!replica.group.isReady() || count <= collectedCount) {
          change.await(ROSTER_CHECK_INTERVAL);
        } else if (tryPrefetch(Chains.listVersions(state).subList(collectedCount, count))) {
          collectedCount = count;
        } else {
          Thread.sleep(PREFETCH_RETRY_DELAY);
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private boolean tryPrefetch(List<ByteString> records) throws InterruptedException {
    try {
      for (ByteString record : records.reversed()) {
        Roster roster = replica.getRoster();
        if (storedSignatures.readSignatures(record, roster).isEmpty()) {
          SignedVersion signed = collectSignatures(record);
          if (signed.getRosterVersion() == roster.getVersion()) {
            storedSignatures.writeSignatures(signed, roster);
          }
        }
      }
      return true;
    } catch (RefusedException e) {
      // A follower without a majority is expected to fail, and its group reports that outage.
      if (replica.group.isLeader()) {
        replica.listener.accept(new AggregatorEvent.StepFailed("SignVersion", e));
      }
      return false;
    }
  }

  /** The signatures of one record that are valid in the roster of the last call. */
  private static final class SignatureSet {
    final ByteString record;
    final Signal changed = new Signal();
    final Set<String> pendingReplicaIds = ConcurrentHashMap.newKeySet();
    final Set<String> rejectingReplicaIds = ConcurrentHashMap.newKeySet();
    final Map<String, String> failuresByReplica = new ConcurrentHashMap<>();
    private final Map<String, ReplicaSignature> signaturesByReplica = new TreeMap<>();
    private long rosterVersion;

    volatile SignatureRequest request;

    SignatureSet(SignatureRequest request) {
      this.request = request;
      record = request.getRecord();
    }

    private boolean isValid(ReplicaSignature signature, Roster roster) {
      return request.getIsEndorsement()
          ? Certificates.isValidEndorsement(signature, Hashes.compute(record), roster)
          : VersionSignatures.isValid(signature, record, roster);
    }

    synchronized boolean hasSignatureOf(String replicaId) {
      return signaturesByReplica.containsKey(replicaId);
    }

    synchronized void addSignature(ReplicaSignature signature, Roster roster) {
      applyRoster(roster);
      if (!isValid(signature, roster)) {
        throw new RefusedException(
            Reason.INVALID_SIGNATURE, "its key is not that of roster " + roster.getVersion());
      }
      signaturesByReplica.put(signature.getReplicaId(), signature);
    }

    synchronized void addCommittedSignatures(List<ReplicaSignature> signatures, Roster roster) {
      applyRoster(roster);
      for (ReplicaSignature signature : signatures) {
        if (!hasSignatureOf(signature.getReplicaId()) && isValid(signature, roster)) {
          signaturesByReplica.put(signature.getReplicaId(), signature);
        }
      }
    }

    synchronized SignedVersion toSignedVersion(Roster roster) {
      applyRoster(roster);
      return SignedVersion.newBuilder()
          .setRecord(record)
          .addAllSignatures(signaturesByReplica.values())
          .setRosterVersion(rosterVersion)
          .build();
    }

    private void applyRoster(Roster roster) {
      if (roster.getVersion() != rosterVersion) {
        rosterVersion = roster.getVersion();
        signaturesByReplica.values().removeIf(signature -> !isValid(signature, roster));
      }
    }
  }
}
