package org.nareva.aggregator.transfers;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.Blobs;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.documents.SumFile;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Phase;
import org.nareva.storage.BlobId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A regional replica's sum of the accepted payloads: one file, whatever the number of sites.
 *
 * <p>It is a cache of the replicated state. A new leader adds the stored payloads that it lacks,
 * and any failure during an addition discards it. It is not fsynced, and nothing sends it before
 * {@link #moveTotal} has renamed it.
 */
public final class RunningSum {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunningSum.class);
  private static final String FILE_NAME = "sum.tmp";
  private static final Duration IDLE_WAIT = Duration.ofSeconds(10);

  /** A pass rewrites the sum, which costs as much as adding 3 payloads. Fewer wait for the seal. */
  private static final int MIN_PASS_PAYLOAD_COUNT = 10;

  /** Bounds the open files. */
  private static final int MAX_PASS_PAYLOAD_COUNT = 64;

  /** A successor adds fewer payloads in a small part of the time that one upload takes. */
  private static final int MIN_FOLLOWER_PAYLOAD_COUNT = 40;

  private static final Duration FOLLOWER_PASS_INTERVAL = Duration.ofMillis(250);

  @FunctionalInterface
  private interface Update {
    void applyTo(SumFile file) throws IOException;
  }

  private final LocalReplica replica;
  private final Path path;

  /** Guards the file and the fields below. */
  private final ReentrantLock lock = new ReentrantLock();

  private final Map<String, BlobRef> addedPayloads = new HashMap<>();
  private @Nullable SumFile sum;
  private long roundNumber;

  /** A round in which a stored payload proved damaged. Its payloads are hashed again. */
  private long damagedRound;

  public RunningSum(LocalReplica replica) {
    this.replica = replica;
    path = replica.getWorkFile(FILE_NAME);
  }

  /** Adds payloads as they are accepted, until interrupted. */
  public void accumulate(long number) throws IOException, InterruptedException {
    try {
      while (true) {
        Signal.Subscription change = replica.applied.stateChanged.subscribe();
        lock.lockInterruptibly();
        try {
          Round round = replica.getRound();
          if (round.getNumber() != number || round.getPhase() == Phase.PHASE_ENDED) {
            return;
          }
          if (!Rounds.isAtLeast(round.getPhase(), Phase.PHASE_SEALED)
              && listMissingSites(round).size() >= MIN_PASS_PAYLOAD_COUNT) {
            updateSum(round, file -> addSites(file, round, listMissingSites(round)));
          }
        } finally {
          lock.unlock();
        }
        change.await(IDLE_WAIT);
      }
    } finally {
      deleteSum(number);
    }
  }

  /**
   * While this replica follows, adds the accepted payloads that it holds. Runs until interrupted.
   */
  public void accumulateAsFollower() {
    try {
      while (true) {
        boolean isLeader = replica.group.isLeader();
        Signal.Subscription change =
            (isLeader ? replica.applied.viewChanged : replica.applied.stateChanged).subscribe();
        if (!replica.group.isLeader()) {
          addHeldPayloads();
        }
        Thread.sleep(FOLLOWER_PASS_INTERVAL);
        change.await(Duration.ofNanos(Long.MAX_VALUE));
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private void addHeldPayloads() throws InterruptedException {
    lock.lockInterruptibly();
    try {
      Round round = replica.getRound();
      if (sum != null && (round.getNumber() != roundNumber || !Rounds.isInProgress(round))) {
        deleteSum(roundNumber);
      }
      if (!Rounds.isInProgress(round)
          || Rounds.countAcceptedSites(round) < MIN_FOLLOWER_PAYLOAD_COUNT
          || damagedRound == round.getNumber()) {
        return;
      }
      List<Child> heldSites =
          listMissingSites(round).stream()
              .filter(
                  site -> replica.getPayloads().contains(Blobs.toId(site.getOffer().getPayload())))
              .toList();
      if (heldSites.size() >= MIN_PASS_PAYLOAD_COUNT) {
        updateSum(round, file -> addSites(file, round, heldSites));
      }
    } catch (IOException | RefusedException e) {
      LOGGER.debug("this follower keeps no sum of round {}", roundNumber, e);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Moves the masked sum of a sealed round to {@code target}, as a summary without shares, and
   * feeds its bytes to {@code digest}. The sum is checked against the signed fingerprints.
   */
  public void moveTotal(Round round, Path target, MessageDigest digest)
      throws IOException, InterruptedException {
    Rounds.requireSealed(round, round.getNumber());
    lock.lockInterruptibly();
    try {
      updateSum(round, file -> finishSum(file, round, target, digest));
    } finally {
      sum = null;
      lock.unlock();
    }
  }

  private void finishSum(SumFile file, Round round, Path target, MessageDigest digest)
      throws IOException {
    RoundSpec spec = replica.getSpec(round.getSpec());
    List<Child> sites = listMissingSites(round);
    int lastPassIndex = Math.max(0, sites.size() - MAX_PASS_PAYLOAD_COUNT);
    addSites(file, round, sites.subList(0, lastPassIndex));
    List<Path> payloads = getPayloadFiles(round, sites.subList(lastPassIndex, sites.size()));
    int[] expected =
        SiteHeader.sumFingerprints(SiteHeader.parseAll(Rounds.getAcceptedHeaders(round)), spec);
    try (var _ = replica.work.startOperation(computePassSize(round, payloads))) {
      if (!Arrays.equals(file.finishSum(payloads, digest), expected)) {
        throw new IOException("the sum of round " + round.getNumber() + " fails its fingerprint");
      }
      Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private void addSites(SumFile file, Round round, List<Child> sites) throws IOException {
    for (List<Child> batch : Lists.partition(sites, MAX_PASS_PAYLOAD_COUNT)) {
      List<Path> payloads = getPayloadFiles(round, batch);
      try (var _ = replica.work.startOperation(computePassSize(round, payloads))) {
        file.addPayloads(payloads);
      }
      batch.forEach(site -> addedPayloads.put(site.getId(), site.getOffer().getPayload()));
    }
  }

  private long computePassSize(Round round, List<Path> payloads) {
    return (payloads.size() + 1) * replica.getSpec(round.getSpec()).getVectorSize(PayloadKind.SITE);
  }

  private List<Path> getPayloadFiles(Round round, List<Child> sites) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Child site : sites) {
      BlobId id = Blobs.toId(site.getOffer().getPayload());
      files.add(
          damagedRound == round.getNumber()
              ? replica.getPayloads().getVerified(id)
              : replica.getPayloads().getFile(id));
    }
    return files;
  }

  private List<Child> listMissingSites(Round round) {
    boolean isCurrent = isPartOf(round);
    return Rounds.getAcceptedChildren(round).stream()
        .filter(site -> !isCurrent || !addedPayloads.containsKey(site.getId()))
        .toList();
  }

  /** A move to a standby and back can remove an added payload from the round's list. */
  private boolean isPartOf(Round round) {
    return sum != null
        && roundNumber == round.getNumber()
        && Rounds.getAcceptedChildren(round).stream()
                .filter(
                    site -> site.getOffer().getPayload().equals(addedPayloads.get(site.getId())))
                .count()
            == addedPayloads.size();
  }

  /** Runs {@code update} on the sum of {@code round}, and discards the sum if that fails. */
  private void updateSum(Round round, Update update) throws IOException {
    if (sum == null || !isPartOf(round)) {
      sum = new SumFile(path, replica.getSpec(round.getSpec()));
      roundNumber = round.getNumber();
      addedPayloads.clear();
    }
    boolean isValid = false;
    try {
      update.applyTo(sum);
      isValid = true;
    } catch (IOException e) {
      damagedRound = roundNumber;
      throw e;
    } catch (RefusedException e) {
      damagedRound = roundNumber;
      throw new IOException("a stored payload of round " + roundNumber + " is damaged", e);
    } finally {
      if (!isValid) {
        sum = null;
      }
    }
  }

  private void deleteSum(long number) throws IOException {
    lock.lock();
    try (var _ = replica.work.startOperation(0)) {
      if (roundNumber <= number) {
        sum = null;
        Files.deleteIfExists(path);
      }
    } finally {
      lock.unlock();
    }
  }
}
