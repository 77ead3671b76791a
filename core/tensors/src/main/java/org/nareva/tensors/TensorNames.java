package org.nareva.tensors;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/**
 * The metadata from which the Python package derives the names that a trainer sees, and their
 * order.
 *
 * @param ties maps each further name of a tied tensor to the stored one
 * @param order all names, or none if they are sorted
 */
public record TensorNames(Map<String, String> ties, List<String> order) {
  public static final TensorNames DEFAULT = new TensorNames(Map.of(), List.of());

  public static final String TIES_KEY = "tied_weights";
  public static final String ORDER_KEY = "tensor_order";

  public static TensorNames parseMetadata(Map<String, String> metadata)
      throws InvalidTensorFileException {
    String message =
        "metadata %s must be a JSON object, and %s a JSON array, of tensor names"
            .formatted(TIES_KEY, ORDER_KEY);
    try {
      Map<String, String> ties =
          JsonMapper.shared()
              .readValue(metadata.getOrDefault(TIES_KEY, "{}"), new TypeReference<>() {});
      List<String> order =
          JsonMapper.shared()
              .readValue(metadata.getOrDefault(ORDER_KEY, "[]"), new TypeReference<>() {});
      if (ties == null || order == null) {
        throw new InvalidTensorFileException(message);
      }
      return new TensorNames(ties, order);
    } catch (JacksonException _) {
      throw new InvalidTensorFileException(message);
    }
  }

  public static TensorNames readFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return parseMetadata(SafetensorsHeader.read(input, Files.size(file)).metadata());
    }
  }

  /**
   * Describes what a trainer of {@code expected} would miss. Older packages recorded no order, so a
   * model without one expects none.
   */
  public Optional<String> findDifference(TensorNames expected) {
    if (!ties.equals(expected.ties)) {
      return Optional.of("other tied tensors in its metadata " + TIES_KEY);
    }
    return expected.order.isEmpty() || order.equals(expected.order)
        ? Optional.empty()
        : Optional.of("another order of tensors in its metadata " + ORDER_KEY);
  }
}
