package org.nareva.bench.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.nareva.bench.control.HostRequest;
import org.nareva.bench.history.History;

/** Appends what one host's processes record to files of the same names on the runner. */
final class HistoryCopier {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final HostClient client;
  private final Path directory;
  private final Outages outages;
  private final Map<String, Long> offsets = new HashMap<>();
  private volatile long copiedRound;

  HistoryCopier(HostClient client, Path directory, Outages outages) {
    this.client = client;
    this.directory = directory;
    this.outages = outages;
  }

  /** Returns the first round of which the host may have entries that the runner lacks. */
  long getCopiedRound() {
    return copiedRound;
  }

  /** Copies the next chunks, and returns whether there were any. */
  synchronized boolean copyChunks() throws IOException, InterruptedException {
    long round = outages.getOpenedRound();
    Map<String, String> chunks =
        client
            .call(new HostRequest.ReadHistory(offsets), HostRequest.HistoryChunks.class, TIMEOUT)
            .chunks();
    long copiedBytes = 0;
    for (Map.Entry<String, String> chunk : chunks.entrySet()) {
      long size = History.appendChunk(directory, chunk.getKey(), chunk.getValue());
      offsets.merge(chunk.getKey(), size, Long::sum);
      copiedBytes += size;
    }
    if (copiedBytes < History.MAX_CHUNK_BYTES) {
      copiedRound = round;
    }
    return !chunks.isEmpty();
  }
}
