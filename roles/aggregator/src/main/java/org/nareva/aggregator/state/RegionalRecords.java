package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecordSignatures;
import org.nareva.aggregator.v1.WitnessState;
import org.nareva.protocol.v1.SignedVersion;

/** The versions that a region can serve without the national tier. */
public final class RegionalRecords {
  /** Covers the versions whose weights a region of a large federation keeps. */
  private static final int MAX_SIGNED_COUNT = 256;

  private RegionalRecords() {}

  /** Returns the records that are known to be witnessed, and therefore final. */
  public static List<ByteString> listFinalRecords(GroupState state) {
    WitnessState witness = state.getWitness();
    return witness.getRecordsList().subList(0, (int) witness.getWitnessedCount());
  }

  /** Returns a final record with the signatures stored for its number. The caller verifies them. */
  public static Optional<SignedVersion> findSignedVersion(GroupState state, long number) {
    List<ByteString> records = listFinalRecords(state);
    return state.getWitness().getRecentSignaturesList().reversed().stream()
        .filter(entry -> entry.getNumber() == number && number < records.size())
        .findFirst()
        .map(entry -> entry.getVersion().toBuilder().setRecord(records.get((int) number)).build());
  }

  static void addSignatures(WitnessState.Builder witness, SignedVersion head) {
    witness.addRecentSignatures(
        RecordSignatures.newBuilder()
            .setNumber(Rounds.parseVersion(head.getRecord()).getNumber())
            .setVersion(head.toBuilder().clearRecord()));
    if (witness.getRecentSignaturesCount() > MAX_SIGNED_COUNT) {
      witness.removeRecentSignatures(0);
    }
  }
}
