package org.nareva.site.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.site.release.BlockOutputStream.BLOCK_SIZE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockOutputStreamTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, BLOCK_SIZE, 2 * BLOCK_SIZE + 1})
  void replacesLongerFileWithTheWrittenBytes(int size) throws IOException {
    byte[] expected = new byte[size];
    new Random(size).nextBytes(expected);
    Path file = Files.write(directory.resolve("payload"), new byte[size + 1]);

    try (var output = new BlockOutputStream(file)) {
      output.write(expected[0]);
      output.write(expected, 1, size - 1);
    }

    assertThat(Files.readAllBytes(file)).isEqualTo(expected);
  }
}
