package org.nareva.derivation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.derivation.DeltaOptimizer.ModelPaths;
import org.nareva.documents.DeltaFile;
import org.nareva.masking.Segment;
import org.nareva.model.ModelDescription;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.RunPlan;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;

/**
 * The step with a delta, in its own JVM. A change to a released step needs a new mechanism, not a
 * new hash here.
 */
class LargeStepTest {
  @ParameterizedTest
  @CsvSource({
    "70001, 2a792db2f1291ec2, -Xint",
    "70001, 2a792db2f1291ec2, -XX:TieredStopAtLevel=1 -Duser.language=tr",
    "12000001, 385aa117f0303eff, -Xbatch -XX:UseAVX=0 -XX:MaxVectorSize=16 -XX:ActiveProcessorCount=1",
    "12000001, 385aa117f0303eff, -Xbatch -XX:UseAVX=2 -XX:MaxVectorSize=32 -XX:ActiveProcessorCount=2",
    "12000001, 385aa117f0303eff, -Xbatch -XX:ActiveProcessorCount=3",
    "70001, 921ea2200f07adea, -Xint -Doptimizer=adam -Duser.language=ar",
    "70001, 921ea2200f07adea, -Xbatch -Doptimizer=adam",
    "70001, 49452dbe6a0aaf4f, -Xbatch -Doptimizer=momentum",
    "12000001, 97881f31ce24548c, -Xbatch -Doptimizer=adam -XX:ActiveProcessorCount=2"
  })
  void stepHasReleasedBytesInAHeapSmallerThanTheModel(
      String dimension, String expectedHash, String options, @TempDir Path directory)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin/java").toString());
    command.addAll(List.of(("-Xmx40m -XX:+IgnoreUnrecognizedVMOptions " + options).split(" ", -1)));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    command.addAll(List.of(directory.toString(), dimension, "3"));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8).lines())
        .contains("record " + expectedHash);
  }

  /** Takes a directory, a dimension and a round count. Prints times, and the last record's hash. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    int dimension = Integer.parseInt(arguments[1]);
    var random = new Random(1);
    ModelPaths previous = getPaths(directory, 0);
    String optimizer = System.getProperty("optimizer");
    Map<String, String> metadata =
        optimizer == null
            ? Map.of()
            : Map.of(RunPlan.METADATA_KEY, "{\"optimizer\":\"" + optimizer + "\"}");
    try (OutputStream weights = Files.newOutputStream(previous.weights());
        OutputStream state = Files.newOutputStream(previous.optimizerState())) {
      Safetensors.writeFloats(
          weights, TensorLayout.ofVector("w", dimension), metadata, createNoise(random, dimension));
      SuppliedModel.writeEmptyState(state);
    }
    var description = new ModelDescription("test", ModelDescription.Privacy.NOISED, null);
    Version version = Version.getDefaultInstance();
    Path delta = directory.resolve("delta");
    Path copy = directory.resolve("copy");
    for (int round = 1; round <= Integer.parseInt(arguments[2]); round++) {
      FloatSource update = createNoise(random, dimension);
      ModelPaths next = getPaths(directory, round);
      long startNanos = System.nanoTime();
      version =
          DeltaOptimizer.applyStep(
              version,
              previous,
              dimension,
              _ -> update,
              new PlannedStep.RoundFacts(1, 0),
              description,
              next,
              delta);
      double stepSeconds = (System.nanoTime() - startNanos) / 1e9;
      Files.delete(next.weights());
      Files.delete(previous.optimizerState());
      startNanos = System.nanoTime();
      assertThat(DeltaFile.applyDelta(previous.weights(), delta, copy))
          .isEqualTo(version.getWeights());
      System.out.printf(
          "step %.3f s, delta applied in %.3f s, %.4f bytes a value%n",
          stepSeconds,
          (System.nanoTime() - startNanos) / 1e9,
          (double) Files.size(delta) / dimension);
      Files.move(copy, next.weights());
      Files.delete(previous.weights());
      Files.delete(delta);
      previous = next;
    }
    System.out.println(
        "record " + Hashes.toHex(Hashes.compute(version.toByteString()).substring(0, 8)));
  }

  private static ModelPaths getPaths(Path directory, int number) {
    return new ModelPaths(
        directory.resolve("weights-" + number), directory.resolve("state-" + number));
  }

  /** Repeats one stretch of Gaussian values, so that reading costs no more than a file. */
  private static FloatSource createNoise(Random random, int dimension) {
    float[] values = new float[2 * Segment.CHUNK_LENGTH];
    for (int index = 0; index < values.length; index++) {
      values[index] = (float) random.nextGaussian();
    }
    return new FloatSource() {
      @Override
      public int getLength() {
        return dimension;
      }

      @Override
      public void read(int start, float[] target, int offset, int count) {
        System.arraycopy(values, start % (Segment.CHUNK_LENGTH - 1), target, offset, count);
      }
    };
  }
}
