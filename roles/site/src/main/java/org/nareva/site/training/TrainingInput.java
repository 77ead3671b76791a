package org.nareva.site.training;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nareva.masking.Segment;
import org.nareva.masking.Vectors;
import org.nareva.model.ModelFile;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.SegmentPool;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;
import org.nareva.tensors.TensorLayout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The model of one training, in a file or on the heap. It also owns the files of the training's
 * result, so that they are freed at the same time after a success and after a failure. Thread-safe.
 */
public final class TrainingInput implements TensorInfo, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrainingInput.class);

  private final TensorInfo info;
  private final FloatSource values;
  private final @Nullable Path file;
  private final List<Closeable> resources = new ArrayList<>();
  private boolean closed;

  private TrainingInput(TensorInfo info, FloatSource values, @Nullable Path file) {
    this.info = info;
    this.values = values;
    this.file = file;
  }

  public static TrainingInput wrap(FloatTensors model) {
    return new TrainingInput(model, FloatSource.wrap(model.values()), null);
  }

  /** Reads only the header of the safetensors {@code file}. */
  public static TrainingInput open(Path file) throws IOException {
    TensorFile model = TensorFile.open(file);
    var input = new TrainingInput(model, model, file);
    input.addResource(model);
    return input;
  }

  /** Returns the built-in model's first version. */
  static TrainingInput createZeros(int dimension) {
    var zeros =
        new FloatSource() {
          @Override
          public int getLength() {
            return dimension;
          }

          @Override
          public void read(int start, float[] target, int offset, int count) {
            Arrays.fill(target, offset, offset + count, 0);
          }
        };
    return new TrainingInput(
        TensorInfo.of(ModelFile.createLayout(dimension), Map.of()), zeros, null);
  }

  @Override
  public TensorLayout layout() {
    return info.layout();
  }

  @Override
  public Map<String, String> metadata() {
    return info.metadata();
  }

  public FloatSource getValues() {
    return values;
  }

  /** As {@link #getValues}, after a trainer's interrupt, which may have closed the file. */
  public FloatSource reopenValues() throws IOException {
    return file == null ? values : addResource(TensorFile.open(file));
  }

  /** Returns the wrapped model, or reads the whole file. */
  FloatTensors loadTensors() throws IOException {
    if (info instanceof FloatTensors tensors) {
      return tensors;
    }
    float[] array = new float[values.getLength()];
    values.read(0, array, 0, array.length);
    return new FloatTensors(layout(), array, metadata());
  }

  boolean isFinite() throws IOException {
    return info instanceof FloatTensors tensors
        ? Vectors.isFinite(tensors.values())
        : !SegmentPool.map(Segment.split(values.getLength()), this::isFinite).contains(false);
  }

  private boolean isFinite(Segment segment) throws IOException {
    float[] chunk = new float[Segment.CHUNK_LENGTH];
    boolean isFinite = true;
    for (int start = segment.start(); start < segment.end(); start += chunk.length) {
      int count = Math.min(chunk.length, segment.end() - start);
      values.read(start, chunk, 0, count);
      isFinite &= Vectors.isFinite(chunk, count);
    }
    return isFinite;
  }

  /** Returns {@code resource}, which is closed with this input. */
  synchronized <T extends Closeable> T addResource(T resource) throws IOException {
    if (closed) {
      resource.close();
      throw new ClosedChannelException();
    }
    resources.add(resource);
    return resource;
  }

  @Override
  public synchronized void close() {
    closed = true;
    for (Closeable resource : resources) {
      try {
        resource.close();
      } catch (IOException failure) {
        LOGGER.warn("cannot close a file of the training: {}", failure.toString());
      }
    }
    resources.clear();
  }
}
