package org.nareva.derivation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.function.Predicate;
import org.nareva.config.Optimizer;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.model.hospital.CalibratedOptimizer;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;

/** Recomputes the model files that a record names, for signers and auditors. */
public final class VersionModels {
  @FunctionalInterface
  private interface Content {
    void writeTo(OutputStream output) throws IOException;
  }

  private VersionModels() {}

  /** Returns whether {@code version} has the initial model that {@code roster} specifies. */
  public static boolean matchesInitialModel(Version version, Roster roster, Path weightsFile)
      throws IOException {
    Settings settings = roster.getSettings();
    String expectedHash = settings.initialModelSha256();
    if (expectedHash == null) {
      // Formats 2 to 4 had another version 0, which their records do not name.
      return matchesCheckpoint(version, roster, settings.createBuiltInModel(), Privacy.PUBLIC)
          || (settings.optimizer() == Optimizer.CALIBRATED
              && matchesCheckpoint(
                  version,
                  roster,
                  CalibratedOptimizer.createInitial(settings.dimension()),
                  Privacy.PUBLIC));
    }
    // A roster names an initial model by its hash without a description.
    return matchesSuppliedModel(
        version,
        roster,
        weightsFile,
        ModelDescriptions.createInitial(roster),
        hash -> expectedHash.equals(Hashes.toHex(hash)));
  }

  /** Returns whether {@code version}'s optimizer state is the initial state of its weights. */
  public static boolean matchesSuppliedModel(Version version, Roster roster, Path weightsFile)
      throws IOException {
    return matchesSuppliedModel(
        version, roster, weightsFile, ModelDescriptions.create(roster, Privacy.PUBLIC), _ -> true);
  }

  private static boolean matchesSuppliedModel(
      Version version,
      Roster roster,
      Path weightsFile,
      ModelDescription description,
      Predicate<ByteString> isExpectedModel)
      throws IOException {
    try (TensorFile model = TensorFile.open(weightsFile)) {
      model.requireFinite();
      ByteString undescribedHash =
          computeHash(output -> ModelFile.writeCanonical(output, model, /* description= */ null));
      ByteString weightsHash = version.getWeights().getHash();
      ByteString stateHash = version.getOptimizerState().getHash();
      return !version.hasDelta()
          && isExpectedModel.test(undescribedHash)
          && (weightsHash.equals(undescribedHash)
              || weightsHash.equals(
                  computeHash(output -> ModelFile.writeCanonical(output, model, description))))
          && matchesRiskCalibration(version, ServerOptimizer.inheritInfo(model))
          && ((SuppliedModel.usesDeltas(roster.getSettings()) && hasEmptyState(version))
              || stateHash.equals(
                  computeHash(output -> SuppliedModel.writeWeightsAsState(output, model))));
    }
  }

  public static boolean hasEmptyState(Version version) throws IOException {
    return version
        .getOptimizerState()
        .getHash()
        .equals(computeHash(SuppliedModel::writeEmptyState));
  }

  /**
   * Returns whether {@code version} has the model fields that {@link ServerStep#applyDelta}
   * returned.
   */
  public static boolean matchesDeltaStep(Version version, Version derived) {
    return !version.hasTrainingCopy()
        && version.toBuilder().mergeFrom(derived).build().equals(version);
  }

  /**
   * Returns whether {@code version} has no training copy, or the one of its weights and optimizer
   * state. A record of any format may republish a format-1 copy.
   */
  public static boolean matchesTrainingCopy(Version version, Path weightsFile, Path stateFile)
      throws IOException {
    return !version.hasTrainingCopy()
        || matchesTrainingCopy(
            version,
            new Checkpoint(Safetensors.readFloats(weightsFile), Safetensors.readFloats(stateFile)));
  }

  public static boolean matchesTrainingCopy(Version version, Checkpoint checkpoint)
      throws IOException {
    Predicate<byte[]> hasRecordedHash =
        copy -> Hashes.compute(copy).equals(version.getTrainingCopy().getHash());
    return !version.hasTrainingCopy()
        || TrainingCopy.encode(checkpoint).filter(hasRecordedHash).isPresent()
        || TrainingCopy.encodeFormat1(checkpoint.weights()).filter(hasRecordedHash).isPresent();
  }

  /** The weights have the roster's description, or none, as in format 1. */
  public static boolean matchesCheckpoint(
      Version version, Roster roster, Checkpoint checkpoint, Privacy privacy) throws IOException {
    FloatTensors described =
        ModelDescriptions.create(roster, privacy).attachTo(checkpoint.weights());
    ByteString weightsHash = version.getWeights().getHash();
    return !version.hasDelta()
        && (computeHash(described).equals(weightsHash)
            || computeHash(checkpoint.weights()).equals(weightsHash))
        && matchesRiskCalibration(version, checkpoint.weights())
        && computeHash(checkpoint.optimizerState()).equals(version.getOptimizerState().getHash());
  }

  /** Format 1 has no risk_calibration, and a RESTORED record copies its original's. */
  public static boolean matchesRiskCalibration(Version version, TensorInfo weights) {
    RiskCalibration expected = RiskCalibration.fromWeights(weights);
    boolean isOptional =
        expected == RiskCalibration.UNCALIBRATED
            && (version.getFormatVersion() == 1 || version.getOrigin() == Version.Origin.RESTORED);
    String label = version.getRiskCalibration();
    return label.equals(expected.getLabel()) || (isOptional && label.isEmpty());
  }

  public static boolean matchesAggregate(Version version, IntSource aggregate) throws IOException {
    MessageDigest digest = Hashes.createDigest();
    Safetensors.writeInts(
        new DigestOutputStream(OutputStream.nullOutputStream(), digest), "aggregate", aggregate);
    return ByteString.copyFrom(digest.digest()).equals(version.getAggregate().getHash());
  }

  private static ByteString computeHash(FloatTensors tensors) throws IOException {
    return computeHash(output -> Safetensors.writeFloats(output, tensors));
  }

  private static ByteString computeHash(Content content) throws IOException {
    MessageDigest digest = Hashes.createDigest();
    content.writeTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return ByteString.copyFrom(digest.digest());
  }
}
