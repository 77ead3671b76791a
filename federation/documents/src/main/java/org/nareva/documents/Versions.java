package org.nareva.documents;

import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.stream.LongStream;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;

/** Rules about a saved version that the national tier and auditors share. */
public final class Versions {
  public static final int FORMAT_VERSION = 2;

  /** The size in bytes of the random id that makes an operator's publication idempotent. */
  public static final int REQUEST_ID_SIZE = 16;

  /** A record has about 500 bytes, plus up to 3 for each lost version. */
  private static final int MAX_RECORD_SIZE = 1 << 20;

  /** The read API accepts 18 digits. */
  private static final long MAX_NUMBER = 999_999_999_999_999_999L;

  /** In place of a version number: the newest version whose record has an approved_version. */
  public static final long LATEST_APPROVAL = -1;

  private Versions() {}

  /** Parses an untrusted record, and checks the range of its number. */
  public static Version parse(ByteString record) {
    Version version = Documents.parse(Version.parser(), record, MAX_RECORD_SIZE, "the record");
    long number = version.getNumber();
    Documents.require(
        number >= 0 && number <= MAX_NUMBER, Reason.MALFORMED, "a record has number %d", number);
    return version;
  }

  /** Returns whether {@code restored} lists each version after its republished one as lost. */
  public static boolean skipsOnlyLostVersions(Version restored) {
    return LongStream.range(restored.getRepublishedVersion() + 1, restored.getNumber())
        .allMatch(Set.copyOf(restored.getLostVersionsList())::contains);
  }

  /** Returns the file that sites download in the round after {@code version}. */
  public static BlobRef getTrainingModel(Version version) {
    if (version.hasDelta()) {
      return version.getDelta();
    }
    return version.hasTrainingCopy() ? version.getTrainingCopy() : version.getWeights();
  }
}
