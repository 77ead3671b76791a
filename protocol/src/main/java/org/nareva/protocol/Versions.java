package org.nareva.protocol;

import com.google.protobuf.ByteString;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;

/** Rules about a saved version that the national tier and auditors share. */
public final class Versions {
  public static final int FORMAT_VERSION = 1;

  /** The size in bytes of the random id that makes an operator's publication idempotent. */
  public static final int REQUEST_ID_SIZE = 16;

  private static final int MAX_RECORD_SIZE = 16 << 10;

  /** The read API accepts 18 digits. */
  private static final long MAX_NUMBER = 999_999_999_999_999_999L;

  private Versions() {}

  /** Parses an untrusted record, and checks the range of its number and its gap. */
  public static Version parse(ByteString record) {
    Version version = Documents.parse(Version.parser(), record, MAX_RECORD_SIZE, "the record");
    long number = version.getNumber();
    Documents.require(
        number >= 0
            && number <= MAX_NUMBER
            && version.getGapSize() >= 0
            && version.getGapSize() < Math.max(1, number),
        Reason.MALFORMED,
        "a record has number %d and gap_size %d",
        number,
        version.getGapSize());
    return version;
  }

  /** Returns the number of the record that {@code previous_hash} names, or -1 for version 0. */
  public static long getPreviousNumber(Version version) {
    return version.getNumber() - 1 - version.getGapSize();
  }

  /** Returns the file that sites train from in the round after {@code version}. */
  public static BlobRef getTrainingModel(Version version) {
    return version.hasTrainingCopy() ? version.getTrainingCopy() : version.getWeights();
  }
}
