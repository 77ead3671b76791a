package org.nareva.migration.format4;

import org.nareva.migration.format4.v1.RecordSignatures;
import org.nareva.migration.format4.v1.SignedVersion;
import org.nareva.migration.format4.v1.WitnessState;

/** The versions that a region can serve without the national tier. */
final class RegionalRecords {
  /** Covers the versions whose weights a region of a large federation keeps. */
  private static final int MAX_SIGNED_COUNT = 256;

  private RegionalRecords() {}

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
