package org.nareva.aggregator.transfers;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.masking.Fingerprint;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.ShareBundle;

/**
 * The leader's sum of the accepted payloads: one vector, whatever the number of children.
 *
 * <p>It is a cache of the replicated state. A new leader rebuilds it from the stored payloads, and
 * any failure during an addition discards it.
 */
public final class RunningSum {
  private static final Duration IDLE_WAIT = Duration.ofSeconds(10);

  private final LocalReplica replica;
  private final ReentrantLock lock = new ReentrantLock();
  private final Set<String> addedChildren = new HashSet<>();
  private long roundNumber;

  /** Reused: the collector would keep each round's vector until the heap reaches its limit. */
  private int[] sum = {};

  /** A round in which a stored payload proved damaged. Its payloads are hashed again. */
  private volatile long damagedRound;

  public RunningSum(LocalReplica replica) {
    this.replica = replica;
  }

  /** Adds payloads as they are accepted, until interrupted. */
  public void accumulate(long number) throws IOException, InterruptedException {
    try {
      while (true) {
        Signal.Subscription change = replica.applied.stateChanged.subscribe();
        Round round = replica.getRound();
        if (round.getNumber() != number || round.getPhase() == Phase.PHASE_ENDED) {
          return;
        }
        addMissing(round);
        change.await(IDLE_WAIT);
      }
    } finally {
      discard(number);
    }
  }

  /**
   * Returns the masked sum of a sealed round, checked against the signed fingerprints. The next
   * round overwrites it.
   */
  public int[] getTotal(Round round) throws IOException, InterruptedException {
    Rounds.requireSealed(round, round.getNumber());
    int[] total = addMissing(round);
    RoundSpec spec = replica.getSpec(round.getSpec());
    Fingerprint fingerprint = spec.createFingerprint();
    int[] expected =
        SiteHeader.sumFingerprints(SiteHeader.parseAll(Rounds.getAcceptedHeaders(round)), spec);
    if (!Arrays.equals(fingerprint.compute(total), expected)) {
      damagedRound = round.getNumber();
      discard(round.getNumber());
      throw new IOException("the sum of round " + round.getNumber() + " fails its fingerprint");
    }
    return total;
  }

  /** Writes {@link #getTotal} as a summary without shares. */
  public void writeTotal(Round round, OutputStream output)
      throws IOException, InterruptedException {
    RoundSpec spec = replica.getSpec(round.getSpec());
    lock.lockInterruptibly(); // A later round must not change the vector meanwhile.
    try {
      PayloadFormat.write(
          output, spec, PayloadKind.SUMMARY, getTotal(round), ShareBundle.getDefaultInstance());
    } finally {
      lock.unlock();
    }
  }

  private int[] addMissing(Round round) throws IOException, InterruptedException {
    RoundSpec spec = replica.getSpec(round.getSpec());
    lock.lockInterruptibly();
    long number = round.getNumber();
    try {
      if (roundNumber != number) {
        addedChildren.clear();
        if (sum.length == spec.getPaddedLength()) {
          Arrays.fill(sum, 0);
        } else {
          sum = new int[0]; // The heap holds only one vector.
          sum = new int[spec.getPaddedLength()];
        }
      }
      // Zero marks the sum as invalid until every addition below has completed.
      roundNumber = 0;
      for (Child child : Rounds.getAcceptedChildren(round)) {
        if (addedChildren.add(child.getId())) {
          PayloadKind kind = PayloadKind.fromSiteCount(child.getOffer().getHeadersCount());
          var _ =
              replica.readPayload(
                  child,
                  damagedRound == number,
                  file -> {
                    PayloadFormat.addTo(sum, file, spec, kind);
                    return sum;
                  });
        }
      }
      roundNumber = number;
      return sum;
    } catch (IOException e) {
      damagedRound = number;
      throw e;
    } catch (RefusedException e) {
      damagedRound = number;
      throw new IOException("a stored payload of round " + number + " is damaged", e);
    } finally {
      lock.unlock();
    }
  }

  private void discard(long number) {
    lock.lock();
    try {
      if (roundNumber <= number) {
        roundNumber = 0;
      }
    } finally {
      lock.unlock();
    }
  }
}
