package org.nareva.experiments.pairwise;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nareva.config.Roster;
import org.nareva.experiments.pairwise.v1.KeyList;
import org.nareva.experiments.pairwise.v1.SurvivorList;
import org.nareva.masking.Ring;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

/**
 * The server's side of one round. One thread calls {@link #aggregateReleases}; the other methods
 * are the sites' calls, and block until their exchange has closed.
 */
final class ServerRound {
  static final String VECTORS_STEP = "vectors";

  /** Threads that unmask. Each one initializes a cipher for every mask. */
  private static final int SEGMENT_COUNT = 4;

  @SuppressWarnings("ArrayRecordComponent") // Too large to copy, and never compared.
  record Aggregate(int[] values, Set<Integer> sites, Calibration calibration, int maskCount) {}

  private record CohortKeys(Cohort cohort, KeyList list) {}

  private final Roster roster;
  private final long number;
  private final int[] sum;
  private final Exchange<Signed> keyExchange = new Exchange<>();
  private final Exchange<Map<Integer, ByteString>> shareExchange = new Exchange<>();
  private final Exchange<Boolean> vectorExchange = new Exchange<>();
  private final Exchange<ByteString> signatureExchange = new Exchange<>();
  private final Exchange<Map<Integer, ByteString>> revealExchange = new Exchange<>();
  private final CompletableFuture<CohortKeys> cohortKeys = new CompletableFuture<>();
  private final CompletableFuture<Map<Integer, Map<Integer, ByteString>>> ciphertexts =
      new CompletableFuture<>();
  private final CompletableFuture<SurvivorList> survivorList = new CompletableFuture<>();
  private final CompletableFuture<Map<Integer, ByteString>> signatures = new CompletableFuture<>();

  ServerRound(Roster roster, long number) {
    this.roster = roster;
    this.number = number;
    sum = new int[Ring.getPaddedLength(roster.getSettings().dimension())];
  }

  long getNumber() {
    return number;
  }

  /** Runs the five exchanges, passing each step's name to {@code stepListener} as it ends. */
  Aggregate aggregateReleases(
      int neighborCount, IntPredicate isAwaited, Consumer<String> stepListener)
      throws InterruptedException {
    try {
      Set<Integer> sites =
          IntStream.range(0, roster.getSites().size()).boxed().collect(Collectors.toSet());
      var keys = keyExchange.collectMessages(sites, isAwaited, _ -> false);
      KeyList keyList = KeyList.newBuilder().putAllKeys(keys).build();
      Cohort cohort = new Cohort(roster, number, keyList, neighborCount);
      cohortKeys.complete(new CohortKeys(cohort, keyList));
      stepListener.accept("keys");

      var shares = shareExchange.collectMessages(cohort.getSites(), isAwaited, _ -> false);
      Cohort.requireCount(shares.size(), cohort.getCalibration().floor(), "shared keys");
      ciphertexts.complete(shares);
      stepListener.accept("shares");

      Set<Integer> survivors =
          vectorExchange.collectMessages(shares.keySet(), isAwaited, _ -> false).keySet();
      stepListener.accept(VECTORS_STEP);
      MaskSum masks = recoverMasks(cohort, shares.keySet(), survivors, isAwaited);
      stepListener.accept("revealed");

      Calibration calibration = cohort.getCalibration();
      removeMasks(masks, calibration, survivors.size());
      stepListener.accept("unmasked");
      return new Aggregate(sum, survivors, calibration, masks.getTermCount());
    } finally {
      var closed = new RefusedException(Reason.ROUND_CLOSED, "round " + number + " has ended");
      List.of(cohortKeys, ciphertexts, survivorList, signatures)
          .forEach(reply -> reply.completeExceptionally(closed));
    }
  }

  /** Exchanges 4 and 5 close at the first sufficient set of answers, not at the slowest site's. */
  private MaskSum recoverMasks(
      Cohort cohort, Set<Integer> sharingSites, Set<Integer> survivors, IntPredicate isAwaited)
      throws InterruptedException {
    SurvivorList list =
        SurvivorList.newBuilder().setCohortHash(cohort.getHash()).addAllSites(survivors).build();
    cohort.verifySurvivors(list);
    Recovery recovery = new Recovery(cohort, sharingSites, survivors);
    recovery.requireSufficient(survivors);
    survivorList.complete(list);
    int quorum = cohort.getQuorum();
    var confirmations =
        signatureExchange.collectMessages(
            survivors, isAwaited, signers -> signers.size() >= quorum);
    Cohort.requireCount(confirmations.size(), quorum, "signed the survivor list");
    signatures.complete(confirmations);
    return recovery.recoverMasks(
        revealExchange.collectMessages(survivors, isAwaited, recovery::isSufficient));
  }

  private void removeMasks(MaskSum masks, Calibration calibration, int siteCount) {
    synchronized (sum) {
      int blockCount = sum.length / Ring.DEGREE;
      IntUnaryOperator getStart = segment -> blockCount * segment / SEGMENT_COUNT * Ring.DEGREE;
      IntStream.range(0, SEGMENT_COUNT)
          .parallel()
          .forEach(
              segment ->
                  masks.applyTo(
                      sum, getStart.applyAsInt(segment), getStart.applyAsInt(segment + 1)));
      VectorCodec.create(calibration).centerValues(sum);
    }
    if (!calibration.isWithinNormBound(sum, siteCount)) {
      throw new RefusedException(Reason.INTEGRITY_FAILURE, "the sum exceeds its norm bound");
    }
  }

  KeyList advertiseKeys(int site, Signed keys) {
    Cohort.verifyKeys(roster, number, site, keys);
    keyExchange.submitMessage(site, keys);
    return awaitReply(cohortKeys).list();
  }

  Map<Integer, ByteString> shareKeys(int site, Map<Integer, ByteString> byRecipient) {
    Cohort cohort = awaitReply(cohortKeys).cohort();
    requireListed(cohort.getSites().contains(site), site);
    if (!byRecipient.keySet().equals(cohort.getGraph().getNeighbors(site))) {
      throw new RefusedException(Reason.MISSING_SHARES, "expected one ciphertext per neighbor");
    }
    shareExchange.submitMessage(site, byRecipient);
    Map<Integer, ByteString> bySender = new HashMap<>();
    awaitReply(ciphertexts)
        .forEach(
            (sender, sent) -> {
              ByteString ciphertext = sent.get(site);
              if (ciphertext != null) {
                bySender.put(sender, ciphertext);
              }
            });
    return bySender;
  }

  /** Returns the size in bytes of the vector that {@code site} may upload. */
  int admitUpload(int site) {
    requireListed(awaitReply(ciphertexts).containsKey(site), site);
    return getCodec().getPackedSize(sum.length);
  }

  /** Adds the whole vector of an admitted site. A partial one could not be removed again. */
  void addVector(int site, byte[] packed) {
    // The lock spans the submission, so unmasking waits for every listed vector.
    synchronized (sum) {
      vectorExchange.submitMessage(site, true);
      getCodec().addPacked(packed, sum);
    }
  }

  private VectorCodec getCodec() {
    return VectorCodec.create(awaitReply(cohortKeys).cohort().getCalibration());
  }

  SurvivorList awaitSurvivors() {
    return awaitReply(survivorList);
  }

  Map<Integer, ByteString> confirmSurvivors(int site, Signed signed) {
    SurvivorList list = awaitSurvivors();
    requireListed(list.getSitesList().contains(site), site);
    Signed expected = signed.toBuilder().setBody(list.toByteString()).build();
    Cohort.verifySignature(roster, site, Cohort.SURVIVORS_DOMAIN, expected);
    try {
      signatureExchange.submitMessage(site, signed.getSignature());
    } catch (RefusedException _) {
      // A quorum has signed without this site, whose shares may still be required.
    }
    return awaitReply(signatures);
  }

  void revealShares(int site, Map<Integer, ByteString> byOwner) {
    requireListed(awaitSurvivors().getSitesList().contains(site), site);
    revealExchange.submitMessage(site, byOwner);
  }

  private static void requireListed(boolean isListed, int site) {
    if (!isListed) {
      throw new RefusedException(Reason.ROUND_CLOSED, "site " + site + " missed an exchange");
    }
  }

  private static <T> T awaitReply(CompletableFuture<T> reply) {
    try {
      return reply.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RefusedException refusal ? refusal : e;
    }
  }
}
