package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.nareva.aggregator.v1.CopyState;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecordSignatures;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SignedVersion;

/** The versions that a region can serve without the national tier. */
public final class RegionalRecords {
  /** Covers the versions whose weights a region of a large federation keeps. */
  private static final int MAX_SIGNED_COUNT = 256;

  /** A smaller training copy delays a round by under 0.1 s, even on a link of 10 Mbit/s. */
  private static final int MIN_PREFETCHED_COPY_SIZE = 125_000;

  private RegionalRecords() {}

  /** Returns the records that are known to be served, and therefore final. */
  public static List<ByteString> listFinalRecords(GroupState state) {
    CopyState copies = state.getCopies();
    return Chains.listRecords(copies).subList(0, (int) copies.getServedCount());
  }

  /** Refuses a {@code record} that replaces a final one, or follows another than the last. */
  public static void requireNoConflict(GroupState state, ByteString record) {
    List<ByteString> records = listFinalRecords(state);
    long number = Versions.parse(record).getNumber();
    if (number < records.size()
        ? !RecordChains.containsRecord(records, record)
        : number == records.size() && !RecordChains.isContinuation(records, List.of(record))) {
      throw new RefusedException(
          Reason.MALFORMED,
          "version %d conflicts with the %d served versions that this region stores"
              .formatted(number, records.size()));
    }
  }

  /** Returns a final record with the signatures stored for its number. The caller verifies them. */
  public static Optional<SignedVersion> findSignedVersion(GroupState state, long number) {
    List<ByteString> records = listFinalRecords(state);
    return state.getCopies().getRecentSignaturesList().reversed().stream()
        .filter(entry -> entry.getNumber() == number && number < records.size())
        .findFirst()
        .map(entry -> entry.getVersion().toBuilder().setRecord(records.get((int) number)).build());
  }

  /** Returns the next round's model, if it is large enough to be fetched ahead of that round. */
  public static Optional<BlobRef> findPrefetchedFile(CopyState copies) {
    return copies.getServedCount() == 0
        ? Optional.empty()
        : Optional.of(
                Rounds.parseVersion(
                    Chains.listRecords(copies).get((int) copies.getServedCount() - 1)))
            .filter(
                version ->
                    !version.hasTrainingCopy()
                        || version.getTrainingCopy().getSize() >= MIN_PREFETCHED_COPY_SIZE)
            .map(Versions::getTrainingModel);
  }

  /** Returns the version that sites can fetch from this region before the next round. */
  public static Optional<SignedVersion> findAnnouncement(
      GroupState state, Predicate<BlobRef> isCopied) {
    CopyState copies = state.getCopies();
    return Rounds.isInProgress(state.getRound())
        ? Optional.empty()
        : findPrefetchedFile(copies)
            .filter(isCopied)
            .flatMap(_ -> findSignedVersion(state, copies.getServedCount() - 1));
  }

  /** Returns the last record with its signatures, or the default instance if there is none. */
  public static SignedVersion getHead(CopyState copies) {
    return Chains.listRecords(copies).size() == 0 || copies.getRecentSignaturesCount() == 0
        ? SignedVersion.getDefaultInstance()
        : copies.getRecentSignaturesList().getLast().getVersion().toBuilder()
            .setRecord(Chains.listRecords(copies).getLast())
            .build();
  }

  public static void addSignatures(CopyState.Builder copies, SignedVersion head) {
    copies.addRecentSignatures(
        RecordSignatures.newBuilder()
            .setNumber(Rounds.parseVersion(head.getRecord()).getNumber())
            .setVersion(head.toBuilder().clearRecord()));
    if (copies.getRecentSignaturesCount() > MAX_SIGNED_COUNT) {
      copies.removeRecentSignatures(0);
    }
  }
}
