package org.nareva.model.analysis;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.nareva.model.Checkpoint;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorLayout;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The result of a one-round task: a JSON object in the metadata of its version's weights, which
 * hold the total. The commands print its arrays {@code rows} and {@code notes}.
 */
public final class AnalysisResult {
  private static final String METADATA_KEY = "nareva.result";

  private AnalysisResult() {}

  public static Checkpoint createCheckpoint(NoisedTotal total, ObjectNode result) {
    float[] values = new float[total.values().length];
    for (int index = 0; index < values.length; index++) {
      values[index] = (float) total.values()[index];
    }
    TensorLayout layout = TensorLayout.ofVector("total", values.length);
    return new Checkpoint(
        new FloatTensors(layout, values, Map.of(METADATA_KEY, result.toString())),
        new FloatTensors(layout, values, Map.of()));
  }

  /** Returns nothing for the weights of any other version. */
  public static Optional<ObjectNode> findInFile(Path weightsFile) throws IOException {
    try {
      return Optional.ofNullable(TensorFile.readInfo(weightsFile).metadata().get(METADATA_KEY))
          .map(text -> JsonMapper.shared().readValue(text, ObjectNode.class));
    } catch (JacksonException e) {
      throw new InvalidTensorFileException(
          "metadata %s is corrupt: %s".formatted(METADATA_KEY, e.getOriginalMessage()));
    }
  }
}
