package org.nareva.model.heldout;

import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;
import org.nareva.tensors.TensorLayout;

/**
 * The file that carries an evaluation's models to the sites, as its task's version 0. The names of
 * each model's tensors and metadata have a prefix with its index.
 */
public final class ModelBundle {
  /** One model, whose values stay in the bundle's file. */
  public record Member(TensorInfo info, FloatSource values) {}

  private record Slice(FloatSource source, int start, int length) implements FloatSource {
    @Override
    public int getLength() {
      return length;
    }

    @Override
    public void read(int from, float[] target, int offset, int count) throws IOException {
      source.read(start + from, target, offset, count);
    }
  }

  private record Concatenation(List<TensorFile> parts) implements FloatSource {
    @Override
    public int getLength() {
      return parts.stream().mapToInt(FloatSource::getLength).sum();
    }

    @Override
    public void read(int start, float[] target, int offset, int count) throws IOException {
      int partStart = 0;
      for (FloatSource part : parts) {
        int from = Math.max(start, partStart);
        int end = Math.min(start + count, partStart + part.getLength());
        if (from < end) {
          part.read(from - partStart, target, offset + from - start, end - from);
        }
        partStart += part.getLength();
      }
    }
  }

  private ModelBundle() {}

  public static void writeBundle(OutputStream output, List<TensorFile> models) throws IOException {
    List<TensorLayout.Tensor> tensors = new ArrayList<>();
    Map<String, String> metadata = new HashMap<>();
    for (int index = 0; index < models.size(); index++) {
      String prefix = formatPrefix(index);
      TensorInfo info = ServerOptimizer.inheritInfo(models.get(index));
      for (TensorLayout.Tensor tensor : info.layout().tensors()) {
        tensors.add(new TensorLayout.Tensor(prefix + tensor.name(), tensor.shape()));
      }
      info.metadata().forEach((key, value) -> metadata.put(prefix + key, value));
    }
    Safetensors.writeFloats(output, new TensorLayout(tensors), metadata, new Concatenation(models));
  }

  /** Returns a model without tensors if {@code bundle} has none at {@code index}. */
  public static Member selectMember(TensorInfo bundle, FloatSource values, int index) {
    String prefix = formatPrefix(index);
    List<TensorLayout.Tensor> tensors = new ArrayList<>();
    int start = 0;
    for (TensorLayout.Tensor tensor : bundle.layout().tensors()) {
      if (tensor.name().startsWith(prefix)) {
        tensors.add(
            new TensorLayout.Tensor(tensor.name().substring(prefix.length()), tensor.shape()));
      } else if (tensors.isEmpty()) {
        start += tensor.getValueCount();
      }
    }
    Map<String, String> metadata = new HashMap<>();
    bundle
        .metadata()
        .forEach(
            (key, value) -> {
              if (key.startsWith(prefix)) {
                metadata.put(key.substring(prefix.length()), value);
              }
            });
    var layout = new TensorLayout(tensors);
    return new Member(
        TensorInfo.of(layout, metadata), new Slice(values, start, layout.getValueCount()));
  }

  /** Returns a SHA-256, in hex, that a file shares with the version that is published from it. */
  public static String computeDigest(TensorFile model) throws IOException {
    try (var output =
        new DigestOutputStream(
            OutputStream.nullOutputStream(), MessageDigest.getInstance("SHA-256"))) {
      ModelFile.writeCanonical(output, model, /* description= */ null);
      return HexFormat.of().formatHex(output.getMessageDigest().digest());
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }

  private static String formatPrefix(int index) {
    return ServerOptimizer.BUNDLE_PREFIX + index + "/";
  }
}
