package org.nareva.derivation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.config.FederationDirectory;
import org.nareva.config.Optimizer;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.documents.PackedAggregate;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.testing.TestFederation;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.model.TrainingSettings;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.model.hospital.CalibratedOptimizer;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Query;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.Safetensors;

/**
 * Replicas keep no old weights, so every JVM and every later release must replay the same bytes. A
 * change to a released step needs a new mechanism version, not a new checksum here.
 */
@SuppressWarnings("NullAway.Init")
class ReplayDeterminismTest {
  private static final int DIMENSION = 70_001;
  private static final int ROUND_COUNT = 4;
  private static final List<String> EXPECTED_CHECKSUMS =
      List.of(
          "AVERAGING 057718ad",
          "CALIBRATED 9afacba4",
          "NESTEROV d1a32d26",
          "NEWTON ec41ab5b",
          "HOSPITAL be4b5511");

  /** NESTEROV and CALIBRATED stand for the steps of format 4, under either unit. */
  private static final List<String> STEP_NAMES =
      List.of("AVERAGING", "CALIBRATED", "NESTEROV", "NEWTON", "HOSPITAL");

  @TempDir static Path directory;

  @BeforeAll
  static void writeInputs() throws IOException {
    for (String name : STEP_NAMES) {
      Optimizer optimizer =
          switch (name) {
            case "NESTEROV" -> Optimizer.NEWTON;
            case "HOSPITAL" -> Optimizer.CALIBRATED;
            default -> Optimizer.valueOf(name);
          };
      PrivacyUnit unit = optimizer == Optimizer.NEWTON ? PrivacyUnit.PATIENT : PrivacyUnit.HOSPITAL;
      var settings =
          new Settings(
              DIMENSION,
              new Budget(8, 1e-6, 20),
              8,
              0.5,
              0.3,
              0.25,
              optimizer,
              TrainingSettings.DEFAULT,
              name.equals("HOSPITAL")
                  ? RecordSchema.create("label", null, null, List.of(), List.of("x"), null)
                  : null,
              Schedule.DEFAULT,
              null,
              unit,
              /* wideSums= */ false);
      Path path = directory.resolve(name);
      var federation = new TestFederation(path, settings, List.of(8));
      Roster roster = federation.getRoster();
      var random = new Random(1);
      for (int round = 1; round <= ROUND_COUNT; round++) {
        Version.Builder base = Version.newBuilder().setNumber(round - 1L).setRound(round - 1L);
        base.getWeightsBuilder().setHash(TestFederation.MODEL_HASH);
        RoundSpec spec =
            RoundSpec.verify(
                RoundSpec.create(roster, round, base.build(), 8, federation.createRoundKeys(round)),
                roster);
        if (name.equals("NESTEROV")) {
          spec = createMechanism4Spec(spec, roster);
        }
        Files.write(path.resolve("spec-" + round), spec.getBytes().toByteArray());
        int limit = (int) (1.5 * spec.getCalibration().getStandardDeviation(8));
        int[] aggregate = new int[spec.getPaddedLength()];
        Arrays.setAll(
            aggregate, index -> random.nextInt(2 * limit) + (index % 97 == 0 ? 6 * limit : -limit));
        try (OutputStream output = Files.newOutputStream(path.resolve("aggregate-" + round))) {
          PackedAggregate.write(output, spec, IntSource.wrap(aggregate));
        }
      }
    }
  }

  private static RoundSpec createMechanism4Spec(RoundSpec current, Roster roster) {
    Calibration calibration =
        Calibration.compute(
            Query.PATIENT_STATISTICS,
            DIMENSION,
            8,
            8,
            roster.getSettings().budget().getAllowance());
    Spec.Builder spec =
        current.getMessage().toBuilder()
            .setMechanism(4)
            .setSigma(calibration.sigma())
            .setQuantizationStep(calibration.quantizationStep())
            .setModulus(calibration.modulus())
            .setUploadBits(calibration.uploadBits());
    return RoundSpec.verify(spec.build().toByteString(), roster);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-Xint",
        "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1 -Duser.language=tr",
        "-Xbatch -XX:UseAVX=0 -XX:MaxVectorSize=16",
        "-Xbatch -XX:UseAVX=2 -XX:MaxVectorSize=32",
        "-Xbatch"
      })
  void replayHasReleasedBytes(String options) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-XX:+IgnoreUnrecognizedVMOptions",
                "--add-modules=jdk.incubator.vector"));
    command.addAll(List.of(options.split(" ", -1)));
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            getClass().getName(),
            directory.toString()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8).lines())
        .containsAll(EXPECTED_CHECKSUMS);
  }

  /** Prints a checksum of all derived files for each optimizer. */
  public static void main(String[] arguments) throws IOException {
    for (String name : STEP_NAMES) {
      Path path = Path.of(arguments[0], name);
      Roster roster = new FederationDirectory(path).loadOperator().getRoster();
      var output = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32());
      Checkpoint checkpoint =
          name.equals("CALIBRATED")
              ? CalibratedOptimizer.createInitial(DIMENSION)
              : roster.getSettings().createBuiltInModel();
      for (int round = 1; round <= ROUND_COUNT; round++) {
        RoundSpec spec =
            RoundSpec.verify(
                ByteString.copyFrom(Files.readAllBytes(path.resolve("spec-" + round))), roster);
        int[] aggregate = PackedAggregate.open(path.resolve("aggregate-" + round), spec).toArray();
        Header.Builder header = Header.newBuilder().setTotalSpent(round * spec.getCost());
        List<Header> headers =
            roster.getSites().stream().map(site -> header.setSiteId(site.id()).build()).toList();
        checkpoint =
            ServerStep.create(roster, spec, IntSource.wrap(aggregate), headers)
                .apply(checkpoint.optimizerState())
                .withDescription(ModelDescriptions.create(roster, Privacy.NOISED));
        Safetensors.writeInts(output, "aggregate", aggregate);
        Safetensors.writeFloats(output, checkpoint.weights());
        Safetensors.writeFloats(output, checkpoint.optimizerState());
        output.write(TrainingCopy.encode(checkpoint).orElse(new byte[0]));
        if (roster.getSettings().unit() == PrivacyUnit.HOSPITAL) {
          output.write(TrainingCopy.encodeWithStep(checkpoint, null, 0.5));
        }
      }
      System.out.printf("%s %08x%n", name, output.getChecksum().getValue());
    }
  }
}
