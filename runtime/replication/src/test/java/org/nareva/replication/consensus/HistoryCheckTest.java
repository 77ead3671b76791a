package org.nareva.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.replication.consensus.HistoryCheck.Report;
import org.opentest4j.MultipleFailuresError;

/**
 * A log is a list of {@code TERM:LEADER:FIRST_INDEX:LAST_INDEX}. An upper-case leader wrote format
 * 3. A lower-case one wrote format 4, at a time that follows the alphabet. A log that does not
 * start at index 0 has a snapshot of format 3.
 */
class HistoryCheckTest {
  @ParameterizedTest
  @CsvSource({
    "1:a:0:900, 1:b:0:20", // A rebuild.
    "1:a:0:5, 1:b:0:20 2:c:21:30",
    "7:a:0:5, 1:b:0:20",
    "7:a:0:0, 1:b:0:20",
    "1:a:0:5, 2:b:0:20",
    "1:a:0:9 2:b:10:50, 1:a:0:9 2:c:10:20", // Two restores of one backup.
    "1:a:0:9 3:b:10:10, 1:a:0:9 2:c:10:20",
    "1:a:0:50, 1:a:0:9 2:c:10:20", // The disk that the backup was taken from.
    "1:a:0:50, 1:a:0:9 2:c:10:10",
    "1:A:0:50 2:B:51:51, 1:A:0:9 2:c:10:20",
    "1:A:0:5, 1:B:0:20 2:c:21:30", // A rebuild before the upgrade.
    "1:A:2048:2100, 1:B:0:20",
    "7:A:2048:2100, 1:B:0:20 2:c:21:30"
  })
  void foreignDiskIsRefusedAndRaisesNoMark(String foreignLog, String currentLog) {
    for (boolean isRunning : List.of(false, true)) {
      Report current = createReport(currentLog, isRunning);
      HistoryCheck check = createCheck(createReport(foreignLog, false), current);

      assertThat(check.findRefusal("single").orElseThrow()).contains("another history");
      assertThat(check.findRefusal("first")).isEmpty();
      assertThat(check.computeMark("first")).isEqualTo(current.position());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1:a:0:5, 1:a:0:20 2:b:21:30",
    "1:a:0:21, 1:a:0:20 2:b:21:30", // An uncommitted entry.
    "1:a:0:9 3:c:10:10, 1:a:0:9 2:b:10:10 4:d:11:20", // Figure 8 of the Raft paper.
    "1:A:0:5, 1:A:2048:2100 2:b:2101:2110",
    "1:A:0:9, 1:A:0:9 2:c:10:20",
    "1:A:0:9 2:B:10:10, 1:A:0:9 3:c:10:20",
    "1:A:0:5, 1:A:0:20",
    "1:A:2048:2048 2:B:2049:2049, 1:A:2048:2048 2:B:2049:2049"
  })
  void disksOfOneHistoryAreAccepted(String earlierLog, String laterLog) {
    for (boolean isRunning : List.of(false, true)) {
      Report later = createReport(laterLog, isRunning);
      HistoryCheck check = createCheck(createReport(earlierLog, false), later);

      assertThat(check.findRefusal("single")).isEmpty();
      assertThat(check.computeMark("single")).isEqualTo(later.position());
    }
  }

  @ParameterizedTest
  @CsvSource({"1:b:0:20, 1:a:0:900", "7:A:2048:2100, 1:B:0:20", "1:A:0:9 2:B:10:20, 1:A:0:50"})
  void startingMajorityWaitsUnlessOtherDiskIsKnownToBeOlder(String singleLog, String majorityLog) {
    HistoryCheck check =
        createCheck(createReport(singleLog, false), createReport(majorityLog, false));

    for (String id : check.reports().keySet()) {
      assertThat(check.findRefusal(id).orElseThrow()).contains("none is known to be current");
    }
  }

  @Test
  void lastCopyIsAcceptedUnlessEmptyMajorityHasPassedItsFence() {
    Report survivor = createReport("1:a:0:20", false);
    var starting = new Report(LogPosition.EMPTY, null, new LogHistory());
    var running = new Report(LogPosition.EMPTY, LogPosition.EMPTY, new LogHistory());

    assertThat(createCheck(survivor, starting).computeMark("first")).isEqualTo(survivor.position());
    assertThat(createCheck(survivor, running).findRefusal("single")).isPresent();
  }

  @Test
  void electionAndCommitMayHaveDifferentMajorities() {
    var voted = new LogPosition(2, TermIndex.INITIAL_VALUE);
    Map<String, Report> reports =
        Map.of(
            "restarted", createReport("1:a:0:5 2:b:6:6", false),
            "follower", createReport("1:a:0:5", true),
            "voter", new Report(voted, LogPosition.EMPTY, new LogHistory()));

    assertThat(new HistoryCheck(reports, 2).findRefusal("restarted")).isEmpty();
  }

  @Test
  void format3DiskFromBeforeARestoreIsRefused() {
    HistoryCheck check =
        createCheck(createReport("1:A:0:50", false), createReport("1:A:0:9 2:c:10:20", true));

    assertThat(check.findRefusal("single")).isPresent();
  }

  @Test
  @ExpectedToFail(
      value = "format 3 records no commit, so the disk equals one from before a restore",
      withExceptions = MultipleFailuresError.class)
  void deposedLeaderOfFormat3WithAnUncommittedEntryIsAccepted() {
    HistoryCheck check =
        createCheck(createReport("1:A:0:10", false), createReport("1:A:0:9 2:B:10:20", true));

    assertSoftly(softly -> softly.assertThat(check.findRefusal("single")).isEmpty());
  }

  @ParameterizedTest
  @CsvSource({
    "1:A:0:50, 1:A:0:9 2:c:10:10",
    "1:A:0:10, 1:A:0:9 2:B:10:20", // A restore before the upgrade.
    "1:A:2048:2100, 1:A:2048:2050 2:c:2051:2060",
    "1:A:0:5, 7:B:2048:2100 8:c:2101:2110", // The same reports as after a rebuild.
    "1:A:0:900, 1:B:2048:2048 2:c:2049:2060" // The group has no identity of term 1.
  })
  void unverifiableDiskIsRefusedAndStillRaisesMarks(String singleLog, String currentLog) {
    for (boolean isRunning : List.of(false, true)) {
      Report single = createReport(singleLog, false);
      single = single.withPosition(new LogPosition(99, single.position().lastEntry()));
      HistoryCheck check = createCheck(single, createReport(currentLog, isRunning));

      assertThat(check.findRefusal("single").orElseThrow()).contains("single", "another history");
      assertThat(check.findRefusal("first")).isEmpty();
      assertThat(check.computeMark("first").term()).isEqualTo(99);
    }
  }

  @Test
  void foreignDiskDoesNotMakeFormat3DiskUnverifiable() {
    Map<String, Report> reports =
        Map.of(
            "lagging", createReport("1:A:0:50", false),
            "foreign", createReport("1:A:0:9 3:B:10:20", false),
            "running", createReport("1:A:0:50 2:c:51:60", true));

    assertThat(new HistoryCheck(reports, 2).findRefusal("lagging")).isEmpty();
  }

  private static HistoryCheck createCheck(Report single, Report majority) {
    return new HistoryCheck(Map.of("single", single, "first", majority, "second", majority), 2);
  }

  private static Report createReport(String log, boolean isRunning) {
    var history = new LogHistory();
    TermIndex last = TermIndex.INITIAL_VALUE;
    for (String range : log.split(" ", -1)) {
      String[] fields = range.split(":", -1);
      long firstIndex = Long.parseLong(fields[2]);
      if (last.getIndex() < 0 && firstIndex > 0) {
        history.markCommitted(firstIndex);
      }
      for (long index = firstIndex; index <= Long.parseLong(fields[3]); index++) {
        last = TermIndex.valueOf(Long.parseLong(fields[0]), index);
        history.addPosition(last);
        if (index > firstIndex) {
          history.addEntry(createProposal(last, fields[1].charAt(0)));
        }
      }
    }
    var position = new LogPosition(last.getTerm(), last);
    byte[] message = new Report(position, isRunning ? position : null, history).encode();
    return Report.readFrom(ByteBuffer.wrap(message));
  }

  private static LogEntryProto createProposal(TermIndex position, char leader) {
    var entry = LogEntryProto.newBuilder().setTerm(position.getTerm());
    var header = new EntryFormat.Header(position.getIndex() - 1, leader);
    entry
        .getStateMachineLogEntryBuilder()
        .setClientId(ClientId.valueOf(new UUID(0, leader)).toByteString())
        .setLogData(
            Character.isUpperCase(leader)
                ? ByteString.EMPTY
                : EntryFormat.encodeStartEntry(header));
    return entry.setIndex(position.getIndex()).build();
  }
}
