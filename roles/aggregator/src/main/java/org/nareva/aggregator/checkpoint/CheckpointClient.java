package org.nareva.aggregator.checkpoint;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.nareva.aggregator.checkpoint.HolderCalls.Replies;
import org.nareva.config.ConfigException;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.documents.BlobPages;
import org.nareva.documents.Certificates;
import org.nareva.documents.Certificates.Stage;
import org.nareva.documents.CheckpointHolder;
import org.nareva.documents.HolderReports;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Certificate;
import org.nareva.protocol.v1.CertificateRequest;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.ClaimRequest;
import org.nareva.protocol.v1.EpochClaim;
import org.nareva.protocol.v1.HolderReply;
import org.nareva.protocol.v1.HolderReport;
import org.nareva.protocol.v1.JoinRequest;
import org.nareva.protocol.v1.Proposal;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.SectionRequest;
import org.nareva.protocol.v1.Vote;

/**
 * A national replica's side of the checkpoint protocol. It has no clock or thread, and does all I/O
 * through {@link HolderCalls}. Thread-safe.
 *
 * <p>A method that misses its quorum throws a {@link RefusedException}: STALE_EPOCH if only a new
 * epoch can help, and otherwise BUSY.
 */
public final class CheckpointClient {
  /** How long a claim waits for the last two holders, whose replies save a repeated claim. */
  private static final Duration CLAIM_LINGER = Duration.ofMillis(100);

  /** Exceeds the deadline of a call, so that a survey has every holder's reply or failure. */
  private static final Duration SURVEY_LINGER = Duration.ofMinutes(1);

  private static final int NONCE_SIZE = 16;

  /** A first claim aligns the holders' epochs, and a second one is then new to all of them. */
  private static final int MAX_CLAIM_COUNT = 3;

  /** Bounds what a dishonest holder can request in one call: about 1,000,000 records. */
  private static final int MAX_PAGE_COUNT = 1000;

  private final HolderCalls calls;
  private final Supplier<Roster> roster;
  private final RandomGenerator random;

  private final KnownBlobs blobs = new KnownBlobs();

  /** The empty holders of the last survey, which may answer too late for a claim. */
  private volatile List<HolderReport> emptyReports = List.of();

  /** {@code random} must be thread-safe, and repeat no other instance's output. */
  public CheckpointClient(HolderCalls calls, Supplier<Roster> roster, RandomGenerator random) {
    this.calls = calls;
    this.roster = roster;
    this.random = random;
  }

  /** Returns the reports of the holders that answer, empty ones included. It changes nothing. */
  public List<HolderReport> fetchReports() throws InterruptedException {
    List<HolderReport> reports =
        getReports(sendClaim(createClaim(0, List.of()), List.of(), List.of(), SURVEY_LINGER));
    emptyReports = reports.stream().filter(HolderReports::isEmpty).toList();
    return reports;
  }

  /** Returns the replies whose certificates are valid. It changes nothing. */
  public List<HolderReply> fetchValidReplies() throws InterruptedException {
    return selectValidReplies(
        sendClaim(createClaim(0, List.of()), List.of(), List.of(), SURVEY_LINGER));
  }

  /**
   * Claims a new epoch, with whose grants the known empty holders can {@link #joinHolders}.
   *
   * @param sectionNames the sections that the grants must include
   */
  public Epoch claimEpoch(List<String> sectionNames) throws InterruptedException {
    Replies<HolderReply> replies =
        sendClaim(createClaim(0, List.of()), List.of(), List.of(), CLAIM_LINGER);
    for (int count = 0; count < MAX_CLAIM_COUNT; count++) {
      List<HolderReport> reports = getReports(replies);
      if (HolderReports.getEstablishedEpoch(reports) < 0) {
        break;
      }
      long number = HolderReports.getClaimableEpoch(reports);
      List<HolderReport> joining = new ArrayList<>(emptyReports);
      Set<String> answeredIds = replies.results().keySet();
      joining.removeIf(report -> answeredIds.contains(report.getHolderId()));
      joining.addAll(reports);
      ByteString claim = createClaim(number, joining);
      replies = sendClaim(claim, replies.results().values(), sectionNames, CLAIM_LINGER);
      List<HolderReply> grants =
          selectValidReplies(replies).stream()
              .filter(reply -> isGrant(HolderReports.getReport(reply), number))
              .toList();
      if (grants.size() >= Roster.KEY_THRESHOLD) {
        return new Epoch(
            number,
            grants,
            HolderReports.selectHighestCertificate(grants),
            claim,
            HolderReports.listEmptyIds(joining));
      }
    }
    List<String> emptyIds = HolderReports.listEmptyIds(getReports(replies));
    throw new RefusedException(
        Reason.BUSY,
        "fewer than %d key holders granted a new epoch; empty: %s; %s"
            .formatted(Roster.KEY_THRESHOLD, emptyIds, describeRefusals(replies)));
  }

  /** Lets the empty holders of {@code epoch} inherit the state of those that granted it. */
  public void joinHolders(Epoch epoch) throws InterruptedException {
    joinEmptyHolders(epoch.claim(), epoch.emptyIds(), epoch.grants(), 0);
  }

  /**
   * Lets the empty holders join without a new epoch. They accept that only before the first
   * certificate, or on the root's reseed order.
   */
  public void seedHolders(long minEpoch) throws InterruptedException {
    ByteString claim = createClaim(0, fetchReports());
    Replies<HolderReply> replies = sendClaim(claim, List.of(), List.of(), SURVEY_LINGER);
    joinEmptyHolders(
        claim,
        HolderReports.listEmptyIds(getReports(replies)),
        selectValidReplies(replies),
        minEpoch);
  }

  /** Returns once 5 holders have merged {@code value} into their section {@code name}. */
  public void storeSection(Epoch epoch, String name, ByteString value) throws InterruptedException {
    SectionRequest request =
        SectionRequest.newBuilder()
            .setEpoch(epoch.number())
            .addAllReports(epoch.getReports())
            .setName(name)
            .setValue(value)
            .build();
    var _ = callQuorum("stored " + name, (_, holder) -> holder.storeSection(request));
  }

  /**
   * The first phase: returns a certificate of {@code checkpoint}, which names the current roster.
   *
   * @param base the highest certificate that the caller knows
   * @param chain the records of {@code checkpoint}, oldest first
   */
  public Certificate signCheckpoint(
      Epoch epoch,
      Checkpoint checkpoint,
      Certificate base,
      List<ByteString> chain,
      List<ReplicaSignature> endorsements)
      throws InterruptedException {
    blobs.addBlob(roster.get().toBytes());
    blobs.setChain(chain);
    Proposal proposal =
        Proposal.newBuilder()
            .setCheckpoint(checkpoint.toByteString())
            .addAllReports(epoch.getReports())
            .setBase(base)
            .addAllEndorsements(endorsements)
            .addBlobs(chain.getLast())
            .build();
    return collectVotes(
        Stage.SIGNED,
        proposal.getCheckpoint(),
        (holder, page) -> holder.signCheckpoint(proposal.toBuilder().addAllBlobs(page).build()));
  }

  /** The second phase: returns the proof that the record of {@code certificate} may be served. */
  public Certificate storeCertificate(Certificate certificate) throws InterruptedException {
    return collectVotes(
        Stage.STORED,
        certificate.getCheckpoint(),
        (holder, page) ->
            holder.storeCertificate(
                CertificateRequest.newBuilder()
                    .setCertificate(certificate)
                    .addAllBlobs(page)
                    .build()));
  }

  /**
   * Returns an upper bound on the number of versions that were served before this call. It returns
   * once 5 holders confirm {@code knownCount}, or no further answer could lower the bound.
   */
  public long fetchServedBound(long knownCount) throws InterruptedException {
    List<Member> holders = roster.get().getKeyHolders();
    Replies<Long> replies =
        calls.callAll(
            holders,
            (_, holder) -> holder.getCertifiedCount(),
            counts -> isQuorum(counts) && isBoundFinal(counts, holders.size(), knownCount),
            Duration.ZERO);
    return computeBound(requireQuorum("confirmed the latest version", replies).values());
  }

  private static boolean isBoundFinal(Collection<Long> counts, int holderCount, long knownCount) {
    long bound = computeBound(counts);
    long lowerCount = counts.stream().filter(count -> count < bound).count();
    return bound <= knownCount || lowerCount + holderCount - counts.size() < Roster.KEY_THRESHOLD;
  }

  private static long computeBound(Collection<Long> counts) {
    return counts.stream().sorted().toList().get(Roster.KEY_THRESHOLD - 1);
  }

  /** Returns the records of {@code checkpoint} from {@code firstNumber} on, oldest first. */
  public List<ByteString> fetchRecords(Checkpoint checkpoint, long firstNumber) {
    return new FetchedRecords(
        checkpoint.getRecordHash(),
        (int) Math.max(0, checkpoint.getRecordCount() - firstNumber),
        this::fetchBlobUnchecked);
  }

  /** Returns the verified roster that {@code checkpoint} names. */
  public Roster fetchRoster(Checkpoint checkpoint) throws InterruptedException {
    Roster current = roster.get();
    blobs.addBlob(current.toBytes());
    ByteString file = fetchBlob(checkpoint.getRosterFileHash());
    return file.equals(current.toBytes()) ? current : current.verifyOtherVersion(file);
  }

  private ByteString fetchBlob(ByteString hash) throws InterruptedException {
    if (blobs.getRecent(hash).isEmpty()) {
      Predicate<List<ByteString>> hasBlob =
          page -> !page.isEmpty() && Hashes.compute(page.getFirst()).equals(hash);
      calls
          .callAll(
              roster.get().getKeyHolders(),
              (_, holder) -> holder.readBlobs(hash).getBlobsList(),
              pages -> pages.stream().anyMatch(hasBlob),
              Duration.ZERO)
          .results()
          .values()
          .stream()
          .filter(hasBlob)
          .forEach(page -> page.reversed().forEach(blobs::addBlob));
    }
    ByteString blob = blobs.getRecent(hash);
    if (blob.isEmpty()) {
      throw new RefusedException(Reason.BUSY, "no key holder sent blob " + Hashes.toHex(hash));
    }
    return blob;
  }

  private ByteString fetchBlobUnchecked(ByteString hash) {
    try {
      return fetchBlob(hash);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new RefusedException(Reason.BUSY, "the fetch of a record was interrupted");
    }
  }

  /** Returns the blob with {@code hash} and its predecessors, from the holders that have them. */
  private List<ByteString> relayPage(ByteString hash) {
    var _ = fetchBlobUnchecked(hash);
    return BlobPages.createPage(hash, blobs::getRecent);
  }

  private ByteString createClaim(long epoch, List<HolderReport> reports) {
    byte[] nonce = new byte[NONCE_SIZE];
    random.nextBytes(nonce);
    return EpochClaim.newBuilder()
        .setEpoch(epoch)
        .setNonce(ByteString.copyFrom(nonce))
        .addAllJoinNonces(
            reports.stream()
                .map(HolderReport::getJoinNonce)
                .filter(joinNonce -> joinNonce.size() == NONCE_SIZE)
                .toList())
        .build()
        .toByteString();
  }

  private Replies<HolderReply> sendClaim(
      ByteString claim,
      Collection<HolderReply> earlierReplies,
      List<String> sectionNames,
      Duration linger)
      throws InterruptedException {
    EpochClaim parsed = HolderReports.parseClaim(claim);
    ClaimRequest request =
        ClaimRequest.newBuilder()
            .setClaim(claim)
            .addAllReports(earlierReplies.stream().map(HolderReply::getReport).toList())
            .addAllSectionNames(sectionNames)
            .build();
    Roster current = roster.get();
    return calls.callAll(
        current.getKeyHolders(),
        (member, holder) -> {
          HolderReply reply = holder.claimEpoch(request);
          if (!HolderReports.verifyReply(reply, claim, current).getHolderId().equals(member.id())) {
            throw new RefusedException(Reason.MALFORMED, "it sent another holder's report");
          }
          return reply;
        },
        replies -> {
          List<HolderReport> reports = replies.stream().map(HolderReports::getReport).toList();
          return parsed.getEpoch() > 0
              ? isQuorum(reports.stream().filter(each -> isGrant(each, parsed.getEpoch())).toList())
              : HolderReports.getEstablishedEpoch(reports) >= 0
                  || HolderReports.isUnseeded(reports);
        },
        linger);
  }

  /** Omits each reply with a certificate that is forged, or whose roster no holder has. */
  private List<HolderReply> selectValidReplies(Replies<HolderReply> replies)
      throws InterruptedException {
    List<HolderReply> valid = new ArrayList<>();
    Set<Certificate> verified = new HashSet<>(Set.of(Certificate.getDefaultInstance()));
    for (HolderReply reply : replies.results().values()) {
      Certificate certificate = reply.getCertificate();
      try {
        if (!verified.contains(certificate)) {
          Certificates.verify(
              certificate, Stage.SIGNED, fetchRoster(Certificates.getCheckpoint(certificate)));
          verified.add(certificate);
        }
        valid.add(reply);
      } catch (RefusedException | ConfigException e) {
        replies
            .refusals()
            .put(
                HolderReports.getReport(reply).getHolderId(),
                new RefusedException(Reason.INVALID_SIGNATURE, String.valueOf(e.getMessage())));
      }
    }
    return valid;
  }

  /** A holder that fails to join stays empty until a later claim. */
  private void joinEmptyHolders(
      ByteString claim, List<String> emptyIds, List<HolderReply> sources, long minEpoch)
      throws InterruptedException {
    List<Member> emptyHolders =
        emptyIds.stream().flatMap(id -> roster.get().findMember(id).stream()).toList();
    if (emptyHolders.isEmpty()) {
      return;
    }
    JoinRequest request =
        JoinRequest.newBuilder()
            .setClaim(claim)
            .addAllReplies(sources)
            .setMinEpoch(minEpoch)
            .build();
    var _ =
        calls.callAll(
            emptyHolders,
            (_, holder) ->
                sendBlobs(
                    this::relayPage,
                    page -> holder.joinHolders(request.toBuilder().addAllBlobs(page).build())),
            _ -> false,
            Duration.ZERO);
  }

  private Certificate collectVotes(
      Stage stage, ByteString checkpoint, BiFunction<CheckpointHolder, List<ByteString>, Vote> call)
      throws InterruptedException {
    Map<String, ByteString> signatures =
        callQuorum(
            stage == Stage.SIGNED ? "signed the checkpoint" : "stored the checkpoint",
            (member, holder) -> {
              UnaryOperator<ByteString> reader = blobs.createReader();
              ByteString signature =
                  sendBlobs(
                          hash -> BlobPages.createPage(hash, reader),
                          page -> call.apply(holder, page))
                      .getSignature();
              if (!Certificates.isValidVote(member, stage, checkpoint, signature)) {
                throw new RefusedException(Reason.INVALID_SIGNATURE, "its vote is invalid");
              }
              return signature;
            });
    return Certificate.newBuilder().setCheckpoint(checkpoint).putAllSignatures(signatures).build();
  }

  /** Repeats {@code call} with each page of blobs that the holder lacks. */
  private static Vote sendBlobs(
      Function<ByteString, List<ByteString>> pages, Function<List<ByteString>, Vote> call) {
    Vote vote = call.apply(List.of());
    for (int count = 0; !vote.getMissingHash().isEmpty(); count++) {
      List<ByteString> page = pages.apply(vote.getMissingHash());
      if (page.isEmpty() || count == MAX_PAGE_COUNT) {
        throw new RefusedException(Reason.NOT_FOUND, "it asks for an unknown record or roster");
      }
      vote = call.apply(page);
    }
    return vote;
  }

  private <T> Map<String, T> callQuorum(String effect, BiFunction<Member, CheckpointHolder, T> call)
      throws InterruptedException {
    return requireQuorum(
        effect,
        calls.callAll(
            roster.get().getKeyHolders(), call, CheckpointClient::isQuorum, Duration.ZERO));
  }

  private static <T> Map<String, T> requireQuorum(String effect, Replies<T> replies) {
    if (!isQuorum(replies.results().values())) {
      boolean isStale =
          replies.refusals().values().stream().anyMatch(e -> e.getReason() == Reason.STALE_EPOCH);
      throw new RefusedException(
          isStale ? Reason.STALE_EPOCH : Reason.BUSY,
          "%d key holders %s, and %d are required; %s"
              .formatted(
                  replies.results().size(),
                  effect,
                  Roster.KEY_THRESHOLD,
                  describeRefusals(replies)));
    }
    return replies.results();
  }

  private static String describeRefusals(Replies<?> replies) {
    return "failed: " + Maps.transformValues(replies.refusals(), e -> e.getRefusal().getDetail());
  }

  private static List<HolderReport> getReports(Replies<HolderReply> replies) {
    return replies.results().values().stream().map(HolderReports::getReport).toList();
  }

  private static boolean isGrant(HolderReport report, long epoch) {
    return report.getIsGrant() && report.getEpoch() == epoch && !HolderReports.isEmpty(report);
  }

  private static boolean isQuorum(Collection<?> replies) {
    return replies.size() >= Roster.KEY_THRESHOLD;
  }
}
