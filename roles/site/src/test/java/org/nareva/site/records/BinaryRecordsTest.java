package org.nareva.site.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.model.Trainer;
import org.nareva.site.training.TrainerTrial;
import org.nareva.site.training.Training;

/** The truncation check applies to an own trainer's records only if they are text. */
class BinaryRecordsTest {
  private static final String ROW = "1234567,1\n";

  @TempDir Path directory;

  /** A gzip file ends with its uncompressed size, and 660,000 is 0x000A1220. */
  @Test
  void acceptsCompleteGzipExport() throws Exception {
    RecordsState state = replaceRecords(compressRows(66_000), compressRows(73_000));

    assertThat(state).isEqualTo(RecordsState.CURRENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16"})
  void rejectsTruncatedTextExport(Charset charset) throws Exception {
    assertThat(replaceRecords(ROW.getBytes(charset), (ROW + "123").getBytes(charset)))
        .isEqualTo(RecordsState.UNAVAILABLE);
  }

  private RecordsState replaceRecords(byte[] previous, byte[] next) throws Exception {
    String text =
        """
        name = "test"
        privacy.unit = "hospital"
        privacy.planned_rounds = 2160
        model.dimension = 1000
        records = { label = "readmitted", numeric = ["stay"] }
        regions = [{ id = "north", sites = [{ csv = "records" }, {}, {}, {}, {}, {}, {}, {}] }]
        """;
    Path file = Files.write(directory.resolve("records"), previous);
    var federation = FederationFile.load(Files.writeString(directory.resolve("f.toml"), text));
    NodeConfig config =
        Provisioner.create(federation, directory.resolve("nodes")).loadNode("north-site-0");
    Trainer trainer = (model, _) -> new float[model.length];
    try (var training =
        new Training(config, TrainerTrial.run(config, trainer, /* sharesCores= */ true))) {
      var monitor = RecordsMonitor.create(config, training, new Semaphore(1)).orElseThrow();
      Files.write(file, next);
      long nowNanos = System.nanoTime();
      monitor.pollFile(nowNanos);
      monitor.pollFile(nowNanos + ReloadPolicy.DEBOUNCE_DELAY.toNanos());
      return monitor.getState();
    }
  }

  private static byte[] compressRows(int rowCount) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(bytes)) {
      output.write(ROW.repeat(rowCount).getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
