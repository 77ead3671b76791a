package org.nareva.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerEntry.Origin;

class LedgerCoverageTest {
  private final LedgerCoverage coverage = new LedgerCoverage(new TreeMap<>(), Set.of());

  @Test
  void growingLedgerNeedsOnlyItsNewestSnapshot() {
    addSnapshot("a", createDrawn(1));
    addSnapshot("b", createDrawn(1), createDrawn(2));
    addSnapshot("c", createDrawn(1), createDrawn(2));

    assertThat(coverage.selectRetained()).containsExactly("c");
    assertThat(coverage.findFurthest()).hasValue("c");
  }

  @Test
  void eachLossRetainsOneSnapshot() {
    addSnapshot("a", createDrawn(1));
    addSnapshot("b", createDrawn(1), createDrawn(2));
    addSnapshot("c", createEntry(Origin.ADOPTED, 2), createDrawn(3), createDrawn(4));
    addSnapshot("d", createEntry(Origin.ADOPTED, 4), createDrawn(5));

    assertThat(coverage.selectRetained()).containsExactly("b", "c", "d");
    assertThat(coverage.findFurthest()).hasValue("d");
  }

  @Test
  void adoptedEntryDoesNotReplaceTheDrawnOne() {
    addSnapshot("a", createDrawn(1));
    addSnapshot("b", createEntry(Origin.ADOPTED, 1));

    assertThat(coverage.selectRetained()).containsExactly("a", "b");
    assertThat(coverage.findFurthest()).hasValue("a");
  }

  @Test
  void unreadableSnapshotIsRetained() {
    addSnapshot("b", createDrawn(1));

    assertThat(new LedgerCoverage(coverage.releasesByName(), Set.of("a")).selectRetained())
        .containsExactly("a", "b");
  }

  private void addSnapshot(String name, LedgerEntry... entries) {
    coverage.releasesByName().put(name, LedgerCoverage.collectReleases(Arrays.asList(entries)));
  }

  private static LedgerEntry createDrawn(int round) {
    return createEntry(Origin.DRAWN, round);
  }

  private static LedgerEntry createEntry(Origin origin, int round) {
    Signed header = Signed.newBuilder().setBody(ByteString.copyFromUtf8("round " + round)).build();
    return new LedgerEntry(origin, header, "", null);
  }
}
