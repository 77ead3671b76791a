package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.nareva.aggregator.v1.CopyState;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.Versions;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

/**
 * Decides which files a region keeps for a restore of the national group. It never deletes one from
 * which a version is replayed, even a replaced one, so no last copy is lost to a limit.
 */
public final class FileRetention {
  /** The regions take turns, so the national tier sends each version only this many times. */
  public static final int COPY_COUNT = 2;

  /** For this many versions, a region that has the input files fetches the replay files itself. */
  public static final int RECENT_COUNT = 32;

  /** The rotation applies to no older version, so a change of the regions moves none of those. */
  private static final int ASSIGNED_COUNT = 2;

  /** Bounds the derived files of recent versions, which only shorten a restore or a read. */
  private static final long MAX_MODEL_SIZE = 512L << 20;

  /** Bounds their age, and thereby the records that a selection reads. */
  static final int MAX_MODEL_AGE = 128;

  /**
   * Larger weights would take the link from the next round's delta, so only checkpoints have them.
   */
  private static final long MAX_COPIED_WEIGHTS_SIZE = 64L << 20;

  /**
   * A region's share of the served versions' files.
   *
   * @param requiredFiles the approved model's, then the replay files of its recent versions, newest
   *     first
   * @param newestModelFiles the derived files of its newest version, for a gap between rounds
   * @param removableFiles stored derived files of older versions
   */
  public record Selection(
      List<List<BlobRef>> requiredFiles,
      List<BlobRef> newestModelFiles,
      Set<BlobRef> removableFiles) {}

  /** Answers questions about a region's state without a scan of it. */
  public interface Files {
    /** Returns whether the region lists {@code file}. */
    boolean isCopied(BlobRef file);

    /** Returns whether {@link StoredFiles#listReplayFiles} has {@code file} for any record. */
    boolean isReplayFile(BlobRef file);
  }

  private FileRetention() {}

  /** Returns {@code regionIds}, starting with those that are assigned version {@code number}. */
  public static List<String> orderRegions(List<String> regionIds, int number) {
    List<String> orderedIds = new ArrayList<>(regionIds);
    Collections.rotate(orderedIds, -number * COPY_COUNT);
    return orderedIds;
  }

  /**
   * Returns the files without which a region does not count as a copy of version {@code number}.
   */
  public static List<BlobRef> listAuditedFiles(List<ByteString> records, int number) {
    return number < records.size() - RECENT_COUNT
        ? StoredFiles.listReplayFiles(records.get(number))
        : StoredFiles.listUnderivedFiles(records.get(number));
  }

  /** Returns the files that every region keeps while {@code version} is approved. */
  public static List<BlobRef> listModelFiles(Version version) {
    return Derivations.getOutputFiles(version.toBuilder().clearAggregate().build());
  }

  /**
   * Reads only the records that were recent at the previous selection, and later ones.
   *
   * @param previousCount the served count at the previous selection, whose removable files are gone
   */
  public static Selection selectFiles(
      CopyState copies, Files files, long previousCount, List<String> regionIds, String regionId) {
    List<ByteString> records = Chains.listRecords(copies).subList(0, (int) copies.getServedCount());
    TaskIndex index = TaskIndex.of(records);
    List<BlobRef> approvedFiles =
        index.listTasks().stream()
            .flatMap(task -> index.findApproval(task.id()).stream())
            .map(approval -> Rounds.parseVersion(records.get((int) approval.getApprovedVersion())))
            .flatMap(version -> listModelFiles(version).stream())
            .toList();
    List<List<BlobRef>> requiredFiles = new ArrayList<>(List.of(approvedFiles));
    List<BlobRef> newestModelFiles = List.of();
    for (int number = records.size() - 1;
        number >= Math.max(0, records.size() - RECENT_COUNT);
        number--) {
      int age = records.size() - 1 - number;
      if ((age < ASSIGNED_COUNT && orderRegions(regionIds, number).indexOf(regionId) < COPY_COUNT)
          || listAuditedFiles(records, number).stream().allMatch(files::isCopied)) {
        Version version = Rounds.parseVersion(records.get(number));
        boolean isLarge =
            version.hasDelta() && version.getWeights().getSize() > MAX_COPIED_WEIGHTS_SIZE;
        if (requiredFiles.size() == 1 && !isLarge) {
          newestModelFiles = Derivations.getDerivedModelFiles(version);
        }
        requiredFiles.add(StoredFiles.listReplayFiles(records.get(number)));
      }
    }
    Set<BlobRef> removableFiles = findOldModelFiles(records, files, previousCount);
    approvedFiles.forEach(removableFiles::remove);
    removableFiles.removeIf(files::isReplayFile);
    return new Selection(requiredFiles, newestModelFiles, removableFiles);
  }

  private static Set<BlobRef> findOldModelFiles(
      List<ByteString> records, Files files, long previousCount) {
    Set<BlobRef> retainedFiles = new HashSet<>();
    Set<BlobRef> oldFiles = new LinkedHashSet<>();
    Set<Long> lostNumbers = new HashSet<>();
    long modelSize = 0;
    long firstNumber = Math.max(0, previousCount - MAX_MODEL_AGE);
    for (int number = records.size() - 1; number >= firstNumber; number--) {
      Version version = Rounds.parseVersion(records.get(number));
      lostNumbers.addAll(version.getLostVersionsList());
      List<BlobRef> modelFiles =
          Derivations.getDerivedModelFiles(version).stream()
              .distinct()
              .filter(files::isCopied)
              .toList();
      boolean isFirstModel = modelSize == 0;
      modelSize += modelFiles.stream().mapToLong(BlobRef::getSize).sum();
      boolean isRecent =
          records.size() - number <= MAX_MODEL_AGE && (isFirstModel || modelSize <= MAX_MODEL_SIZE);
      // A version next to a lost one cannot be replayed.
      boolean isRetained =
          isRecent
              || lostNumbers.contains((long) number)
              || lostNumbers.contains((long) Versions.getParentNumber(version));
      (isRetained ? retainedFiles : oldFiles).addAll(modelFiles);
    }
    oldFiles.removeAll(retainedFiles);
    return oldFiles;
  }
}
