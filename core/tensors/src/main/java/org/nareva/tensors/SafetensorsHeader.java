package org.nareva.tensors;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.nareva.tensors.TensorLayout.Tensor;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A validated safetensors header.
 *
 * @param entries in file order; together they cover the rest of the file exactly
 */
public record SafetensorsHeader(List<Entry> entries, Map<String, String> metadata) {
  static final String METADATA_KEY = "__metadata__";
  public static final int MAX_HEADER_SIZE = 4 << 20;

  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(8).build())
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  /** A tensor whose data starts {@code offset} bytes after the header. */
  record Entry(Tensor tensor, DataType type, long offset) {
    long getSize() {
      return (long) tensor.getValueCount() * type.getByteCount();
    }
  }

  /** Reads the header of a file of {@code fileSize} bytes, and no byte beyond it. */
  public static SafetensorsHeader read(InputStream input, long fileSize) throws IOException {
    byte[] prefix = input.readNBytes(Long.BYTES);
    if (prefix.length < Long.BYTES) {
      throw new InvalidTensorFileException("shorter than " + Long.BYTES + " bytes");
    }
    long headerSize = ByteBuffer.wrap(prefix).order(ByteOrder.LITTLE_ENDIAN).getLong();
    if (headerSize < 2 || headerSize > Math.min(MAX_HEADER_SIZE, fileSize - Long.BYTES)) {
      throw new InvalidTensorFileException(
          "header size %s is not between 2 and the lesser of %d and the file size"
              .formatted(Long.toUnsignedString(headerSize), MAX_HEADER_SIZE));
    }
    try {
      JsonNode root = MAPPER.readTree(input.readNBytes((int) headerSize));
      return parseHeader(root, fileSize - Long.BYTES - headerSize);
    } catch (JacksonException e) {
      throw new InvalidTensorFileException("header is not JSON: " + e.getOriginalMessage());
    } catch (IllegalArgumentException e) {
      throw new InvalidTensorFileException(String.valueOf(e.getMessage()));
    }
  }

  /** Writes a header whose bytes depend on the arguments' values only. */
  static void write(
      OutputStream output, TensorLayout layout, DataType type, Map<String, String> metadata)
      throws IOException {
    ObjectNode root = MAPPER.createObjectNode();
    if (!metadata.isEmpty()) {
      new TreeMap<>(metadata).forEach(root.putObject(METADATA_KEY)::put);
    }
    long offset = 0;
    for (Tensor tensor : layout.tensors()) {
      long end = offset + new Entry(tensor, type, offset).getSize();
      ObjectNode node = root.putObject(tensor.name()).put("dtype", type.name());
      tensor.shape().forEach(node.putArray("shape")::add);
      node.putArray("data_offsets").add(offset).add(end);
      offset = end;
    }
    byte[] json = MAPPER.writeValueAsBytes(root);
    int paddedSize = Math.ceilDiv(json.length, Long.BYTES) * Long.BYTES;
    require(paddedSize <= MAX_HEADER_SIZE, "header exceeds " + MAX_HEADER_SIZE + " bytes");
    byte[] bytes = new byte[Long.BYTES + paddedSize];
    Arrays.fill(bytes, (byte) ' ');
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putLong(paddedSize).put(json);
    output.write(bytes);
  }

  private static SafetensorsHeader parseHeader(JsonNode root, long dataSize) {
    require(root.isObject(), "header is not a JSON object");
    List<Entry> entries = new ArrayList<>();
    for (Map.Entry<String, JsonNode> property : root.properties()) {
      if (!property.getKey().equals(METADATA_KEY)) {
        entries.add(parseEntry(property.getKey(), property.getValue()));
      }
    }
    entries.sort(Comparator.comparingLong(Entry::offset).thenComparingLong(Entry::getSize));
    long end = 0;
    for (Entry entry : entries) {
      require(
          entry.offset() == end,
          "tensor \"" + entry.tensor().name() + "\" overlaps another or follows a gap");
      end += entry.getSize();
    }
    require(end == dataSize, "header describes " + end + " data bytes, file has " + dataSize);
    return new SafetensorsHeader(List.copyOf(entries), parseMetadata(root.path(METADATA_KEY)));
  }

  private static Map<String, String> parseMetadata(JsonNode node) {
    require(
        node.isObject() || node.isMissingNode() || node.isNull(),
        METADATA_KEY + " is not an object");
    Map<String, String> metadata = new TreeMap<>();
    for (Map.Entry<String, JsonNode> property : node.properties()) {
      require(property.getValue().isString(), METADATA_KEY + " has a value that is not a string");
      metadata.put(property.getKey(), property.getValue().stringValue());
    }
    return metadata;
  }

  private static Entry parseEntry(String name, JsonNode node) {
    String prefix = "tensor \"" + name + "\" ";
    String typeName = node.path("dtype").stringValue("");
    DataType type =
        Arrays.stream(DataType.values())
            .filter(candidate -> candidate.name().equals(typeName))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        prefix + "has unsupported dtype \"" + typeName + "\""));
    List<Long> shape =
        parseIntegers(node.path("shape"), Integer.MAX_VALUE, prefix + "has an invalid shape");
    List<Long> offsets =
        parseIntegers(
            node.path("data_offsets"), Long.MAX_VALUE, prefix + "has invalid data_offsets");
    require(offsets.size() == 2, prefix + "must have 2 data_offsets");
    Tensor tensor = new Tensor(name, shape.stream().map(Math::toIntExact).toList());
    Entry entry = new Entry(tensor, type, offsets.getFirst());
    require(
        offsets.getLast() - offsets.getFirst() == entry.getSize(),
        prefix + "has data_offsets that do not match its shape and dtype");
    return entry;
  }

  private static List<Long> parseIntegers(JsonNode array, long maximum, String message) {
    require(array.isArray(), message);
    List<Long> values = new ArrayList<>();
    for (JsonNode element : array) {
      require(element.isIntegralNumber() && element.canConvertToLong(), message);
      require(element.longValue() >= 0 && element.longValue() <= maximum, message);
      values.add(element.longValue());
    }
    return values;
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
