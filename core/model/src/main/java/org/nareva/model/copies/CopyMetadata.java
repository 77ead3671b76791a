package org.nareva.model.copies;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nareva.tensors.FloatTensors;

/**
 * The metadata that sites need from a training copy: for each key, the size of its UTF-8 text as a
 * big-endian I32, and the text. An absent key has size 0.
 */
record CopyMetadata(List<String> keys) {
  byte[] encodeEntries(FloatTensors model) {
    var output = new ByteArrayOutputStream();
    for (String key : keys) {
      byte[] text = model.metadata().getOrDefault(key, "").getBytes(StandardCharsets.UTF_8);
      output.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(text.length).array());
      output.writeBytes(text);
    }
    return output.toByteArray();
  }

  Map<String, String> readEntries(InputStream input) throws IOException {
    Map<String, String> metadata = new HashMap<>();
    for (String key : keys) {
      int size = TrainingCopy.readBytes(input, Integer.BYTES).order(ByteOrder.BIG_ENDIAN).getInt();
      TrainingCopy.requireValid(size >= 0, key);
      if (size > 0) {
        metadata.put(
            key, new String(TrainingCopy.readBytes(input, size).array(), StandardCharsets.UTF_8));
      }
    }
    return metadata;
  }
}
