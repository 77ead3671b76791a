package org.nareva.derivation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.nareva.documents.DeltaFile;
import org.nareva.documents.HashedFile;
import org.nareva.masking.Segment;
import org.nareva.model.ModelDescription;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.protocol.v1.DeltaHeader;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.ChannelChunks;
import org.nareva.tensors.DeltaCode;
import org.nareva.tensors.FileFloats;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.FrozenTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.SegmentPool;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;

/**
 * The server step of a supplied model. It quantizes the mean update with a {@link DeltaCode}, and
 * adds the result to the previous weights. It works on files, by segment, on all cores.
 *
 * <p>The optimizer state is one I8 tensor with each block's feedback, and the moments of a {@link
 * PlannedStep}. A run starts without any.
 */
public final class DeltaOptimizer {
  /** The paths of a version's model files. */
  public record ModelPaths(Path weights, Path optimizerState) {}

  /** Returns the values of a segment's update, by their indices in the whole vector. */
  @FunctionalInterface
  interface UpdateSource {
    FloatSource openSegment(Segment segment) throws IOException;
  }

  private static final String OPTIMIZER_KEY = "optimizer";
  private static final Map<String, String> STATE_METADATA = Map.of(OPTIMIZER_KEY, "delta");
  private static final String FEEDBACK_TENSOR = "feedback";
  private static final int BLOCKS_PER_CHUNK = Segment.CHUNK_LENGTH / DeltaCode.BLOCK_LENGTH;

  private final TensorFile previousWeights;
  private final FileChannel previousState;
  private final FrozenTensors frozen;
  private final UpdateSource updates;
  private final Optional<PlannedStep> plannedStep;
  private final int blockStateSize;
  private final byte[] stateHeader;
  private final boolean hasFeedback;

  private DeltaOptimizer(
      TensorFile previousWeights,
      FileChannel previousState,
      TensorInfo stateInfo,
      UpdateSource updates,
      Optional<PlannedStep> plannedStep)
      throws IOException {
    this.previousWeights = previousWeights;
    this.previousState = previousState;
    this.updates = updates;
    this.plannedStep = plannedStep;
    blockStateSize =
        DeltaCode.FEEDBACK_SIZE + plannedStep.map(PlannedStep::getMomentsSize).orElse(0);
    frozen = FrozenTensors.parse(previousWeights);
    int length = previousWeights.getLength();
    stateHeader = createStateHeader(Math.ceilDiv(length, DeltaCode.BLOCK_LENGTH), blockStateSize);
    hasFeedback =
        ownsState(stateInfo)
            && previousState.size() > createStateHeader(0, DeltaCode.FEEDBACK_SIZE).length;
    if (hasFeedback && previousState.size() != stateHeader.length + computeFeedbackSize(length)) {
      throw new InvalidTensorFileException(
          "the optimizer state has %d bytes, which does not match %d weights"
              .formatted(previousState.size(), length));
    }
  }

  /** Returns whether this optimizer can continue from {@code state}. */
  static boolean acceptsState(TensorInfo state) {
    return ownsState(state) || ServerOptimizer.isUnthresholded(state);
  }

  private static boolean ownsState(TensorInfo state) {
    return state.metadata().equals(STATE_METADATA);
  }

  static void writeInitialState(OutputStream output) throws IOException {
    output.write(createStateHeader(0, DeltaCode.FEEDBACK_SIZE));
  }

  /**
   * Creates the files of {@code next} and {@code deltaFile}. Returns a record that has only their
   * hashes and its risk_calibration.
   */
  static Version applyStep(
      Version previous,
      ModelPaths previousPaths,
      int dimension,
      UpdateSource updates,
      PlannedStep.RoundFacts round,
      ModelDescription description,
      ModelPaths next,
      Path deltaFile)
      throws IOException {
    try (TensorFile weights = TensorFile.open(previousPaths.weights());
        FileChannel state = FileChannel.open(previousPaths.optimizerState())) {
      if (weights.getLength() != dimension) {
        throw new InvalidTensorFileException(
            "the model has %d weights, expected %d".formatted(weights.getLength(), dimension));
      }
      TensorInfo info = description.attachToInfo(ServerOptimizer.inheritInfo(weights));
      Optional<PlannedStep> plannedStep = PlannedStep.find(weights, round);
      if (plannedStep.isPresent()) {
        info = plannedStep.get().getProgress().attachTo(info);
      }
      DeltaHeader.Builder header =
          DeltaHeader.newBuilder()
              .setBaseWeights(previous.getWeights())
              .setSafetensorsHeader(ByteString.copyFrom(Safetensors.createFloatHeader(info)));
      if (previous.hasDelta()) {
        header.setBaseDelta(previous.getDelta());
      }
      return new DeltaOptimizer(
              weights,
              state,
              TensorFile.readInfo(previousPaths.optimizerState()),
              updates,
              plannedStep)
          .writeFiles(header.build(), next, deltaFile)
          .setRiskCalibration(RiskCalibration.fromWeights(info).getLabel())
          .build();
    }
  }

  private Version.Builder writeFiles(DeltaHeader header, ModelPaths next, Path deltaFile)
      throws IOException {
    try (var weights = new HashedFile(next.weights());
        var state = new HashedFile(next.optimizerState());
        var delta = new HashedFile(deltaFile)) {
      ByteString weightsHeader = header.getSafetensorsHeader();
      weights.append(weightsHeader.asReadOnlyByteBuffer());
      state.append(ByteBuffer.wrap(stateHeader));
      DeltaFile.appendFrame(delta, header.toByteArray());
      int length = previousWeights.getLength();
      var nextWeights = new FileFloats(weights.getChannel(), weightsHeader.size(), length);
      SegmentPool.mapInOrder(
          Segment.split(length),
          HashedFile.MAX_PENDING_COUNT,
          segment -> encodeSegment(segment, nextWeights, state.getChannel()),
          (segment, code) -> {
            weights.completeBytes((long) Float.BYTES * segment.length());
            state.completeBytes(computeFeedbackSize(segment.length()));
            DeltaFile.appendFrame(delta, code);
          });
      return Version.newBuilder()
          .setWeights(weights.finish())
          .setOptimizerState(state.finish())
          .setDelta(delta.finish());
    }
  }

  /** Writes the segment's weights and feedback, and returns its code. */
  private byte[] encodeSegment(Segment segment, FileFloats nextWeights, FileChannel nextState)
      throws IOException {
    FloatSource source = updates.openSegment(segment);
    var encoder = new DeltaCode();
    float[] update = new float[Segment.CHUNK_LENGTH];
    float[] weights = new float[Segment.CHUNK_LENGTH];
    ByteBuffer feedback = allocateBuffer(BLOCKS_PER_CHUNK * blockStateSize);
    ByteBuffer code = DeltaCode.allocateCode(BLOCKS_PER_CHUNK * DeltaCode.MAX_BLOCK_SIZE);
    ByteString.Output output = ByteString.newOutput(segment.length() / 3 + 1);
    for (int start = segment.start(); start < segment.end(); start += update.length) {
      int count = Math.min(update.length, segment.end() - start);
      source.read(start, update, 0, count);
      frozen.clearValues(update, start, count);
      previousWeights.read(start, weights, 0, count);
      long feedbackOffset = stateHeader.length + computeFeedbackSize(start);
      feedback.clear().limit((int) computeFeedbackSize(count));
      if (hasFeedback) {
        ChannelChunks.readFully(previousState, feedbackOffset, feedback);
      } else {
        feedback.put(new byte[feedback.limit()]);
      }
      feedback.rewind();
      code.clear();
      for (int offset = 0; offset < count; offset += DeltaCode.BLOCK_LENGTH) {
        int blockLength = Math.min(DeltaCode.BLOCK_LENGTH, count - offset);
        if (plannedStep.isPresent()) {
          plannedStep
              .get()
              .encodeBlock(
                  encoder, start + offset, update, weights, offset, blockLength, feedback, code);
        } else {
          encoder.encodeBlock(update, weights, offset, blockLength, feedback, code);
        }
      }
      output.write(code.array(), code.arrayOffset(), code.position());
      ChannelChunks.writeFully(nextState, feedbackOffset, feedback.flip());
      nextWeights.write(start, weights, 0, count);
    }
    return output.toByteString().toByteArray();
  }

  private static byte[] createStateHeader(int blockCount, int blockSize) throws IOException {
    return Safetensors.createByteHeader(
        FEEDBACK_TENSOR, List.of(blockCount, blockSize), STATE_METADATA);
  }

  private long computeFeedbackSize(int valueCount) {
    return (long) Math.ceilDiv(valueCount, DeltaCode.BLOCK_LENGTH) * blockStateSize;
  }

  private static ByteBuffer allocateBuffer(int size) {
    return ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
  }
}
