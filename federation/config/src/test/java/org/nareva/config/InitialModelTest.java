package org.nareva.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;

class InitialModelTest {
  @TempDir Path directory;

  private Path writeModel(String name, float value) throws IOException {
    Path file = directory.resolve(name);
    try (OutputStream output = Files.newOutputStream(file)) {
      Safetensors.writeFloats(
          output,
          new FloatTensors(
              TensorLayout.ofVector("bias", 1), new float[] {value}, Map.of("author", "test")));
    }
    return file;
  }

  @Test
  void writeNeverReplacesAFile() throws IOException {
    Path file = writeModel("initial.safetensors", 1);
    byte[] original = Files.readAllBytes(file);
    InitialModel other = InitialModel.read(writeModel("other.safetensors", 2));

    InitialModel.read(file).write(file);

    assertThatThrownBy(() -> other.write(file)).hasMessageContaining("holds another model");
    assertThat(file).hasBinaryContent(original);
  }
}
