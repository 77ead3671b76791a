package org.nareva.records;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * A stable merge sort of integer arrays in a scratch file. It holds one run, or the read buffers of
 * one merge, on the heap. Not thread-safe.
 */
final class ExternalSorter implements Closeable {
  /** Each has a read buffer of 128 KiB. */
  private static final int MAX_MERGED_RUN_COUNT = 16;

  /** An array's header and padding, and the references to it, in bytes. */
  private static final int ROW_OVERHEAD = 32;

  interface RowConsumer {
    void acceptRow(int[] row) throws IOException;
  }

  /** Sorted rows at the offsets [start, end), each preceded by its length. */
  private record Run(long start, long end, long rowCount) {}

  /** The next row of a run. */
  private static final class Cursor {
    final ScratchFile.Reader reader;
    final long runStart;
    long remainingRowCount;
    int[] row = {};

    Cursor(ScratchFile file, Run run) {
      reader = file.createReader();
      reader.seekRange(run.start, run.end);
      runStart = run.start;
      remainingRowCount = run.rowCount;
    }

    void readRow() throws IOException {
      remainingRowCount--;
      row = new int[reader.readInt()];
      for (int i = 0; i < row.length; i++) {
        row[i] = reader.readInt();
      }
    }
  }

  private final Path scratchDirectory;
  private final Comparator<int[]> comparator;
  private final long maxRunSize;
  private final List<int[]> rows = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();
  private ScratchFile file;
  private long runSize;

  /** {@code maxRunSize} is in bytes of heap. */
  ExternalSorter(Path scratchDirectory, Comparator<int[]> comparator, long maxRunSize)
      throws IOException {
    this.scratchDirectory = scratchDirectory;
    this.comparator = comparator;
    this.maxRunSize = maxRunSize;
    file = new ScratchFile(scratchDirectory);
  }

  /** {@code row} is not copied. */
  void addRow(int[] row) throws IOException {
    rows.add(row);
    runSize += ROW_OVERHEAD + (long) Integer.BYTES * row.length;
    if (runSize >= maxRunSize) {
      spillRun();
    }
  }

  /** Passes on all rows in order. No row may be added afterwards. */
  void visitRows(RowConsumer consumer) throws IOException {
    if (!rows.isEmpty()) {
      spillRun();
    }
    while (runs.size() > MAX_MERGED_RUN_COUNT) {
      mergeIntoNewFile();
    }
    mergeRuns(file, runs, consumer);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void spillRun() throws IOException {
    rows.sort(comparator);
    long start = file.getAppendOffset();
    for (int[] row : rows) {
      appendRow(row);
    }
    runs.add(new Run(start, file.getAppendOffset(), rows.size()));
    rows.clear();
    runSize = 0;
  }

  private void mergeIntoNewFile() throws IOException {
    List<Run> sources = List.copyOf(runs);
    runs.clear();
    try (ScratchFile sourceFile = file) {
      file = new ScratchFile(scratchDirectory);
      for (int index = 0; index < sources.size(); index += MAX_MERGED_RUN_COUNT) {
        List<Run> group =
            sources.subList(index, Math.min(sources.size(), index + MAX_MERGED_RUN_COUNT));
        long start = file.getAppendOffset();
        mergeRuns(sourceFile, group, this::appendRow);
        runs.add(
            new Run(start, file.getAppendOffset(), group.stream().mapToLong(Run::rowCount).sum()));
      }
    }
  }

  private void mergeRuns(ScratchFile sourceFile, List<Run> sources, RowConsumer consumer)
      throws IOException {
    sourceFile.flush();
    PriorityQueue<Cursor> cursors =
        new PriorityQueue<>(
            Comparator.comparing((Cursor cursor) -> cursor.row, comparator)
                .thenComparingLong(cursor -> cursor.runStart));
    for (Run run : sources) {
      var cursor = new Cursor(sourceFile, run);
      cursor.readRow();
      cursors.add(cursor);
    }
    while (!cursors.isEmpty()) {
      Cursor cursor = cursors.remove();
      consumer.acceptRow(cursor.row);
      if (cursor.remainingRowCount > 0) {
        cursor.readRow();
        cursors.add(cursor);
      }
    }
  }

  private void appendRow(int[] row) throws IOException {
    file.appendInt(row.length);
    for (int value : row) {
      file.appendInt(value);
    }
  }
}
