package org.nareva.documents;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.nareva.config.Task;
import org.nareva.protocol.v1.Version;

/**
 * What a scan of a chain's records yields. A chain's summary extends a cached one of its prefix, so
 * a new record costs one parse. Immutable.
 */
final class ChainSummary {
  private static final int CACHE_SIZE = 8;

  /** A caller also asks for the served prefix, which is shorter by fewer records than this. */
  private static final int PREFIX_DISTANCE = 16;

  private static final ChainSummary EMPTY = new ChainSummary();

  /** The most recently used last. Guarded by its monitor. */
  private static final List<ChainSummary> CACHE = new ArrayList<>();

  final Map<String, TaskIndex.Entry> entriesById = new LinkedHashMap<>();

  /** For each task, the newest record that approves a version. */
  final Map<String, Integer> approvalNumbersById = new HashMap<>();

  /** The records with a request id, and the hash codes of those ids. */
  private IntList requestNumbers = IntList.EMPTY;

  private IntList requestHashes = IntList.EMPTY;
  private int recordCount;

  /** Its hash covers all earlier records. */
  private ByteString lastRecord = ByteString.EMPTY;

  private ChainSummary() {}

  static ChainSummary of(List<ByteString> records) {
    synchronized (CACHE) {
      ChainSummary summary =
          CACHE.stream()
              .filter(each -> each.isPrefixOf(records))
              .max(Comparator.comparingInt(each -> each.recordCount))
              .orElse(EMPTY);
      for (int count : List.of(0, records.size() - PREFIX_DISTANCE, records.size())) {
        summary = count > summary.recordCount ? summary.extend(records, count) : summary;
        if (summary.recordCount > 0) {
          CACHE.remove(summary);
          CACHE.add(summary);
        }
      }
      CACHE.subList(0, Math.max(0, CACHE.size() - CACHE_SIZE)).clear();
      return summary;
    }
  }

  /** Returns the numbers of the records that may have {@code requestId}, oldest first. */
  IntStream findRequestNumbers(ByteString requestId) {
    int hash = hashRequestId(requestId);
    return IntStream.range(0, requestHashes.size())
        .filter(index -> requestHashes.get(index) == hash)
        .map(requestNumbers::get);
  }

  private boolean isPrefixOf(List<ByteString> records) {
    return recordCount <= records.size() && records.get(recordCount - 1).equals(lastRecord);
  }

  private ChainSummary extend(List<ByteString> records, int count) {
    var next = new ChainSummary();
    next.entriesById.putAll(entriesById);
    next.approvalNumbersById.putAll(approvalNumbersById);
    next.requestNumbers = requestNumbers;
    next.requestHashes = requestHashes;
    for (int number = recordCount; number < count; number++) {
      next.addVersion(number, Versions.parse(records.get(number)));
    }
    next.recordCount = count;
    next.lastRecord = records.get(count - 1);
    return next;
  }

  private void addVersion(int number, Version version) {
    String id = version.getTask().getId();
    TaskIndex.Entry task =
        entriesById.computeIfAbsent(
            id,
            _ ->
                new TaskIndex.Entry(
                    id, IntList.EMPTY, Task.declaresOneRound(version.getTask().getDefinition())));
    entriesById.put(
        task.id(),
        task.withVersions(
            ((IntList) task.numbers()).append(number),
            task.trainedCount() + (version.getRound() > 0 && !id.equals(Task.FIRST_ID) ? 1 : 0)));
    if (version.getApprovedVersion() > 0) {
      approvalNumbersById.put(task.id(), number);
    }
    // Record 0 stands for every record with the empty id.
    if (number == 0 || !version.getRequestId().isEmpty()) {
      requestNumbers = requestNumbers.append(number);
      requestHashes = requestHashes.append(hashRequestId(version.getRequestId()));
    }
  }

  private static int hashRequestId(ByteString requestId) {
    return requestId.hashCode() & Integer.MAX_VALUE;
  }
}
