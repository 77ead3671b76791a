package org.nareva.model.copies;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.nareva.model.ModelFile;
import org.nareva.model.patient.FeatureEncoding;
import org.nareva.records.FeatureMap;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;

/**
 * The lossless training copy of a sparse model with knots.
 *
 * <p>After the magic, in big-endian order: the dimension; the {@link CopyMetadata}; and each
 * nonzero weight as an unsigned 16-bit distance from the previous index and an F32. The first
 * distance is from index 0. A weight of 0 only advances.
 */
final class ExactCopy {
  static final String MAGIC = "NRVEXCT1";

  private static final CopyMetadata METADATA =
      new CopyMetadata(List.of(FeatureMap.METADATA_KEY, FeatureEncoding.METADATA_KEY));

  private ExactCopy() {}

  static byte[] encodeModel(FloatTensors model) {
    var bytes = new ByteArrayOutputStream();
    float[] weights = model.values();
    try (var output = new DataOutputStream(bytes)) {
      output.writeBytes(MAGIC);
      output.writeInt(weights.length);
      output.write(METADATA.encodeEntries(model));
      for (int index = 0, previousIndex = 0; index < weights.length; index++) {
        if (weights[index] != 0 || index - previousIndex == Character.MAX_VALUE) {
          output.writeChar(index - previousIndex);
          output.writeFloat(weights[index]);
          previousIndex = index;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Reads what follows the magic, and overwrites all of {@code weights}. */
  static FloatTensors readModel(InputStream stream, float[] weights) throws IOException {
    int dimension =
        TrainingCopy.readBytes(stream, Integer.BYTES).order(ByteOrder.BIG_ENDIAN).getInt();
    TrainingCopy.requireValid(dimension == weights.length, "dimension");
    Map<String, String> metadata = METADATA.readEntries(stream);
    ByteBuffer input = ByteBuffer.wrap(stream.readAllBytes());
    Arrays.fill(weights, 0);
    try {
      for (int index = 0; input.hasRemaining(); ) {
        index += input.getChar();
        TrainingCopy.requireValid(index < weights.length, "index");
        weights[index] = input.getFloat();
      }
    } catch (BufferUnderflowException _) {
      throw new InvalidTensorFileException("the training copy is truncated");
    }
    return new FloatTensors(ModelFile.createLayout(weights.length), weights, metadata);
  }
}
