package org.nareva.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.junit.jupiter.api.Test;

class SnapshotStorageTest {
  @Test
  void anEmptyListingThatRacesWithTheFirstSnapshotChangesNothing() {
    var storage = new SnapshotStorage();
    var first =
        new SingleFileSnapshotInfo(
            new FileInfo(Path.of("snapshot.1_8"), null), TermIndex.valueOf(1, 8));
    storage.updateLatestSnapshot(first);

    storage.updateLatestSnapshot(null);

    assertThat(storage.getLatestSnapshot()).isSameAs(first);
  }
}
