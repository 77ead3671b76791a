package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.nareva.aggregator.v1.WitnessState;
import org.nareva.protocol.v1.BlobRef;

/** Decides which versions' files a region keeps for a restore of the national group. */
public final class FileRetention {
  /** The regions take turns, so the national tier sends each version only this many times. */
  public static final int COPY_COUNT = 2;

  /** Two days at the default period, so that one daily backup may fail. */
  static final int MAX_VERSION_COUNT = 144;

  /** Holds that many versions of the default dimension. */
  private static final long MAX_REPLAY_SIZE = 2L << 30;

  private static final long MAX_MODEL_SIZE = 512L << 20;

  /**
   * The files of one version. With {@code modelFiles}, it survives the loss of earlier versions.
   */
  public record Selection(List<BlobRef> replayFiles, List<BlobRef> modelFiles) {}

  private FileRetention() {}

  /** Returns {@code regionIds}, starting with those that are assigned version {@code number}. */
  public static List<String> orderRegions(List<String> regionIds, int number) {
    List<String> orderedIds = new ArrayList<>(regionIds);
    Collections.rotate(orderedIds, -number * COPY_COUNT);
    return orderedIds;
  }

  /**
   * Returns the files of each of the newest versions that are assigned to {@code regionId}, or that
   * it has copied for another region, newest first. One version is kept whatever its size. Derived
   * model files are included only for the newest one, or if they are among {@code storedFiles}.
   * They never displace replay files.
   */
  public static List<Selection> selectVersions(
      List<ByteString> records, List<String> regionIds, String regionId, Set<BlobRef> storedFiles) {
    List<Selection> versions = new ArrayList<>();
    long replaySize = 0;
    long modelSize = 0;
    for (int number = records.size() - 1;
        number >= 0 && versions.size() < MAX_VERSION_COUNT;
        number--) {
      List<BlobRef> replayFiles = StoredFiles.listReplayFiles(records.get(number));
      if (orderRegions(regionIds, number).indexOf(regionId) >= COPY_COUNT
          && !storedFiles.containsAll(replayFiles)) {
        continue;
      }
      boolean isNewest = versions.isEmpty();
      replaySize += sumSizes(replayFiles);
      if (replaySize > MAX_REPLAY_SIZE && !isNewest) {
        break;
      }
      List<BlobRef> modelFiles =
          Derivations.getDerivedModelFiles(Rounds.parseVersion(records.get(number))).stream()
              .filter(
                  file -> (isNewest || storedFiles.contains(file)) && !replayFiles.contains(file))
              .distinct()
              .toList();
      modelSize += sumSizes(modelFiles);
      versions.add(
          new Selection(
              replayFiles, modelSize <= MAX_MODEL_SIZE || isNewest ? modelFiles : List.of()));
    }
    return versions;
  }

  /**
   * Returns the stored files that are not in {@code versions}, of no version that waits to be
   * served, and of none that the national tier has lost.
   */
  public static Set<BlobRef> selectRemovableFiles(WitnessState witness, List<Selection> versions) {
    if (!witness.getHead().getIsLatest()) {
      // A record that has not arrived yet may list a loss.
      return Set.of();
    }
    Set<BlobRef> files = new LinkedHashSet<>(witness.getFilesList());
    for (Selection version : versions) {
      version.replayFiles().forEach(files::remove);
      version.modelFiles().forEach(files::remove);
    }
    Set<Long> lostNumbers = new HashSet<>();
    for (int number = witness.getRecordsCount() - 1; number >= 0 && !files.isEmpty(); number--) {
      lostNumbers.addAll(Rounds.parseVersion(witness.getRecords(number)).getLostVersionsList());
      if (number >= witness.getWitnessedCount() || lostNumbers.contains((long) number)) {
        RecordChains.getFiles(witness.getRecords(number)).forEach(files::remove);
      }
    }
    return files;
  }

  private static long sumSizes(List<BlobRef> files) {
    return files.stream().mapToLong(BlobRef::getSize).sum();
  }
}
