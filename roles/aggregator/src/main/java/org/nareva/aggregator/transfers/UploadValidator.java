package org.nareva.aggregator.transfers;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rounds.RoundRole;
import org.nareva.aggregator.signing.SummarySignatures;
import org.nareva.aggregator.state.Combinations;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.FailureDetector.Contact;
import org.nareva.aggregator.state.GroupTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.Blobs;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Combination;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.PlanRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Reservation;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.SummaryStep;
import org.nareva.replication.Futures;
import org.nareva.replication.PayloadWriter;
import org.nareva.storage.BlobId;

/** Checks a child's offer and payload, and commits the reservation, acceptance or rejection. */
final class UploadValidator {
  private static final int NATIONAL_PERMIT_COUNT = 32;

  /** Leaves one of four carrier threads to the running sum, calls and chunks. */
  private static final int REGIONAL_PERMIT_COUNT = 3;

  private static final Duration MAX_ACCEPTANCE_DELAY = Duration.ofSeconds(1);

  /** Bounds the buffers in memory, whatever the number of children. */
  private final Semaphore verificationPermits;

  /** Limits each child to one share bundle in memory, since superseded uploads continue. */
  private final Map<String, Semaphore> childPermits = new ConcurrentHashMap<>();

  private final LocalReplica replica;
  private final RoundRole role;
  private final ChildMonitor children;
  private final SummaryQueue queue;
  private final AcceptanceBatcher acceptances =
      new AcceptanceBatcher(this::listAwaitedSites, this::getMaxAcceptanceDelay);

  UploadValidator(LocalReplica replica, RoundRole role, ChildMonitor children, SummaryQueue queue) {
    this.queue = queue;
    this.children = children;
    this.replica = replica;
    this.role = role;
    verificationPermits =
        new Semaphore(
            replica.tier == Tier.NATIONAL ? NATIONAL_PERMIT_COUNT : REGIONAL_PERMIT_COUNT);
  }

  Reservation reserveOffer(String childId, Offer offer) throws IOException, InterruptedException {
    Round round = replica.getRound();
    Optional<Receipt> receipt =
        findReceipt(round, offer.getRound(), childId)
            .filter(_ -> Rounds.hasReserved(Rounds.getChild(round, childId), offer));
    if (receipt.isPresent()) {
      return Reservation.newBuilder()
          .setOffset(offer.getPayload().getSize())
          .setReceipt(confirmReceipt(receipt.get()))
          .build();
    }
    Rounds.requireCollecting(round, offer.getRound());
    Child child = Rounds.getChild(round, childId);
    boolean repeated = Rounds.hasReserved(child, offer) && !child.hasRefusal();
    // Only a repeated reservation can have bytes; the upload's first chunk corrects a wrong guess.
    long offset = repeated ? replica.getPayloads().fetchLongestPrefix(getPayloadId(offer)) : 0;
    if (!repeated) {
      commitOffer(round, child, offer);
    } else if (offset == 0) {
      // The call that reserved the offer may have failed before the tier above recorded it.
      GroupFailures.awaitResult(role.recordUpstream(offer));
    }
    return Reservation.newBuilder()
        .setOffset(offset)
        .setIsQueued(!queue.admitUpload(childId, repeated))
        .build();
  }

  /** Returns the next step of a region whose summary is queued, or its receipt. */
  SummaryStep planSummary(String regionId, String replicaId, PlanRequest request)
      throws InterruptedException {
    SummaryStep step = queue.awaitStep(regionId, replicaId, request);
    Round round = replica.getRound();
    Optional<Receipt> receipt = findReceipt(round, request.getRound(), regionId);
    if (receipt.isPresent()) {
      return SummaryStep.newBuilder().setReceipt(confirmReceipt(receipt.get())).build();
    }
    Rounds.requireCollecting(round, request.getRound());
    return step;
  }

  /** Commits the offer in this group and at the tier above, in parallel. */
  private void commitOffer(Round round, Child child, Offer offer) throws InterruptedException {
    Command command = Commands.forChild(round.getNumber(), child.getId()).setReserve(offer).build();
    try {
      verifyOffer(child.getId(), offer, replica.getSpec(round.getSpec()));
      // An offer that this group would refuse must not be recorded in place of the reserved one.
      var _ = GroupTransitions.apply(replica.tier, replica.getState(), command);
      CompletableFuture<?> upstreamCommit = role.recordUpstream(offer);
      replica.commit(command);
      GroupFailures.awaitResult(upstreamCommit);
    } catch (RefusedException e) {
      // A second, different offer must not cancel the reserved one.
      boolean keepsChild = child.hasOffer() || e.getReason() == Reason.CONFLICTING_HEADER;
      throw keepsChild ? e : rejectChild(round.getNumber(), child.getId(), e);
    }
  }

  /**
   * Finishes and verifies an upload, runs {@code durabilityListener}, and commits its acceptance.
   */
  Receipt acceptPayload(
      Round round,
      Child child,
      PayloadWriter writer,
      UploadFingerprint fingerprint,
      Runnable durabilityListener)
      throws IOException, InterruptedException {
    queue.releaseSlot(child.getId());
    writer.finish();
    Offer offer = child.getOffer();
    RoundSpec spec = replica.getSpec(round.getSpec());
    List<Header> headers = SiteHeader.parseAll(offer.getHeadersList());
    Semaphore childPermit = childPermits.computeIfAbsent(child.getId(), _ -> new Semaphore(1));
    childPermit.acquire();
    try {
      role.checkShares(offer, verifyPayload(child, spec, headers, fingerprint), spec);
    } catch (RefusedException e) {
      throw rejectChild(round.getNumber(), child.getId(), e);
    } finally {
      childPermit.release();
    }
    writer.awaitMajority(); // Here, so that the other commands of a batch do not wait for it.
    durabilityListener.run();
    Command accept =
        Commands.forChild(round.getNumber(), child.getId()).setAccept(offer.getPayload()).build();
    acceptances.commitInBatch(
        child.getId(), () -> replica.commit(accept, List.of(getPayloadId(offer))));
    return confirmReceipt(createReceipt(round, child));
  }

  /** Refuses a combination whose regions, size or signature do not fit {@code round}. */
  void verifyCombination(Round round, String regionId, Combination combination) {
    RoundSpec spec = replica.getSpec(round.getSpec());
    var _ = Combinations.listRegions(round, regionId, combination, spec);
    SummarySignatures.verifySummary(
        Combinations.createSummary(regionId, combination), spec, replica.getRoster());
  }

  /**
   * Finishes and verifies the upload of a combination, and commits the acceptance of its regions.
   * Wrong content rejects nobody, since any region that added it may be at fault.
   */
  Receipt acceptCombination(
      Round round,
      Child uploader,
      Combination combination,
      PayloadWriter writer,
      UploadFingerprint fingerprint)
      throws IOException, InterruptedException {
    queue.releaseSlot(uploader.getId());
    writer.finish();
    RoundSpec spec = replica.getSpec(round.getSpec());
    List<Child> regions = Combinations.listRegions(round, uploader.getId(), combination, spec);
    List<Header> headers = new ArrayList<>();
    regions.forEach(
        region -> headers.addAll(SiteHeader.parseAll(region.getOffer().getHeadersList())));
    if (!fingerprint.matches(SiteHeader.sumFingerprints(headers, spec))) {
      throw new RefusedException(
          Reason.FINGERPRINT_MISMATCH,
          "the combination's fingerprint differs from that of " + combination.getRegionIdsList());
    }
    List<CompletableFuture<Child>> checks =
        regions.stream().map(region -> Futures.startTask(() -> checkShares(region, spec))).toList();
    var _ =
        GroupFailures.awaitResult(
            CompletableFuture.allOf(checks.toArray(CompletableFuture[]::new)));
    writer.awaitMajority();
    replica.commit(
        Combinations.createAcceptance(round.getNumber(), regions),
        List.of(Blobs.toId(combination.getPayload())));
    queue.answerCalls();
    return confirmReceipt(createReceipt(round, uploader));
  }

  /** Shares that match their signed hashes are the region's own, whoever uploaded them. */
  private Child checkShares(Child region, RoundSpec spec) throws IOException, InterruptedException {
    ShareBundle shares = replica.getChildPayloads().readShares(region, spec);
    try {
      role.checkShares(region.getOffer(), shares, spec);
      return region;
    } catch (RefusedException e) {
      throw rejectChild(spec.getRound(), region.getId(), e);
    }
  }

  /** A site that was heard within this time cannot count as silent until after the same again. */
  private Duration getMaxAcceptanceDelay() {
    return Comparators.min(
        MAX_ACCEPTANCE_DELAY, replica.getSchedule().getMinSiteTimeout().dividedBy(3));
  }

  /** Returns none at the national tier, which starts to derive from each accepted summary. */
  private Set<String> listAwaitedSites() {
    if (replica.tier == Tier.NATIONAL) {
      return Set.of();
    }
    Round round = replica.getRound();
    Map<String, Contact> contacts = children.getContacts();
    Duration maxAge = getMaxAcceptanceDelay();
    Set<String> siteIds = new HashSet<>();
    for (Child site : round.getChildrenList()) {
      Contact contact = contacts.get(site.getId());
      if (!site.getAccepted()
          && !site.hasRefusal()
          && contact != null
          && contact.report().getFinishedRound() < round.getNumber()
          && contact.age().compareTo(maxAge) < 0) {
        siteIds.add(site.getId());
      }
    }
    return siteIds;
  }

  /** Returns {@code receipt} once it may be sent. */
  Receipt confirmReceipt(Receipt receipt) throws InterruptedException {
    role.confirmAcceptance(receipt.getRound(), receipt.getChildId());
    return receipt;
  }

  private ShareBundle verifyPayload(
      Child child, RoundSpec spec, List<Header> headers, UploadFingerprint fingerprint)
      throws IOException, InterruptedException {
    boolean isVectorValid = fingerprint.matches(SiteHeader.sumFingerprints(headers, spec));
    verificationPermits.acquire();
    try {
      if (isVectorValid) {
        return replica.getChildPayloads().readShares(child, spec);
      }
      // The child is at fault only if the bytes that fail are the bytes that it sent.
      return replica
          .getChildPayloads()
          .readOrRepairPayload(child, file -> PayloadFormat.verify(file, spec, headers));
    } finally {
      verificationPermits.release();
    }
  }

  /** Commits a final refusal of the child, so that the round stops waiting, and returns it. */
  RefusedException rejectChild(long round, String childId, RefusedException refusal)
      throws InterruptedException {
    if (!refusal.isRetryable() && refusal.getReason() != Reason.ROUND_CLOSED) {
      replica.commit(Commands.forChild(round, childId).setReject(refusal.getRefusal()).build());
    }
    return refusal;
  }

  /** Returns the child's receipt if {@code round} is round {@code number} and has accepted it. */
  static Optional<Receipt> findReceipt(Round round, long number, String childId) {
    return round.getNumber() == number && number > 0
        ? Optional.of(Rounds.getChild(round, childId))
            .filter(Child::getAccepted)
            .map(child -> createReceipt(round, child))
        : Optional.empty();
  }

  private void verifyOffer(String childId, Offer offer, RoundSpec spec) {
    int siteCount = role.verifyOffer(childId, offer, spec).size();
    long size = getPayloadId(offer).size();
    long vectorSize = spec.getVectorSize(PayloadKind.fromSiteCount(siteCount));
    if (size <= vectorSize || size > spec.getMaxPayloadSize(siteCount)) {
      throw new RefusedException(
          Reason.MALFORMED,
          "payload size %d is outside (%d, %d]"
              .formatted(size, vectorSize, spec.getMaxPayloadSize(siteCount)));
    }
  }

  private static BlobId getPayloadId(Offer offer) {
    return Blobs.toId(offer.getPayload());
  }

  private static Receipt createReceipt(Round round, Child child) {
    return Receipt.newBuilder()
        .setRound(round.getNumber())
        .setChildId(child.getId())
        .setPayload(child.getOffer().getPayload())
        .build();
  }
}
