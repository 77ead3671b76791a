package org.nareva.bench.history;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.nareva.masking.Keystream;
import org.nareva.masking.Mask;
import org.nareva.masking.Modulus;
import org.nareva.masking.Packing;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.UploadChunk;

/** A round of the {@link MockFederation}, with the product's own calibration, mask and packing. */
record MockRound(long number, Scenario scenario, int quantizationStep) {
  static final int DIMENSION = 4096;
  static final Budget BUDGET = new Budget(8, 1e-6, 3);
  static final Calibration CALIBRATION =
      Calibration.compute(DIMENSION, 17, 8, BUDGET.getAllowance());
  static final int CHUNK_SIZE = 256 * 1024;
  private static final Modulus MODULUS = Modulus.of(CALIBRATION.modulus());
  static final Packing SITE_PACKING = new Packing(MODULUS, CALIBRATION.uploadBits());
  static final Packing SUMMARY_PACKING = new Packing(MODULUS);

  MockRound(long number, Scenario scenario) {
    this(number, scenario, selectQuantizationStep(scenario));
  }

  static BlobRef createRef(ByteString bytes) {
    byte[] hash = Documents.createDigest().digest(bytes.toByteArray());
    return BlobRef.newBuilder().setHash(ByteString.copyFrom(hash)).setSize(bytes.size()).build();
  }

  Spec getSpec() {
    return Spec.newBuilder()
        .setRound(number)
        .setDimension(DIMENSION)
        .setFloor(CALIBRATION.floor())
        .setSigma(CALIBRATION.sigma())
        .setQuantizationStep(quantizationStep)
        .setModulus(CALIBRATION.modulus())
        .setUploadBits(CALIBRATION.uploadBits())
        .build();
  }

  /** Returns the step that the spec states. Sites always use that of {@link #CALIBRATION}. */
  private static int selectQuantizationStep(Scenario scenario) {
    return switch (scenario) {
      case QUANTIZATION_STEP_TOO_LARGE -> (CALIBRATION.sigma() / 8) | 1;
      case QUANTIZATION_STEP_EVEN -> CALIBRATION.quantizationStep() + 1;
      case QUANTIZATION_STEP_EXCEEDED -> (CALIBRATION.quantizationStep() / 5) | 1;
      default -> CALIBRATION.quantizationStep();
    };
  }

  ByteString getSpecHash() {
    return createRef(getSpec().toByteString()).getHash();
  }

  /** Adds the rounding errors of {@code packing} to {@code release}. */
  ByteString packMasked(int[] release, String keyLabel, Packing packing) {
    int[] values = release.clone();
    var mask = new Mask(MODULUS, getSpecHash().toByteArray());
    mask.apply(values, mask.sampleKey(Keystream.fromSeed(new byte[32], keyLabel)));
    packing.roundAndPack(
        values, values.length, release, ByteBuffer.allocate(Integer.BYTES * values.length));
    return pack(values, packing);
  }

  ByteString pack(int[] values, Packing packing) {
    ByteBuffer buffer = ByteBuffer.allocate((int) packing.getPackedSize(values.length));
    packing.pack(Arrays.stream(values).map(MODULUS::reduce).toArray(), 0, values.length, buffer);
    return ByteString.copyFrom(buffer.array());
  }

  List<UploadChunk> createChunks(ByteString payload, int startOffset) {
    List<UploadChunk> chunks = new ArrayList<>();
    for (int offset = startOffset; offset < payload.size(); offset += CHUNK_SIZE) {
      ByteString data = payload.substring(offset, Math.min(payload.size(), offset + CHUNK_SIZE));
      chunks.add(UploadChunk.newBuilder().setRound(number).setOffset(offset).setData(data).build());
    }
    return chunks;
  }
}
