package org.nareva.model.copies;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.nareva.model.hospital.SlopeQuery;
import org.nareva.records.FeatureMap;
import org.nareva.tensors.FloatTensors;

/**
 * The training copy of the hospital unit: 8 magic bytes, the {@link CopyMetadata} of the knots and
 * the slope's query, and a whole {@link QuantizedCopy}.
 */
final class KnotCopy {
  static final String MAGIC = "NAREVAC3";

  private static final CopyMetadata METADATA =
      new CopyMetadata(List.of(FeatureMap.METADATA_KEY, SlopeQuery.METADATA_KEY));

  private KnotCopy() {}

  static byte[] encodeModel(FloatTensors model, byte[] quantizedCopy) {
    var output = new ByteArrayOutputStream();
    output.writeBytes(MAGIC.getBytes(StandardCharsets.US_ASCII));
    output.writeBytes(METADATA.encodeEntries(model));
    output.writeBytes(quantizedCopy);
    return output.toByteArray();
  }

  /** Reads what follows the magic, and overwrites all of {@code weights}. */
  static FloatTensors readModel(InputStream stream, float[] weights) throws IOException {
    var input = new ByteArrayInputStream(stream.readAllBytes());
    Map<String, String> metadata = METADATA.readEntries(input);
    long quantizedSize = input.available();
    byte[] magic = input.readNBytes(QuantizedCopy.MAGIC.length());
    TrainingCopy.requireValid(
        new String(magic, StandardCharsets.US_ASCII).equals(QuantizedCopy.MAGIC), "magic");
    FloatTensors quantized = QuantizedCopy.readModel(input, quantizedSize, weights);
    metadata.putAll(quantized.metadata());
    var model = new FloatTensors(quantized.layout(), weights, metadata);
    TrainingCopy.requireValid(SlopeQuery.findIn(model).isPresent(), SlopeQuery.METADATA_KEY);
    return model;
  }
}
