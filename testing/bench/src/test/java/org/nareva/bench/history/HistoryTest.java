package org.nareva.bench.history;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.bench.checker.HistoryChecker;
import org.nareva.bench.checker.Violation;
import org.nareva.bench.history.HistoryEvent.FaultStarted;
import org.nareva.bench.history.HistoryEvent.LatestRead;
import org.nareva.bench.history.HistoryEvent.OfferReserved;
import org.nareva.bench.history.HistoryEvent.Topology;
import org.nareva.bench.history.HistoryEvent.VersionUnreadable;

class HistoryTest {
  private static final HistoryEntry ENTRY =
      new HistoryEntry("a", 1, 5, new OfferReserved("site-0", 2, "ab"));

  @TempDir Path directory;

  @Test
  void writesTheDocumentedFormat() throws IOException {
    Path file = directory.resolve("history.jsonl");
    History.write(List.of(ENTRY), file);

    assertThat(file)
        .hasContent(
            "{\"process\":\"a\",\"sequence\":1,\"time_millis\":5,\"event\":"
                + "{\"type\":\"OfferReserved\",\"site\":\"site-0\",\"round\":2,\"header_hash\":\"ab\"}}");
  }

  @Test
  void skipsATruncatedLastLineButNoOther() throws IOException {
    Path file = directory.resolve("history.jsonl");
    History.write(List.of(ENTRY), file);
    Files.writeString(file, "{\"process\":\"a\",\"seq", APPEND);
    assertThat(History.read(file)).containsExactly(ENTRY);

    Files.writeString(file, "\n{}", APPEND);
    assertThatIOException().isThrownBy(() -> History.read(file)).withMessageContaining(":2:");
  }

  @Test
  void sharesTheSecretBetweenProcessesAndSurvivesInterrupts() throws IOException {
    try (Recorder first = Recorder.open(directory);
        Recorder second = Recorder.open(directory);
        Recorder unrelated = Recorder.open(directory.resolve("other"))) {
      Thread.currentThread().interrupt();
      first.append(ENTRY.event());
      assertThat(Thread.interrupted()).isTrue();
      second.append(ENTRY.event());

      assertThat(History.read(directory))
          .extracting(HistoryEntry::process)
          .hasSize(2)
          .doesNotHaveDuplicates();
      assertThat(first.getMarker().getText())
          .isEqualTo(second.getMarker().getText())
          .isNotEqualTo(unrelated.getMarker().getText());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "16, 0, false",
    "600000, 262140, false",
    "600000, 599984, false",
    "9000000, 5000000, false",
    "9000000, 8999984, true"
  })
  void findsTheMarkerInAFile(int size, int offset, boolean sampled) throws IOException {
    var marker = new Marker(1);
    byte[] bytes = new byte[size];
    Path file = Files.write(directory.resolve("file"), bytes);
    assertThat(marker.isIn(file, sampled)).isFalse();

    System.arraycopy(marker.getText().getBytes(US_ASCII), 0, bytes, offset, 16);
    assertThat(marker.isIn(Files.write(file, bytes), sampled)).isTrue();
  }

  @Test
  void acceptsAnOlderVersionOnlyFromAConcurrentRead() {
    var newer = new HistoryEntry("a", 1, 0, new LatestRead("reader-0", "node", 0, 2, 2, "b"));
    var concurrent = new HistoryEntry("a", 2, 0, new LatestRead("reader-1", "node", 0, 1, 1, "a"));
    var later = new HistoryEntry("a", 2, 0, new LatestRead("reader-1", "node", 1, 1, 1, "a"));

    assertThat(HistoryChecker.check(List.of(newer, concurrent)))
        .extracting(Violation::rule)
        .doesNotContain("stale_read");
    assertThat(HistoryChecker.check(List.of(newer, later)))
        .extracting(Violation::rule)
        .containsOnlyOnce("stale_read");
  }

  @Test
  void acceptsAnUnreadableVersionOnlyWithoutANationalQuorum() {
    List<String> replicas = List.of("national-0", "national-1", "national-2");
    var topology = new HistoryEntry("a", 1, 0, new Topology(Map.of("national", replicas)));
    var outage = new HistoryEntry("a", 2, 0, new FaultStarted(1, "kill", replicas));
    var unreadable = new HistoryEntry("a", 3, 0, new VersionUnreadable(1, "refused"));

    assertThat(HistoryChecker.check(List.of(topology, outage, unreadable))).isEmpty();
    assertThat(HistoryChecker.check(List.of(topology, unreadable)))
        .extracting(Violation::rule)
        .containsExactly("version_lost");
  }
}
