package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.nareva.protocol.v1.BlobRef;

/** Decides which versions' files a region keeps for a restore of the national group. */
public final class FileRetention {
  /** The regions take turns, so the national tier sends each version only this many times. */
  private static final int COPY_COUNT = 2;

  static final int MAX_VERSION_COUNT = 64;
  static final long MAX_TOTAL_SIZE = 512L << 20;

  /**
   * The files of one version. With {@code modelFiles}, it survives the loss of earlier versions.
   */
  public record Selection(List<BlobRef> replayFiles, List<BlobRef> modelFiles) {}

  private FileRetention() {}

  /**
   * Returns the files of each of the newest versions that are assigned to {@code regionId}, newest
   * first. One version is kept whatever its size. Its derived model files are included only for the
   * newest one, or if they are among {@code storedFiles}.
   */
  public static List<Selection> selectVersions(
      List<ByteString> records, List<String> regionIds, String regionId, Set<BlobRef> storedFiles) {
    List<Selection> versions = new ArrayList<>();
    int regionIndex = regionIds.indexOf(regionId);
    long totalSize = 0;
    for (int number = records.size() - 1;
        number >= 0 && versions.size() < MAX_VERSION_COUNT;
        number--) {
      if (Math.floorMod(regionIndex - (long) number * COPY_COUNT, regionIds.size()) < COPY_COUNT) {
        List<BlobRef> files = StoredFiles.listReplayFiles(records.get(number));
        int replayCount = files.size();
        for (BlobRef file :
            Derivations.getDerivedModelFiles(Rounds.parseVersion(records.get(number)))) {
          if ((versions.isEmpty() || storedFiles.contains(file)) && !files.contains(file)) {
            files.add(file);
          }
        }
        totalSize += files.stream().mapToLong(BlobRef::getSize).sum();
        if (totalSize > MAX_TOTAL_SIZE && !versions.isEmpty()) {
          break;
        }
        versions.add(
            new Selection(files.subList(0, replayCount), files.subList(replayCount, files.size())));
      }
    }
    return versions;
  }
}
