package org.nareva.site.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FileStamp;
import org.nareva.site.BubblewrapJvm;

class StackedMountTest {
  /** mqueue replaces a network file system: it is not listed as local, and needs no privilege. */
  @Test
  @Timeout(120)
  void lockIsIgnoredOnlyIfTheLastMountIsLocal(@TempDir Path shared, @TempDir Path local)
      throws Exception {
    List<Object> mounts = new ArrayList<>(List.of("--tmpfs", shared, "--mqueue", shared));
    mounts.addAll(List.of("--mqueue", local, "--tmpfs", local));

    assertThat(BubblewrapJvm.runMain(mounts, StackedMountTest.class, shared, local))
        .contains(shared + " changed: true", local + " changed: false");
  }

  /** Prints for each directory whether a transient lock changes its stamp. */
  public static void main(String[] directories) throws IOException {
    for (String name : directories) {
      Path directory = Path.of(name);
      var records = new RecordsPath(directory);
      FileStamp initialStamp = records.readStamp();
      FileStamp initialAttributes = FileStamp.read(directory);
      while (FileStamp.read(directory).equals(initialAttributes)) {
        Files.delete(Files.createFile(directory.resolve("records.lock")));
      }
      System.out.println(name + " changed: " + !records.readStamp().equals(initialStamp));
    }
  }
}
