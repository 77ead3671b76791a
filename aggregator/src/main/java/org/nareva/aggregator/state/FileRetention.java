package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.nareva.protocol.v1.BlobRef;

/** Decides which versions' files a region keeps for a restore of the national group. */
public final class FileRetention {
  /** The regions take turns, so the national tier sends each version only this many times. */
  private static final int COPY_COUNT = 2;

  static final int MAX_VERSION_COUNT = 64;
  static final long MAX_TOTAL_SIZE = 512L << 20;

  private FileRetention() {}

  /**
   * Returns the files of each of the newest versions that are assigned to {@code regionId}, newest
   * first. One version is kept whatever its size.
   */
  public static List<List<BlobRef>> selectVersions(
      List<ByteString> records, List<String> regionIds, String regionId) {
    List<List<BlobRef>> versions = new ArrayList<>();
    int regionIndex = regionIds.indexOf(regionId);
    long totalSize = 0;
    for (int number = records.size() - 1;
        number >= 0 && versions.size() < MAX_VERSION_COUNT;
        number--) {
      if (Math.floorMod(regionIndex - (long) number * COPY_COUNT, regionIds.size()) < COPY_COUNT) {
        List<BlobRef> files = RecordChains.getFiles(records.get(number));
        totalSize += files.stream().mapToLong(BlobRef::getSize).sum();
        if (totalSize > MAX_TOTAL_SIZE && !versions.isEmpty()) {
          break;
        }
        versions.add(files);
      }
    }
    return versions;
  }
}
