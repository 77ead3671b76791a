package org.nareva.keyholder.checkpoint;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig.Membership;
import org.nareva.config.Roster;
import org.nareva.documents.BlobPages;
import org.nareva.documents.Certificates;
import org.nareva.documents.Certificates.Stage;
import org.nareva.documents.CheckpointHolder;
import org.nareva.documents.HolderReports;
import org.nareva.keyholder.checkpoint.BlobTransaction.MissingBlobException;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobPage;
import org.nareva.protocol.v1.Certificate;
import org.nareva.protocol.v1.CertificateRequest;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.ClaimRequest;
import org.nareva.protocol.v1.EpochClaim;
import org.nareva.protocol.v1.HolderReply;
import org.nareva.protocol.v1.HolderReport;
import org.nareva.protocol.v1.HolderState;
import org.nareva.protocol.v1.JoinRequest;
import org.nareva.protocol.v1.Proposal;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReseedOrder;
import org.nareva.protocol.v1.SectionRequest;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Vote;

/**
 * A key holder's decisions on epochs and checkpoints: a state machine over a {@link
 * CheckpointStore}, with no clock, thread or other I/O. Thread-safe.
 *
 * <p>A holder is <em>empty</em> while it has a join nonce. It may then have forgotten a vote, so it
 * gives none. Otherwise its epoch and its certificate only rise, it has the certificate's whole
 * chain, and the checkpoints that it signs in one epoch extend each other.
 */
public final class HolderCheckpoint implements CheckpointHolder {
  private static final String STATE_KEY = "state";
  private static final int NONCE_SIZE = 16;

  @FunctionalInterface
  private interface Voter {
    ByteString castVote(BlobTransaction transaction) throws MissingBlobException;
  }

  private final CheckpointStore store;
  private final Supplier<Membership> membership;
  private final Map<String, CheckpointSection> sections;

  /** Durable, except for the join nonce of a holder that has written nothing yet. */
  private volatile HolderState state;

  private BlobTransaction.StoredRange storedRange = BlobTransaction.StoredRange.EMPTY;

  public HolderCheckpoint(
      CheckpointStore store,
      Supplier<Membership> membership,
      List<CheckpointSection> sections,
      RandomGenerator random)
      throws InvalidProtocolBufferException {
    this.store = store;
    this.membership = membership;
    this.sections = Maps.uniqueIndex(sections, CheckpointSection::getName);
    byte[] nonce = new byte[NONCE_SIZE];
    random.nextBytes(nonce);
    state =
        store.get(STATE_KEY).isEmpty()
            ? HolderState.newBuilder().setJoinNonce(ByteString.copyFrom(nonce)).build()
            : HolderState.parseFrom(store.get(STATE_KEY));
  }

  /** Returns whether this holder counts toward a quorum. */
  public boolean isReady() {
    return state.getJoinNonce().isEmpty();
  }

  /** Returns whether this holder is empty only because its keys are new. */
  public boolean isFirstStart() {
    return state.getIsFirstStart();
  }

  /** Stores that this holder's keys have never been used, unless it has joined the others. */
  public synchronized void recordFirstStart() {
    saveState(state.toBuilder().setIsFirstStart(!isReady()), Map.of());
  }

  /** Returns false while a failed disk keeps this holder from voting and from issuing keys. */
  public boolean isWritable() {
    return store.isWritable();
  }

  /** Precedes the issue of a key, so that a restored national group can skip that round. */
  public void recordKeyRound(long round) {
    if (round > state.getKeyRound()) {
      synchronized (this) {
        saveState(state.toBuilder().setKeyRound(Math.max(round, state.getKeyRound())), Map.of());
      }
    }
  }

  /** Returns a section's value, which may be incomplete unless {@link #isReady}. */
  public ByteString getSection(String name) {
    return store.get(getSectionKey(name));
  }

  /** Merges a value that this holder has learned itself, so that no epoch applies. */
  public synchronized void updateSection(String name, ByteString offered) {
    saveState(state.toBuilder(), mergeSection(name, offered));
  }

  @Override
  public synchronized HolderReply claimEpoch(ClaimRequest request) {
    EpochClaim claim = HolderReports.parseClaim(request.getClaim());
    ByteString claimHash = Hashes.compute(request.getClaim());
    if (isReady() && claim.getEpoch() > state.getEpoch()) {
      long claimable =
          HolderReports.getClaimableEpoch(
              HolderReports.verifyReports(request.getReportsList(), getRoster()));
      require(
          claim.getEpoch() <= claimable,
          Reason.MALFORMED,
          "the claim has epoch %d, and its reports allow %d"
              .formatted(claim.getEpoch(), claimable));
      saveState(state.toBuilder().setEpoch(claim.getEpoch()).setClaimHash(claimHash), Map.of());
    }
    Map<String, ByteString> values =
        Maps.toMap(
            claim.getJoinNoncesCount() > 0 ? sections.keySet() : request.getSectionNamesList(),
            this::getSection);
    HolderReport report =
        HolderReport.newBuilder()
            .setFederation(getRoster().getFederation())
            .setHolderId(membership.get().self().id())
            .setClaimHash(claimHash)
            .setEpoch(state.getEpoch())
            .setIsGrant(claimHash.equals(state.getClaimHash()))
            .setCheckpointHash(HolderReports.computeHash(state.getCertificate()))
            .setKeyRound(state.getKeyRound())
            .putAllSectionHashes(Maps.transformValues(values, Hashes::compute))
            .setJoinNonce(state.getJoinNonce())
            .setIsFirstStart(isFirstStart())
            .setMayReseed(state.hasReseedOrder())
            .setSeedEpoch(state.getSeedEpoch())
            .build();
    return HolderReply.newBuilder()
        .setReport(HolderReports.sign(membership.get().identity(), report))
        .setCertificate(state.getCertificate())
        .putAllSections(values)
        .build();
  }

  /** Stores a root-signed {@code ReseedOrder} that names this holder's join nonce. */
  public synchronized void allowReseed(Signed document) {
    ReseedOrder order = HolderReports.verifyReseedOrder(document, getRoster());
    if (isReady()) {
      return; // It has joined the holders that got the order first.
    }
    require(
        order.getJoinNoncesList().contains(state.getJoinNonce()),
        Reason.MALFORMED,
        "the reseed order does not name this key holder's join nonce");
    saveState(state.toBuilder().setReseedOrder(order), Map.of());
  }

  @Override
  public synchronized Vote joinHolders(JoinRequest request) {
    if (isReady()) {
      return Vote.getDefaultInstance();
    }
    require(
        HolderReports.parseClaim(request.getClaim())
            .getJoinNoncesList()
            .contains(state.getJoinNonce()),
        Reason.MALFORMED,
        "the claim does not name this key holder's join nonce");
    List<HolderReply> replies = request.getRepliesList();
    replies.forEach(reply -> HolderReports.verifyReply(reply, request.getClaim(), getRoster()));
    List<HolderReport> reports =
        HolderReports.verifyReports(Lists.transform(replies, HolderReply::getReport), getRoster());
    Certificate highest = HolderReports.selectHighestCertificate(replies);
    List<HolderReport> grants = reports.stream().filter(HolderReport::getIsGrant).toList();
    // An epoch that is new to 5 other holders fences every vote that this one has forgotten.
    // Reading
    // them is not enough, since a certificate that it acknowledged may still be on its way to them.
    boolean isSeeded = grants.size() < Roster.KEY_THRESHOLD;
    long epoch =
        Math.max(
            isSeeded
                ? selectSeedEpoch(reports, request.getMinEpoch())
                : HolderReports.getEstablishedEpoch(grants),
            Certificates.getCheckpoint(highest).getEpoch());
    return runVote(
        request.getBlobsList(),
        transaction -> {
          if (!highest.getCheckpoint().isEmpty()) {
            transaction.retainChain(verifyCertificate(highest, transaction), getCertified());
          }
          sections.forEach(
              (name, section) ->
                  transaction.writes.put(
                      getSectionKey(name),
                      section.inherit(
                          getSection(name),
                          Lists.transform(
                              replies, reply -> reply.getSectionsOrDefault(name, ByteString.EMPTY)),
                          getRoster())));
          saveState(
              HolderState.newBuilder()
                  .setEpoch(epoch)
                  .setSeedEpoch(isSeeded ? epoch : HolderReports.getSeedEpoch(grants))
                  .setCertificate(highest)
                  .setKeyRound(Math.max(state.getKeyRound(), HolderReports.getKeyRound(reports))),
              transaction.writes);
          return ByteString.EMPTY;
        });
  }

  /** Refuses a join without 5 grants, except on a reseed order or before the first certificate. */
  private long selectSeedEpoch(List<HolderReport> reports, long minEpoch) {
    boolean isReseed =
        state.hasReseedOrder()
            && Lists.transform(reports, HolderReport::getHolderId)
                .containsAll(state.getReseedOrder().getSourceIdsList());
    require(
        isReseed || HolderReports.isUnseeded(reports),
        Reason.TOO_FEW_KEY_HOLDERS,
        "fewer than %d other key holders granted the claim".formatted(Roster.KEY_THRESHOLD));
    return isReseed
        ? reports.stream()
            .mapToLong(HolderReport::getEpoch)
            .reduce(Math.max(minEpoch, state.getReseedOrder().getMinEpoch()), Math::max)
        : 0;
  }

  @Override
  public synchronized Vote signCheckpoint(Proposal proposal) {
    Checkpoint checkpoint = Certificates.parseCheckpoint(proposal.getCheckpoint());
    require(
        checkpoint.getFederation().equals(getRoster().getFederation())
            && checkpoint.getRecordCount() > 0,
        Reason.MALFORMED,
        "the checkpoint has no record of this federation");
    HolderState.Builder next =
        enterEstablishedEpoch(checkpoint.getEpoch(), proposal.getReportsList());
    return runVote(
        proposal.getBlobsList(),
        transaction -> {
          var _ = retainRoster(checkpoint, transaction);
          Checkpoint base = selectBase(proposal, checkpoint, transaction);
          if (!checkpoint.getRecordHash().equals(base.getRecordHash())) {
            Certificates.requireEndorsements(
                proposal.getEndorsementsList(), checkpoint.getRecordHash(), getRoster());
          }
          require(
              transaction.extendsChain(checkpoint, base),
              Reason.STALE_EPOCH,
              "the checkpoint omits certified version " + (base.getRecordCount() - 1));
          Checkpoint signed = Certificates.parseCheckpoint(state.getSignedCheckpoint());
          require(
              signed.getEpoch() < checkpoint.getEpoch()
                  || state.getSignedCheckpoint().equals(proposal.getCheckpoint())
                  || (signed.getSequence() < checkpoint.getSequence()
                      && transaction.extendsChain(checkpoint, signed)),
              Reason.STALE_EPOCH,
              "the checkpoint does not extend the last one signed in epoch " + signed.getEpoch());
          transaction.retainChain(checkpoint, getCertified());
          saveState(next.setSignedCheckpoint(proposal.getCheckpoint()), transaction.writes);
          return signVote(Stage.SIGNED, proposal.getCheckpoint());
        });
  }

  /** Returns what a proposal must extend: this holder's certificate, or a later one. */
  private Checkpoint selectBase(
      Proposal proposal, Checkpoint checkpoint, BlobTransaction transaction)
      throws MissingBlobException {
    Checkpoint shown = Certificates.getCheckpoint(proposal.getBase());
    return Certificates.ORDER.compare(shown, getCertified()) > 0
            && Certificates.ORDER.compare(shown, checkpoint) < 0
        ? verifyCertificate(proposal.getBase(), transaction)
        : getCertified();
  }

  @Override
  public synchronized Vote storeCertificate(CertificateRequest request) {
    Certificate certificate = request.getCertificate();
    HolderState.Builder next = enterEpoch(Certificates.getCheckpoint(certificate).getEpoch());
    return runVote(
        request.getBlobsList(),
        transaction -> {
          Checkpoint checkpoint = verifyCertificate(certificate, transaction);
          if (Certificates.ORDER.compare(checkpoint, getCertified()) > 0) {
            transaction.retainChain(checkpoint, getCertified());
            next.setCertificate(certificate);
          }
          saveState(next, transaction.writes);
          return signVote(Stage.STORED, certificate.getCheckpoint());
        });
  }

  @Override
  public synchronized Vote storeSection(SectionRequest request) {
    CheckpointSection section = sections.get(request.getName());
    require(
        section == null || section.acceptsLeaderWrites(),
        Reason.MALFORMED,
        "only the key holder itself writes this section");
    saveState(
        enterEstablishedEpoch(request.getEpoch(), request.getReportsList()),
        mergeSection(request.getName(), request.getValue()));
    return Vote.getDefaultInstance();
  }

  @Override
  public long getCertifiedCount() {
    requireReady();
    return getCertified().getRecordCount();
  }

  @Override
  public BlobPage readBlobs(ByteString hash) {
    return BlobPage.newBuilder()
        .addAllBlobs(BlobPages.createPage(hash, each -> store.get(BlobTransaction.getKey(each))))
        .build();
  }

  private HolderState.Builder enterEstablishedEpoch(long epoch, List<Signed> reports) {
    HolderState.Builder next = enterEpoch(epoch);
    long established =
        HolderReports.getEstablishedEpoch(HolderReports.verifyReports(reports, getRoster()));
    require(
        epoch > 0 && epoch <= established,
        Reason.MALFORMED,
        "the request has epoch %d, and its reports establish %d".formatted(epoch, established));
    return next;
  }

  private HolderState.Builder enterEpoch(long epoch) {
    requireReady();
    require(
        epoch >= state.getEpoch(),
        Reason.STALE_EPOCH,
        "the request has epoch %d, and this key holder %d".formatted(epoch, state.getEpoch()));
    return epoch == state.getEpoch()
        ? state.toBuilder()
        : state.toBuilder().setEpoch(epoch).clearClaimHash();
  }

  private Checkpoint verifyCertificate(Certificate certificate, BlobTransaction transaction)
      throws MissingBlobException {
    return Certificates.verify(
        certificate,
        Stage.SIGNED,
        retainRoster(Certificates.getCheckpoint(certificate), transaction));
  }

  private Roster retainRoster(Checkpoint checkpoint, BlobTransaction transaction)
      throws MissingBlobException {
    ByteString file = transaction.readBlob(checkpoint.getRosterFileHash());
    try {
      Roster roster = getRoster();
      Roster named = file.equals(roster.toBytes()) ? roster : roster.verifyOtherVersion(file);
      var _ = transaction.retainBlob(checkpoint.getRosterFileHash());
      return named;
    } catch (ConfigException e) {
      throw new RefusedException(Reason.INVALID_SIGNATURE, String.valueOf(e.getMessage()));
    }
  }

  /** A long chain arrives in pages, each of which is stored. */
  private Vote runVote(List<ByteString> blobs, Voter voter) {
    var transaction = new BlobTransaction(store, blobs, storedRange);
    try {
      return Vote.newBuilder().setSignature(voter.castVote(transaction)).build();
    } catch (MissingBlobException e) {
      saveState(state.toBuilder(), transaction.writes);
      storedRange = transaction.storedRange;
      return Vote.newBuilder().setMissingHash(e.hash).build();
    }
  }

  private Map<String, ByteString> mergeSection(String name, ByteString offered) {
    CheckpointSection section = sections.get(name);
    if (section == null) {
      throw new RefusedException(Reason.MALFORMED, "the sections are " + sections.keySet());
    }
    ByteString merged = section.merge(getSection(name), offered, getRoster());
    return merged.equals(getSection(name)) ? Map.of() : Map.of(getSectionKey(name), merged);
  }

  private void saveState(HolderState.Builder builder, Map<String, ByteString> otherWrites) {
    // A present field keeps the value from being empty, which would read as an empty disk.
    HolderState next = builder.mergeCertificate(Certificate.getDefaultInstance()).build();
    if (!next.equals(state) || !otherWrites.isEmpty()) {
      Map<String, ByteString> writes = new HashMap<>(otherWrites);
      writes.put(STATE_KEY, next.toByteString());
      store.putAll(writes);
      state = next;
    }
  }

  private ByteString signVote(Stage stage, ByteString checkpoint) {
    return Certificates.signVote(membership.get().identity(), stage, checkpoint);
  }

  private Checkpoint getCertified() {
    return Certificates.getCheckpoint(state.getCertificate());
  }

  private Roster getRoster() {
    return membership.get().roster();
  }

  private void requireReady() {
    require(isReady(), Reason.ROUND_NOT_READY, "this key holder is empty, and has not caught up");
  }

  private static String getSectionKey(String name) {
    return "section/" + name;
  }

  private static void require(boolean condition, Reason reason, String detail) {
    if (!condition) {
      throw new RefusedException(reason, detail);
    }
  }
}
