package org.nareva.documents;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.VersionOrBuilder;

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

  /** The version of a one-round task that has its result. A restored one may follow it. */
  public static final long RESULT_VERSION = 1;

  private Versions() {}

  /** Parses an untrusted record, and checks the range of its number. */
  public static Version parse(ByteString record) {
    Version version = Documents.parse(Version.parser(), record, MAX_RECORD_SIZE, "the record");
    long number = version.getNumber();
    Documents.require(
        number >= 0 && number <= MAX_NUMBER, Reason.MALFORMED, "a record has number %d", number);
    return version;
  }

  /** Returns the number that the task of {@code version} gives it. */
  public static long getTaskVersion(VersionOrBuilder version) {
    return version.hasTask() ? version.getTask().getVersion() : version.getNumber();
  }

  /**
   * Returns whether {@code version} can answer a request within a task for {@code number}, for
   * {@link #LATEST_APPROVAL}, or without a number for the latest.
   */
  public static boolean isTaskVersion(Version version, String taskId, OptionalLong number) {
    return version.getTask().getId().equals(taskId)
        && (number.isEmpty()
            || (number.getAsLong() == LATEST_APPROVAL
                ? version.getApprovedVersion() > 0
                : getTaskVersion(version) == number.getAsLong()));
  }

  /** Returns the number of the previous record of the same task, or -1. */
  public static int getParentNumber(VersionOrBuilder version) {
    return (int)
        (version.hasTask() ? version.getTask().getParentNumber() : version.getNumber() - 1);
  }

  /** Returns the task's own number of the version that {@code version} approves, or 0. */
  public static long getApprovedTaskVersion(Version version) {
    return version.hasTask()
        ? version.getTask().getApprovedVersion()
        : version.getApprovedVersion();
  }

  public static long getRepublishedTaskVersion(Version version) {
    return version.hasTask()
        ? version.getTask().getRepublishedVersion()
        : version.getRepublishedVersion();
  }

  /**
   * Returns the records between {@code restored} and the one that it republishes.
   *
   * @param taskNumbers the ascending numbers of the earlier records of its task
   */
  public static List<Integer> listSkippedNumbers(Version restored, List<Integer> taskNumbers) {
    return taskNumbers.stream()
        .dropWhile(number -> number <= restored.getRepublishedVersion())
        .toList();
  }

  /** Returns whether {@code restored} lists each of {@link #listSkippedNumbers} as lost. */
  public static boolean skipsOnlyLostVersions(Version restored, List<Integer> taskNumbers) {
    return listSkippedNumbers(restored, taskNumbers).stream()
        .map(Integer::longValue)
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
